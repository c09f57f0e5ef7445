#include "peer/call/relay_reserver.hpp"

#include <absl/algorithm/container.h>

#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

/// For the other end to learn of a new relay, join it and answer a probe. It grows with each
/// attempt, in case the network is slow or the other end is gone.
constexpr Duration join_timeout_min = 1s;
constexpr Duration join_timeout_step = 300ms;
constexpr Duration join_timeout_max = 4s;
/// Beyond two retransmission timeouts, so that at least three probes are lost.
constexpr Duration probe_loss_margin = 150ms;
/// How long a replaced relay is kept after its last audio.
constexpr Duration release_delay = 1s;
/// The pause after every known supernode has been tried.
constexpr Duration exhaustion_pause = 1s;
constexpr std::size_t sample_size = 32;
constexpr std::size_t tried_supernodes_max = 24;

/// Pacing keeps a pool that is short of uplink from being flooded with requests.
Duration compute_attempt_interval(call::Reservation::Purpose purpose, int attempt_count) {
  if (purpose == call::Reservation::STANDBY) {
    return std::clamp<Duration>((attempt_count - 2) * 2s, 0s, 20s);
  }
  return std::clamp<Duration>((attempt_count - 7) * 50ms, 0s, 1s);
}

Bytes encode_reservation(const Path& path, call::Reservation::Purpose purpose = {}) {
  call::Reservation reservation;
  reservation.set_purpose(purpose);
  reservation.set_secret(path.secret.data(), path.secret.size());
  return wire::serialize_message(reservation);
}

}  // namespace

RelayReserver::RelayReserver(CallContext& context, PathSet& paths, AddressCallback address_callback)
    : context_(context),
      paths_(paths),
      callbacks_(context),
      address_callback_(std::move(address_callback)) {}

RelayReserver::PathList RelayReserver::get_own_paths() {
  PathList own_paths;
  for (Path& path : paths_) {
    if (path.is_own) {
      own_paths.push_back(&path);
    }
  }
  return own_paths;
}

Path& RelayReserver::add_own_path(TimePoint now, const Address& supernode) {
  const PathId id{to_underlying(PathId::first_relay) + 2 * reservation_count_++ +
                  (paths_.is_caller() ? 1 : 0)};
  if (tried_supernodes_.size() == tried_supernodes_max) {
    tried_supernodes_.erase(tried_supernodes_.begin());
  }
  tried_supernodes_.push_back(supernode);
  ++attempt_count_;
  attempt_time_ = now;
  return paths_.add_path(now, id, supernode);
}

void RelayReserver::reserve_relay(TimePoint now, const Address& supernode) {
  request_reservation(now, add_own_path(now, supernode));
}

void RelayReserver::add_provisional_relay(TimePoint now, const Address& supernode) {
  Path& path = add_own_path(now, supernode);
  path.is_provisional = path.has_relay_answered = true;
}

void RelayReserver::request_reservation(TimePoint now, Path& path) {
  path.is_provisional = false;
  const link::LinkId link = context_.port.connect(now, path.remote.address);
  // Allows for one retransmission, or for the handshake of a new link.
  const Duration timeout = 3 * context_.port.get_rtt(link) + probe_loss_margin;
  context_.port.send_request(
      now, link, link::Channel::relay_server, encode_reservation(path, purpose_), timeout,
      callbacks_.wrap_callback(std::bind_front(&RelayReserver::handle_result, this, path.id)));
}

void RelayReserver::handle_result(PathId id, TimePoint now, std::optional<ByteView> response) {
  Path* path = paths_.find_path(id);
  if (path == nullptr) {
    return;
  }
  const Address supernode = path->remote.address;
  const auto result =
      response ? wire::parse_message<call::ReservationResult>(*response) : std::nullopt;
  if (result && result->observed_address() != 0) {
    address_callback_(now, wire::to_address(result->observed_address()));
  }
  if (result && result->is_granted()) {
    path->has_relay_answered = true;
    path->remote.protocol = result->observed_address() != 0 ? Protocol::udp : Protocol::tcp;
  } else if (path->receive_time == never) {
    paths_.erase_path(id);
    alternative_ = result ? wire::to_address(result->alternative()) : Address{};
    if (!response) {
      context_.attachments.report_unresponsive(now, supernode);
    }
  }
}

void RelayReserver::release_relay(TimePoint now, const Path& path) {
  // Without a session the relay would not accept the message; the reservation expires instead.
  if (!path.is_provisional && !path.is_released && context_.directory.get_session() != nullptr) {
    context_.port.send_message(now, context_.port.connect(now, path.remote.address),
                               link::Channel::relay_server, encode_reservation(path));
  }
  paths_.erase_path(path.id);
}

