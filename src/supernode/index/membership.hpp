#pragma once

#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/rate_limiter.hpp"
#include "overlay/supernode_services.hpp"
#include "supernode/index/member_view.hpp"
#include "supernode/index/messenger.hpp"

namespace cedarline::presence {

/// The delay that a member reports until it has loaded its group's records.
inline constexpr Duration loading_delay = 10min;

/// This supernode's view of the live leases, and the depth that follows from it. It pings the
/// members of its own group, and copies the roster of each other group from a member of that group.
/// A member of the own group that does not answer stays in the view while it answers a prober.
///
/// The *holders* are the members that store a group's records. In a large pool the other members
/// only show the holders that they are live, and copy the roster of their own group too.
class Membership {
 public:
  struct Candidate {
    Lease lease{};  ///< 0 if no member has answered.
    Duration delay = Duration::max();
  };
  using ProbeCallback = std::function<void(TimePoint now, const Candidate& candidate)>;

  Membership(TimePoint now, overlay::Context& context, overlay::SupernodeHost& host,
             Messenger& messenger);

  /// `own_delay` is reported to other supernodes until the next call.
  void run_maintenance(TimePoint now, Duration own_delay);
  /// Takes a new incarnation, so that every record which names the present one lapses.
  void replace_own_lease(TimePoint now);
  pb::Response handle_ping(TimePoint now, const Address& sender, const pb::Request& request);
  /// Counts a message from a member of the own group as a ping. Returns false for any other sender.
  bool accept_member_message(TimePoint now, const Address& sender, const pb::Request& request);
  /// Pings `member` for `sender`, and confirms its lease if it answers.
  void handle_indirect_ping(TimePoint now, const Address& sender, const Address& member);
  void handle_confirmation(TimePoint now, const Address& sender, Lease member);

  /// Adds the depth, the digest of the own group's roster, and its recent changes.
  void write_summary(TimePoint now, pb::Check& check) const;
  /// Reads the summary from `member`, which is polled for `group`.
  void handle_summary(TimePoint now, Lease member, Group group, const pb::Check& check);

  /// Pings up to `count` random members of the host group of `group`, other than `excluded`.
  /// Returns how many times `callback` will be called.
  std::size_t probe_group(TimePoint now, Group group, std::size_t count, Lease excluded,
                          const ProbeCallback& callback);
  /// Excludes `member` from selection for a while, and pings it.
  void report_failure(TimePoint now, Lease member);
  /// Keeps `member` from being a delegate until its next message.
  void mark_backlogged(Lease member);
  /// Pings `address` if it is in the view.
  void verify_member(TimePoint now, const Address& address);

  Lease get_own_lease() const { return own_lease_; }
  std::uint32_t get_own_delay_ms() const { return own_delay_ms_; }
  std::uint32_t get_depth() const { return view_.get_depth(); }
  std::size_t get_member_count() const { return view_.size(); }
  std::size_t get_own_group_size() const { return view_.get_roster(own_position_).leases.size(); }
  /// Returns whether this supernode was a holder at the last maintenance.
  bool is_holding() const { return is_holding_; }
  /// Returns at least 1.
  std::size_t count_own_holders() const;
  bool is_holder(TimePoint now, Lease lease) const;
  Group get_group(Position position) const { return Group::from_position(position, get_depth()); }
  Group get_own_group() const { return get_group(own_position_); }
  /// Returns the own group and the empty groups that have fallen to it.
  Range get_hosted_range() const { return hosted_range_; }
  /// Returns whether this supernode may still find that its group has other members.
  bool is_joining(TimePoint now) const {
    return now < start_time_ + 2 * messenger_.get_request_timeout();
  }
  /// Returns whether the clients of a previous run at this address may still publish again.
  bool is_handover_open(TimePoint now) const { return now < start_time_ + handover_duration; }
  bool is_live(Lease lease) const { return view_.contains(lease); }
  /// Returns 0 if `address` is not in the view.
  Lease find_lease(const Address& address) const { return view_.find_lease(address); }
  bool is_member(const Address& address) const { return view_.find_lease(address) != Lease{}; }
  /// Returns false for a lease in a part of the view that has not been loaded yet.
  bool has_ended(TimePoint now, Lease lease) const;
  /// Returns how many leases have ever left the view.
  std::uint64_t get_ended_count() const { return ended_count_; }
  /// Returns the addresses of the last few of those. Some may be members again.
  const std::deque<Address>& get_former_members() const { return former_members_; }
  /// Returns the leases that have left the view since the last call. Some may be live again.
  std::vector<Lease> take_ended_leases() { return std::exchange(ended_leases_, {}); }

