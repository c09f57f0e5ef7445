#pragma once

#include "crypto/secure_random.hpp"
#include "harness/swarm/delay_queue.hpp"
#include "harness/swarm/run_plan.hpp"
#include "harness/swarm/worker_table.hpp"

namespace cedarline::harness {

/// What the hosts of one worker process share.
struct WorkerContext {
  const RunPlan& plan;
  const Workload& workload;
  const Layout& layout;
  Duration tick;
  WorkerStatus& status;
  std::span<HostSlot> host_slots;
  runtime::EventLoop& loop;
  ProcessRecorder& recorder;
  DelayQueue& delay_queue;
  runtime::SocketTransport& message_socket;
  crypto::SecureRandom& random;
  const crypto::Suite& suite;
};

}  // namespace cedarline::harness
