#pragma once

#include "directory/etcd/member_client.hpp"

namespace cedarline::directory::etcd {

inline constexpr std::uint64_t quota_size = std::uint64_t{8} << 30;
/// Appends are dropped above this size, because reaching the quota raises a permanent alarm.
inline constexpr std::uint64_t log_size_max = quota_size / 2;

/// The MemberClient of a real etcd.
class Client final : public MemberClient {
 public:
  explicit Client(const std::shared_ptr<grpc::Channel>& channel);
  ~Client() override;

  std::optional<Status> query_status(Duration timeout) override;
  void append_entry(ByteView entry) override;
  std::uint64_t read_last_revision() override;
  std::uint64_t find_trimmed_revision(std::uint64_t lower_bound) override;
  std::optional<EntryBatch> read_entries(std::uint64_t after_revision,
                                         std::uint64_t last_revision) override;
  void watch_entries(std::uint64_t after_revision, const std::stop_token& stop_token,
                     const std::function<void(EntryBatch)>& deliver_batch) override;
  void trim_log(std::uint64_t revision) override;
  ConfigurationRecord read_configuration(Consistency consistency) override;
  void write_configuration(std::uint64_t expected_revision,
                           const recovery::Configuration& configuration) override;
  std::vector<recovery::Member> list_members() override;
  std::vector<recovery::Member> add_member(const recovery::MemberAddress& address,
                                           bool is_learner) override;
  void promote_learner(std::uint64_t member_id) override;
  void remove_member(std::uint64_t member_id) override;
  void transfer_leadership(std::uint64_t member_id, Duration timeout) override;

  /// Delivers a consistent copy of the database file, followed by its SHA-256 hash.
  void read_database(Duration timeout, const std::stop_token& stop_token,
                     const std::function<void(std::string_view)>& deliver_chunk);

 private:
  struct State;

  bool is_trimmed(std::uint64_t revision);
  /// Returns once the member has applied every entry that was committed before the call.
  void wait_for_committed_entries();

  std::unique_ptr<State> state_;
};

}  // namespace cedarline::directory::etcd
