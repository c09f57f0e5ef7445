#pragma once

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
  /// Does all the work that is due: log entries, queued datagrams and timers.
  void run_due_work(TimePoint now);
  TimePoint poll_timeout() const;

  // The remaining functions change the log or read another replica, so they run between windows.

  /// Ends a recovery that is due, and passes the window's proposals to the log.
  void finish_window(TimePoint now);

  /// Faults may overlap; each begin_fault has one end_fault.
  void begin_fault(TimePoint now, DirectoryFault fault);
  void end_fault(TimePoint now, DirectoryFault fault);

  bool is_running() const { return directory_.has_value(); }
  const SimulatedStore& get_store() const { return store_; }
  /// Gives a killed replica the last checkpoint of `store`.
  void replace_store(const SimulatedStore& store);

  /// Applies the sign-in capacity and the CPU costs.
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
  std::optional<directory::Directory> directory_;
  std::deque<QueuedDatagram> socket_queue_;
  std::vector<std::pair<TimePoint, Bytes>> proposals_;
  /// False in the warm-up, which compresses every client's first sign-in into two minutes.
  bool is_cpu_limited_ = false;
  TimePoint now_;
  TimePoint cpu_idle_time_;
  TimePoint recovery_end_time_ = no_deadline;
  int kill_count_ = 0;
  int pause_count_ = 0;
  int partition_count_ = 0;
};

}  // namespace cedarline::harness
