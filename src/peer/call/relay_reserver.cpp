#include "peer/call/relay_reserver.hpp"

#include <absl/algorithm/container.h>

#include "peer/call/rendezvous.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

/// Spares are chosen again this often, because supernodes and attachments change.
constexpr Duration spare_lifetime = 60s;
static_assert(spare_lifetime < link_idle_timeout);
/// The pause after every known supernode has been tried.
constexpr Duration exhaustion_pause = 1s;
/// While an uplink is full, every relay seems degraded or unresponsive, and its successor will too.
/// A replacement costs a handshake and several states, which take seconds on the slowest links.
constexpr Duration paced_attempt_interval = 40s;
/// The same if the relay itself has asked the call to move.
constexpr Duration paced_move_interval = 8s;
/// The round trips of links were measured before the queue formed.
constexpr Duration paced_timeout_min = 3s;
/// Covers two unanswered hellos, and then the handshakes over TCP.
constexpr Duration fallback_timeout_min = 1500ms;
/// A call at the low rate is audible, and each request loads a pool that is short of uplink.
constexpr Duration full_rate_attempt_interval = 1s;
constexpr Duration spare_retry_interval = 1s;
/// The cold standby answers only once it has noticed the loss of the pool, later than a call does.
constexpr Duration cold_spare_timeout = 2s;
/// A mass failure takes some time, so a relay may fail just after its grant.
constexpr Duration serving_timeout = 1200ms;
/// Meanwhile, other handshakes would only displace the join on a slow uplink.
constexpr Duration join_duration_max = 3s;
constexpr int parallel_request_count = 3;
constexpr std::size_t retried_spares_max =
    offers_per_end_max - relays_per_end_max - parallel_request_count;
constexpr std::size_t sample_size = 32;
constexpr std::size_t tried_supernodes_max = 24;

/// Includes one replacement. Without a path, a call also keeps one relay for the rendezvous.
std::size_t get_relay_count_max(const RelayReserver::Demand& demand) {
  return relays_per_end_max + demand.relay_count - (demand.is_isolated ? 0 : 1);
}

/// Pacing keeps a pool that is short of uplink from being flooded with requests.
Duration compute_attempt_interval(call::Reservation::Purpose purpose, int attempt_count) {
  const bool is_standby = purpose == call::Reservation::STANDBY;
  const int paced_count = attempt_count - (is_standby ? 3 : 8);
  const Backoff backoff = is_standby ? Backoff{2s, 20s} : Backoff{50ms, 1s};
  return paced_count < 0 ? Duration{} : backoff.get_limit(paced_count / 2);
}

/// A call that has no path gives a `rendezvous_token`. If it is in progress, it accepts the low
/// rate.
Bytes encode_reservation(const Path& path, call::Reservation::Purpose purpose = {},
                         std::optional<call::Token> rendezvous_token = {}) {
  call::Reservation reservation;
  reservation.set_accepts_rate_limit(rendezvous_token && purpose == call::Reservation::RECOVERY);
  reservation.set_rendezvous_token(to_underlying(rendezvous_token.value_or(call::Token{})));
  reservation.set_purpose(purpose);
  reservation.set_secret(path.secret.data(), path.secret.size());
  return wire::serialize_message(reservation);
}

}  // namespace

RelayReserver::RelayReserver(CallContext& context, PathSet& paths, AddressCallback address_callback)
    : context_(context),
      paths_(paths),
      callbacks_(context),
      https_relays_(context),
      address_callback_(std::move(address_callback)) {}

RelayReserver::PathList RelayReserver::list_own_paths(bool is_spare) {
  PathList own_paths;
  for (Path& path : paths_) {
    if (path.is_own && path.is_spare == is_spare) {
      own_paths.push_back(&path);
    }
  }
  return own_paths;
}

Path& RelayReserver::add_own_path(TimePoint now, const Address& supernode) {
  const PathId id{to_underlying(PathId::first_relay) + 2 * reservation_count_++ +
                  (paths_.is_caller() ? 1 : 0)};
  return paths_.add_path(now, id, supernode);
}

void RelayReserver::record_attempt(TimePoint now, const Address& supernode) {
  if (tried_supernodes_.size() == tried_supernodes_max) {
    tried_supernodes_.erase(tried_supernodes_.begin());
  }
  tried_supernodes_.push_back(supernode);
  ++attempt_count_;
  attempt_time_ = now;
  spare_choice_time_ = never;
}

void RelayReserver::reserve_relay(TimePoint now, const Address& supernode) {
  request_reservation(now, add_own_path(now, supernode));
}

