#pragma once

#include <map>

#include "harness/load/emulated_pool.hpp"

namespace cedarline::harness {

/// One thread's share of the users and of the load. Each phase runs on the calling thread.
class LoadWorker {
 public:
  /// Is given each interval once all operations that were scheduled in it have ended.
  using IntervalSink = std::function<void(std::int64_t interval_index, const LoadStatistics&)>;

  /// Its users are the thread's share of the ranks from `first_rank` up to `end_rank`.
  LoadWorker(const LoadOptions& options, std::uint32_t thread_index, std::uint32_t first_rank,
             std::uint32_t end_rank);

  /// Signs its users in by password, for at most LoadOptions::enrolment_duration_max.
  LoadStatistics enrol_users();
  /// Starts operations at the times of a Poisson process, however many are outstanding.
  void offer_load(TimePoint start_time, const IntervalSink& sink);
  /// Reads every acknowledged session, and every list that has an acknowledged change.
  LoadStatistics read_back_writes();

  /// Makes its users supernodes and candidates. Their ranks start at 0.
  void create_pool();
  /// Calls `tick` about once a millisecond, until it returns false.
  void run_pool(const std::function<bool(TimePoint now, EmulatedPool&)>& tick);

 private:
  /// Repeats each operation until it has an answer. Throws if the directory stops answering.
  /// Starts none after `deadline`.
  LoadStatistics run_closed_loop(OperationKind kind,
                                 const std::function<bool(const LoadUser&)>& is_selected,
                                 TimePoint deadline = no_deadline);
  /// Calls `tick` periodically until it returns false.
  void run_ticks(const std::function<bool(TimePoint now)>& tick);
  std::optional<Operation> draw_operation(OperationKind kind);
  LoadUser* draw_idle_user(bool is_skewed, bool needs_session);
  void handle_outcome(const Operation& operation, OperationOutcome outcome, std::string_view error);

  const LoadOptions& options_;
  std::uint32_t thread_index_;
  SeededRandom random_;
  std::vector<LoadUser> users_;
  ZipfPartition activity_;
  runtime::EventLoop loop_;
  RequestTable requests_;
  ClientPool clients_;
  UserOperations operations_;
  std::optional<EmulatedPool> pool_;
  /// Set by each phase.
  std::function<void(const Operation&, OperationOutcome, Duration latency)> record_outcome_;
  std::uint64_t wrong_answer_count_ = 0;
};

}  // namespace cedarline::harness