void RelayReserver::release_relays(TimePoint now) {
  for (const Path* path : get_own_paths()) {
    release_relay(now, *path);
  }
}

bool RelayReserver::is_working_remote_relay(const CallState& state, const Address& address) {
  return !state.is_isolated && std::ranges::any_of(paths_, [&](const Path& path) {
    return path.is_relay() && !path.is_own && path.remote.address == address;
  });
}

bool RelayReserver::is_healthy(Schedule& schedule, const CallState& state, const Path& path) {
  // If both ends have chosen one supernode, the caller moves.
  if (path.is_draining || path.is_revoked ||
      (paths_.is_caller() && path.is_confirmed() &&
       is_working_remote_relay(state, path.remote.address))) {
    return false;
  }
  if (!path.is_confirmed()) {
    const Duration timeout =
        std::min(join_timeout_min + attempt_count_ * join_timeout_step, join_timeout_max);
    return state.start_time == no_deadline ||
           !schedule.is_due(std::max(path.creation_time, state.start_time) + timeout);
  }
  return !path.first_unanswered_probe_time ||
         (!state.is_isolated &&
          !schedule.is_due(*path.first_unanswered_probe_time +
                           2 * path.rtt.get_retransmit_timeout() + probe_loss_margin));
}

void RelayReserver::update_reservations(Schedule& schedule, const CallState& state) {
  if (std::exchange(purpose_, state.purpose) < state.purpose) {
    attempt_count_ = 0;
  }
  const PathList own_paths = get_own_paths();
  const Path* working_path = nullptr;
  bool has_healthy_path = false;
  for (const Path* path : own_paths) {
    if (!is_healthy(schedule, state, *path)) {
      continue;
    }
    has_healthy_path = true;
    if (path->is_confirmed() && (working_path == nullptr || path->id == state.receive_path)) {
      working_path = path;
    }
  }
  if (!has_healthy_path) {
    replace_relay(schedule, state);
  }
  if (working_path == nullptr) {
    return;
  }
  attempt_count_ = 0;
  has_had_relay_ = true;
  for (const Path* path : own_paths) {
    if (path != working_path && state.receive_path.value_or(path->id) != path->id &&
        state.send_path.value_or(path->id) != path->id &&
        schedule.is_due(path->audio_time + release_delay)) {
      release_relay(schedule.now, *path);
    }
  }
}

void RelayReserver::replace_relay(Schedule& schedule, const CallState& state) {
  if ((!context_.peer.config.policy.dual_relays && (paths_.is_caller() || has_had_relay_)) ||
      !schedule.is_due(
          std::max(exhaustion_time_ + exhaustion_pause,
                   attempt_time_ + compute_attempt_interval(purpose_, attempt_count_)))) {
    return;
  }
  const auto supernode = choose_supernode(state);
  if (!supernode) {
    tried_supernodes_.clear();
    exhaustion_time_ = schedule.now;
    schedule.add_deadline(exhaustion_time_ + exhaustion_pause);
    return;
  }
  const PathList own_paths = get_own_paths();
  if (attempt_count_ == 0 && !own_paths.empty() && own_paths.back()->first_unanswered_probe_time) {
    context_.attachments.report_unresponsive(schedule.now, own_paths.back()->remote.address);
  }
  // The relay that worked last stays, because the silence may be the other end's and may pass.
  if (own_paths.size() == relays_per_end_max) {
    release_relay(schedule.now, *std::ranges::min(own_paths, {}, &Path::receive_time));
  }
  reserve_relay(schedule.now, *supernode);
  schedule.add_deadline(schedule.now + join_timeout_min);
}

std::optional<Address> RelayReserver::choose_supernode(const CallState& state) {
  const auto is_candidate = [&](const Address& address) {
    return !absl::c_linear_search(tried_supernodes_, address) &&
           std::ranges::none_of(paths_, [&](const Path& path) {
             // A silent relay may have restarted, so it is a candidate once all others have failed.
             return path.is_relay() && path.remote.address == address &&
                    !(state.is_isolated && exhaustion_time_ != never);
           });
  };
  // An attachment already has a link, which saves a round trip and public-key work.
  const overlay::AddressList& attachments = context_.attachments.get_attachments();
  if (const auto match = absl::c_find_if(attachments, is_candidate); match != attachments.end()) {
    return *match;
  }
  if (alternative_ != Address{} && is_candidate(alternative_)) {
    return std::exchange(alternative_, {});
  }
  const std::vector<Address> sample = context_.attachments.sample_supernodes(sample_size);
  const auto match = absl::c_find_if(sample, is_candidate);
  return match == sample.end() ? std::nullopt : std::optional(*match);
}

}  // namespace cedarline::peer
