// faulty_disk SYNC_RECORD_FILE RULE_FILE COMMAND...
//
// Runs COMMAND, with this process's id, on a mock of a faulty disk. It uses seccomp, because
// LD_PRELOAD does not reach etcd's system calls.
//
// Each sync of a file appends "PATH SIZE" to SYNC_RECORD_FILE. If RULE_FILE exists at the start, it
// may at any time hold "read|write|sync OFFSET PATH". That operation then fails with EIO: on every
// file in PATH if it is a directory, or else on PATH's inode where it covers OFFSET (-1 for any).
// With "hang OFFSET PATH", none of them ever returns for PATH or anything in it. If OFFSET
// is not -1, that applies only to reads that cover it.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <vector>

#include "base/check.hpp"

namespace {

namespace fs = std::filesystem;

struct SystemCall {
  int number = 0;
  std::string_view operation;
  bool has_offset_argument = false;
};

constexpr std::array<SystemCall, 9> system_calls{{{SYS_read, "read"},
                                                  {SYS_pread64, "read", true},
                                                  {SYS_sendfile, "read"},
                                                  {SYS_write, "write"},
                                                  {SYS_writev, "write"},
                                                  {SYS_pwrite64, "write", true},
                                                  {SYS_fsync, "sync"},
                                                  {SYS_fdatasync, "sync"},
                                                  {SYS_sync_file_range, "sync"}}};

bool covers_offset(const seccomp_notif& request, const SystemCall& call, std::uint64_t offset) {
  if (call.number == SYS_sendfile) {
    return true;  // It copies whole files.
  }
  std::uint64_t start = request.data.args[3];
  if (std::string label; !call.has_offset_argument) {
    std::ifstream(fs::path("/proc") / std::to_string(request.pid) / "fdinfo" /
                  std::to_string(request.data.args[0])) >>
        label >> start;
  }
  return offset >= start && offset - start < request.data.args[2];
}

/// Returns the error number, or 0 if the system call proceeds.
int handle_request(const seccomp_notif& request, const fs::path& rule_file,
                   std::ostream& sync_record) {
  const SystemCall& call = *std::ranges::find(system_calls, request.data.nr, &SystemCall::number);
  const fs::path link = fs::path("/proc") / std::to_string(request.pid) / "fd" /
                        std::to_string(request.data.args[call.number == SYS_sendfile ? 1 : 0]);
  struct stat file{};
  // Without flags, sync_file_range does no I/O. RocksDB calls it so to detect support.
  const bool is_probe = call.number == SYS_sync_file_range && request.data.args[3] == 0;
  if (is_probe || stat(link.c_str(), &file) != 0 || !S_ISREG(file.st_mode)) {
    return 0;
  }
  std::error_code ignored;
  const std::string path = fs::read_symlink(link, ignored);
  std::string operation;
  std::int64_t offset = 0;
  std::string faulty_path;
  std::ifstream rule(rule_file);
  if (std::getline(rule >> operation >> offset >> std::ws, faulty_path) &&
      operation == call.operation &&
      (path.starts_with(faulty_path + "/") || fs::equivalent(link, faulty_path, ignored)) &&
      (offset < 0 || covers_offset(request, call, offset))) {
    return EIO;
  }
  if (call.number == SYS_fsync || call.number == SYS_fdatasync) {
    sync_record << path << ' ' << file.st_size << '\n' << std::flush;
  }
  return 0;
}

bool is_hanging(const seccomp_notif& request, const fs::path& rule_file) {
  const SystemCall& call = *std::ranges::find(system_calls, request.data.nr, &SystemCall::number);
  std::string operation;
  std::int64_t offset = 0;
  std::string hung_path;
  std::ifstream rule(rule_file);
  std::error_code ignored;
  return std::getline(rule >> operation >> offset >> std::ws, hung_path) && operation == "hang" &&
         (offset < 0 || (call.operation == "read" && covers_offset(request, call, offset))) &&
         fs::read_symlink(fs::path("/proc") / std::to_string(request.pid) / "fd" /
                              std::to_string(request.data.args[0]),
                          ignored)
             .string()
             .starts_with(hung_path);
}

/// Returns when every filtered process has exited.
void serve_requests(int listener, const fs::path& sync_record_file, const fs::path& rule_file) {
  std::ofstream sync_record(sync_record_file, std::ios::app);
  for (pollfd event{listener, POLLIN}; poll(&event, 1, -1) > 0 && (event.revents & POLLHUP) == 0;) {
    if (seccomp_notif request{}; ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &request) == 0 &&
                                 !is_hanging(request, rule_file)) {
      seccomp_notif_resp response{.id = request.id,
                                  .error = -handle_request(request, rule_file, sync_record)};
      response.flags = response.error == 0 ? SECCOMP_USER_NOTIF_FLAG_CONTINUE : 0;
      ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
    }
  }
}

int install_filter(bool has_rule_file) {
  std::vector<sock_filter> filter{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const SystemCall& call : system_calls) {
    if (has_rule_file || call.operation == "sync") {
      filter.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<__u32>(call.number), 0, 1));
      filter.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF));
    }
  }
  filter.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  const sock_fprog program{static_cast<unsigned short>(filter.size()), filter.data()};
  CEDARLINE_CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  return static_cast<int>(
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program));
}

/// As fork, but the descriptor table is shared until either process calls exec.
pid_t fork_with_shared_descriptors() {
  return static_cast<pid_t>(syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0));
}

}  // namespace

int main(int argument_count, char** arguments) {
  CEDARLINE_CHECK(argument_count > 3);
  std::array<int, 2> sockets{};
  CEDARLINE_CHECK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
  int listener = -1;
  // The server is a grandchild in its own session, so that COMMAND has no unknown child, and
  // signals to its process group do not reach the server.
  if (fork_with_shared_descriptors() == 0) {
    setsid();
    if (fork_with_shared_descriptors() == 0 &&
        recv(sockets[0], &listener, sizeof(listener), 0) > 0 && listener >= 0) {
      serve_requests(listener, arguments[1], arguments[2]);
    }
    _exit(0);
  }
  wait(nullptr);
  listener = install_filter(access(arguments[2], F_OK) == 0);
  send(sockets[1], &listener, sizeof(listener), 0);
  if (listener >= 0) {
    execvp(arguments[3], arguments + 3);
  }
  std::perror(listener >= 0 ? arguments[3] : "seccomp");
  return 1;
}
