// An eligible peer's part in calls without the directory: it is a witness if the directory chooses
// it, caches all rosters so that it can serve at any time, and gathers evidence while it serves.
#pragma once

#include "overlay/services.hpp"
#include "supernode/roster/evidence_gatherer.hpp"
#include "witness/witness.hpp"

namespace cedarline::supernode {

class WitnessHost {
 public:
  WitnessHost(TimePoint now, overlay::Context& context,
              RosterGossip::PartnerSampler sample_partner);

  /// Returns whether `datagram` is one that handle_datagram takes.
  static bool is_own_datagram(ByteView datagram);
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);

  void set_queue_delay(Duration delay) { witness_.set_queue_delay(delay); }
  void set_serving(bool is_serving);
  /// Call every few seconds, and every second while serving. `address` is 0 if it is not known.
  void handle_tick(TimePoint now, bool is_reachable, const Address& address);
  void handle_sample(TimePoint now, const overlay::PoolSample& sample);

  bool is_witness() { return witness_.is_member(); }
  /// Returns the key for a role report, unless this peer cannot be a witness.
  const std::optional<crypto::PublicKey>& get_offered_key() const { return offered_key_; }

 private:
  void exchange_summaries(TimePoint now);
  void notify_replicas(TimePoint now);
  void announce_address(TimePoint now, const Address& address);

  overlay::Context& context_;
  witness::Witness witness_;
  RosterCache cache_;
  RosterGossip gossip_;
  /// Only while serving.
  std::optional<EvidenceGatherer> gatherer_;
  std::optional<crypto::PublicKey> offered_key_;
  /// From the directory's last answer.
  std::optional<std::uint64_t> directory_digest_;
  TimePoint announcement_time_ = TimePoint::min();
  int announcement_count_ = 0;
  TimePoint notice_time_ = TimePoint::min();
  int notice_count_ = 0;
};

}  // namespace cedarline::supernode
