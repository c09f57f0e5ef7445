#include "harness/load/emulated_pool.hpp"

#include "protocol/directory/client_distance.hpp"
#include "protocol/directory/takeover_notice.hpp"
#include "supernode/election/report_intervals.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::harness {
namespace {

namespace proto = directory::proto;

constexpr Duration retry_delay_max = 1s;
/// A thread that has fallen behind must still read its sockets.
constexpr int reports_per_tick_max = 256;
constexpr std::uint32_t slot_count = 400;
constexpr std::uint32_t uplink_kbps = 10'000;

/// Takes the first free port from `next_port` on, in steps of the number of threads, and an
/// ephemeral one after the last.
std::unique_ptr<runtime::SocketTransport> open_socket(const LoadOptions& options,
                                                      runtime::EventLoop& loop,
                                                      std::uint32_t& next_port) {
  while (true) {
    const auto port =
        static_cast<std::uint16_t>(next_port <= options.supernode_ports.second ? next_port : 0);
    next_port += options.thread_count;
    try {
      return std::make_unique<runtime::SocketTransport>(
          loop,
          runtime::TransportOptions{.address = {options.source_ip, port}, .accepts_tcp = false});
    } catch (const std::system_error& error) {
      if (port == 0 || error.code() != std::errc::address_in_use) {
        throw;
      }
    }
  }
}

}  // namespace

EmulatedPool::EmulatedPool(const LoadOptions& options, std::uint32_t thread_index,
                           std::span<const LoadUser> users, std::size_t supernode_count,
                           runtime::EventLoop& loop, RequestTable& requests, Random& random)
    : options_(options),
      users_(users),
      requests_(requests),
      random_(random),
      reporters_(users.size()) {
  std::uint32_t next_port = options.supernode_ports.first + thread_index;
  while (supernodes_.size() < supernode_count) {
    Supernode& supernode = supernodes_.emplace_back(Supernode{.witness = {suite_, random}});
    supernode.socket = open_socket(options, loop, next_port);
    supernode.socket->set_receiver(
        [this, &supernode](TimePoint now, const runtime::ReceivedDatagram& datagram) {
          handle_datagram(now, supernode, datagram);
        });
  }
  const TimePoint now = runtime::read_boot_clock();
  for (std::size_t index = 0; index < users.size(); ++index) {
    due_reports_.emplace(now + random.draw_duration({}, get_report_interval(index)), index);
  }
}

Duration EmulatedPool::get_report_interval(std::size_t index) const {
  return index < supernodes_.size() ? supernode::supernode_report_interval
                                    : supernode::candidate_report_interval;
}

void EmulatedPool::send_due_reports(TimePoint now, bool offers_witnesses) {
  for (int count = 0;
       count < reports_per_tick_max && !due_reports_.empty() && due_reports_.top().first <= now;
       ++count) {
    const DueReport due = due_reports_.top();
    due_reports_.pop();
    send_report(due, offers_witnesses);
  }
}

void EmulatedPool::fill_supernode_report(std::size_t index, bool offers_witness,
                                         proto::RoleReport& report) {
  const std::uint32_t client_count = options_.user_count / options_.supernode_count;
  report.set_role(to_underlying(Role::supernode));
  report.set_primary_client_count(client_count);
  report.set_free_slot_count(slot_count - std::min(client_count, slot_count / 2));
  report.set_client_count(attachments_max * client_count);
  report.set_client_distance(to_underlying(directory::ClientDistance::internet));
  for (std::size_t count = 0; count < directory::listing_queries_max; ++count) {
    report.add_listing_queries(gossiped_addresses_[random_.draw_below(gossiped_addresses_.size())]);
  }
  if (const auto order = std::exchange(reporters_[index].audit, std::nullopt)) {
    report.mutable_audit()->set_target(order->target.to_integer());
    report.mutable_audit()->set_token(order->token);
    report.mutable_audit()->set_outcome(to_underlying(directory::AuditOutcome::forwards));
  }
  if (offers_witness) {
    *report.mutable_witness_key() =
        as_string_view(supernodes_[index].witness.get_keys().public_key);
    report.set_uplink_kbps(uplink_kbps);
    report.set_state_location(hash_integers(users_[index].id));
  }
}