void RelayReserver::add_provisional_relay(TimePoint now, const Address& supernode) {
  record_attempt(now, supernode);
  Path& path = add_own_path(now, supernode);
  path.is_provisional = path.has_relay_answered = true;
}

void RelayReserver::request_reservation(TimePoint now, Path& path) {
  record_attempt(now, path.remote.address);
  path.is_provisional = path.is_spare = path.is_dormant = false;
  path.creation_time = now;
  context_.peer.links.reset_suspected_link(path.remote.address);
  const bool is_udp_suspected =
      context_.peer.links.get_protocol_selector().is_udp_block_suspected();
  // A new link takes one round trip, and a new TCP connection up to two more.
  const int handshake_count = context_.uses_tcp() ? 3 : 1;
  const bool has_link = context_.peer.links.has_link_to(path.remote.address);
  const link::LinkId link = context_.port.connect(now, path.remote.address);
  const RttEstimator& rtt = context_.port.get_rtt_estimator(link);
  // Allows for one retransmission.
  const Duration timeout = (has_link ? 0 : handshake_count) * rtt.get_rtt() +
                           2 * rtt.get_retransmit_timeout() + get_hedge_interval(rtt);
  context_.port.send_request(
      now, link, link::Channel::relay_server,
      encode_reservation(path, purpose_,
                         is_isolated() ? std::optional(derive_rendezvous_token(
                                             paths_, path.remote.address, paths_.is_caller()))
                                       : std::nullopt),
      std::max(
          {timeout, get_timeout_min(now), is_udp_suspected ? fallback_timeout_min : Duration{}}),
      callbacks_.wrap_callback(std::bind_front(&RelayReserver::handle_result, this, path.id)));
}

// A state that has no path to arrive on names relays that were granted a moment ago.
bool RelayReserver::is_joining_remote_relay(Schedule& schedule) const {
  return is_isolated() && std::ranges::any_of(paths_, [&](const Path& path) {
           return path.is_relay() && !path.is_own && !path.is_spare && !path.is_revoked &&
                  path.creation_time >= isolation_time_ + spare_retry_interval &&
                  !schedule.is_due(path.creation_time + join_duration_max);
         });
}

void RelayReserver::handle_serving_supernode(TimePoint now, const Address& supernode) {
  if (!is_isolated() || !context_.peer.config.policy.dual_relays) {
    return;
  }
  const PathList own_paths = list_own_paths(false);
  // Only a request during the isolation has carried a rendezvous token.
  const auto is_rendezvous = [&](const Path* path) {
    return path->remote.address == supernode && path->creation_time >= isolation_time_ &&
           !path->is_revoked;
  };
  serving_time_ = std::ranges::any_of(own_paths, is_rendezvous) ? now : serving_time_;
  const auto* pending = std::ranges::find(own_paths, false, &Path::has_relay_answered);
  const bool is_full = own_paths.size() + list_own_paths(true).size() == offers_per_end_max;
  if (now < serving_time_ + serving_timeout || (is_full && pending == own_paths.end())) {
    return;
  }
  if (is_full) {
    release_relay(now, **pending);
  }
  serving_time_ = now;
  reserve_relay(now, supernode);
}

// After a mass failure the requests to cached supernodes would first have to time out.
void RelayReserver::reserve_at_new_attachment(TimePoint now) {
  const auto previous = std::exchange(attachments_, context_.attachments.get_attachments());
  for (const Address& address : *attachments_) {
    if (previous && !absl::c_linear_search(*previous, address)) {
      handle_serving_supernode(now, address);
    }
  }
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
    path->is_revoked = false;
    serving_time_ = path->creation_time >= isolation_time_ ? now : serving_time_;
    path->remote.protocol = result->observed_address() != 0 ? Protocol::udp : Protocol::tcp;
  } else if (!response && supernode == cold_spare_ && is_isolated() &&
             now < isolation_time_ + cold_spare_timeout) {
    request_reservation(now, *path);
  } else if (path->receive_time == never) {
    // Signals may not get through to name another relay, so two spares wait for room.
    if (result && is_isolated() && std::exchange(path->was_spare, false) &&
        list_own_paths(true).size() < retried_spares_max) {
      path->is_spare = path->is_dormant = true;
      path->spare_retry_time = now + spare_retry_interval;
    } else {
      paths_.erase_path(id);
    }
    record_failure(now, supernode, response.has_value(), result);
  }
}

