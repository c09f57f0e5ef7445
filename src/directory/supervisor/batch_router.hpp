#pragma once

#include <condition_variable>
#include <deque>

#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Passes this replica's scheduled batches to the leader's BatchCombiner. A wrong choice of leader
/// costs only CPU time, and the proposer repeats a lost batch through its own member. Thread-safe.
class BatchRouter {
 public:
  explicit BatchRouter(ReplicaState& state);
  ~BatchRouter();

  void update_leader();
  /// Does not block.
  void route_batch(ByteView data, const Tick& tick);

 private:
  struct Stream;

  void forward_batches(const std::stop_token& stop_token);
  void run_stream(std::uint32_t replica_index, const std::stop_token& stop_token);
  bool wait_for_batch(Duration timeout, const std::stop_token& stop_token);
  rpc::ScheduledBatch take_batch();

  ReplicaState& state_;
  /// The own index while no other replica is known to lead.
  std::atomic<std::uint32_t> leader_index_;
  std::mutex mutex_;
  std::condition_variable_any batch_added_;
  std::deque<rpc::ScheduledBatch> batches_;
  /// The previous stream. Waiting for its status at once would delay batches by a round trip.
  std::unique_ptr<Stream> closing_stream_;
  std::jthread thread_;
};

}  // namespace cedarline::directory