  /// Returns the first group from `group` on that has a selectable member, or else the last such.
  Group find_host_group(TimePoint now, Group group) const;
  /// Returns the selectable holders of `group` in random order, which may include this supernode.
  std::vector<Lease> list_holders(TimePoint now, Group group) const;
  /// Returns another member of the own group at random, among those that report the least delay.
  Candidate select_partner(TimePoint now) const;
  /// Returns another member of the own group that reports no backlog, or 0.
  Lease select_delegate(TimePoint now) const;

 private:
  struct Peer {
    TimePoint ping_time;
    Duration delay = loading_delay;
    bool is_backlogged = false;
    /// When a prober or a message of the member last confirmed the lease.
    TimePoint confirmation_time = TimePoint::min();
  };

  struct OpenPing {
    TimePoint send_time;
    /// When probers are asked; no_deadline once they have been.
    TimePoint prober_time;
    std::vector<Address> probers;
  };

  /// The part of a roster that a ping asks for.
  struct Page {
    Position first = 0;
    /// The leases in the earlier pages.
    std::size_t offset = 0;
  };

  void send_ping(TimePoint now, const Address& address, Group group, ProbeCallback callback = {}) {
    request_page(now, address, group, Page{}, std::move(callback));
  }
  pb::Request make_ping(Group group, Page page) const;
  void request_page(TimePoint now, const Address& address, Group group, Page page,
                    ProbeCallback callback);
  /// Returns a member of `group` to ping next, if the sender is not one and knows one.
  Lease handle_ping_response(TimePoint now, Lease sender, Group group, Page page,
                             const pb::Response& response);
  void handle_ping_timeout(TimePoint now, const Address& address, TimePoint send_time);
  void update_incarnation(TimePoint now, const Address& sender, const pb::Request& request);
  bool is_confirmed_since(const Address& address, TimePoint time) const;
  void send_indirect_pings(TimePoint now);
  void ping_candidate(TimePoint now, const Address& address);
  bool is_bootstrapping(TimePoint now) const {
    return is_joining(now) && host_.is_replacing_pool(now);
  }
  void ping_silent_members(TimePoint now);
  void discover_members(TimePoint now);
  /// Replaces the lease of `address` by `lease`, or erases it if that is 0.
  void set_lease(TimePoint now, const Address& address, Lease lease);
  /// `roster` is in ring order, and within `group`.
  void replace_roster(TimePoint now, Group group, const std::vector<Lease>& roster);
  /// Replaces the leases of `range`, which is a part of `group`, but keeps the own one.
  void replace_page(TimePoint now, Group group, Range range, std::span<const Lease> page);
  bool is_selectable(TimePoint now, Lease lease) const;
  /// Returns false if every member of `group` is a holder.
  bool is_partially_replicated(TimePoint now, Group group) const;
  bool is_group_empty(Position position) const { return view_.get_roster(position).leases.empty(); }
  void update_depth(TimePoint now);
  void update_hosted_range();

  overlay::Context& context_;
  overlay::SupernodeHost& host_;
  Messenger& messenger_;
  Lease own_lease_;
  Position own_position_;
  TimePoint start_time_;
  MemberView view_;
  Range hosted_range_;
  std::uint32_t own_delay_ms_ = loading_delay / 1ms;
  bool is_holding_ = true;
  /// The members of the own group.
  absl::flat_hash_map<Lease, Peer> peers_;
  absl::flat_hash_map<Lease, TimePoint> exclusion_end_times_;
  /// The leases that last joined or left the own group, newest first.
  std::vector<std::pair<TimePoint, Lease>> roster_changes_;
  std::vector<Lease> ended_leases_;
  std::uint64_t ended_count_ = 0;
  std::deque<Address> former_members_;
  /// By the destination and the first position of the group.
  absl::btree_map<std::pair<Address, Position>, OpenPing> open_pings_;
  /// The members that this supernode pings as a prober, and for whom.
  absl::btree_map<Address, std::vector<Address>> requesters_;
  RateLimiter candidate_limiter_;
  TimePoint discovery_time_;
  /// When the view was last large enough for the depth.
  TimePoint depth_supported_time_;
  /// Another depth than the own, if a loaded member has reported one since the last maintenance.
  std::optional<std::uint32_t> reported_depth_;
};

}  // namespace cedarline::presence