void RelayReserver::record_failure(TimePoint now, const Address& supernode, bool has_response,
                                   const std::optional<call::ReservationResult>& result) {
  is_pool_full_ = is_pool_full_ || (result && result->is_pool_exhausted());
  // The timeout of a dead supernode must not erase the alternative that a live one has named.
  if (result || supernode == alternative_) {
    alternative_ = result ? wire::to_address(result->alternative()) : Address{};
  }
  if (!has_response) {
    context_.attachments.report_unresponsive(now, supernode);
  }
  if (purpose_ == call::Reservation::RECOVERY) {
    context_.attachments.report_missing_relay(now);
  }
}

void RelayReserver::send_release(TimePoint now, const Path& path) {
  // Without a session the relay would not accept the message; the reservation expires instead.
  if (context_.directory.get_session() != nullptr) {
    context_.port.send_message(now, context_.port.connect(now, path.remote.address),
                               link::Channel::relay_server, encode_reservation(path));
  }
}

void RelayReserver::release_relay(TimePoint now, const Path& path) {
  if (!path.is_provisional && !path.is_released) {
    send_release(now, path);
  }
  paths_.erase_path(path.id);
}

void RelayReserver::release_relays(TimePoint now) {
  for (const Path* path : list_own_paths(false)) {
    release_relay(now, *path);
  }
  erase_spares();
}

void RelayReserver::release_draining_relays(TimePoint now) {
  for (const Path* path : list_own_paths(false)) {
    if (path->is_draining) {
      release_relay(now, *path);
    }
  }
}

void RelayReserver::erase_spares() {
  for (const Path* spare : list_own_paths(true)) {
    paths_.erase_path(spare->id);
  }
}

bool RelayReserver::is_working_remote_relay(const Demand& demand, const Address& address) {
  return !demand.is_isolated && std::ranges::any_of(paths_, [&](const Path& path) {
    return path.is_relay() && !path.is_own && path.may_deliver() && path.remote.address == address;
  });
}

bool RelayReserver::is_healthy(Schedule& schedule, const Demand& demand, const Path& path) {
  // A call without a path needs the time to meet at a relay that has room for only the low rate.
  // If both ends have chosen one supernode, the caller moves.
  if ((path.is_draining && !demand.is_isolated) || path.is_revoked || path.is_degraded ||
      (paths_.is_caller() && path.is_confirmed() &&
       is_working_remote_relay(demand, path.remote.address))) {
    return false;
  }
  if (!path.is_confirmed()) {
    return demand.start_time == no_deadline ||
           !schedule.is_due(std::max(path.creation_time, demand.start_time) +
                            get_join_timeout(schedule.now));
  }
  // The first probe is repeated after one retransmission timeout.
  const RttEstimator& rtt = paths_.get_rtt(path);
  return !path.probe_timer.is_unanswered() ||
         (!demand.is_isolated &&
          !schedule.is_due(path.probe_timer.get_first_send_time() + rtt.get_retransmit_timeout() +
                           get_loss_timeout(rtt)));
}

Duration RelayReserver::get_timeout_min(TimePoint now) const {
  return paths_.is_paced(now) ? paced_timeout_min : Duration{};
}

// The other end needs one timeout to learn of a relay and join it, and a probe needs another. The
// result grows with the attempts, in case the estimate is low or the other end is gone.
Duration RelayReserver::get_join_timeout(TimePoint now) const {
  // A queue at either end delays every path, including the fastest.
  std::optional<Duration> rtt_min;
  for (const Path& path : paths_) {
    if (path.rtt.has_sample()) {
      rtt_min = std::min(rtt_min.value_or(Duration::max()), path.rtt.get_rtt());
    }
  }
  const Duration timeout = 2 * std::max({get_loss_timeout(paths_.get_typical_rtt()),
                                         2 * rtt_min.value_or(Duration{}), get_timeout_min(now)});
  return Backoff{timeout, 4 * timeout}.get_limit(attempt_count_ / int{offers_per_end_max});
}

void RelayReserver::update_spares(Schedule& schedule, const Demand& demand) {
  const TimePoint now = schedule.now;
  if (demand.is_isolated) {
    for (Path* spare : list_own_paths(true)) {
      if (schedule.is_due(spare->spare_retry_time)) {
        request_reservation(now, *spare);
      }
    }
    return;
  }
  // A direct path survives any supernode. Whether the call gets one is known after the punch. The
  // links to spares cost handshakes, which a call that nobody answers does without.
  if (!context_.peer.config.policy.dual_relays || demand.answer_time == no_deadline ||
      demand.start_time == no_deadline ||
      demand.receive_path.value_or(PathId::direct) == PathId::direct ||
      !schedule.is_due(std::max(demand.answer_time, attempt_time_) +
                       get_loss_timeout(paths_.get_typical_rtt())) ||
      ((paths_.is_paced(now) || demand.is_rate_limited) && !list_own_paths(true).empty()) ||
      !schedule.is_due(spare_choice_time_ + spare_lifetime) ||
      list_own_paths(false).size() > get_relay_count_max(demand)) {
    return;
  }
  spare_choice_time_ = now;
  choose_spares(now, demand, true);
}

