#include "directory/core/lease_timers.hpp"

#include "directory/core/store_format.hpp"
#include "protocol/witness/constants.hpp"

namespace cedarline::directory {
namespace {

/// The prefix of a replica's own soft state.
StoreKey get_store_key() { return encode_store_key(KeyPrefix::pool_snapshot, 1); }

}  // namespace

LeaseTimers::LeaseTimers(TimePoint now, KeyValueStore& store, const RosterTable& table)
    : store_(store), table_(table), store_time_(now) {
  if (const auto value = store.get_value(get_store_key())) {
    wire::Reader reader = open_versioned_value(*value, "the lease timers");
    while (reader.get_remaining_size() > 0) {
      const auto position = reader.read<std::uint64_t>();
      timers_[position] = {reader.read<std::uint32_t>(),
                           now - std::chrono::seconds(reader.read<std::uint32_t>())};
    }
    check_stored_value(reader.is_valid(), "the lease timers");
  }
  match_table(now);
}

void LeaseTimers::match_table(TimePoint now) {
  std::map<std::uint64_t, Timer> timers;
  const auto keep_timer = [&](std::uint64_t position, std::uint32_t version) {
    const auto match = timers_.find(position);
    timers[position] = match != timers_.end() && match->second.version == version
                           ? match->second
                           : Timer{version, now};
  };
  if (!table_.get_unsettled_ranges().empty()) {
    keep_timer(history_position, table_.get_history_number());
  }
  for (const auto& [position, roster] : table_.get_rosters()) {
    // A lost part of the log may have renewed one of an earlier history.
    if (table_.is_current(roster)) {
      keep_timer(position, roster.renewal_count());
    }
  }
  timers_ = std::move(timers);
}

void LeaseTimers::update_timers(TimePoint now, bool has_roster_change) {
  if (has_roster_change) {
    match_table(now);
  }
  if (timers_.empty() || now < store_time_ + store_interval) {
    return;
  }
  store_time_ = now;
  Bytes value{format_version};
  for (const auto& [position, timer] : timers_) {
    append_values(value, position, timer.version,
                  static_cast<std::uint32_t>((now - timer.start_time) / 1s));
  }
  store_.put_value(get_store_key(), value);
}

Duration LeaseTimers::compute_remaining_wait(TimePoint now, std::uint64_t position,
                                             Duration wait) const {
  const auto match = timers_.find(position);
  return match == timers_.end() ? wait
                                : std::max(match->second.start_time + wait - now, Duration{});
}

Duration LeaseTimers::get_roster_wait(TimePoint now, std::uint64_t position) const {
  const auto roster = table_.get_rosters().find(position);
  const bool is_provisional = position == history_position ? table_.has_only_provisional_rosters()
                                                           : roster != table_.get_rosters().end() &&
                                                                 roster->second.is_provisional();
  return compute_remaining_wait(now, position,
                                is_provisional ? witness::short_lease_wait : witness::lease_wait);
}

Duration LeaseTimers::get_short_wait(TimePoint now, std::uint64_t position) const {
  return compute_remaining_wait(now, position, witness::short_lease_wait);
}

}  // namespace cedarline::directory
