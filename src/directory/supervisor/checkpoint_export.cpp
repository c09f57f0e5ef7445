#include "directory/supervisor/checkpoint_export.hpp"

#include <fmt/format.h>

#include "crypto/secure_random.hpp"
#include "directory/store/digest_comparison.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration catch_up_timeout = 4s;

/// Returns once `store` holds every entry that the quorum had committed before the call.
void wait_for_committed_entries(ReplicaState& state, const RocksStore& store) {
  const auto member = state.voting_member.load();
  rpc::require_condition(member != nullptr, "the replica is not a voter");
  const std::uint64_t committed_revision =
      member->generation.revision_base() + member->client->read_last_revision();
  // A configuration takes a revision that no store records, so an entry must follow it.
  state.append_entry(encode_digest_entry({}));
  const TimePoint deadline = state.read_clock() + catch_up_timeout;
  while (true) {
    const recovery::StorePosition position = store.get_position();
    if (position.generation_id() == member->generation.id() &&
        position.revision() >= committed_revision) {
      return;
    }
    if (state.read_clock() >= deadline) {
      throw rpc::RpcError({grpc::FAILED_PRECONDITION,
                           fmt::format("the store lags: it has applied revision {} of {}",
                                       position.revision(), committed_revision)});
    }
    state.sleep_unless_stopped({}, state_poll_interval);
  }
}

}  // namespace

rpc::Manifest export_checkpoint(ReplicaState& state, const rpc::CheckpointRequest& request) {
  const auto store = state.store.load().lock();
  rpc::require_condition(store != nullptr, "the replica has no store");
  if (request.is_linearizable()) {
    wait_for_committed_entries(state, *store);
  }
  const std::uint64_t revision = store->get_position().revision();
  const std::uint64_t export_id = crypto::SecureRandom()();
  const auto path = state.data_directory.reset_scratch_path(fmt::format("export-{:x}", export_id));
  store->write_checkpoint(path);
  rpc::Manifest manifest = state.exports.add_export(state.read_clock(), export_id, path);
  manifest.set_revision(revision);
  manifest.set_is_confirmed(state.store_status.load().is_confirmed());
  *manifest.mutable_generation() = state.member_status.load().generation();
  return manifest;
}

}  // namespace cedarline::directory
