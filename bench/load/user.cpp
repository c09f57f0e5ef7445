#include "user.hpp"

#include <fmt/format.h>

#include "config/network_file.hpp"
#include "harness/workload/population.hpp"
#include "link/messages.hpp"
#include "wire/datagram.hpp"

namespace cedarline::bench {
namespace {

/// Twelve generators then stay below the sign-in capacity of one server core.
constexpr Duration sign_in_interval = 25ms;
constexpr Duration attach_timeout = 60s;
/// Twice the rate of keepalives. Standby attachments, list reads and presence records exceed it,
/// and are no part of a call.
constexpr double idle_datagrams_per_second_max = 0.5;
constexpr Duration idle_duration_min = 3s;

/// Leaves out the pings and uplink echoes that a user sends whether or not it calls.
bool is_counted(ByteView datagram) {
  const wire::Header header = wire::parse_header(datagram).value();
  return header.family != wire::Family::uplink &&
         (header.family != wire::Family::link ||
          header.type != to_underlying(link::DatagramType::ping));
}

}  // namespace

User::User(runtime::EventLoop& loop, const overlay::PeerConfig& config, const Options& options,
           std::uint32_t index)
    : loop_(loop),
      config_(config),
      options_(options),
      name_(harness::format_user_name(options.first_account + index)),
      transport_(loop, {.address = {options.first_ip + index, 0},
                        .accepts_tcp = false,
                        .uses_kernel_timestamps = true}),
      answer_timer_(loop, [this](TimePoint) { answer_call(); }) {
  restart_peer();
  submit_command({.kind = CommandKind::sign_in,
                  .user = name_,
                  .password = harness::format_password(options.first_account + index)});
}

void User::restart_peer() {
  driver_.reset();
  peer_.emplace(config_, overlay::Environment{*this, random_, crypto::get_sodium_suite(),
                                              state_store_, *this, *this});
  peer_->start(runtime::read_boot_clock());
  driver_.emplace(loop_, *peer_);
  transport_.set_receiver([this](TimePoint now, const runtime::ReceivedDatagram& datagram) {
    // A supernode would otherwise take this generator's backlog for a queue in its own uplink.
    peer_->set_queue_delay(now, now - datagram.arrival_time);
    driver_->handle_datagram(now, datagram.source, datagram.bytes);
  });
}

void User::place_call(User& callee) {
  call_id_ = callee.call_id_ = CallId{1 + random_.draw_below(std::uint64_t{1} << 52)};
  other_user_ = callee.name_;
  callee.other_user_ = name_;
  submit_command({.kind = CommandKind::call, .user = callee.name_, .call_id = call_id_});
}

void User::answer_call() { submit_command({.kind = CommandKind::answer, .call_id = call_id_}); }

void User::hang_up() { submit_command({.kind = CommandKind::hang_up, .call_id = call_id_}); }

void User::send_audio(ByteView frame) {
  peer_->send_audio(runtime::read_boot_clock(), call_id_, frame);
  driver_->update_timer();
}

void User::submit_command(Command command) {
  peer_->handle_command(runtime::read_boot_clock(), CommandId{++command_count_},
                        std::move(command));
  driver_->update_timer();
}

void User::report_progress(CallProgress progress) {
  if (on_call_progress) {
    loop_.post(std::bind_front(on_call_progress, progress));
  }
}

void User::check_call(CallId call_id) const {
  if (call_id != call_id_) {
    throw std::runtime_error(fmt::format("{} expected call_id {}, found {}", name_,
                                         to_underlying(call_id_), to_underlying(call_id)));
  }
}

// A peer that gets a late answer falls back to TCP, but only UDP is compared.
void User::send(const Endpoint& destination, ByteView datagram) {
  if (destination.protocol == Protocol::udp) {
    const bool is_to_user = destination.address.ip - options_.first_ip < options_.user_count;
    server_datagram_count_ += !is_to_user && is_counted(datagram) ? 1 : 0;
    // Deferred, so that encryption does not space out the packets of a burst.
    loop_.post(
        [this, destination, bytes = to_bytes(datagram)] { transport_.send(destination, bytes); });
  }
}

void User::handle_reply(CommandId, const Reply& reply) {
  if (reply.error) {
    fmt::print(stderr, "{}: {}\n", name_, reply.error->message);
    report_progress(CallProgress::failed);
  }
}

void User::handle_event(const Event& event) {
  if (event.kind == EventKind::call_ended) {
    check_call(event.call_id);
    answer_timer_.set_deadline(no_deadline);
    const bool is_hung_up =
        event.reason == CallEndReason::hung_up || event.reason == CallEndReason::remote_hung_up;
    report_progress(is_hung_up ? CallProgress::ended : CallProgress::failed);
  }
  if (event.kind != EventKind::ringing && event.kind != EventKind::call_connected) {
    return;
  }
  check_call(event.call_id);
  if (event.user != other_user_) {
    throw std::runtime_error(
        fmt::format("{} expected a call with {}, found {}", name_, other_user_, event.user));
  }
  if (event.kind == EventKind::call_connected) {
    report_progress(CallProgress::connected);
  } else if (options_.ring_duration > 0s) {
    answer_timer_.set_deadline(runtime::read_boot_clock() + options_.ring_duration);
  } else {
    loop_.post([this] { answer_call(); });
  }
}

void User::handle_audio(CallId call_id, std::uint32_t, ByteView frame) {
  check_call(call_id);
  on_audio(frame);
}

// The imported accounts have Argon2id's minimum cost, so a hash needs no thread.
void User::hash_password(std::string password, const crypto::Salt& salt,
                         const crypto::PasswordCost& cost, Callback callback) {
  loop_.post([this, callback = std::move(callback),
              hash = crypto::get_sodium_suite().hash_password(password, salt, cost)] {
    callback(runtime::read_boot_clock(), hash);
    driver_->update_timer();
  });
}

UserGroup::UserGroup(const Options& options, bool allows_direct_media)
    : config{.network = config::load_network_file(options.network_file),
             .supernode = {.mode = SupernodeMode::never},
             .allows_direct_media = allows_direct_media} {
  for (std::uint32_t index = 0; index < options.user_count; ++index) {
    users.emplace_back(loop, config, options, index);
    loop.run_for(sign_in_interval);
  }
  const auto count_unattached_users = [&] {
    return std::ranges::count_if(
        users, [](const User& user) { return user.get_status().supernodes.empty(); });
  };
  if (!wait_until(loop, attach_timeout, [&] { return count_unattached_users() == 0; })) {
    throw std::runtime_error(fmt::format("{} of {} users have no supernode after {} s",
                                         count_unattached_users(), users.size(),
                                         to_seconds(attach_timeout)));
  }
  const auto is_idle = [&] {
    take_server_datagram_count();
    loop.run_for(idle_duration_min);
    return static_cast<double>(take_server_datagram_count()) <=
           idle_datagrams_per_second_max * to_seconds(idle_duration_min) * options.user_count;
  };
  if (!wait_until(loop, attach_timeout, is_idle)) {
    throw std::runtime_error(
        fmt::format("the users are not idle after {} s", to_seconds(attach_timeout)));
  }
}

std::uint64_t UserGroup::take_server_datagram_count() {
  std::uint64_t count = 0;
  for (User& user : users) {
    count += user.take_server_datagram_count();
  }
  return count;
}

}  // namespace cedarline::bench
