#pragma once

#include "overlay/environment.hpp"
#include "supernode/election/uptime_history.hpp"

namespace cedarline::supernode {

/// Keeps the stored history current. The running run is stored as a crash until it ends gracefully.
class UptimeTracker {
 public:
  /// An unreadable record counts as no history.
  explicit UptimeTracker(overlay::StateStore& store);

  void start_run(TimePoint now);
  void store_if_due(TimePoint now);
  void finish_run(TimePoint now);
  void set_flap_count(TimePoint now, std::uint8_t flap_count);
  void set_public_address(TimePoint now, const Address& address);
  /// A zero `address` means that the peer is unreachable.
  void set_reachable_address(TimePoint now, const Address& address, std::uint32_t uplink_kbps);

  const UptimeHistory& get_history() const { return history_; }
  /// Of the previous run. Call before set_public_address.
  bool may_have_used_address(const Address& address) const {
    return is_previous_address_unknown_ || history_.public_address == address;
  }
  Duration get_uptime(TimePoint now) const { return now - start_time_; }

 private:
  void store_history(TimePoint now);

  overlay::StateStore& store_;
  UptimeHistory history_;
  TimePoint start_time_;
  TimePoint next_store_time_ = no_deadline;
  bool is_finished_ = false;
  bool is_previous_address_unknown_ = false;
};

}  // namespace cedarline::supernode
