#include "runtime/process.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include <fmt/format.h>

#include "base/check.hpp"
#include "base/result.hpp"
#include "runtime/clock.hpp"
#include "runtime/program_names.hpp"

namespace cedarline::runtime {
namespace {

constexpr int signal_status_base = 128;

/// Everything that the child needs, prepared by the parent: after vfork it may not allocate.
struct Launch {
  const ProcessOptions& options;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  /// By target descriptor; -1 inherits.
  std::array<int, 3> standard_streams{};
  pid_t parent_pid = getpid();
  /// Written by the child, which shares the parent's memory until it has called exec.
  volatile int error_number = 0;
};

std::vector<char*> to_pointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) {
    pointers.push_back(const_cast<char*>(text.c_str()));
  }
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> merge_environment(const std::vector<std::string>& overrides) {
  std::vector<std::string> entries = overrides;
  for (char** inherited = environ; *inherited != nullptr; ++inherited) {
    const std::string_view entry = *inherited;
    const std::string_view prefix = entry.substr(0, entry.find('=') + 1);
    if (std::ranges::none_of(overrides,
                             [&](const auto& other) { return other.starts_with(prefix); })) {
      entries.emplace_back(entry);
    }
  }
  return entries;
}

[[noreturn, gnu::noinline]] void execute_child(Launch& launch) {
  if (launch.options.has_own_process_group) {
    setpgid(0, 0);
  }
  if (launch.options.dies_with_parent) {
    die_with_parent(launch.parent_pid);
  }
  for (int target = 0; target <= STDERR_FILENO; ++target) {
    if (launch.standard_streams[target] >= 0) {
      dup2(launch.standard_streams[target], target);
      // dup2 keeps close-on-exec when both numbers are equal.
      fcntl(target, F_SETFD, 0);
    }
  }
  // Libraries open sockets without close-on-exec, and the child would keep their ports bound.
  close_range(STDERR_FILENO + 1, ~0U, 0);
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    std::signal(signal_number, SIG_DFL);
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  execvpe(launch.arguments[0], launch.arguments.data(), launch.environment.data());
  launch.error_number = errno;
  _exit(EXIT_FAILURE);
}

// posix_spawn cannot set the parent-death signal, and fork would copy the page tables of a parent
// that holds gigabytes.
[[gnu::noinline]] pid_t spawn_child(Launch& launch) {
  // A signal handler must not run in the child while it shares this memory.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  // NOLINTNEXTLINE(bugprone-unsafe-functions,clang-analyzer-security.insecureAPI.vfork)
  const pid_t pid = vfork();
  if (pid == 0) {
    execute_child(launch);  // NOLINT(clang-analyzer-unix.Vfork)
  }
  if (pid < 0) {
    launch.error_number = errno;
  }
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  return pid;
}

Descriptor open_stream(const std::filesystem::path& path, int flags) {
  Descriptor file(open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    throw_system_error("cannot open " + path.string());
  }
  return file;
}

}  // namespace

ChildProcess::ChildProcess(const ProcessOptions& options)
    : has_own_process_group_(options.has_own_process_group) {
  CEDARLINE_CHECK(!options.command.empty());
  const Descriptor null_input = open_stream("/dev/null", O_RDONLY);
  const Descriptor log = options.log_file.empty()
                             ? Descriptor()
                             : open_stream(options.log_file, O_WRONLY | O_CREAT | O_APPEND);
  const std::vector<std::string> environment = merge_environment(options.environment);
  Launch launch{
      options,
      to_pointers(options.command),
      to_pointers(environment),
      {options.input_descriptor >= 0 ? options.input_descriptor : null_input.get(),
       options.output_descriptor >= 0 ? options.output_descriptor : log.get(), log.get()}};
  pid_ = spawn_child(launch);
  if (launch.error_number == 0) {
    pidfd_ = Descriptor(static_cast<int>(syscall(SYS_pidfd_open, pid_, 0)));
    if (pidfd_.is_open()) {
      return;
    }
    launch.error_number = errno;
  }
  if (pid_ > 0) {
    send_signal(SIGKILL);
    reap_child();
  }
  throw std::system_error(launch.error_number, std::generic_category(),
                          "cannot run " + options.command.front());
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  reap_child();
}

void ChildProcess::send_signal(int signal_number) {
  if (!exit_status_) {
    kill(has_own_process_group_ ? -pid_ : pid_, signal_number);
  }
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  const TimePoint deadline = read_boot_clock() + timeout;
  while (!exit_status_) {
    const Duration remaining = std::clamp<Duration>(deadline - read_boot_clock(), 0s, 1h);
    pollfd request{.fd = pidfd_.get(), .events = POLLIN};
    if (poll(&request, 1, static_cast<int>(to_milliseconds(remaining).count())) > 0) {
      reap_child();
    } else if (remaining == 0s) {
      break;
    }
  }
  return exit_status_;
}

int ChildProcess::reap_child() {
  if (!exit_status_) {
    int status = 0;
    const bool is_reaped = TEMP_FAILURE_RETRY(waitpid(pid_, &status, 0)) == pid_;
    exit_status_ = is_reaped ? to_exit_status(status) : EXIT_FAILURE;
  }
  return *exit_status_;
}

void die_with_parent(pid_t parent_pid) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_pid) {
    _exit(EXIT_FAILURE);
  }
}

int to_exit_status(int wait_status) {
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status)
                                : signal_status_base + WTERMSIG(wait_status);
}

std::filesystem::path get_executable_path() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

std::filesystem::path find_program(std::string_view program) {
  std::filesystem::path path = get_executable_path().replace_filename(program);
  if (!std::filesystem::exists(path)) {
    throw InputError(fmt::format("this command needs {}; install the package {}", path.string(),
                                 program == client_program ? "cedarline-client" : program));
  }
  return path;
}

std::size_t raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) {
    throw_system_error("cannot raise RLIMIT_NOFILE");
  }
  return limit.rlim_cur;
}

}  // namespace cedarline::runtime
