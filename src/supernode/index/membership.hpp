#pragma once

#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/rate_limiter.hpp"
#include "overlay/supernode_services.hpp"
#include "supernode/index/member_view.hpp"
#include "supernode/index/messenger.hpp"

namespace cedarline::presence {

/// This supernode's view of the live leases, and the depth that follows from it. It pings the
/// members of its own group, and copies the roster of each other group from a member of that group.
class Membership {
 public:
  Membership(TimePoint now, overlay::Context& context, overlay::SupernodeHost& host,
             Messenger& messenger);

  void run_maintenance(TimePoint now);
  pb::Response handle_ping(TimePoint now, const Address& sender, const pb::Ping& ping);

  /// Adds to the response to a poll the depth, the digest of the own group's roster, and its
  /// changes since `known_digest`.
  void write_summary(std::uint32_t known_digest, pb::Response& response) const;
  /// Returns the probability with which a member that serves `stream_count` pollers answers a poll
  /// with `is_overloaded`.
  double compute_shedding_probability(std::size_t stream_count) const;
  /// Reads the summary that `member` returned to a poll for `group`.
  void handle_summary(TimePoint now, Lease member, Group group, const pb::Response& response);

  /// Excludes `member` from selection for a while, and pings it. If many have failed, it also
  /// pings others of its group.
  void report_failure(TimePoint now, Lease member);
  /// Pings `address` if it is in the view.
  void verify_member(TimePoint now, const Address& address);

  Lease get_own_lease() const { return own_lease_; }
  std::uint32_t get_depth() const { return view_.get_depth(); }
  TimePoint get_depth_change_time() const { return depth_change_time_; }
  std::size_t get_member_count() const { return view_.size(); }
  Group get_group(Position position) const { return Group::from_position(position, get_depth()); }
  Group get_own_group() const { return get_group(own_position_); }
  /// Returns the recent joins and departures, in multiples of the least that counts as a storm.
  double compute_churn_level() const;
  std::uint32_t compute_digest(Group group) const { return view_.compute_digest(group); }
  bool is_live(Lease lease) const;
  bool is_in_own_group(const Address& address) const;
  /// Returns whether the members' uplinks, and not the loading of new members, limit `group` in a
  /// storm. The own uplink serves as the estimate of theirs.
  bool is_uplink_limited(Group group) const;
  /// Returns the first live lease that `record` names.
  std::optional<Lease> find_live_lease(const Record& record) const;
  /// Returns the leases that have left the view since the last call. Some may be live again.
  std::vector<Lease> take_ended_leases() { return std::exchange(ended_leases_, {}); }

  /// Returns `group` if it has a selectable member, or else the next group that has one.
  Group find_host_group(TimePoint now, Group group) const;
  /// Returns whether the own group stores the record of `user`.
  bool is_hosted(TimePoint now, UserId user) const;
  /// Counts the own group and the groups that have fallen to it.
  std::uint32_t count_hosted_groups(TimePoint now) const;
  /// Returns the selectable members of `group` in ring order, which may include this supernode.
  std::vector<Lease> list_selectable(TimePoint now, Group group) const;
  /// Returns a random member of the host group of `group`; one of `excluded` if there is no other.
  Lease select_member(TimePoint now, Group group, std::span<const Lease> excluded = {}) const;
  /// Returns, once, the member that sent the first roster of `group`, to which a link is open.
  std::optional<Lease> take_first_member(TimePoint now, Group group);

 private:
  void send_ping(TimePoint now, const Address& address, Group group);
  void handle_ping_response(TimePoint now, const Address& address, Group group,
                            const pb::Response& response);
  void ping_candidate(TimePoint now, const Address& address);
  void ping_own_group(TimePoint now);
  void discover_members(TimePoint now);
  void add_member(TimePoint now, Lease lease);
  void erase_member(TimePoint now, const Address& address);
  /// `roster` is in ring order, and within `group`.
  void replace_roster(TimePoint now, Group group, const std::vector<Lease>& roster);
  void apply_roster_changes(TimePoint now, Group group, const pb::Response& response);
  bool is_selectable(TimePoint now, Lease lease) const;
  bool has_selectable_member(TimePoint now, Group group) const;
  /// Returns a random member of a random group, which may be this supernode.
  Address draw_member() const;
  void add_depth_vote(std::uint32_t depth);
  void update_depth(TimePoint now);

  overlay::Context& context_;
  overlay::SupernodeHost& host_;
  Messenger& messenger_;
  Lease own_lease_;
  Position own_position_;
  TimePoint start_time_;
  MemberView view_;
  absl::flat_hash_map<Lease, TimePoint> exclusion_end_times_;
  /// The leases that last joined or left the own group, newest first.
  std::vector<Lease> roster_changes_;
  std::vector<Lease> ended_leases_;
  /// By the first position of the group.
  absl::btree_map<Position, Lease> first_members_;
  /// The destination and the first position of the group of each open ping.
  absl::flat_hash_set<std::pair<Address, Position>> open_pings_;
  RateLimiter candidate_limiter_;
  RateLimiter failure_limiter_;
  /// The joins and departures of about the last churn_period.
  double churn_count_ = 0;
  /// When each member of the own group is next pinged.
  absl::flat_hash_map<Lease, TimePoint> ping_times_;
  TimePoint discovery_time_;
  /// When the view was last large enough for the depth.
  TimePoint depth_supported_time_;
  TimePoint depth_change_time_;
  std::array<std::uint32_t, depth_max + 1> depth_votes_{};
};

}  // namespace cedarline::presence
