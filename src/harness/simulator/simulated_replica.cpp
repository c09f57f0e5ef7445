#include "harness/simulator/simulated_replica.hpp"

#include "base/constants.hpp"
#include "base/ids.hpp"
#include "harness/engine/model_suite.hpp"

namespace cedarline::harness {
namespace {

// docs/simulator.md gives the source of each cost.
constexpr Duration datagram_cpu_time = 15us;
constexpr Duration password_sign_in_cpu_time = 90us;
constexpr Duration store_read_cpu_time = 45us;
constexpr Duration table_read_cpu_time = 1us;
constexpr Duration recovery_time_min = 1s;
constexpr Duration recovery_time_max = 2s;
constexpr std::size_t socket_queue_size_max = 4096;

Duration compute_read_cpu_time(const SimulatedStore& store) {
  const SimulatedStore::ReadCounts& counts = store.get_read_counts();
  return store_read_cpu_time * counts.value_count + table_read_cpu_time * counts.summary_count;
}

}  // namespace

SimulatedReplica::SimulatedReplica(TimePoint now, directory::DirectoryConfig config,
                                   const Scenario& scenario, LogModel& log, SimulatedStore store,
                                   Sender send_datagram)
    : config_(std::move(config)),
      thread_count_(scenario.directory.threads),
      log_(log),
      random_(hash_integers(scenario.seed, config_.replica_index, config_.replica_count)),
      clock_drift_((2 * random_.draw_fraction() - 1) * clock_drift_ppm_max * 1e-6),
      send_datagram_(std::move(send_datagram)),
      store_(std::move(store)) {
  start_directory(now);
}

TimePoint SimulatedReplica::to_local_time(TimePoint time) const {
  return time + from_seconds(to_seconds(time.time_since_epoch()) * clock_drift_);
}

TimePoint SimulatedReplica::to_true_time(TimePoint local_time) const {
  if (local_time == no_deadline) {
    return no_deadline;
  }
  // The margin makes the timer due in spite of rounding.
  return TimePoint(from_seconds(std::max(to_seconds(local_time.time_since_epoch()), 0.0) /
                                (1 + clock_drift_))) +
         10ns;
}

void SimulatedReplica::send(const Endpoint& destination, ByteView datagram) {
  send_datagram_(destination, datagram);
}

void SimulatedReplica::append_entry(Bytes entry) {
  proposals_.emplace_back(now_, std::move(entry));
}

void SimulatedReplica::finish_window(TimePoint now) {
  if (pause_count_ == 0 && recovery_end_time_ <= now) {
    start_directory(now);
  }
  for (auto& [time, entry] : std::exchange(proposals_, {})) {
    log_.propose_entry(time, config_.replica_index, std::move(entry));
  }
}

void SimulatedReplica::start_directory(TimePoint now) {
  now_ = now;
  recovery_end_time_ = no_deadline;
  config_.host.read_unix_time = [this] { return now_.time_since_epoch() / 1s; };
  directory_.emplace(
      to_local_time(now), config_,
      directory::DirectoryEnvironment{*this, random_, get_model_suite(), *this, store_});
  update_connectivity(now);
}

void SimulatedReplica::update_connectivity(TimePoint now) {
  log_.set_connected(now, config_.replica_index,
                     directory_ && pause_count_ == 0 && partition_count_ == 0);
}

void SimulatedReplica::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  if (directory_ && socket_queue_.size() < socket_queue_size_max) {
    socket_queue_.push_back({now, source, to_bytes(datagram)});
    run_due_work(now);
  }
}

void SimulatedReplica::serve_datagram(const QueuedDatagram& queued) {
  directory_->set_queue_delay(now_ - queued.arrival_time);
  directory_->handle_datagram(to_local_time(now_), queued.source, queued.datagram);
}

void SimulatedReplica::run_due_work(TimePoint now) {
  if (pause_count_ > 0 || !directory_) {
    return;
  }
  now_ = now;
  const TimePoint local_time = to_local_time(now);
  const std::uint64_t previous_sign_in_count = directory_->get_statistics().password_sign_in_count;
  const Duration previous_read_cpu_time = compute_read_cpu_time(store_);
  while (const Bytes* entry = log_.find_next_entry(config_.replica_index, store_.get_revision())) {
    directory_->handle_log_entry(
        local_time, directory::Revision{to_underlying(store_.get_revision()) + 1}, *entry);
  }
  Duration cpu_time =
      password_sign_in_cpu_time *
      (directory_->get_statistics().password_sign_in_count - previous_sign_in_count);
  cpu_time += compute_read_cpu_time(store_) - previous_read_cpu_time;
  if (!socket_queue_.empty() && cpu_idle_time_ <= now) {
    serve_datagram(socket_queue_.front());
    socket_queue_.pop_front();
    cpu_time += datagram_cpu_time;
  }
  cpu_idle_time_ =
      std::max(cpu_idle_time_, now) + (is_cpu_limited_ ? cpu_time / thread_count_ : Duration{});
  if (directory_->poll_timeout() <= local_time) {
    directory_->handle_timeout(local_time);
  }
}

TimePoint SimulatedReplica::poll_timeout() const {
  if (pause_count_ > 0 || !directory_) {
    return no_deadline;
  }
  if (log_.find_next_entry(config_.replica_index, store_.get_revision()) != nullptr) {
    return now_;
  }
  return std::min(to_true_time(directory_->poll_timeout()),
                  socket_queue_.empty() ? no_deadline : cpu_idle_time_);
}

void SimulatedReplica::begin_fault(TimePoint now, DirectoryFault fault) {
  if (fault == DirectoryFault::pause) {
    ++pause_count_;
  } else if (fault == DirectoryFault::partition) {
    ++partition_count_;
  } else {
    ++kill_count_;
    recovery_end_time_ = no_deadline;
    directory_.reset();
    socket_queue_.clear();
    store_.revert_to_checkpoint();
  }
  update_connectivity(now);
}

void SimulatedReplica::end_fault(TimePoint now, DirectoryFault fault) {
  if (fault == DirectoryFault::pause) {
    --pause_count_;
  } else if (fault == DirectoryFault::partition) {
    --partition_count_;
  } else if (--kill_count_ == 0) {
    recovery_end_time_ = now + random_.draw_duration(recovery_time_min, recovery_time_max);
  }
  update_connectivity(now);
}

void SimulatedReplica::begin_measurement(double sign_in_capacity) {
  config_.sign_in_capacity = sign_in_capacity;
  directory_->set_sign_in_capacity(sign_in_capacity);
  is_cpu_limited_ = true;
}

void SimulatedReplica::replace_store(const SimulatedStore& store) {
  store_ = store;
  store_.revert_to_checkpoint();
}

}  // namespace cedarline::harness