void EmulatedPool::send_report(const DueReport& due, bool offers_witness) {
  const std::size_t index = due.second;
  proto::SessionRequest request;
  if (index < supernodes_.size()) {
    fill_supernode_report(index, offers_witness, *request.mutable_report_role());
  } else {
    request.mutable_report_role()->set_role(to_underlying(Role::candidate));
  }
  LoadRequest load_request = build_session_request(users_[index], request);
  load_request.route = static_cast<std::uint32_t>(index);
  load_request.socket = supernodes_[index % supernodes_.size()].socket.get();
  load_request.cookie = &reporters_[index].cookie;
  load_request.deadline = due.first + answer_deadline;
  load_request.handle_answer = [this, due](OperationOutcome answer, ByteView plaintext) {
    const OperationOutcome outcome =
        answer == OperationOutcome::succeeded ? read_reply(due.second, plaintext) : answer;
    const TimePoint now = runtime::read_boot_clock();
    statistics_.add_operation(OperationKind::role_report, outcome, now - due.first);
    const Duration interval = get_report_interval(due.second);
    due_reports_.emplace(
        outcome == OperationOutcome::succeeded
            ? std::max(now, due.first + random_.draw_duration(interval * 3 / 4, interval * 5 / 4))
            : now + random_.draw_duration({}, retry_delay_max),
        due.second);
  };
  requests_.send_request(std::move(load_request));
}

OperationOutcome EmulatedPool::read_reply(std::size_t index, ByteView plaintext) {
  wire::Reader reader(plaintext);
  if (const auto failure = directory::read_reply_status(reader)) {
    return failure->code == ErrorCode::rate_limited ? OperationOutcome::refused
                                                    : OperationOutcome::wrong;
  }
  const auto response = wire::parse_message<proto::Response>(reader.read_remaining());
  if (!response || response->pool().is_evicted() ||
      wire::to_address(response->pool().observed_address()).port !=
          supernodes_[index % supernodes_.size()].socket->get_local_address().port) {
    return OperationOutcome::wrong;
  }
  const proto::Pool& pool = response->pool();
  if (pool.has_audit()) {
    reporters_[index].audit = {wire::to_address(pool.audit().target()), pool.audit().token()};
  }
  for (const std::uint64_t address : pool.supernodes()) {
    gossiped_addresses_[random_.draw_below(gossiped_addresses_.size())] = address;
  }
  return OperationOutcome::succeeded;
}

void EmulatedPool::handle_datagram(TimePoint now, Supernode& supernode,
                                   const runtime::ReceivedDatagram& datagram) {
  if (const auto notice = directory::parse_notice_datagram(datagram.bytes)) {
    // A lookup is taken at first, and stored when the replica asks again.
    auto& nonces = supernode.lookup_nonces;
    const bool is_new_lookup =
        notice->lookup_mask != 0 && std::ranges::find(nonces, notice->nonce) == nonces.end();
    if (is_new_lookup) {
      std::shift_right(nonces.begin(), nonces.end(), 1);
      nonces.front() = notice->nonce;
    }
    supernode.socket->send(datagram.source,
                           directory::encode_notice_acknowledgement(
                               {notice->nonce, is_new_lookup ? notice->lookup_mask : 0})
                               .get_view());
    statistics_.count_notice();
  } else if (const auto directive = directory::verify_directive(
                 suite_, options_.network.ticket_keys, supernode.witness.get_keys().public_key,
                 datagram.bytes)) {
    const proto::WitnessReport report =
        supernode.witness.answer_directive(now, random_, *directive);
    supernode.socket->send(
        datagram.source,
        directory::encode_witness_report(suite_, supernode.witness.get_keys(), report).get_view());
    statistics_.count_directive();
  } else {
    requests_.handle_datagram(now, datagram.bytes);
  }
}

}  // namespace cedarline::harness
