#include "directory/supervisor/system_member_io.hpp"

#include <fmt/format.h>

#include "crypto/secure_random.hpp"
#include "directory/etcd/seed.hpp"
#include "directory/supervisor/loss_time.hpp"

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

class SystemMember final : public RunningMember {
 public:
  explicit SystemMember(std::unique_ptr<etcd::MemberProcess> process)
      : process_(std::move(process)) {}

  std::shared_ptr<etcd::MemberClient> get_client() const override { return process_->get_client(); }
  std::optional<int> wait_for_exit(Duration timeout) override {
    return process_->wait_for_exit(timeout);
  }

 private:
  std::unique_ptr<etcd::MemberProcess> process_;
};

class SystemMemberIo final : public MemberIo {
 public:
  explicit SystemMemberIo(ReplicaState& state)
      : state_(state), log_path_(state.data_directory.get_log_path()) {}

  std::uint64_t draw_nonce() override { return crypto::SecureRandom()(); }

  std::unique_ptr<RunningMember> start_member(const MemberStart& start) override {
    return std::make_unique<SystemMember>(etcd::MemberProcess::start_clustered(
        state_.host, log_path_, state_.options.peer_listen_address, start.slot, start.members));
  }

  bool is_disk_full() override { return state_.data_directory.is_full(); }

  std::optional<recovery::Generation> read_log_generation() override {
    return read_generation(log_path_);
  }

  void write_log_generation(const recovery::Generation& generation) override {
    write_generation(log_path_, generation);
  }

  std::optional<etcd::RaftPosition> read_log_position() override {
    return etcd::read_last_position(log_path_);
  }

  void install_empty_log(const recovery::Generation& generation) override {
    install_log(state_.data_directory.reset_scratch_path("log"), generation);
  }

  std::uint64_t build_seed(const recovery::Offer& offer, const std::stop_token& stop_token) override
      try {
    create_work_directory();
    const fs::path member_copy = work_directory_ / "copy";
    if (offer.has_log()) {
      etcd::copy_member_files(state_.data_directory.get_log_path(), member_copy);
    }
    etcd::SeedOptions options{.stop_token = stop_token};
    // The origin that `init` writes has the number 0.
    const bool is_restored = offer.generation().is_origin() && offer.generation().number() > 0;
    if (offer.has_operator_override() || is_restored) {
      options.loss_time = read_loss_time();
    }
    const std::uint64_t last_revision =
        etcd::build_seed(state_.host, member_copy, work_directory_ / seed_file_name, options);
    fs::remove_all(member_copy);
    return last_revision;
  } catch (const etcd::DamagedLogError&) {
    check_etcd_works(state_, work_directory_);
    throw;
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

  void install_seed(const MemberStart& start) override {
    const fs::path restored_path = work_directory_ / "log";
    etcd::restore_seed(state_.host, work_directory_ / seed_file_name, restored_path,
                       start.generation.id(), start.members);
    install_log(restored_path, start.generation);
  }

  void discard_seed() noexcept override {
    std::error_code ignored;
    fs::remove_all(work_directory_, ignored);
  }

  rpc::Manifest request_seed(std::uint32_t source_index, const rpc::SeedRequest& request) override {
    return get_client(source_index)->call_method(&ControlClient::Stub::ExportSeed, request);
  }

  rpc::AdmitResponse request_admission(std::uint32_t voter_index, const rpc::AdmitRequest& request,
                                       Duration timeout) override {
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
  /// Holds the seed. Empty before the first formation.
  fs::path work_directory_;
};

}  // namespace

std::unique_ptr<MemberIo> create_system_member_io(ReplicaState& state) {
  return std::make_unique<SystemMemberIo>(state);
}

}  // namespace cedarline::directory
