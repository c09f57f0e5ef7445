// The rules for replacing a replica's member while the other replicas have a quorum.
#pragma once

#include <span>
#include <variant>

#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

/// etcd needs a distinct address for each member, and a replica's stopped member may have to stay
/// in the cluster until its successor votes.
inline constexpr std::uint32_t member_slot_count = 2;

struct MemberAddress {
  std::uint32_t replica_index = 0;
  std::uint32_t slot = 0;

  bool operator==(const MemberAddress&) const = default;
};

/// That of voters which never run. They keep etcd's quorum at a majority of the replica count.
inline constexpr std::uint32_t placeholder_index = 9;

struct Member {
  std::uint64_t id = 0;
  MemberAddress address;
  bool is_learner = false;

  bool is_placeholder() const { return address.replica_index == placeholder_index; }
};

/// Replace Membership::configuration, by compare-and-set in the log.
struct WriteConfiguration {
  Configuration configuration;
};
struct RemoveMember {
  std::uint64_t member_id = 0;
};
struct AddLearner {
  MemberAddress address;
};
struct AddPlaceholder {
  MemberAddress address;
};
struct PromoteLearner {
  std::uint64_t member_id = 0;
};
struct TransferLeadership {
  std::uint64_t member_id = 0;
};

using MembershipStep = std::variant<WriteConfiguration, RemoveMember, AddLearner, AddPlaceholder,
                                    PromoteLearner, TransferLeadership>;

struct Membership {
  std::vector<Member> members;
  /// It was read before `members`.
  Configuration configuration;

  std::uint32_t count_voters() const;
  std::optional<MemberAddress> find_free_address(std::uint32_t replica_index) const;
  Quorum get_quorum() const { return Quorum::from_configuration(configuration); }
  /// Whether etcd would still commit on get_quorum disks with one voter less.
  bool has_spare_voter() const { return count_voters() > get_quorum().get_voter_count_min(); }
};

/// Whether a voter is spare, and most voters know the count that makes it so. Otherwise those that
/// remain after a crash could report more copies of a write than there are.
bool may_remove_voter(const Membership& membership, const ClusterView& view);

std::optional<MembershipStep> plan_placeholder(const Membership& membership);

/// Names the member as the one to remove. That serializes concurrent removals.
WriteConfiguration claim_removal(const Membership& membership, std::uint64_t member_id);
/// Returns nothing unless the member that the configuration names is still to be removed.
std::optional<MembershipStep> plan_claimed_removal(const Membership& membership);

/// Returns the next step toward removing `replica_index`'s members other than `current_member_id`,
/// if one is allowed now.
std::optional<MembershipStep> plan_removal_step(const Membership& membership,
                                                const ClusterView& view,
                                                std::uint32_t replica_index,
                                                std::uint64_t current_member_id);

/// Returns the next step toward a new learner for `replica_index`, whose members have all stopped,
/// or nothing while another replica has the only learner that etcd allows. With
/// `may_evict_learner`, that learner is removed unless `view` shows it running.
std::optional<MembershipStep> plan_admission_step(const Membership& membership,
                                                  const ClusterView& view,
                                                  std::uint32_t replica_index,
                                                  bool may_evict_learner);

}  // namespace cedarline::directory::recovery
