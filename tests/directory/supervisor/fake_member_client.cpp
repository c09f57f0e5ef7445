#include "directory/supervisor/fake_member_client.hpp"

namespace cedarline::directory::simulation {
namespace {

using Type = RaftEntry::Type;

constexpr Duration request_timeout = 2s;
constexpr Duration watch_interval = 20ms;

class FakeMemberClient final : public etcd::MemberClient {
 public:
  FakeMemberClient(Scheduler& scheduler, std::shared_ptr<FakeMember> member)
      : scheduler_(scheduler), member_(std::move(member)) {}

  std::optional<etcd::Status> query_status(Duration timeout) override {
    return scheduler_.wait_until([&] { return member_->is_ready() && !member_->is_status_blocked; },
                                 timeout)
               ? std::optional(member_->get_status())
               : std::nullopt;
  }

  void append_entry(ByteView entry) override {
    if (member_->is_ready()) {
      member_->propose_entry(
          {.type = Type::put, .value = std::stoull(std::string(as_string_view(entry)))});
    }
  }

  std::uint64_t read_last_revision() override { return commit_entry({}).get_revision(); }

  std::uint64_t find_trimmed_revision(std::uint64_t lower_bound) override {
    return std::max(lower_bound, read_database().trimmed_revision);
  }

  std::optional<etcd::EntryBatch> read_entries(std::uint64_t after_revision,
                                               std::uint64_t last_revision) override {
    const FakeDatabase& database = read_database();
    if (after_revision < database.trimmed_revision) {
      return std::nullopt;
    }
    etcd::EntryBatch batch{.last_revision = after_revision};
    while (batch.last_revision < last_revision) {
      if (const std::uint64_t value = database.values.at(++batch.last_revision); value != 0) {
        batch.entries.push_back({batch.last_revision, std::to_string(value)});
      }
    }
    return batch;
  }

  void watch_entries(std::uint64_t after_revision, const std::stop_token& stop_token,
                     const std::function<void(etcd::EntryBatch)>& deliver_batch) override {
    while (member_->is_ready() && !stop_token.stop_requested()) {
      auto batch = read_entries(after_revision, member_->get_database().get_revision());
      if (!batch) {
        return;
      }
      after_revision = batch->last_revision;
      deliver_batch(std::move(*batch));
      scheduler_.sleep_for(watch_interval);
    }
  }

  void read_database(Duration, const std::stop_token&,
                     const std::function<void(std::string_view)>&) override {
    throw rpc::RpcError({grpc::UNIMPLEMENTED, "the fake member has no database file"});
  }

  void trim_log(std::uint64_t revision) override {
    commit_entry({.type = Type::compact, .revision = revision});
  }

  etcd::ConfigurationRecord read_configuration(etcd::Consistency consistency) override {
    return (consistency == etcd::Consistency::linearizable ? commit_entry({}) : read_database())
        .configuration_record;
  }

  void write_configuration(std::uint64_t expected_revision,
                           const recovery::Configuration& configuration) override {
    commit_entry({.type = Type::configure,
                  .revision = expected_revision,
                  .configuration = std::make_shared<recovery::Configuration>(configuration)});
  }

  std::vector<recovery::Member> list_members() override { return read_database().members; }

  std::vector<recovery::Member> add_member(const recovery::MemberAddress& address,
                                           bool is_learner) override {
    const std::uint64_t member_id =
        hash_integers(address.replica_index, scheduler_.get_time().time_since_epoch().count());
    return commit_entry({.type = is_learner ? Type::add : Type::add_voter,
                         .member_id = member_id,
                         .address = address})
        .members;
  }

  void promote_learner(std::uint64_t member_id) override {
    commit_entry({.type = Type::promote, .member_id = member_id});
  }

  void remove_member(std::uint64_t member_id) override {
    commit_entry({.type = Type::remove, .member_id = member_id});
  }

  void transfer_leadership(std::uint64_t /*member_id*/, Duration /*timeout*/) override {
    member_->resign_leadership();
  }

 private:
  void wait_for_member(const Scheduler::Predicate& predicate, TimePoint request_time) {
    if (!scheduler_.wait_until([&] { return member_->is_ready() && predicate(); },
                               request_time + request_timeout - scheduler_.get_time())) {
      throw rpc::RpcError({grpc::DEADLINE_EXCEEDED, "the call to etcd timed out"});
    }
  }

  const FakeDatabase& read_database() {
    wait_for_member([] { return true; }, scheduler_.get_time());
    return member_->get_database();
  }

  /// An empty entry stands for the read index of a linearizable read.
  const FakeDatabase& commit_entry(const RaftEntry& entry) {
    const TimePoint request_time = scheduler_.get_time();
    scheduler_.sleep_for(member_->request_delay);
    wait_for_member([&] { return member_->get_status().leader_id != 0; }, request_time);
    const std::uint64_t request_id = member_->propose_entry(entry);
    wait_for_member([&] { return member_->get_result(request_id).has_value(); }, request_time);
    rpc::require_condition(*member_->get_result(request_id), "etcd rejected the request");
    return member_->get_database();
  }

  Scheduler& scheduler_;
  std::shared_ptr<FakeMember> member_;
};

}  // namespace

std::shared_ptr<etcd::MemberClient> create_fake_client(Scheduler& scheduler,
                                                       std::shared_ptr<FakeMember> member) {
  return std::make_shared<FakeMemberClient>(scheduler, std::move(member));
}

}  // namespace cedarline::directory::simulation
