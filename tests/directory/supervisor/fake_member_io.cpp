#include "directory/supervisor/fake_io.hpp"
#include "directory/supervisor/fake_member_client.hpp"
#include "directory/supervisor/membership_changes.hpp"
#include "directory/supervisor/seed_installation.hpp"

namespace cedarline::directory::simulation {
namespace {

recovery::LogSummary summarize_log(const MemberFiles& files) {
  recovery::LogSummary summary;
  summary.set_has_confirmed_revisions(!files.has_lost_record);
  summary.add_term_ends();
  FakeDatabase database = files.seed;
  for (std::uint64_t index = 0; const RaftEntry& entry : files.entries) {
    database.apply_entry(entry);
    if (summary.term_ends().rbegin()->term() != entry.term) {
      summary.add_term_ends()->set_term(entry.term);
    }
    summary.mutable_term_ends()->rbegin()->set_index(++index);
    if (index <= files.committed_count) {
      summary.set_committed_revision(database.get_revision());
    }
    // As in a real summary, a term does not end in loss markers.
    std::uint64_t revision = database.get_revision();
    while (database.values[revision] != 0 && database.values[revision] % 2 == 0) {
      --revision;
    }
    summary.mutable_term_ends()->rbegin()->set_revision(revision);
  }
  summary.set_last_revision(database.get_revision());
  for (auto revision = std::max(database.trimmed_revision, etcd::empty_revision) + 1;
       revision <= database.get_revision(); ++revision) {
    summary.add_checksums(static_cast<std::uint32_t>(database.values[revision]));
  }
  return summary;
}

class FakeProcess final : public RunningMember {
 public:
  FakeProcess(Scheduler& scheduler, std::shared_ptr<FakeMember> member)
      : scheduler_(scheduler), member_(std::move(member)) {}
  ~FakeProcess() override { member_->kill_process(); }

  std::shared_ptr<etcd::MemberClient> get_client() const override {
    return create_fake_client(scheduler_, member_);
  }

  std::optional<int> wait_for_exit(Duration timeout) override {
    return scheduler_.wait_until([&] { return member_->has_exited(); }, timeout) ? std::optional(1)
                                                                                 : std::nullopt;
  }

  void pause_for(Duration duration) override {
    member_->is_paused = true;
    scheduler_.sleep_for(duration);
    member_->is_paused = false;
  }

  void verify_received_log() override {}
  void verify_received_snapshot() override {}
  std::uint64_t measure_incoming_snapshot() const override { return 0; }
  bool has_damaged_files() const override { return false; }

 private:
  Scheduler& scheduler_;
  std::shared_ptr<FakeMember> member_;
};

class FakeMemberIo final : public MemberIo {
 public:
  FakeMemberIo(Environment& environment, std::uint32_t replica_index)
      : environment_(environment), index_(replica_index), machine_(environment.machines[index_]) {}

  std::uint64_t draw_nonce() override { return environment_.random(); }

  std::unique_ptr<RunningMember> start_member(const MemberStart& start) override {
    const auto member = machine_.member = std::make_shared<FakeMember>(environment_, index_);
    environment_.scheduler.start_task(index_, [=] { member->run_until_exit(start); });
    return std::make_unique<FakeProcess>(environment_.scheduler, member);
  }

  bool is_disk_full() override { return machine_.is_disk_full; }

  std::optional<recovery::Generation> read_log_generation() override {
    return machine_.disk.generation;
  }

  void write_log_generation(const recovery::Generation& generation) override {
    environment_.wait_for_disk(index_);
    machine_.disk.generation = generation;
  }

  std::optional<etcd::RaftPosition> read_log_position() override {
    if (const auto& files = machine_.disk.member) {
      return etcd::RaftPosition{files->get_last_term(), files->entries.size()};
    }
    return std::nullopt;
  }

  std::optional<recovery::LogSummary> read_log_summary() override {
    const auto& files = machine_.disk.member;
    return files ? std::optional(summarize_log(*files)) : std::nullopt;
  }

  void install_empty_log(const recovery::Generation& generation) override {
    install_log(generation, std::nullopt);
  }

