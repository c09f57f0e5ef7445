#include "directory/supervisor/system_member_io.hpp"

#include <fmt/format.h>

#include "crypto/secure_random.hpp"
#include "directory/etcd/log_reader.hpp"
#include "directory/etcd/seed.hpp"
#include "directory/recovery/log_comparison.hpp"
#include "directory/supervisor/event_log.hpp"
#include "directory/supervisor/log_scrubber.hpp"
#include "migration/directory/generation_file.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr const char* seed_file_name = "seed.db";
/// An empty file beside a learner's files, until RunningMember::verify_received_log.
constexpr const char* unverified_marker_name = "unverified";
/// For a learner to get the member list, after which it creates its WAL.
constexpr Duration member_list_timeout = 10s;
/// Only an installed snapshot can be compared with the WAL, but etcd never installs an outdated
/// one.
constexpr Duration snapshot_installation_timeout = 2s;

class SystemMember final : public RunningMember {
 public:
  SystemMember(ReplicaState& state, std::unique_ptr<etcd::MemberProcess> process)
      : state_(state),
        log_path_(state.data_directory.get_log_path()),
        process_(std::move(process)),
        scrubber_(state, *process_) {}

  /// The scrubber may be blocked on a hung disk, and etcd must not lead until it is joined.
  ~SystemMember() override {
    scrubber_.request_stop();
    process_->kill_process();
  }

  std::shared_ptr<etcd::MemberClient> get_client() const override { return process_->get_client(); }
  std::optional<int> wait_for_exit(Duration timeout) override {
    return process_->wait_for_exit(timeout);
  }

  void pause_for(Duration duration) override {
    process_->run_while_paused([&] { std::this_thread::sleep_for(duration); }, /*waits=*/false);
  }

  void verify_received_log() override {
    state_.snapshot_gate.watch_log(log_path_);
    // A learner refuses to copy its database.
    verify_paused_member(*process_, log_path_);
    fs::remove(log_path_ / unverified_marker_name);
    runtime::sync_directory(log_path_);
  }

  void verify_received_snapshot() override {
    if (!state_.snapshot_gate.is_closed()) {
      return;
    }
    const SnapshotGate::Databases databases = state_.snapshot_gate.list_databases();
    installation_deadline_ =
        std::min(installation_deadline_, state_.read_clock() + snapshot_installation_timeout);
    if (databases.size() > 1 && state_.read_clock() < installation_deadline_) {
      return;
    }
    verify_paused_member(*process_, log_path_);
    state_.snapshot_gate.accept_databases(databases);
    installation_deadline_ = no_deadline;
    log_event("snapshot_verified");
  }

  std::uint64_t measure_incoming_snapshot() const override {
    return etcd::measure_pending_snapshots(log_path_);
  }

  bool has_damaged_files() const override { return scrubber_.has_found_damage(); }

 private:
  ReplicaState& state_;
  const fs::path log_path_;
  TimePoint installation_deadline_ = no_deadline;
  std::unique_ptr<etcd::MemberProcess> process_;
  LogScrubber scrubber_;
};

class SystemMemberIo final : public MemberIo {
 public:
  explicit SystemMemberIo(ReplicaState& state)
      : state_(state), log_path_(state.data_directory.get_log_path()) {}

  std::uint64_t draw_nonce() override { return crypto::SecureRandom()(); }

  std::unique_ptr<RunningMember> start_member(const MemberStart& start) override {
    start.learner_id ? state_.snapshot_gate.stop_watching()
                     : state_.snapshot_gate.watch_log(log_path_);
    // A learner takes its id from the first member that answers. Only the one that admitted it has
    // surely applied that: any other may still list the predecessor at this address.
    state_.only_dialled_index.store(start.learner_id ? admitting_index_ : std::nullopt);
    auto process = etcd::MemberProcess::start_clustered(
        state_.host, log_path_, start.slot, start.members, start.rtt_max + start.sync_delay);
    const TimePoint deadline = state_.read_clock() + member_list_timeout;
    while (!fs::exists(log_path_ / "member/wal") && state_.read_clock() < deadline &&
           !process->wait_for_exit(state_poll_interval)) {
    }
    state_.only_dialled_index.store(std::nullopt);
    return std::make_unique<SystemMember>(state_, std::move(process));
  }

  bool is_disk_full() override {
    state_.data_directory.create_root();
    return state_.data_directory.is_full();
  }

  std::optional<recovery::Generation> read_log_generation() override {
    if (!find_installed_directory(log_path_)) {
      return std::nullopt;
    }
    auto generation = migration::open_generation(log_path_);
    etcd::check_log(generation.has_value(), "the generation file is damaged");
    return generation;
  }

