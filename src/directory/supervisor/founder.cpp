#include "directory/supervisor/founder.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "directory/etcd/seed.hpp"
#include "directory/etcd/wal.hpp"
#include "directory/supervisor/loss_time.hpp"
#include "runtime/clock.hpp"
#include "runtime/files.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr const char* seed_file_name = "seed.db";

/// Throws unless etcd works on an empty log: only then does a failure show damage to the log.
void check_etcd_works(const ReplicaState& state, const fs::path& work_directory) {
  if (state.data_directory.is_full()) {
    throw std::runtime_error("the disk is too full to build a seed");
  }
  try {
    etcd::build_seed(state.host, work_directory / "empty", work_directory / "empty.db");
  } catch (const etcd::DamagedLogError&) {
    throw std::runtime_error("etcd fails even on an empty log");
  }
}

/// Returns the last etcd revision of the own log.
std::uint64_t build_own_seed(const ReplicaState& state, const recovery::Offer& offer,
                             const fs::path& work_directory,
                             const std::stop_token& stop_token) try {
  const fs::path member_copy = work_directory / "copy";
  if (offer.has_log()) {
    etcd::copy_member_files(state.data_directory.get_log_path(), member_copy);
  }
  etcd::SeedOptions options{.stop_token = stop_token};
  // The origin that `init` writes has the number 0.
  const bool is_restored = offer.generation().is_origin() && offer.generation().number() > 0;
  if (offer.has_operator_override() || is_restored) {
    options.loss_time = read_loss_time();
  }
  const std::uint64_t last_revision =
      etcd::build_seed(state.host, member_copy, work_directory / seed_file_name, options);
  fs::remove_all(member_copy);
  return last_revision;
} catch (const etcd::DamagedLogError&) {
  check_etcd_works(state, work_directory);
  throw;
}

recovery::Generation export_seed(ReplicaState& state, const recovery::FormationPlan& plan,
                                 const fs::path& work_directory,
                                 const std::stop_token& stop_token) {
  const auto generation = recovery::derive_generation(
      plan, build_own_seed(state, plan.source_offer, work_directory, stop_token));
  if (!generation) {
    throw OutdatedLogError("a store is ahead of this replica's log");
  }

  const fs::path export_path =
      state.data_directory.reset_scratch_path(fmt::format("seed-{:x}", plan.id));
  fs::create_directory(export_path);
  fs::create_hard_link(work_directory / seed_file_name, export_path / seed_file_name);
  rpc::Manifest manifest =
      state.exports.add_export(runtime::read_boot_clock(), plan.id, export_path);
  *manifest.mutable_generation() = *generation;
  state.seed_manifest.store(std::move(manifest));
  return *generation;
}

recovery::Generation download_seed(ReplicaState& state, const recovery::FormationPlan& plan,
                                   const fs::path& work_directory,
                                   const std::stop_token& stop_token) {
  const PeerMonitor& source = state.get_peer(plan.source_index);
  rpc::SeedRequest request;
  request.set_generation_id(plan.id);
  while (true) {
    const auto client = source.get_client();
    const rpc::Manifest manifest = client->call_method(&ControlClient::Stub::ExportSeed, request);
    if (manifest.has_generation()) {
      // Nothing is being served, so there is no reason to limit the rate.
      client->download_export(manifest, work_directory, {.stop_token = stop_token});
      return manifest.generation();
    }
    const auto status = source.get_status();
    if (!status || status->member().plan_id() != plan.id ||
        !runtime::sleep_unless_stopped(stop_token, state_poll_interval)) {
      throw std::runtime_error("the source replica abandoned the formation plan");
    }
    // A source that still offers its log has not started, and never will without unanimity.
    if (status->member().has_offer() && !recovery::is_plan_unanimous(plan, state.get_view())) {
      throw std::runtime_error("a participant abandoned the formation plan");
    }
  }
}

}  // namespace

recovery::Generation install_generation(ReplicaState& state, const recovery::FormationPlan& plan,
                                        const std::stop_token& stop_token) {
  const fs::path work_directory = state.data_directory.reset_scratch_path("formation");
  fs::create_directory(work_directory);
  const absl::Cleanup remove_work_directory = [&] {
    std::error_code ignored;
    fs::remove_all(work_directory, ignored);
  };
  recovery::Generation generation = plan.source_index == state.options.replica_index
                                        ? export_seed(state, plan, work_directory, stop_token)
                                        : download_seed(state, plan, work_directory, stop_token);
  const fs::path log_path = work_directory / "log";
  etcd::restore_seed(state.host, work_directory / seed_file_name, log_path, plan.id,
                     list_founder_addresses(plan));
  write_generation(log_path, generation);
  install_directory(log_path, state.data_directory.get_log_path());
  return generation;
}

std::vector<recovery::MemberAddress> list_founder_addresses(const recovery::FormationPlan& plan) {
  std::vector<recovery::MemberAddress> addresses;
  addresses.reserve(plan.voters.size());
  for (const std::uint32_t index : plan.voters) {
    addresses.push_back({index, 0});
  }
  return addresses;
}

}  // namespace cedarline::directory
