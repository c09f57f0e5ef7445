#pragma once

#include "base/address.hpp"
#include "base/random.hpp"

namespace cedarline::peer {

/// Decides when keepalives are sent. The standbys' fall midway between the primary's, so a client
/// that has lost every supernode or its address notices twice as soon, at no extra traffic. The
/// intervals are halved until the NAT is shown to keep a standby's idle mapping.
class KeepaliveSchedule {
 public:
  void start_session(TimePoint now, Random& random);

  TimePoint get_primary_time(TimePoint now) const;
  TimePoint get_standby_time(TimePoint now, int standby_index) const;

  /// Returns the delay of the mapping test that a keepalive to `standby` asks for, or zero.
  Duration start_mapping_test(TimePoint now, const Address& standby, TimePoint next_keepalive_time,
                              Duration retransmit_timeout);
  /// The test message has arrived; the client had last sent to `standby` at `send_time`.
  void handle_mapping_test(TimePoint now, const Address& standby, TimePoint send_time);
  /// `supernode` has answered a keepalive, so an overdue test message was dropped by the NAT.
  void handle_response(TimePoint now, const Address& supernode);

  /// Returns whether keepalives alone are known to keep the NAT's mappings, without pings.
  bool is_mapping_verified() const { return is_mapping_verified_; }
  /// The client may be behind another NAT.
  void handle_address_change() { is_mapping_verified_ = false; }
  /// `supernode` has admitted or renewed the client, with or without a promise of heartbeats.
  void update_heartbeat_source(const Address& supernode, bool is_promised) {
    if (is_promised || supernode == heartbeat_source_) {
      heartbeat_source_ = is_promised ? supernode : Address{};
    }
  }
  bool sends_heartbeats(const Address& supernode) const { return supernode == heartbeat_source_; }

 private:
  Duration get_standby_interval() const;
  TimePoint get_next_time(TimePoint now, Duration interval, Duration phase) const;

  TimePoint origin_;
  TimePoint test_start_time_;
  TimePoint test_deadline_ = TimePoint::min();
  Address tested_standby_;
  Address heartbeat_source_;
  std::uint8_t halving_count_ = 0;
  bool is_mapping_verified_ = false;
};

}  // namespace cedarline::peer
