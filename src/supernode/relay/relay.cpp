#include "supernode/relay/relay.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "link/uplink_scheduler.hpp"
#include "protocol/call/audio_rate.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::supernode {
namespace {

using call::ip_udp_header_size;
using call::Side;

constexpr Duration accounting_period = 1s;
/// Outlasts two lost heartbeats of a muted call.
constexpr Duration active_lifetime = 3s;

/// The least charge of a call in progress: 40 kbit/s each way, and headers.
constexpr double active_charge_kbps = 135;
/// A call has two reservations and most calls are direct, so at most a fifth ever carry audio.
constexpr double standby_charge_kbps = active_charge_kbps / 5;

/// What one end may send per period. An active end is guaranteed 60 frames of 100 bytes, and a
/// standby end has priority for its probes. The rest competes for the uplink that no call holds.
constexpr std::size_t active_allowance_bytes = 10'000;
constexpr std::size_t standby_allowance_bytes = 750;
constexpr std::size_t end_bytes_per_period_max =
    80 * (ip_udp_header_size + call::prefix_size + call::packet_size_max);

/// In a pool this full, a refused new call finds no better relay, and only floods it with requests.
constexpr double full_pool_utilization = 0.95;
/// For the probes of all standbys.
constexpr double standby_uplink_share = 0.05;
/// The low rate each way, and the states of two ends that look for another relay.
constexpr double low_rate_charge_kbps = 2 * call::low_rate_kbps + 2;
constexpr std::size_t low_rate_allowance_bytes = 3000;
/// A relay that has no room for the low rate of all its calls gives each an equal share, down to
/// this: a packet of the low rate a second each way, and the notices.
constexpr double share_kbps_min = 5;
/// A call without a path tries every supernode that it knows within this time. So refusals that
/// last longer show that no relay has room.
constexpr Duration shortage_duration_min = 2s;
/// Longer than the pause between a call's rounds of attempts.
constexpr Duration shortage_timeout = 3s;

/// A call's share pays for its notices. In a queue, the same last ones of each period's burst would
/// be dropped, and those calls would keep the full rate.
constexpr TrafficClass rate_limit_notice_class = TrafficClass::relayed_audio;

/// The packet that exceeds an allowance still passes, and each end gets a notice in each period.
std::size_t compute_allowance_bytes(double share_kbps) {
  constexpr double overhead_bytes = 270;
  return share_kbps >= low_rate_charge_kbps
             ? low_rate_allowance_bytes
             : static_cast<std::size_t>(share_kbps * 1000 / 8 / 2 - overhead_bytes);
}

Rate to_byte_rate(double kbps) {
  const double bytes_per_second = std::max(kbps, 1.0) * 1000 / 8;
  return {bytes_per_second, std::max<double>(bytes_per_second / 5, datagram_size_max)};
}

}  // namespace

Relay::Relay(overlay::Context& context, overlay::SupernodeHost& host)
    : context_(context),
      host_(host),
      port_(context.links, link::Channel::relay_server, *this),
      validator_(context) {}

Relay::Reservation* Relay::find_reservation(call::Token token) {
  const auto entry = index_by_token_.find(call::replace_side(token, Side::owner));
  return entry == index_by_token_.end() ? nullptr : &reservations_[entry->second];
}

void Relay::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  const auto parsed = call::parse_relay_datagram(datagram);
  if (!parsed || parsed->type == call::RelayType::signal) {
    ++context_.drops.malformed;
    return;
  }
  if (parsed->type == call::RelayType::rendezvous) {
    forward_rendezvous(now, source, *parsed);
    return;
  }
  Reservation* reservation = find_reservation(parsed->token);
  if (reservation == nullptr || reservation->is_proxy()) {
    ++context_.drops.unauthenticated;
    // Anyone can cause this notice, so it must not displace those of reservations.
    validator_.send_notice(now, source, call::MediaType::unknown_reservation, parsed->token,
                           TrafficClass::call_setup);
    return;
  }
  if (context_.get_uplink_kbps() < uplink_kbps_) {
    assign_guarantees(now);
  }
  const Side side = call::get_side(parsed->token);
  End& sender = reservation->ends[to_underlying(side)];
  if (sender.endpoint != source && !try_bind(now, source, *parsed, *reservation)) {
    return;
  }
  if (side == Side::owner) {
    reservation->expiry = parsed->type == call::RelayType::closing_data
                              ? std::min(reservation->expiry, now + call::closing_linger)
                              : now + call::reservation_idle_timeout;
    if (reservation->provisional_expiry <= now) {
      reservation->provisional_expiry.reset();
    }
  }
  const Side other_side = side == Side::owner ? Side::guest : Side::owner;
  const End& receiver = reservation->ends[to_underlying(other_side)];
  if (!try_use_reservation(now, *reservation, parsed->type)) {
    // Standbys are overbooked. Both ends learn from their next packet that this one is void.
    validator_.send_notice(now, source, call::MediaType::unknown_reservation, parsed->token,
                           TrafficClass::relay_setup);
  } else if (receiver.endpoint) {
    const call::MediaDatagram forwarded{.type = call::MediaType::packet,
                                        .token = call::replace_side(parsed->token, other_side),
                                        .payload = parsed->payload};
    forward_datagram(now, *reservation, sender, *receiver.endpoint,
                     call::encode_datagram(forwarded).get_view());
  }
}

