#include "directory/supervisor/sponsor.hpp"

namespace cedarline::directory {
namespace {

/// Two steps for each removal, with room for lost races.
constexpr int steps_max = 16;

struct MembershipSnapshot {
  explicit MembershipSnapshot(etcd::Client& client)
      : claim(client.read_removal_claim()), membership{client.list_members(), claim.member_id} {}

  etcd::RemovalClaim claim;
  recovery::Membership membership;
};

/// Returns false if `step` is no part of a removal.
bool run_removal_step(etcd::Client& client, const MembershipSnapshot& snapshot,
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

}  // namespace

rpc::AdmitResponse admit_learner(etcd::Client& client, const recovery::ClusterView& view,
                                 const rpc::AdmitRequest& request,
                                 const std::function<bool()>& is_cancelled) {
  for (int step_count = 0; step_count < steps_max; ++step_count) {
    const MembershipSnapshot snapshot(client);
    if (is_cancelled()) {
      break;
    }
    const recovery::AdmissionStep step = recovery::plan_admission_step(
        snapshot.membership, view, request.replica_index(), request.may_evict_learner());
    if (const auto* addition = std::get_if<recovery::AddLearner>(&step)) {
      return describe_members(client.add_learner(addition->address), addition->address);
    }
    if (!run_removal_step(client, snapshot, step)) {
      break;
    }
  }
  throw rpc::RpcError({grpc::ABORTED, "another replica is joining"});
}

void promote_learner(etcd::Client& client, std::uint32_t replica_count,
                     const rpc::PromoteRequest& request) {
  client.promote_learner(request.member_id());
  for (int step_count = 0; step_count < steps_max; ++step_count) {
    const MembershipSnapshot snapshot(client);
    const auto step = recovery::plan_removal_step(snapshot.membership, replica_count,
                                                  request.replica_index(), request.member_id());
    if (!step) {
      return;
    }
    run_removal_step(client, snapshot, *step);
  }
}

}  // namespace cedarline::directory
