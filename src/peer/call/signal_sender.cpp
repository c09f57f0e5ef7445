#include "peer/call/signal_sender.hpp"

#include <absl/algorithm/container.h>

namespace cedarline::peer {
namespace {

/// How long the index may take to lead to a reply before the directory is asked too.
constexpr Duration hint_delay = 700ms;
/// The same from the index's answer. At round trips of 20-200 ms, one of three supernodes returns a
/// reply within this time, unless they hold a session whose process has ended.
constexpr Duration unanswered_signal_hint_delay = 350ms;
/// The same while the index has not answered: nine lookups in ten take less.
constexpr Duration unanswered_index_hint_delay = 300ms;
/// Lookups repeat, because a user who has just restarted gets a new location at any moment.
constexpr Duration lookup_interval_min = 250ms;
constexpr Duration lookup_interval_max = 4s;
/// A user who is starting signs in within about this time, so the directory is asked more often.
constexpr Duration start_duration = 1500ms;
constexpr Duration start_hint_interval = 125ms;
/// The index takes seconds to learn a new location, and each lookup loads supernodes.
constexpr Duration answered_index_interval = 1s;
/// Leaves a margin for the signal's delay.
constexpr Duration held_signal_interval = call::signal_hold_duration * 3 / 5;
/// Lookups back off after this time.
constexpr Duration fast_lookup_duration = 2500ms;
/// An unanswered lookup delays the next by this much.
constexpr Duration open_lookup_delay = 500ms;
/// The first signal reaches the standbys this much later, so a nearby primary is the only one used.
constexpr Duration standby_delay = 20ms;

}  // namespace

SignalSender::SignalSender(CallContext& context, UserId user)
    : context_(context), callbacks_(context), user_(user), token_{context.peer.random()} {}

void SignalSender::locate_user(Schedule& schedule, TimePoint start_time) {
  const auto try_start = [&](Lookup& lookup, Duration interval_min) {
    const Duration elapsed = std::max(lookup.request_time, start_time) - start_time;
    const Duration interval =
        std::clamp(elapsed - fast_lookup_duration, interval_min, lookup_interval_max);
    // An interval below lookup_interval_min can be shorter than the round trip.
    const int late_count =
        std::max(lookup.open_count - (interval < lookup_interval_min ? 1 : 0), 0);
    if (!schedule.is_due(lookup.request_time + interval + late_count * open_lookup_delay)) {
      return false;
    }
    lookup.request_time = schedule.now;
    ++lookup.open_count;
    schedule.add_deadline(schedule.now + interval);
    return true;
  };
  const bool uses_hints = context_.peer.config.policy.location_hints;
  if (try_start(index_, uses_hints && index_.has_succeeded ? answered_index_interval
                                                           : lookup_interval_min)) {
    context_.locations.find_user(
        schedule.now, user_,
        callbacks_.wrap_callback(std::bind_front(&SignalSender::handle_index_result, this)));
  }
  const Duration index_timeout =
      index_.has_succeeded ? std::min(hint_delay, std::max(index_answer_time_, start_time) -
                                                      start_time + unanswered_signal_hint_delay)
                           : unanswered_index_hint_delay;
  // A user who has reported supernodes is in this call already, and is not starting.
  const bool is_early = reported_.empty() && hint_.request_time < start_time + start_duration;
  if (uses_hints && (is_index_stale_ || schedule.is_due(start_time + index_timeout)) &&
      schedule.is_due(hint_retry_time_) &&
      try_start(hint_, is_early ? start_hint_interval : lookup_interval_min)) {
    context_.directory.fetch_location_hint(
        schedule.now, user_,
        callbacks_.wrap_callback(std::bind_front(&SignalSender::handle_hint_result, this)));
  }
}

void SignalSender::handle_index_result(TimePoint now, const Result<overlay::Location>& location) {
  --index_.open_count;
  index_.has_succeeded = location && !location->supernodes.empty();
  if (!location || location->supernodes.empty()) {
    is_index_stale_ = true;
    return;
  }
  index_answer_time_ = now;
  index_.supernodes = location->supernodes;
  update_routes(now);
}

void SignalSender::handle_hint_result(TimePoint now, const Result<overlay::Location>& location) {
  --hint_.open_count;
  if (!location) {
    is_user_unknown_ = location.error().code == ErrorCode::unknown_user;
    hint_retry_time_ = now + location.error().retry_after;
  } else if (location->epoch >= directory_epoch_) {
    directory_epoch_ = location->epoch;
    hint_.supernodes = location->supernodes;
    update_routes(now);
  }
}

const overlay::AddressList* SignalSender::find_unindexed_hint() const {
  const bool is_indexed =
      std::ranges::find_first_of(hint_.supernodes, index_.supernodes) != hint_.supernodes.end();
  return is_indexed || hint_.supernodes.empty() ? nullptr : &hint_.supernodes;
}

void SignalSender::set_reported_supernodes(TimePoint now, const overlay::AddressList& supernodes) {
  if (reported_ != supernodes) {
    reported_ = supernodes;
    update_routes(now);
  }
}

void SignalSender::update_routes(TimePoint now) {
  std::vector<Route> routes;
  const auto get_address = [](const Route& route) { return route.endpoint.address; };
  for (const overlay::AddressList* list : {&reported_, &hint_.supernodes, &index_.supernodes}) {
    for (std::size_t index = 0; index < std::min(list->size(), attachments_max); ++index) {
      const Address& address = (*list)[index];
      if (std::ranges::find(routes, address, get_address) != routes.end()) {
        continue;
      }
      const auto existing = std::ranges::find(routes_, address, get_address);
      const bool is_standby = index > 0 && list != &hint_.supernodes;  // A hint names no primary.
      routes.push_back(
          existing != routes_.end()
              ? *existing
              : Route{.endpoint = {address, context_.peer.links.get_preferred_protocol()},
                      .first_send_time = is_standby ? now + standby_delay : now});
    }
  }
  routes_ = std::move(routes);
}

void SignalSender::cancel_standby_delay(TimePoint now) {
  for (Route& route : routes_) {
    route.first_send_time = std::min(route.first_send_time, now);
  }
}

void SignalSender::reset_intervals() {
  for (Route& route : routes_) {
    route.send_time = never;
  }
}

void SignalSender::send_signal(Schedule& schedule, Duration interval,
                               const std::function<Bytes()>& encode_payload) {
  for (Route& route : routes_) {
    const Duration route_interval =
        route.is_holding ? std::max(interval, held_signal_interval) : interval;
    if (!schedule.is_due(std::max(route.first_send_time, route.send_time + route_interval))) {
      continue;
    }
    const Bytes payload = encode_payload();
    if (route.send_time == never) {
      route.first_send_time = schedule.now;
    }
    route.send_time = schedule.now;
    route.is_holding = false;
    schedule.add_deadline(schedule.now + interval);
    const wire::Writer datagram =
        call::encode_datagram(call::RelayDatagram{.type = call::RelayType::signal,
                                                  .token = token_,
                                                  .cookie = route.cookie,
                                                  .user = user_,
                                                  .payload = payload});
    context_.send_to_supernode(
        schedule.now, link::ServerKind::supernode, route.endpoint, datagram.get_view(),
        route.has_answered ? Duration{} : schedule.now - route.first_send_time);
  }
}

void SignalSender::handle_notice(const Endpoint& source, const call::MediaDatagram& notice) {
  const auto route = std::ranges::find_if(
      routes_, [&](const Route& entry) { return entry.endpoint.address == source.address; });
  if (route == routes_.end()) {
    return;
  }
  if (notice.type == call::MediaType::challenge && route->cookie == call::Cookie{}) {
    route->send_time = never;
  }
  is_index_stale_ |= notice.type == call::MediaType::not_attached &&
                     absl::c_linear_search(index_.supernodes, source.address);
  route->endpoint = source;
  route->cookie = notice.cookie;
  route->has_answered = true;
  route->is_holding = notice.type == call::MediaType::not_attached;
}

}  // namespace cedarline::peer