bool Relay::try_use_reservation(TimePoint now, Reservation& reservation, call::RelayType type) {
  const bool has_fixed_rate = type == call::RelayType::fixed_rate_data;
  reservation.has_fixed_rate = reservation.has_fixed_rate || has_fixed_rate;
  if ((type == call::RelayType::data || has_fixed_rate) && !try_activate(now, reservation)) {
    erase_reservation(reservation.token);
    return false;
  }
  return true;
}

void Relay::forward_datagram(TimePoint now, const Reservation& reservation, End& sender,
                             const Endpoint& destination, ByteView datagram) {
  const std::size_t size = ip_udp_header_size + datagram.size();
  if (const auto traffic_class = context_.drops_forwarded_traffic
                                     ? std::nullopt
                                     : admit_packet(now, reservation, sender, size)) {
    sender.byte_count += size;
    context_.transport.send_in_class(destination, datagram, *traffic_class);
  }
}

void Relay::forward_rendezvous(TimePoint now, const Endpoint& source,
                               const call::RelayDatagram& datagram) {
  const auto entry = token_by_rendezvous_.find(datagram.token);
  if (entry == token_by_rendezvous_.end()) {
    validator_.send_notice(now, source, call::MediaType::unknown_reservation, datagram.token,
                           TrafficClass::call_setup);
    return;
  }
  // The source is not validated, so it gets no more than a standby's probes do.
  Reservation& reservation = *find_reservation(entry->second);
  End& guest = reservation.ends[to_underlying(Side::guest)];
  const std::size_t size = ip_udp_header_size + call::notice_size + datagram.payload.size();
  if (!context_.drops_forwarded_traffic && try_admit_probe(now, guest, size)) {
    guest.byte_count += size;
    validator_.send_notice(now, *reservation.ends[to_underlying(Side::owner)].endpoint,
                           call::MediaType::rendezvous, reservation.token,
                           TrafficClass::relay_setup, datagram.payload);
  }
}

bool Relay::try_admit_probe(TimePoint now, const End& sender, std::size_t size) {
  return sender.byte_count < standby_allowance_bytes &&
         standby_limiter_.try_consume(
             now, to_byte_rate(standby_uplink_share * context_.get_uplink_kbps()),
             static_cast<double>(size));
}

bool Relay::try_activate(TimePoint now, Reservation& reservation) {
  if (!reservation.active_expiry) {
    const bool has_room = has_uplink_for(call::Reservation::RECOVERY);
    if (!has_room && !try_admit_rate_limited_call(now)) {
      return false;
    }
    add_to_totals(reservation, -1);
    reservation.active_expiry = now;
    reservation.provisional_expiry.reset();
    reservation.charge_kbps = active_charge_kbps;
    reservation.guarantee = has_room ? Guarantee::full : Guarantee::none;
    add_to_totals(reservation, 1);
    if (!has_room) {
      assign_guarantees(now);
      send_draining_notices(now, reservation);
    }
  }
  reservation.active_expiry = now + active_lifetime;
  return true;
}

std::optional<TrafficClass> Relay::admit_packet(TimePoint now, const Reservation& reservation,
                                                End& sender, std::size_t size) {
  const bool has_full_rate = reservation.holds_full_rate() || now < reservation.grace_expiry;
  const bool has_low_rate = reservation.active_expiry && reservation.guarantee == Guarantee::low;
  if ((has_full_rate && sender.byte_count < active_allowance_bytes) ||
      (has_low_rate &&
       sender.byte_count < sender.full_rate_byte_count + low_rate_allowance_bytes_)) {
    sender.full_rate_byte_count += has_full_rate ? size : 0;
    return TrafficClass::relayed_audio;
  }
  if (try_admit_probe(now, sender, size)) {
    return TrafficClass::relay_setup;
  }
  const bool has_spare_uplink =
      sender.byte_count < end_bytes_per_period_max &&
      (context_.uplink == nullptr || reservation.holds_full_rate() || context_.uplink->is_idle()) &&
      spare_limiter_.try_consume(
          now, to_byte_rate(get_budget().admission_kbps - active_count_ * active_charge_kbps),
          static_cast<double>(size));
  return has_spare_uplink ? std::optional(TrafficClass::relayed_audio) : std::nullopt;
}