void RelayReserver::choose_spares(TimePoint now, const Demand& demand, bool opens_links) {
  erase_spares();
  std::size_t spare_count = 0;
  std::vector<Address> addresses = list_supernodes(now, demand);
  cold_spare_ = context_.attachments.get_cold_standby();
  if (cold_spare_) {
    addresses.insert(addresses.begin(), *cold_spare_);
  }
  for (const Address& address : addresses) {
    const auto has_address = [&](const Path& path) { return path.remote.address == address; };
    const bool has_link = address == cold_spare_ ||
                          absl::c_linear_search(context_.attachments.get_attachments(), address);
    if ((has_link || opens_links) && std::ranges::none_of(paths_, has_address) &&
        ++spare_count + get_relay_count_max(demand) <= offers_per_end_max) {
      Path& spare = add_own_path(now, address);
      spare.is_spare = spare.is_dormant = spare.was_spare = true;
      // This releases nothing, and opens a link: after a mass failure, handshakes are slow.
      if (!has_link) {
        send_release(now, spare);
      }
    }
  }
}

// A caller that has reached a relay on another port has no such firewall.
bool RelayReserver::may_need_https_relay(Schedule& schedule, const Demand& demand) const {
  const auto refutes_firewall = [](const Path& path) {
    return path.is_relay() && path.receive_time != never && path.remote.address.port != https_port;
  };
  return demand.serves_tcp_caller && std::ranges::none_of(paths_, refutes_firewall) &&
         schedule.is_due(demand.start_time + get_hedge_interval(paths_.get_typical_rtt()));
}

void RelayReserver::update_reservations(Schedule& schedule, const Demand& demand) {
  if (std::exchange(purpose_, demand.purpose) < demand.purpose) {
    attempt_count_ = 0;
  }
  isolation_time_ = demand.is_isolated ? std::min(isolation_time_, schedule.now) : no_deadline;
  update_spares(schedule, demand);
  reserve_at_new_attachment(schedule.now);
  const PathList own_paths = list_own_paths(false);
  PathList working_paths;
  std::size_t granted_count = 0;
  int request_count = 0;
  for (Path* path : own_paths) {
    if (!is_healthy(schedule, demand, *path)) {
      continue;
    }
    granted_count += static_cast<std::size_t>(path->has_relay_answered);
    request_count += static_cast<int>(!path->has_relay_answered);
    if (path->is_confirmed()) {
      working_paths.insert(
          path->id == demand.receive_path ? working_paths.begin() : working_paths.end(), path);
    }
  }
  if (working_paths.size() < demand.relay_count && may_need_https_relay(schedule, demand)) {
    https_relays_.request_sample(schedule.now);
  }
  // After one failed attempt, a call without a path cannot afford to try supernodes in turn.
  const bool is_parallel = purpose_ != call::Reservation::STANDBY && attempt_count_ > request_count;
  while (granted_count < demand.relay_count &&
         request_count < (is_parallel ? parallel_request_count : 1) &&
         replace_relay(schedule, demand)) {
    ++request_count;
  }
  // They travel in the callee's first state.
  if (context_.peer.config.policy.dual_relays && demand.answer_time == no_deadline &&
      !demand.is_isolated && !paths_.is_caller() && attempt_count_ == 1 && !working_paths.empty() &&
      !std::exchange(has_ring_spares_, true)) {
    choose_spares(schedule.now, demand, false);
  }
  if (working_paths.size() < demand.relay_count) {
    if (demand.receive_path == PathId::direct && demand.send_path == PathId::direct) {
      release_draining_relays(schedule.now);
    }
    return;
  }
  working_paths.resize(demand.relay_count);
  attempt_count_ = 0;
  has_had_relay_ = true;
  for (const Path* path : own_paths) {
    if (!absl::c_linear_search(working_paths, path) &&
        demand.receive_path.value_or(path->id) != path->id &&
        demand.send_path.value_or(path->id) != path->id &&
        schedule.is_due(path->audio_time + get_loss_timeout(paths_.get_typical_rtt()))) {
      release_relay(schedule.now, *path);
    }
  }
}