  void write_log_generation(const recovery::Generation& generation) override {
    write_generation(log_path_, generation);
  }

  std::optional<etcd::RaftPosition> read_log_position() override {
    return etcd::read_last_position(log_path_);
  }

  std::optional<recovery::LogSummary> read_log_summary() override try {
    return fs::exists(log_path_ / unverified_marker_name) ? std::nullopt
                                                          : etcd::read_log(log_path_);
  } catch (const etcd::DamagedLogError&) {
    // A snapshot follows entries that a majority of the other disks committed, so as for a learner,
    // the log is redundant and this disk is not faulty.
    if (!SnapshotGate::is_marked(log_path_)) {
      throw;
    }
    return std::nullopt;
  }

  void install_empty_log(const recovery::Generation& generation) override {
    const fs::path path = state_.data_directory.reset_scratch_path("log");
    runtime::create_private_directory(path);
    runtime::write_file_atomically(path / unverified_marker_name, "", {.is_durable = false});
    install_log(path, generation);
  }

  std::uint64_t build_seed(const recovery::Offer& offer,
                           std::optional<std::uint32_t> epoch_floor) override {
    create_work_directory();
    etcd::SeedOptions options{.loss_time = epoch_floor};
    if (offer.has_log()) {
      options.data_directory = log_path_;
    }
    return etcd::build_seed(work_directory_ / seed_file_name, options);
  }

  rpc::Manifest export_seed(std::uint64_t generation_id) override {
    const fs::path export_path =
        state_.data_directory.reset_scratch_path(fmt::format("seed-{:x}", generation_id));
    fs::create_directory(export_path);
    fs::create_hard_link(work_directory_ / seed_file_name, export_path / seed_file_name);
    return state_.exports.add_export(state_.read_clock(), generation_id, export_path);
  }

  void download_seed(std::uint32_t source_index, const rpc::Manifest& manifest,
                     const std::stop_token& stop_token) override {
    create_work_directory();
    // Nothing is being served, so there is no reason to limit the rate.
    get_client(source_index)
        ->download_export(manifest, work_directory_, {.stop_token = stop_token});
  }

  void install_seed(const MemberStart& start, const recovery::LogSummary& source_log) override {
    const fs::path restored_path = work_directory_ / "log";
    etcd::restore_seed(state_.host, work_directory_ / seed_file_name, restored_path,
                       start.generation.id(), start.members);
    const auto restored_log = etcd::read_log(restored_path);
    etcd::check_log(restored_log && recovery::contains_log(*restored_log, source_log),
                    "the restored seed lacks entries of the source's log");
    install_log(restored_path, start.generation);
  }

  void discard_seed() noexcept override {
    std::error_code ignored;
    fs::remove_all(work_directory_, ignored);
  }

  recovery::LogSummary request_log_summary(std::uint32_t server_index,
                                           const rpc::LogSummaryRequest& request,
                                           Duration timeout) override {
    return get_client(server_index)
        ->call_method(&ControlClient::Stub::GetLogSummary, request, timeout);
  }

  rpc::Manifest request_seed(std::uint32_t source_index, const rpc::SeedRequest& request) override {
    return get_client(source_index)->call_method(&ControlClient::Stub::ExportSeed, request);
  }

  rpc::AdmitResponse request_admission(std::uint32_t voter_index, const rpc::AdmitRequest& request,
                                       Duration timeout) override {
    admitting_index_ = voter_index;
    return get_client(voter_index)
        ->call_method(&ControlClient::Stub::AdmitLearner, request, timeout);
  }

  void request_promotion(std::uint32_t voter_index, const rpc::PromoteRequest& request) override {
    get_client(voter_index)->call_method(&ControlClient::Stub::PromoteLearner, request);
  }

 private:
  std::shared_ptr<ControlClient> get_client(std::uint32_t replica_index) const {
    return state_.get_peer(replica_index).get_client();
  }

  void create_work_directory() {
    work_directory_ = state_.data_directory.reset_scratch_path("formation");
    fs::create_directory(work_directory_);
  }

  void install_log(const fs::path& source, const recovery::Generation& generation) const {
    write_generation(source, generation);
    install_directory(source, log_path_);
  }

  ReplicaState& state_;
  const fs::path log_path_;
  /// Of the last request_admission.
  std::optional<std::uint32_t> admitting_index_;
  /// Holds the seed. Empty before the first formation.
  fs::path work_directory_;
};

}  // namespace

std::unique_ptr<MemberIo> create_system_member_io(ReplicaState& state) {
  return std::make_unique<SystemMemberIo>(state);
}

}  // namespace cedarline::directory