bool Relay::try_bind(TimePoint now, const Endpoint& source, const call::RelayDatagram& datagram,
                     Reservation& reservation) {
  if (datagram.type != call::RelayType::bind ||
      !validator_.is_cookie_valid(now, source, datagram.cookie)) {
    validator_.send_notice(now, source, call::MediaType::challenge, datagram.token,
                           TrafficClass::relay_setup);
    return false;
  }
  if (datagram.bind_tag !=
      call::compute_bind_tag(reservation.secret, datagram.token, datagram.cookie)) {
    ++context_.drops.unauthenticated;
    return false;
  }
  reservation.ends[to_underlying(call::get_side(datagram.token))].endpoint = source;
  // The ends then prefer another of their spares, which may have room for the full rate.
  if (!reservation.active_expiry && !has_uplink_for(call::Reservation::RECOVERY)) {
    send_draining_notices(now, reservation);
  }
  return true;
}

void Relay::handle_message(TimePoint now, const link::Message& message) {
  const auto request = wire::parse_message<call::Reservation>(message.payload);
  if (request && request->has_proxied()) {
    handle_proxy_request(now, message, request->proxied());
    return;
  }
  const auto secret =
      request ? wire::parse_fixed_field<crypto::ShortKey>(request->secret()) : std::nullopt;
  if (!secret || !message.session) {
    ++(secret ? context_.drops.unauthenticated : context_.drops.malformed);
    return;
  }
  const Reservation* existing = find_reservation(call::derive_token(*secret, Side::owner));
  const bool is_owner = existing != nullptr && existing->owner == message.session->user;
  if (message.request) {
    const bool is_admitted = existing == nullptr && accepts_reservations() &&
                             (has_uplink_for(request->purpose()) ||
                              (request->accepts_rate_limit() && try_admit_rate_limited_call(now)));
    if (is_admitted) {
      Reservation& reservation =
          add_reservation(now, message, call::derive_token(*secret, Side::owner), false);
      reservation.secret = *secret;
      if (const call::Token token{request->rendezvous_token()}; token != call::Token{}) {
        reservation.rendezvous_token = token;
        token_by_rendezvous_[token] = reservation.token;
      }
    }
    call::ReservationResult result;
    result.set_is_granted(is_admitted || is_owner);
    context_.observer.handle_trace(result.is_granted() ? overlay::Activity::reservation_granted
                                                       : overlay::Activity::reservation_refused);
    if (!result.is_granted()) {
      result.set_is_pool_exhausted(is_pool_exhausted_);
      result.set_alternative(host_.select_other_relay().value_or(Address{}).to_integer());
    }
    if (message.source.protocol == Protocol::udp) {
      result.set_observed_address(message.source.address.to_integer());
    }
    port_.send_response(now, *message.request, wire::serialize_message(result));
  } else if (is_owner) {
    erase_reservation(existing->token);
  }
  report_utilization();
}

void Relay::reserve_provisionally(TimePoint now, const link::Message& message,
                                  const crypto::ShortKey& secret) {
  // Any caller causes this reservation, even a blocked one, so it replaces only its own kind.
  const Reservation* replaced = find_reservation_to_replace(message.session->user);
  const call::Token token = call::derive_token(secret, Side::owner);
  if ((replaced == nullptr || replaced->provisional_expiry) &&
      can_admit(call::Reservation::FIRST_PATH) && find_reservation(token) == nullptr) {
    if (replaced != nullptr) {
      erase_reservation(replaced->token);
    }
    add_reservation(now, message, token, true).secret = secret;
    context_.observer.handle_trace(overlay::Activity::reservation_granted);
  }
}

bool Relay::can_admit(call::Reservation::Purpose purpose) const {
  return accepts_reservations() && has_uplink_for(purpose);
}

bool Relay::accepts_reservations() const {
  return !host_.is_draining() && reservations_.size() < reservations_max;
}

