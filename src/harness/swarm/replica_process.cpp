#include "harness/swarm/replica_process.hpp"

#include <csignal>
#include <thread>

#include <fmt/format.h>

#include "directory/replica/health.hpp"
#include "runtime/program_names.hpp"

namespace cedarline::harness {
namespace {

namespace fs = std::filesystem;

/// Signals are asynchronous: after this time, no process of the group writes to the disk.
constexpr Duration signal_delivery_delay = 30ms;
constexpr Duration reload_health_timeout = 100ms;

void copy_data_directory(const fs::path& source, const fs::path& destination) {
  fs::create_directory(destination, source);
  for (const fs::directory_entry& entry : fs::directory_iterator(source)) {
    const fs::path target = destination / entry.path().filename();
    if (entry.is_directory()) {
      copy_data_directory(entry.path(), target);
    } else if (entry.path().extension() == ".sst") {
      // RocksDB never modifies a table file, and these are most of the data.
      fs::create_hard_link(entry.path(), target);
    } else if (entry.is_regular_file()) {
      fs::copy_file(entry.path(), target);
    }
  }
}

}  // namespace

ReplicaProcess::ReplicaProcess(fs::path config_file, fs::path log_file)
    : config_file_(std::move(config_file)),
      log_file_(std::move(log_file)),
      initial_config_(directory::load_replica_config(config_file_)) {
  start_process();
}

void ReplicaProcess::start_process() {
  child_.emplace(runtime::ProcessOptions{
      .command = {runtime::find_program(runtime::directory_program).string(), "directory",
                  "--config", config_file_.string()},
      .log_file = log_file_,
      .has_own_process_group = true});
  needs_reload_ = false;
  if (pause_count_ > 0) {
    send_signal(SIGSTOP);
  }
}

void ReplicaProcess::send_signal(int signal_number) {
  if (child_) {
    child_->send_signal(signal_number);
  }
}

void ReplicaProcess::reload_config(const directory::ReplicaConfig& config) {
  directory::write_replica_config(config_file_, config);
  needs_reload_ = true;
  poll_process();
}

void ReplicaProcess::poll_process() {
  if (!child_) {
    return;
  }
  if (const std::optional<int> exit_status = child_->poll_exit()) {
    throw std::runtime_error(fmt::format("replica {} exited unexpectedly with status {}; see {}",
                                         initial_config_.index, *exit_status, log_file_.string()));
  }
  // SIGHUP would kill etcd, and a replica that has not yet installed its handler.
  if (needs_reload_ && pause_count_ == 0 &&
      directory::query_health(initial_config_.health_listen_address, reload_health_timeout)) {
    needs_reload_ = false;
    kill(child_->get_pid(), SIGHUP);
  }
}

fs::path ReplicaProcess::get_copy_directory() const {
  return config_file_.parent_path() / "old-data";
}

void ReplicaProcess::copy_disk() {
  begin_fault(DirectoryFault::pause);
  std::this_thread::sleep_for(signal_delivery_delay);
  copy_data_directory(initial_config_.data_directory, get_copy_directory());
  end_fault(DirectoryFault::pause);
}

void ReplicaProcess::begin_fault(DirectoryFault fault) {
  if (fault == DirectoryFault::pause) {
    ++pause_count_;
    send_signal(SIGSTOP);
  } else if (fault != DirectoryFault::partition) {
    ++outage_count_;
    child_.reset();
  }
  if (fault != DirectoryFault::wipe_disk && fault != DirectoryFault::restore_old_disk) {
    return;
  }
  std::this_thread::sleep_for(signal_delivery_delay);
  fs::remove_all(initial_config_.data_directory);
  if (fault == DirectoryFault::restore_old_disk) {
    copy_data_directory(get_copy_directory(), initial_config_.data_directory);
  }
}

void ReplicaProcess::end_fault(DirectoryFault fault) {
  if (fault == DirectoryFault::pause) {
    if (--pause_count_ == 0) {
      send_signal(SIGCONT);
    }
  } else if (fault != DirectoryFault::partition && --outage_count_ == 0) {
    start_process();
  }
}

}  // namespace cedarline::harness