bool RelayReserver::replace_relay(Schedule& schedule, const Demand& demand) {
  if ((!context_.peer.config.policy.dual_relays &&
       (paths_.is_caller() || has_had_relay_ || demand.relay_count > 1)) ||
      !schedule.is_due(
          std::max(exhaustion_time_ + exhaustion_pause,
                   attempt_time_ + compute_attempt_interval(purpose_, attempt_count_)))) {
    return false;
  }
  const bool must_move = std::ranges::any_of(paths_, [](const Path& path) {
    return path.is_own && (path.is_draining || path.is_revoked);
  });
  if (paths_.is_paced(schedule.now) && !demand.is_isolated &&
      !schedule.is_due(attempt_time_ +
                       (must_move ? paced_move_interval : paced_attempt_interval))) {
    return false;
  }
  if (is_joining_remote_relay(schedule)) {
    return false;
  }
  const bool seeks_full_rate = demand.is_rate_limited && !demand.is_isolated;
  if (seeks_full_rate && !schedule.is_due(attempt_time_ + full_rate_attempt_interval)) {
    return false;
  }
  const auto supernode = choose_supernode(schedule.now, demand);
  if (!supernode) {
    tried_supernodes_.clear();
    exhaustion_time_ = schedule.now;
    schedule.add_deadline(exhaustion_time_ + exhaustion_pause);
    return false;
  }
  const PathList own_paths = list_own_paths(false);
  if (attempt_count_ == 0 && !own_paths.empty() && own_paths.back()->probe_timer.is_unanswered()) {
    context_.attachments.report_unresponsive(schedule.now, own_paths.back()->remote.address);
  }
  // The relay that worked last stays, because the silence may be the other end's and may pass.
  if (std::cmp_greater_equal(std::ranges::count_if(own_paths, &Path::has_relay_answered),
                             get_relay_count_max(demand)) ||
      own_paths.size() + list_own_paths(true).size() == offers_per_end_max) {
    const TimePoint receive_time =
        std::ranges::max(own_paths, {}, &Path::receive_time)->receive_time;
    release_relay(schedule.now, *std::ranges::min(own_paths, {}, [&](const Path* path) {
                    return std::tuple(path->id == demand.receive_path, path->id == demand.send_path,
                                      receive_time != never && path->receive_time == receive_time,
                                      !path->has_relay_answered, path->receive_time);
                  }));
  }
  Path& path = add_own_path(schedule.now, *supernode);
  path.is_offered_after_grant =
      seeks_full_rate || isolation_time_ <= schedule.now - spare_retry_interval;
  request_reservation(schedule.now, path);
  schedule.add_deadline(schedule.now + get_join_timeout(schedule.now));
  return true;
}

std::optional<Address> RelayReserver::choose_supernode(TimePoint now, const Demand& demand) {
  // A supernode at which the call has a path may have restarted or have room again, and its refusal
  // names another. So it is a candidate once all others have failed.
  const bool allows_duplicate =
      exhaustion_time_ != never && (demand.is_isolated || demand.is_rate_limited);
  const auto is_candidate = [&](const Address& address) {
    return !absl::c_linear_search(tried_supernodes_, address) &&
           (allows_duplicate || std::ranges::none_of(paths_, [&](const Path& path) {
              return path.is_relay() && !path.is_dormant && path.remote.address == address;
            }));
  };
  const std::vector<Address> supernodes = list_supernodes(now, demand);
  const auto match = absl::c_find_if(supernodes, is_candidate);
  return match == supernodes.end() ? std::nullopt : std::optional(*match);
}

// An attachment already has a link, which saves a round trip and public-key work.
std::vector<Address> RelayReserver::list_supernodes(TimePoint now, const Demand& demand) const {
  const overlay::AddressList& attachments = context_.attachments.get_attachments();
  std::vector<Address> supernodes(attachments.begin(), attachments.end());
  // A distant call needs the nearest relay. Others prefer the primary, whose forwarding is
  // verified.
  if (paths_.is_distant()) {
    std::ranges::stable_sort(supernodes, {}, [&](const Address& address) {
      return context_.port.get_rtt(context_.port.connect(now, address));
    });
  }
  if (alternative_ != Address{}) {
    supernodes.push_back(alternative_);
  }
  std::ranges::copy(context_.attachments.sample_supernodes(sample_size),
                    std::back_inserter(supernodes));
  if (demand.serves_tcp_caller) {
    std::ranges::copy(https_relays_.get_supernodes(), std::back_inserter(supernodes));
    std::ranges::stable_partition(
        supernodes, [](const Address& address) { return address.port == https_port; });
  }
  return supernodes;
}

}  // namespace cedarline::peer