  std::uint64_t build_seed(const recovery::Offer& offer,
                           std::optional<std::uint32_t> epoch_floor) override {
    environment_.wait_for_disk(index_);
    const MemberFiles files = offer.has_log() ? machine_.disk.member.value() : MemberFiles();
    if (files.is_corrupt) {
      throw etcd::DamagedLogError("the member's files are corrupt");
    }
    seed_ = files.seed;
    for (const RaftEntry& entry : files.entries) {
      seed_->apply_entry(entry);
    }
    const std::uint64_t last_revision = seed_->get_revision();
    if (epoch_floor) {
      seed_->values.push_back(encode_loss_marker(*epoch_floor));
    }
    return last_revision;
  }

  rpc::Manifest export_seed(std::uint64_t generation_id) override {
    machine_.exported_seeds[generation_id] = seed_.value();
    return {};
  }

  void download_seed(std::uint32_t source_index, const rpc::Manifest& manifest,
                     const std::stop_token&) override {
    const auto& seeds = environment_.machines[source_index].exported_seeds;
    seed_ = query_replica(environment_, index_, source_index,
                          [&seeds, id = manifest.generation().id()](auto&, const auto&) {
                            rpc::require_condition(seeds.contains(id), "unknown export_id");
                            return seeds.at(id);
                          });
  }

  void install_seed(const MemberStart& start, const recovery::LogSummary&) override {
    const std::uint64_t cluster_id = start.generation.id();
    MemberFiles files{.cluster_id = cluster_id,
                      .member_id = hash_integers(cluster_id, index_),
                      .term = 1,
                      .seed = seed_.value(),
                      .entries = {{.term = 1}}};
    files.seed.members.clear();
    for (const recovery::MemberAddress& address : start.members) {
      files.seed.members.push_back(
          {hash_integers(cluster_id, address.replica_index + address.slot), address});
    }
    install_log(start.generation, std::move(files));
  }

  void discard_seed() noexcept override { seed_.reset(); }

  recovery::LogSummary request_log_summary(std::uint32_t server_index,
                                           const rpc::LogSummaryRequest& request,
                                           Duration timeout) override {
    if (environment_.log_summary_duration > Duration()) {
      environment_.scheduler.sleep_for(std::min(environment_.log_summary_duration, timeout));
      if (environment_.log_summary_duration > timeout) {
        throw rpc::RpcError({grpc::DEADLINE_EXCEEDED, "the call to a replica timed out"});
      }
    }
    const auto get_summary = [](auto& state, const auto&) { return state.log_summary.load(); };
    if (!request.is_relayed()) {
      return query_replica(environment_, index_, server_index, get_summary);
    }
    return query_replica(
        environment_, index_, server_index, [=, &environment = environment_](auto&, const auto&) {
          return query_replica(environment, server_index, request.replica_index(), get_summary);
        });
  }

  rpc::Manifest request_seed(std::uint32_t source_index, const rpc::SeedRequest& request) override {
    return query_replica(environment_, index_, source_index, [=](auto& state, const auto&) {
      return find_seed_manifest(state, request);
    });
  }

  rpc::AdmitResponse request_admission(std::uint32_t voter_index, const rpc::AdmitRequest& request,
                                       Duration timeout) override {
    return query_replica(
        environment_, index_, voter_index,
        [=](auto& state, const auto& is_cancelled) {
          return admit_learner(state, request, is_cancelled);
        },
        timeout);
  }

  void request_promotion(std::uint32_t voter_index, const rpc::PromoteRequest& request) override {
    query_replica(environment_, index_, voter_index, [=](auto& state, const auto&) {
      promote_learner(state, request);
      return rpc::Empty();
    });
  }

 private:
  /// A crash can come before or after the rename.
  void install_log(const recovery::Generation& generation, std::optional<MemberFiles> files) {
    environment_.wait_for_disk(index_);
    machine_.disk.generation = generation;
    machine_.disk.member = std::move(files);
    environment_.wait_for_disk(index_);
  }

  Environment& environment_;
  std::uint32_t index_;
  Machine& machine_;
  std::optional<FakeDatabase> seed_;
};

}  // namespace

std::unique_ptr<MemberIo> create_fake_member_io(Environment& environment,
                                                std::uint32_t replica_index) {
  return std::make_unique<FakeMemberIo>(environment, replica_index);
}

}  // namespace cedarline::directory::simulation