bool Relay::try_admit_rate_limited_call(TimePoint now) {
  const double share_kbps = get_budget().ceiling_kbps / (active_count_ + 1);
  if (share_kbps >= low_rate_charge_kbps) {
    return true;
  }
  if (std::exchange(shortage_time_, now) + shortage_timeout < now) {
    shortage_start_time_ = now;
  }
  return share_kbps >= share_kbps_min && shortage_start_time_ + shortage_duration_min <= now;
}

double Relay::get_low_rate_share_kbps() const {
  return std::clamp(std::floor(get_budget().ceiling_kbps / std::max(active_count_, 1)),
                    share_kbps_min, low_rate_charge_kbps);
}

bool Relay::has_uplink_for(call::Reservation::Purpose purpose) const {
  const double load_kbps = purpose == call::Reservation::STANDBY ? load_kbps_ : active_load_kbps_;
  const RelayBudget budget = get_budget();
  if (purpose == call::Reservation::RECOVERY) {
    return load_kbps + active_charge_kbps <= budget.ceiling_kbps;
  }
  return load_kbps + active_charge_kbps <=
         (purpose == call::Reservation::FIRST_PATH && pool_utilization_ >= full_pool_utilization
              ? budget.full_rate_kbps
              : budget.admission_kbps);
}

void Relay::add_to_totals(const Reservation& reservation, int sign) {
  load_kbps_ += sign * reservation.charge_kbps;
  if (reservation.active_expiry) {
    active_load_kbps_ += sign * reservation.charge_kbps;
    active_count_ += sign;
  }
}

const Relay::Reservation* Relay::find_reservation_to_replace(UserId owner) {
  const auto entry = tokens_by_owner_.find(owner);
  if (entry == tokens_by_owner_.end() || entry->second.size() < reservations_per_user_max) {
    return nullptr;
  }
  // The lookups precede every comparison, so that their cache misses overlap.
  std::array<const Reservation*, reservations_per_user_max> reservations{};
  std::ranges::transform(std::span(entry->second).first<reservations_per_user_max>(),
                         reservations.begin(), std::bind_front(&Relay::find_reservation, this));
  return std::ranges::min(reservations, {}, [](const Reservation* reservation) {
    return std::tuple(reservation->active_expiry.has_value(), !reservation->provisional_expiry,
                      reservation->ends[to_underlying(Side::guest)].endpoint.has_value(),
                      reservation->expiry);
  });
}

Relay::Reservation& Relay::add_reservation(TimePoint now, const link::Message& request,
                                           call::Token token, bool is_provisional) {
  const UserId owner = request.session->user;
  if (const Reservation* replaced = find_reservation_to_replace(owner)) {
    erase_reservation(replaced->token);
  }
  if (reservations_.empty()) {
    period_start_ = now;
  }
  index_by_token_[token] = reservations_.size();
  tokens_by_owner_[owner].push_back(token);
  reservations_.push_back(
      {.ends = {End{request.source}, End{}},
       .expiry = now + call::reservation_idle_timeout,
       .provisional_expiry =
           is_provisional ? std::optional(now + call::provisional_duration) : std::nullopt,
       .token = token,
       .owner = owner,
       .charge_kbps = is_provisional ? 0 : standby_charge_kbps});
  add_to_totals(reservations_.back(), 1);
  return reservations_.back();
}

void Relay::erase_reservation(call::Token token) {
  const std::size_t index = index_by_token_.at(token);
  Reservation& reservation = reservations_[index];
  add_to_totals(reservation, -1);
  auto& tokens = tokens_by_owner_.at(reservation.owner);
  tokens.erase(std::ranges::find(tokens, token));
  if (tokens.empty()) {
    tokens_by_owner_.erase(reservation.owner);
  }
  if (const auto entry = token_by_rendezvous_.find(reservation.rendezvous_token);
      entry != token_by_rendezvous_.end() && entry->second == token) {
    token_by_rendezvous_.erase(entry);
  }
  reservation = reservations_.back();
  index_by_token_[reservation.token] = index;
  index_by_token_.erase(token);
  reservations_.pop_back();
}

TimePoint Relay::poll_timeout() const {
  return reservations_.empty() ? no_deadline : period_start_ + accounting_period;
}

