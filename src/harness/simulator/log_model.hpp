#pragma once

#include <deque>
#include <functional>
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
  /// Returns the round-trip time between two members.
  using RttFunction = std::function<Duration(std::size_t first_index, std::size_t second_index)>;

  /// With `fault_probability`, a proposal is also lost, duplicated or delayed in a healthy cluster,
  /// and a member receives entries late. Without `get_rtt`, the members are in one place.
  LogModel(std::size_t member_count, std::uint64_t seed, double fault_probability,
           RttFunction get_rtt = {});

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
  /// The leader's notice that the first `entry_count` entries are committed.
  struct Delivery {
    TimePoint time;
    std::size_t entry_count = 0;
  };

  struct Member {
    bool is_connected = true;
    std::size_t received_count = 0;
    /// In order of sending. A late one holds back the rest.
    std::deque<Delivery> deliveries;
  };

  struct Proposal {
    std::size_t member_index = 0;
    Bytes entry;
  };

  bool has_quorum() const;
  Duration get_leader_rtt(std::size_t member_index) const;
  /// Returns the round trip from `member_index` to its nearest connected majority, or 0 if none.
  Duration get_quorum_rtt(std::size_t member_index) const;
  Duration draw_delay(Duration low, Duration high);
  void begin_election(TimePoint now);
  void resume_replication(TimePoint now);
  void schedule_delivery(TimePoint now);

  SeededRandom random_;
  double fault_probability_;
  RttFunction get_rtt_;
  std::vector<Member> members_;
  std::size_t trimmed_count_ = 0;
  std::deque<Bytes> entries_;
  /// By commit time.
  std::multimap<TimePoint, Proposal> proposals_;
  /// Buffered somewhere until the next change of connectivity or leader.
  std::vector<Proposal> stalled_proposals_;
  std::size_t leader_index_;
  std::size_t candidate_index_ = 0;
  bool has_leader_ = true;
  TimePoint election_time_ = no_deadline;
};

}  // namespace cedarline::harness
