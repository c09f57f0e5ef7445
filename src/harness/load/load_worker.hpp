#pragma once

#include <map>

#include "harness/load/user_operations.hpp"

namespace cedarline::harness {

/// One thread's share of the users and of the load. Each phase runs on the calling thread.
class LoadWorker {
 public:
  /// Is given each interval once all operations that were scheduled in it have ended.
  using IntervalSink = std::function<void(std::int64_t interval_index, const LoadStatistics&)>;

  LoadWorker(const LoadOptions& options, std::uint32_t thread_index);

  /// Signs every user in by password.
  LoadStatistics enrol_users();
  /// Starts operations at the times of a Poisson process, however many are outstanding.
  void offer_load(TimePoint start_time, const IntervalSink& sink);
  /// Reads every acknowledged session, and every list that has an acknowledged change.
  LoadStatistics read_back_writes();

 private:
  /// Repeats each operation until it has an answer. Throws if the directory stops answering.
  LoadStatistics run_closed_loop(OperationKind kind,
                                 const std::function<bool(const LoadUser&)>& is_selected);
  /// Calls `tick` periodically until it returns false.
  void run_ticks(const std::function<bool(TimePoint now)>& tick);
  std::optional<Operation> draw_operation(OperationKind kind);
  LoadUser* draw_idle_user(bool is_skewed, bool needs_session);
  void handle_outcome(const Operation& operation, OperationOutcome outcome, std::string_view error);

  const LoadOptions& options_;
  SeededRandom random_;
  std::vector<LoadUser> users_;
  ZipfPartition activity_;
  runtime::EventLoop loop_;
  RequestTable requests_;
  ClientPool clients_;
  UserOperations operations_;
  /// Set by each phase.
  std::function<void(const Operation&, OperationOutcome, Duration latency)> record_outcome_;
  std::uint64_t wrong_answer_count_ = 0;
};

}  // namespace cedarline::harness
