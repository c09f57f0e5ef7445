#pragma once

#include <array>
#include <deque>
#include <optional>

#include "directory/core/directory.hpp"
#include "harness/scenario/scenario.hpp"
#include "harness/simulator/log_model.hpp"
#include "harness/simulator/simulated_store.hpp"

namespace cedarline::harness {

/// The production Directory, with a model of its process: socket queue, CPU time, disk and faults.
class SimulatedReplica final : private Transport, private directory::ReplicatedLog {
 public:
  using Sender = std::function<void(const Endpoint& destination, ByteView datagram)>;

  SimulatedReplica(TimePoint now, directory::DirectoryConfig config, const Scenario& scenario,
                   LogModel& log, SimulatedStore store, Sender send_datagram);

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);
  /// Does all the work that is due: recovery, log entries, queued datagrams and timers.
  void run_due_work(TimePoint now);
  TimePoint poll_timeout() const;

  /// Faults may overlap; each begin_fault has one end_fault.
  void begin_fault(TimePoint now, DirectoryFault fault);
  void end_fault(TimePoint now, DirectoryFault fault);

  /// Applies the sign-in capacity, and keeps the copy of the disk that restore_old_disk restores.
  void begin_measurement(double sign_in_capacity);

 private:
  struct QueuedDatagram {
    TimePoint arrival_time;
    Endpoint source;
    Bytes datagram;
  };

  void send(const Endpoint& destination, ByteView datagram) override;
  void append_entry(Bytes entry) override;
  void start_directory(TimePoint now);
  void update_connectivity(TimePoint now);
  void serve_datagram(const QueuedDatagram& queued);
  /// The replica's own clock drifts from the simulation's.
  TimePoint to_local_time(TimePoint time) const;
  TimePoint to_true_time(TimePoint local_time) const;

  directory::DirectoryConfig config_;
  std::uint32_t thread_count_;
  LogModel& log_;
  SeededRandom random_;
  double clock_drift_;
  Sender send_datagram_;
  SimulatedStore store_;
  SimulatedStore old_store_;
  std::optional<directory::Directory> directory_;
  std::deque<QueuedDatagram> socket_queue_;
  TimePoint now_;
  TimePoint cpu_idle_time_;
  TimePoint recovery_end_time_ = no_deadline;
  int kill_count_ = 0;
  int pause_count_ = 0;
  int partition_count_ = 0;
};

}  // namespace cedarline::harness
