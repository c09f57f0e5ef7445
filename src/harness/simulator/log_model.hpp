#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/random.hpp"
#include "directory/core/storage.hpp"

namespace cedarline::harness {

/// A model of etcd: one order of entries, which grows only while a majority of members is connected
/// and has a leader. Proposals are lost, or committed late, when that is not so.
class LogModel {
 public:
  /// With `fault_probability`, a proposal is also lost, duplicated or delayed in a healthy cluster,
  /// and a member receives entries late.
  LogModel(std::size_t member_count, std::uint64_t seed, double fault_probability);

  void propose_entry(TimePoint now, std::size_t member_index, Bytes entry);
  void set_connected(TimePoint now, std::size_t member_index, bool is_connected);
  bool is_connected(std::size_t member_index) const { return members_[member_index].is_connected; }

  /// Returns the entry after `revision` if the member has received it, or null. Its revision is one
  /// higher.
  const Bytes* find_next_entry(std::size_t member_index, directory::Revision revision) const;

  /// Frees the entries up to `revision`, which no member will read again.
  void trim_entries(directory::Revision revision);

  /// Returns the leader, or the previous one during an election.
  std::size_t get_leader_index() const { return leader_index_; }

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const;

 private:
  struct Member {
    bool is_connected = true;
    std::size_t received_count = 0;
    TimePoint receive_time = no_deadline;
  };

  struct Proposal {
    std::size_t member_index = 0;
    Bytes entry;
  };

  bool has_quorum() const;
  Duration draw_delay(Duration low, Duration high);
  void elect_leader();
  void resume_replication(TimePoint now);
  void schedule_delivery(TimePoint now);

  SeededRandom random_;
  double fault_probability_;
  std::vector<Member> members_;
  std::size_t trimmed_count_ = 0;
  std::deque<Bytes> entries_;
  /// By commit time.
  std::multimap<TimePoint, Proposal> proposals_;
  /// Buffered somewhere until the next change of connectivity or leader.
  std::vector<Proposal> stalled_proposals_;
  std::size_t leader_index_;
  bool has_leader_ = true;
  TimePoint election_time_ = no_deadline;
};

}  // namespace cedarline::harness
