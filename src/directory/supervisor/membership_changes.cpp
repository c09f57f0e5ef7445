#include "directory/supervisor/membership_changes.hpp"

#include <fmt/format.h>

#include "base/check.hpp"
#include "directory/etcd/wal.hpp"

namespace cedarline::directory {
namespace {

using etcd::Consistency;

/// Two steps for each removal, with room for lost races.
constexpr int steps_max = 16;

recovery::Configuration resolve_configuration(const recovery::Generation& generation,
                                              const etcd::ConfigurationRecord& record) {
  // A record in the seed may never have been committed.
  if (generation.revision_base() + record.revision <= generation.ancestors().rbegin()->revision()) {
    return generation.configuration();
  }
  if (!record.configuration) {
    throw etcd::DamagedLogError(
        fmt::format("wrong checksum in the configuration at etcd revision {}", record.revision));
  }
  recovery::Configuration configuration = *record.configuration;
  configuration.set_revision(record.revision);
  return configuration;
}

class MembershipSnapshot {
 public:
  MembershipSnapshot(const VotingMember& member, Consistency consistency)
      : member_(member),
        record_(member.client->read_configuration(consistency)),
        membership_{member.client->list_members(),
                    resolve_configuration(member.generation, record_)} {}

  const recovery::Membership& get_membership() const { return membership_; }

  /// `step` is no AddLearner or TransferLeadership.
  void run_step(recovery::MembershipStep step) const {
    etcd::MemberClient& client = *member_.client;
    if (auto* write = std::get_if<recovery::WriteConfiguration>(&step)) {
      CEDARLINE_CHECK(recovery::is_subset(write->configuration.initial_voters(),
                                          write->configuration.participants()));
      write->configuration.set_generation_number(member_.generation.number());
      write->configuration.clear_revision();
      client.write_configuration(record_.revision, write->configuration);
    } else if (const auto* removal = std::get_if<recovery::RemoveMember>(&step)) {
      client.remove_member(removal->member_id);
    } else if (const auto* promotion = std::get_if<recovery::PromoteLearner>(&step)) {
      client.promote_learner(promotion->member_id);
    } else {
      client.add_member(std::get<recovery::AddPlaceholder>(step).address, /*is_learner=*/false);
    }
  }

 private:
  const VotingMember& member_;
  etcd::ConfigurationRecord record_;
  recovery::Membership membership_;
};

rpc::AdmitResponse describe_members(const std::vector<recovery::Member>& members,
                                    const recovery::MemberAddress& learner_address) {
  rpc::AdmitResponse response;
  for (const recovery::Member& member : members) {
    auto& message =
        member.address == learner_address ? *response.mutable_learner() : *response.add_voters();
    message.set_id(member.id);
    message.set_replica_index(member.address.replica_index);
    message.set_slot(member.address.slot);
  }
  return response;
}

std::shared_ptr<VotingMember> get_voting_member(const SupervisorState& state) {
  auto member = state.voting_member.load();
  rpc::require_condition(member != nullptr, "the replica is not a voter");
  return member;
}

}  // namespace

recovery::Configuration read_applied_configuration(const VotingMember& member) {
  return resolve_configuration(member.generation,
                               member.client->read_configuration(Consistency::serializable));
}

rpc::AdmitResponse admit_learner(const SupervisorState& state, const rpc::AdmitRequest& request,
                                 const std::function<bool()>& is_cancelled) {
  const recovery::ClusterView view = state.get_view();
  rpc::require_condition(request.replica_index() < view.get_replica_count() &&
                             request.replica_index() != view.own_index,
                         "replica_index does not name another replica");
  // A replaced machine may still run, with the index and the certificate of its successor.
  if (const recovery::ReplicaStatus* const status = view.find_status(request.replica_index());
      status == nullptr || !status->member().has_offer() ||
      request.offer_nonce() != status->member().offer().nonce()) {
    throw rpc::RpcError({grpc::ABORTED, "the caller does not answer at its peer address"});
  }
  const auto member = get_voting_member(state);
  rpc::require_condition(member->generation.configuration().replica_count() > 1,
                         "a directory of one replica grows only by `backup` and `restore`");
  for (int step_count = 0; step_count < steps_max; ++step_count) {
    const MembershipSnapshot snapshot(*member, Consistency::linearizable);
    const auto step =
        recovery::plan_admission_step(snapshot.get_membership(), state.get_view(),
                                      request.replica_index(), request.may_evict_learner());
    if (!step || is_cancelled()) {
      break;
    }
    if (const auto* addition = std::get_if<recovery::AddLearner>(&*step)) {
      auto response = describe_members(
          member->client->add_member(addition->address, /*is_learner=*/true), addition->address);
      rpc::require_condition(response.has_learner(), "the learner was removed again");
      *response.mutable_generation() = member->generation;
      // It replaces the configuration on the learner's disk, so it must not be older.
      *response.mutable_generation()->mutable_configuration() =
          snapshot.get_membership().configuration;
      return response;
    }
    snapshot.run_step(*step);
  }
  throw rpc::RpcError({grpc::ABORTED, "another replica is joining"});
}

void promote_learner(const SupervisorState& state, const rpc::PromoteRequest& request) {
  const auto member = get_voting_member(state);
  const MembershipSnapshot snapshot(*member, Consistency::linearizable);
  const recovery::Membership& membership = snapshot.get_membership();
  const auto learner =
      std::ranges::find(membership.members, request.member_id(), &recovery::Member::id);
  rpc::require_condition(learner != membership.members.end(), "member_id names no member");
  if (!learner->is_learner) {
    return;
  }
  if (const auto step = recovery::plan_promotion_step(membership, state.get_view(), *learner)) {
    snapshot.run_step(*step);
  }
}

void remove_predecessors(const VotingMember& member, const recovery::ClusterView& view) {
  for (int step_count = 0; step_count < steps_max; ++step_count) {
    const MembershipSnapshot snapshot(member, Consistency::linearizable);
    const auto step = recovery::plan_removal_step(snapshot.get_membership(), view, view.own_index,
                                                  view.get_own_status().member().member_id());
    if (!step) {
      return;
    }
    snapshot.run_step(*step);
  }
}

// The compare-and-set rejects a configuration that was derived from a stale read.
std::optional<std::uint64_t> advance_reconfiguration(TimePoint now, const VotingMember& member,
                                                     const recovery::ClusterView& view,
                                                     recovery::ReplicaSet absent_replicas,
                                                     recovery::RemovalArbiter& arbiter) {
  const MembershipSnapshot snapshot(member, Consistency::serializable);
  if (arbiter.is_left_to_claimant(now, snapshot.get_membership(), view, absent_replicas)) {
    return std::nullopt;
  }
  if (const auto step =
          recovery::plan_reconfiguration_step(snapshot.get_membership(), view, absent_replicas)) {
    if (const auto* transfer = std::get_if<recovery::TransferLeadership>(&*step)) {
      return transfer->member_id;
    }
    snapshot.run_step(*step);
  }
  return std::nullopt;
}

}  // namespace cedarline::directory
