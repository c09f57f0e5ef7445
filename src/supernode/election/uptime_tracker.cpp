#include "supernode/election/uptime_tracker.hpp"

#include "migration/peer/state_records.hpp"

namespace cedarline::supernode {
namespace {

/// The interval is a quarter of the uptime, so a crash loses at most a fifth of the run's length.
constexpr Duration store_interval_min = 30s;
constexpr Duration store_interval_max = 15min;

}  // namespace

UptimeTracker::UptimeTracker(overlay::StateStore& store) : store_(store) {
  if (const auto record = store.load_record(overlay::StateKey::uptime_history)) {
    history_ = decode_uptime_history(*record).value_or(UptimeHistory{});
    is_previous_address_unknown_ = migration::lacks_public_address(*record);
  }
}

void UptimeTracker::start_run(TimePoint now) {
  start_time_ = now - std::exchange(history_.initial_uptime, {});
  store_history(now);
}

void UptimeTracker::store_if_due(TimePoint now) {
  if (now >= next_store_time_) {
    store_history(now);
  }
}

void UptimeTracker::finish_run(TimePoint now) {
  is_finished_ = true;
  store_history(now);
}

void UptimeTracker::set_flap_count(TimePoint now, std::uint8_t flap_count) {
  history_.flap_count = flap_count;
  store_history(now);
}

void UptimeTracker::set_reachable_address(TimePoint now, const Address& address,
                                          std::uint32_t uplink_kbps) {
  const bool is_unreachable = address == Address{};
  if (history_.reachable_address != address || history_.uplink_kbps != uplink_kbps ||
      history_.is_unreachable != is_unreachable) {
    history_.is_unreachable = is_unreachable;
    history_.reachable_address = address;
    history_.uplink_kbps = uplink_kbps;
    store_history(now);
  }
}

void UptimeTracker::set_public_address(TimePoint now, const Address& address) {
  if (std::exchange(history_.public_address, address) != address) {
    store_history(now);
  }
}

void UptimeTracker::store_history(TimePoint now) {
  UptimeHistory stored = history_;
  stored.runs.push_back({std::chrono::floor<std::chrono::seconds>(get_uptime(now)), !is_finished_});
  // A failed write leaves an older history, which only understates this run.
  store_.store_record(overlay::StateKey::uptime_history, encode_uptime_history(stored));
  next_store_time_ = now + std::clamp(get_uptime(now) / 4, store_interval_min, store_interval_max);
}

}  // namespace cedarline::supernode
