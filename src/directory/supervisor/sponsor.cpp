#include "directory/supervisor/sponsor.hpp"

namespace cedarline::directory {
namespace {

/// Two steps for each removal, with room for lost races.
constexpr int steps_max = 16;

struct MembershipSnapshot {
  explicit MembershipSnapshot(etcd::MemberClient& client)
      : claim(client.read_removal_claim()), membership{client.list_members(), claim.member_id} {}

  etcd::RemovalClaim claim;
  recovery::Membership membership;
};

/// Returns false if `step` is no part of a removal.
bool run_removal_step(etcd::MemberClient& client, const MembershipSnapshot& snapshot,
                      const recovery::AdmissionStep& step) {
  if (const auto* claim = std::get_if<recovery::ClaimRemoval>(&step)) {
    client.claim_removal(snapshot.claim, claim->member_id);
    return true;
  }
  if (const auto* removal = std::get_if<recovery::RemoveMember>(&step)) {
    client.remove_member(removal->member_id);
    return true;
  }
  return false;
}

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

rpc::AdmitResponse admit_learner(const SupervisorState& state, const rpc::AdmitRequest& request,
                                 const std::function<bool()>& is_cancelled) {
  const recovery::ClusterView view = state.get_view();
  rpc::require_condition(request.replica_index() < view.get_replica_count() &&
                             request.replica_index() != view.own_index,
                         "replica_index does not name another replica");
  const auto member = get_voting_member(state);
  etcd::MemberClient& client = *member->client;
  for (int step_count = 0; step_count < steps_max; ++step_count) {
    const MembershipSnapshot snapshot(client);
    if (is_cancelled()) {
      break;
    }
    const recovery::AdmissionStep step = recovery::plan_admission_step(
        snapshot.membership, view, request.replica_index(), request.may_evict_learner());
    if (const auto* addition = std::get_if<recovery::AddLearner>(&step)) {
      auto response = describe_members(client.add_learner(addition->address), addition->address);
      rpc::require_condition(response.has_learner(), "the learner was removed again");
      *response.mutable_generation() = member->generation;
      return response;
    }
    if (!run_removal_step(client, snapshot, step)) {
      break;
    }
  }
  throw rpc::RpcError({grpc::ABORTED, "another replica is joining"});
}

void promote_learner(const SupervisorState& state, const rpc::PromoteRequest& request) {
  get_voting_member(state)->client->promote_learner(request.member_id());
}

void remove_predecessors(etcd::MemberClient& client, const recovery::ClusterView& view) {
  for (int step_count = 0; step_count < steps_max; ++step_count) {
    const MembershipSnapshot snapshot(client);
    const auto step =
        recovery::plan_removal_step(snapshot.membership, view.get_replica_count(), view.own_index,
                                    view.get_own_status().member().member_id());
    if (!step) {
      return;
    }
    run_removal_step(client, snapshot, *step);
  }
}

}  // namespace cedarline::directory
