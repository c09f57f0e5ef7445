#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::runtime {

struct ProcessOptions {
  /// The program, which is searched for in PATH, and its arguments.
  std::vector<std::string> command;
  /// "NAME=value" entries that override the inherited environment.
  std::vector<std::string> environment;
  /// Standard output and error are appended to it. If it is empty they are inherited.
  std::filesystem::path log_file;
  /// The child leads a new process group, and send_signal reaches the whole group.
  bool has_own_process_group = false;
  /// The child gets SIGKILL when the *thread* that started it exits.
  bool dies_with_parent = true;
  /// The child's standard input; -1 means /dev/null.
  int input_descriptor = -1;
  /// The child's standard output, if it is not -1.
  int output_descriptor = -1;
};

/// Destroying it kills and reaps the child.
class ChildProcess {
 public:
  /// Throws std::system_error if the program cannot be run. The parent's memory is not copied.
  explicit ChildProcess(const ProcessOptions& options);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }

  /// Becomes readable when the child exits; see DescriptorWatcher.
  int get_exit_descriptor() const { return pidfd_.get(); }

  /// Does nothing once an exit status has been returned, because the pid may have been reused.
  void send_signal(int signal_number);

  /// Each returns the exit status, or 128 plus the fatal signal, or nothing while the child runs.
  std::optional<int> poll_exit() { return wait_for_exit(Duration{}); }
  std::optional<int> wait_for_exit(Duration timeout);

 private:
  int reap_child();

  pid_t pid_ = -1;
  Descriptor pidfd_;
  bool has_own_process_group_;
  std::optional<int> exit_status_;
};

/// Makes a new child get SIGKILL when its parent exits. Exits if `parent_pid` already has.
void die_with_parent(pid_t parent_pid);

/// Converts the status from waitpid to the exit status, or 128 plus the fatal signal.
int to_exit_status(int wait_status);

/// The absolute path of the running program.
std::filesystem::path get_executable_path();

/// Returns the path of `program`, one of program_names.hpp, beside the running program. Throws
/// InputError, which names its package, if it is not there.
std::filesystem::path find_program(std::string_view program);

/// Raises the soft limit on open files to the hard limit, and returns it.
std::size_t raise_open_file_limit();

}  // namespace cedarline::runtime
