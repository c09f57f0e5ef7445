#include "peer/call/user_locator.hpp"

namespace cedarline::peer {
namespace {

/// Lookups repeat, because a user who has just restarted gets a new location at any moment.
constexpr Duration lookup_interval_min = 250ms;
constexpr Duration lookup_interval_max = 4s;
/// A user who is starting signs in within about this time, so the directory is asked more often.
constexpr Duration start_duration = 1500ms;
constexpr Duration start_hint_interval = 125ms;
/// The index takes seconds to learn a new location, and each lookup loads supernodes.
constexpr Duration answered_index_interval = 1s;
/// The latest, and the one before it, whose reply may still be due.
constexpr std::size_t forwarders_max = 2;

}  // namespace

void UserLocator::locate_user(Schedule& schedule, TimePoint start_time, bool may_be_starting) {
  const bool uses_hints = context_.peer.config.policy.location_hints;
  if (try_start_lookup(schedule, index_, start_time,
                       uses_hints && !context_.is_directory_silent && index_answer_time_ != never
                           ? answered_index_interval
                           : lookup_interval_min)) {
    context_.locations.find_user(
        schedule.now, user_,
        callbacks_.wrap_callback(std::bind_front(&UserLocator::handle_index_result, this)));
  }
  if (!uses_hints) {
    return;
  }
  is_index_stale_ = is_index_stale_ || schedule.is_due(get_hint_time(start_time));
  const bool is_early = may_be_starting && hint_.request_time < start_time + start_duration;
  if ((std::exchange(needs_date_, false) || is_index_stale_) && schedule.is_due(hint_retry_time_) &&
      try_start_lookup(schedule, hint_, start_time,
                       is_early ? start_hint_interval : lookup_interval_min)) {
    context_.directory.fetch_location_hint(
        schedule.now, user_,
        callbacks_.wrap_callback(std::bind_front(&UserLocator::handle_hint_result, this)));
  }
}

bool UserLocator::try_start_lookup(Schedule& schedule, Source& source, TimePoint start_time,
                                   Duration interval_min) const {
  const RttEstimator& rtt = context_.get_typical_rtt();
  const Duration elapsed = std::max(source.request_time, start_time) - start_time;
  const Duration interval = std::clamp(elapsed - ring_delay_max, interval_min, lookup_interval_max);
  // Each open lookup beyond those that one round trip explains delays the next.
  const auto overdue_count =
      std::max<std::int64_t>(source.open_count - rtt.get_retransmit_timeout() / interval, 0);
  if (!schedule.is_due(source.request_time + interval + overdue_count * get_loss_timeout(rtt))) {
    return false;
  }
  source.request_time = schedule.now;
  ++source.open_count;
  schedule.add_deadline(schedule.now + interval);
  return true;
}

// A lookup takes two round trips, and so does a signal with its reply. The directory is asked once
// either is overdue, and sooner by a caller so distant that a wait would risk a late ring.
TimePoint UserLocator::get_hint_time(TimePoint start_time) const {
  // Twice those of a hint, an invite, its reply and the first packet: the callee may be as distant.
  constexpr int reserved_round_trip_count = 8;
  const RttEstimator& rtt = context_.get_typical_rtt();
  return std::min(
      std::max(start_time, index_answer_time_) + 2 * rtt.get_rtt() + get_hedge_interval(rtt),
      start_time + ring_delay_max - reserved_round_trip_count * rtt.get_rtt());
}

void UserLocator::handle_index_result(TimePoint now, const Result<overlay::Location>& location) {
  --index_.open_count;
  if (location) {
    is_user_listed_ = !location->supernodes.empty();
    if (*is_user_listed_) {
      forwarders_.clear();
    } else if (location->forwarder != Address{} &&
               std::ranges::count(forwarders_, location->forwarder) == 0) {
      forwarders_.insert(forwarders_.begin(), location->forwarder);
      forwarders_.resize(std::min(forwarders_.size(), forwarders_max));
    }
  }
  if (location && !location->supernodes.empty()) {
    index_answer_time_ = now;
    index_.location = *location;
  } else {
    index_answer_time_ = never;
    is_index_stale_ = true;
  }
}

void UserLocator::handle_hint_result(TimePoint now, const Result<overlay::Location>& location) {
  --hint_.open_count;
  has_hint_answer_ = location || location.error().code == ErrorCode::rate_limited;
  if (!location) {
    is_user_unknown_ = location.error().code == ErrorCode::unknown_user;
    is_blocked_ = location.error().code == ErrorCode::blocked;
    hint_retry_time_ = now + location.error().retry_after;
  } else if (location->epoch >= hint_.location.epoch) {
    hint_.location = *location;
    first_hint_epoch_ = first_hint_epoch_.value_or(location->epoch);
  }
}

}  // namespace cedarline::peer