void Relay::handle_timeout(TimePoint now) {
  for (std::size_t index = reservations_.size(); index-- > 0;) {
    if (reservations_[index].expiry <= now) {
      erase_reservation(reservations_[index].token);
    }
  }
  const double seconds = to_seconds(std::max(now - period_start_, accounting_period));
  period_start_ = now;
  for (Reservation& reservation : reservations_) {
    const std::size_t byte_count = std::exchange(reservation.ends[0].byte_count, 0) +
                                   std::exchange(reservation.ends[1].byte_count, 0);
    reservation.ends[0].full_rate_byte_count = reservation.ends[1].full_rate_byte_count = 0;
    add_to_totals(reservation, -1);
    if (reservation.active_expiry <= now) {
      reservation.active_expiry.reset();
    }
    const double idle_charge_kbps = reservation.provisional_expiry ? 0 : standby_charge_kbps;
    // Whole numbers keep the totals free of rounding errors.
    reservation.charge_kbps =
        std::max(std::ceil(static_cast<double>(byte_count) * 8 / 1000 / seconds),
                 reservation.active_expiry ? active_charge_kbps : idle_charge_kbps);
    add_to_totals(reservation, 1);
  }
  repeat_draining_notices(now);
  assign_guarantees(now);
  report_utilization();
}

void Relay::handle_drain_started(TimePoint now) { repeat_draining_notices(now); }

void Relay::send_draining_notices(TimePoint now, const Reservation& reservation) {
  // The client of a proxy is the other relay's guest. A drain moves it with its attachment.
  if (reservation.is_proxy()) {
    if (reservation.is_rate_limited()) {
      validator_.send_notice(now, *reservation.ends[to_underlying(Side::owner)].endpoint,
                             call::MediaType::draining,
                             call::replace_side(reservation.token, Side::guest),
                             rate_limit_notice_class, call::rate_limit_payload);
    }
    return;
  }
  for (const Side side : {Side::owner, Side::guest}) {
    if (const auto& endpoint = reservation.ends[to_underlying(side)].endpoint) {
      validator_.send_notice(
          now, *endpoint, call::MediaType::draining, call::replace_side(reservation.token, side),
          reservation.is_rate_limited() ? rate_limit_notice_class : TrafficClass::relay_setup,
          reservation.is_rate_limited() ? ByteView(call::rate_limit_payload) : ByteView{});
    }
  }
}

void Relay::assign_guarantees(TimePoint now) {
  uplink_kbps_ = context_.get_uplink_kbps();
  std::vector<Reservation*> calls;
  for (Reservation& reservation : reservations_) {
    if (reservation.active_expiry) {
      calls.push_back(&reservation);
    }
  }
  // Few calls change their rate if each keeps its rank.
  std::ranges::stable_sort(calls, {}, [](const Reservation* call) {
    return std::tuple(call->guarantee == Guarantee::none, !call->has_fixed_rate, call->guarantee);
  });
  const RelayBudget budget = get_budget();
  double free_kbps = budget.ceiling_kbps;
  double upgrade_kbps = free_kbps - static_cast<double>(calls.size()) * low_rate_charge_kbps;
  const double share_kbps = get_low_rate_share_kbps();
  low_rate_allowance_bytes_ = compute_allowance_bytes(share_kbps);
  for (Reservation* reservation : calls) {
    free_kbps -= share_kbps;
    upgrade_kbps -= active_charge_kbps - low_rate_charge_kbps;
    // A call of a fixed rate would lose frames, so it does not yield to presence.
    const double presence_kbps =
        reservation->has_fixed_rate ? 0 : budget.ceiling_kbps - budget.full_rate_kbps;
    const Guarantee guarantee = upgrade_kbps >= presence_kbps ? Guarantee::full
                                : free_kbps >= 0              ? Guarantee::low
                                                              : Guarantee::none;
    if (std::exchange(reservation->guarantee, guarantee) == Guarantee::full &&
        guarantee != Guarantee::full) {
      reservation->grace_expiry = now + call::rate_limit_grace;
      send_draining_notices(now, *reservation);
    }
  }
}

// Notices are unreliable, so each period repeats them.
void Relay::repeat_draining_notices(TimePoint now) {
  const bool drains_all = host_.is_draining() || get_budget().ceiling_kbps < active_charge_kbps;
  for (const Reservation& reservation : reservations_) {
    if (drains_all || reservation.is_rate_limited()) {
      send_draining_notices(now, reservation);
    }
  }
}

// Admission stops one call short of the budget, and the pool must see that point as full.
void Relay::report_utilization() {
  const double usable_kbps =
      std::max(get_budget().admission_kbps - active_charge_kbps, standby_charge_kbps);
  host_.set_relay_utilization(std::min(load_kbps_ / usable_kbps, 1.0));
}

}  // namespace cedarline::supernode
