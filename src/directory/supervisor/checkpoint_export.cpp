#include "directory/supervisor/checkpoint_export.hpp"

#include <fmt/format.h>

#include "crypto/secure_random.hpp"
#include "directory/recovery/checkpoint_sources.hpp"
#include "directory/supervisor/store_checker.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration catch_up_timeout = 4s;
/// A replica that is not caught up at a request reports no digest for it.
constexpr Duration digest_request_interval = 1s;

std::shared_ptr<RocksStore> lock_store(const std::weak_ptr<RocksStore>& weak_store) {
  auto store = weak_store.lock();
  rpc::require_condition(store != nullptr, "the replica has no store");
  return store;
}

/// Returns once the store holds every entry that the quorum had committed before the call, and,
/// unless `allows_unconfirmed`, a later certificate names its digest. After the timeout, any
/// certificate since the store was opened suffices, if no other store differs. The store is not
/// kept open meanwhile, because the comparison may replace it.
void wait_for_committed_entries(ReplicaState& state, const std::weak_ptr<RocksStore>& store,
                                bool allows_unconfirmed) {
  const auto member = state.voting_member.load();
  rpc::require_condition(member != nullptr, "the replica is not a voter");
  const std::uint64_t committed_revision =
      member->generation.revision_base() + member->client->read_last_revision();
  // Only after `recover` can there be too few voters for a certificate.
  const bool can_certify =
      recovery::Quorum::from_replica_count(recovery::count_certifying_replicas(state.get_view()))
          .is_reached_by(std::ranges::count(member->client->list_members(), false,
                                            &recovery::Member::is_learner));
  const TimePoint deadline = state.read_clock() + catch_up_timeout;
  for (TimePoint request_time = TimePoint::min();;) {
    if (state.read_clock() >= request_time) {
      // A configuration takes a revision that no store records, so an entry must follow it anyway.
      append_digest_request(state);
      request_time = state.read_clock() + digest_request_interval;
    }
    const recovery::StoreStatus status = state.store_status.load();
    const recovery::StorePosition position = lock_store(store)->get_position();
    const bool is_caught_up = position.generation_id() == member->generation.id() &&
                              position.revision() >= committed_revision;
    const bool has_timed_out = state.read_clock() >= deadline;
    const bool is_certified = !status.is_comparison_pending() &&
                              (status.certified_revision() > committed_revision || !can_certify ||
                               (has_timed_out && !status.lacks_confirmation()));
    if (is_caught_up && (allows_unconfirmed || is_certified)) {
      return;
    }
    if (has_timed_out) {
      throw rpc::RpcError({grpc::FAILED_PRECONDITION,
                           is_caught_up
                               ? "no majority confirms the store's state digest: start the other "
                                 "replicas, or accept that with --allow-unconfirmed"
                               : fmt::format("the store lags: it has applied revision {} of {}",
                                             position.revision(), committed_revision)});
    }
    state.sleep_unless_stopped({}, state_poll_interval);
  }
}

}  // namespace

rpc::Manifest export_checkpoint(ReplicaState& state, const rpc::CheckpointRequest& request) {
  const std::weak_ptr<RocksStore> weak_store = state.store.load();
  if (request.is_linearizable()) {
    wait_for_committed_entries(state, weak_store, request.allows_unconfirmed());
  }
  const auto store = lock_store(weak_store);
  const std::uint64_t revision = store->get_position().revision();
  const std::uint64_t export_id = crypto::SecureRandom()();
  const auto path = state.data_directory.reset_scratch_path(fmt::format("export-{:x}", export_id));
  store->write_checkpoint(path);
  rpc::Manifest manifest = state.exports.add_export(state.read_clock(), export_id, path);
  manifest.set_revision(revision);
  *manifest.mutable_generation() = state.member_status.load().generation();
  return manifest;
}

}  // namespace cedarline::directory
