#include "directory/supervisor/seed_installation.hpp"

#include <absl/cleanup/cleanup.h>

namespace cedarline::directory {
namespace {

void publish_seed(SupervisorState& state, MemberIo& io, const recovery::Generation& generation) {
  rpc::Manifest manifest = io.export_seed(generation.id());
  *manifest.mutable_generation() = generation;
  state.seed_manifest.store(std::move(manifest));
}

recovery::Generation export_seed(SupervisorState& state, MemberIo& io,
                                 const recovery::FormationPlan& plan) {
  const auto epoch_floor =
      plan.needs_loss_marker() ? std::optional(plan.history_number) : std::nullopt;
  const auto generation =
      recovery::derive_generation(plan, io.build_seed(plan.source_offer, epoch_floor));
  if (!generation) {
    throw OutdatedLogError("a store is ahead of this replica's log");
  }
  publish_seed(state, io, *generation);
  return *generation;
}

recovery::Generation download_seed(SupervisorState& state, MemberIo& io,
                                   const recovery::FormationPlan& plan,
                                   const std::stop_token& stop_token) {
  rpc::SeedRequest request;
  request.set_generation_id(plan.id);
  for (std::uint32_t server_index = plan.source_index;;) {
    // A relay stops relaying statuses once its member runs, but it has published the seed by then.
    const recovery::ClusterView view = state.get_view();
    const auto has_plan = [&](std::uint32_t index) {
      return view.statuses[index] && view.statuses[index]->member().plan_id() == plan.id;
    };
    const auto relay = view.relay_indexes.find(plan.source_index);
    if (const auto index = relay != view.relay_indexes.end() ? relay->second : plan.source_index;
        has_plan(index)) {
      server_index = index;
    }
    const rpc::Manifest manifest = io.request_seed(server_index, request);
    if (manifest.has_generation()) {
      io.download_seed(server_index, manifest, stop_token);
      if (view.get_own_status().member().is_relaying()) {
        publish_seed(state, io, manifest.generation());
      }
      return manifest.generation();
    }
    if (!has_plan(plan.source_index) || !has_plan(server_index) ||
        !state.sleep_unless_stopped(stop_token, state_poll_interval)) {
      throw std::runtime_error("the source replica abandoned the formation plan");
    }
  }
}

}  // namespace

void check_replacement(const SupervisorState& state, const recovery::Generation& generation) {
  if (const auto objection = recovery::find_replacement_objection(state.get_own_status(),
                                                                  generation, state.network_id)) {
    throw std::runtime_error(recovery::describe_objection(*objection));
  }
}

MemberStart install_generation(SupervisorState& state, MemberIo& io,
                               const recovery::FormationPlan& plan,
                               const recovery::LogSummary& source_log,
                               const std::stop_token& stop_token) {
  const absl::Cleanup discard_seed = [&] { io.discard_seed(); };
  MemberStart start{.generation = plan.source_index == state.get_view().own_index
                                      ? export_seed(state, io, plan)
                                      : download_seed(state, io, plan, stop_token),
                    .members = plan.voters,
                    .is_forced = plan.source_offer.has_operator_override()};
  check_replacement(state, start.generation);
  io.install_seed(start, source_log);
  return start;
}

void provide_seed(SupervisorState& state, MemberIo& io, const recovery::FormationPlan& plan) {
  const absl::Cleanup discard_seed = [&] { io.discard_seed(); };
  export_seed(state, io, plan);
}

rpc::Manifest find_seed_manifest(const SupervisorState& state, const rpc::SeedRequest& request) {
  const rpc::Manifest manifest = state.seed_manifest.load();
  return manifest.generation().id() == request.generation_id() ? manifest : rpc::Manifest();
}

}  // namespace cedarline::directory
