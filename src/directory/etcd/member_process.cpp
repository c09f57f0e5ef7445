#include "directory/etcd/member_process.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/result.hpp"
#include "directory/etcd/peer_url.hpp"
#include "directory/recovery/election_timeout.hpp"
#include "runtime/clock.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory::etcd {
namespace {

namespace fs = std::filesystem;

constexpr int heartbeats_per_election_timeout = 10;
/// etcd keeps this many entries in memory, plus 5,000 for slow followers.
constexpr int snapshot_interval_entries = 2000;
/// A commit of the database costs two syncs, and the WAL already makes its entries durable.
constexpr auto backend_commit_interval = 500ms;
/// How late the kernel may end etcd's sleeps. Go's monitor thread asks to wake every 20 us while
/// the process is busy, which takes a fifth of etcd's CPU time (journal/decisions/log-cost.md).
constexpr Duration timer_slack = 2ms;
static_assert(10 * timer_slack < recovery::election_timeout_min / heartbeats_per_election_timeout);
/// Each thread adds wake-ups, but with only one, entries wait for Go's garbage collector.
constexpr std::uint32_t thread_count_max = 4;
constexpr Duration socket_creation_timeout = 1s;
/// Covers restoring the largest seed.
constexpr Duration command_timeout = 5min;

using Version = std::array<unsigned, 3>;
/// The oldest release of each supported series. They are those of Debian 12 and 13.
constexpr std::array<Version, 2> oldest_versions{{{3, 4, 23}, {3, 5, 16}}};

/// Returns false if the program fails.
bool check_version(const Host& host, const std::string& program, const std::string& argument) {
  const auto [has_succeeded, output] = host.run_command({program, argument});
  const std::string line = output.substr(0, output.find('\n'));
  Version version{};
  std::sscanf(line.c_str(), "%*[^:]: %4u.%4u.%4u", version.data(), &version[1], &version[2]);
  if (has_succeeded && std::ranges::none_of(oldest_versions, [&](const Version& oldest) {
        return version >= oldest && version < Version{oldest[0], oldest[1] + 1};
      })) {
    throw InputError(fmt::format(
        "`{0} {1}` prints \"{2}\", but a replica supports only etcd 3.4 from {3} and 3.5 from {4}: "
        "put such a {0} first in PATH",
        program, argument, line, fmt::join(oldest_versions[0], "."),
        fmt::join(oldest_versions[1], ".")));
  }
  return has_succeeded;
}

std::vector<std::string> make_common_command(const Host& host, const fs::path& data_directory,
                                             const std::string& client_socket_name) {
  const rpc::TlsFiles& tls_files = host.get_tls_files();
  // etcd 3.5 has this freelist by default. It rejects 3.4's flag, but ignores the variable.
  return {"ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE=map", "etcd",
          "--data-dir=" + data_directory.string(),
          // Like the private key, the socket is protected by its directory's mode.
          fmt::format("--listen-client-urls=unix://{}", client_socket_name),
          fmt::format("--advertise-client-urls=unix://{}", client_socket_name),
          fmt::format("--snapshot-count={}", snapshot_interval_entries),
          fmt::format("--backend-batch-interval={}ms", backend_commit_interval.count()),
          fmt::format("--quota-backend-bytes={}", quota_size), "--pre-vote=true", "--max-wals=2",
          "--max-snapshots=2",
          // The check refuses a learner while any voter is down. plan_admission_step replaces it.
          "--strict-reconfig-check=false", "--enable-grpc-gateway=false", "--logger=zap",
          "--log-level=error", "--log-outputs=stderr",
          "--peer-trusted-ca-file=" + tls_files.authority.string(),
          "--peer-cert-file=" + tls_files.certificate.string(),
          "--peer-key-file=" + tls_files.private_key.string()};
}

}  // namespace

Host::Host(std::uint32_t replica_index, fs::path socket_directory, rpc::TlsFiles tls_files,
           std::uint32_t thread_count)
    : replica_index_(replica_index),
      socket_directory_(std::move(socket_directory)),
      socket_directory_descriptor_(open(socket_directory_.c_str(), O_DIRECTORY | O_CLOEXEC)),
      tls_files_(std::move(tls_files)),
      thread_count_(std::min(thread_count, thread_count_max)) {
  if (!socket_directory_descriptor_.is_open() ||
      fchmod(socket_directory_descriptor_.get(), S_IRWXU) != 0) {
    runtime::throw_system_error(socket_directory_.string());
  }
  check_version(*this, "etcd", "--version");
  check_version(*this, "etcdctl", "version");
}

std::string Host::get_socket_path(const std::string& socket_name) const {
  return fmt::format("/proc/self/fd/{}/{}", socket_directory_descriptor_.get(), socket_name);
}

std::string Host::replace_client_socket() const {
  fs::remove(get_socket_path(fmt::format("client-{}:0", client_socket_number_)));
  return fmt::format("client-{}:0", ++client_socket_number_);
}

runtime::ProcessOptions Host::make_process_options(const std::vector<std::string>& command) const {
  const char* const search_path = std::getenv("PATH");
  // SIGHUP to the process group reloads the supervisor, and must not end etcd.
  runtime::ProcessOptions options{
      .command = {"env", "--ignore-environment", "--ignore-signal=HUP",
                  "--chdir=" + socket_directory_.string(),
                  fmt::format("GOMAXPROCS={}", thread_count_),
                  fmt::format("PATH={}", search_path != nullptr ? search_path : "/usr/bin")},
      .log_file = log_pipe_.get_path()};
  options.command.insert(options.command.end(), command.begin(), command.end());
  return options;
}

std::pair<bool, std::string> Host::run_command(const std::vector<std::string>& command) const {
  // Not on a disk, whose failure it may have to report.
  const runtime::Descriptor output(memfd_create("output", MFD_CLOEXEC));
  runtime::ProcessOptions options = make_process_options(command);
  options.log_file = fmt::format("/proc/self/fd/{}", output.get());
  const bool has_succeeded = runtime::ChildProcess(options).wait_for_exit(command_timeout) == 0;
  return {has_succeeded, runtime::read_file(options.log_file).value_or("")};
}

Address get_member_address(const Address& peer_address, std::uint32_t slot) {
  return {peer_address.ip, static_cast<std::uint16_t>(peer_address.port + 1 + slot)};
}

std::vector<std::string> make_identity_flags(const recovery::MemberAddress& own_address,
                                             std::span<const recovery::MemberAddress> members) {
  std::vector<std::string> assignments;
  for (const recovery::MemberAddress& member : members) {
    assignments.push_back(get_peer_socket_name(member) + "=" + format_peer_url(member));
  }
  return {"--name=" + get_peer_socket_name(own_address),
          "--initial-advertise-peer-urls=" + format_peer_url(own_address),
          fmt::format("--initial-cluster={}", fmt::join(assignments, ","))};
}

std::unique_ptr<MemberProcess> MemberProcess::start_clustered(
    const Host& host, const fs::path& data_directory, std::uint32_t slot,
    std::span<const recovery::MemberAddress> members, Duration rtt_max) {
  std::vector<std::string> flags = make_identity_flags({host.get_replica_index(), slot}, members);
  const Duration election_timeout = recovery::compute_election_timeout(rtt_max);
  flags.push_back(fmt::format("--election-timeout={}", election_timeout / 1ms));
  flags.push_back(fmt::format("--heartbeat-interval={}",
                              election_timeout / heartbeats_per_election_timeout / 1ms));
  flags.emplace_back("--initial-cluster-state=existing");
  // The supervisor has verified the certificate of each connection to this socket.
  flags.push_back("--listen-peer-urls=unix://" +
                  get_peer_socket_name({host.get_replica_index(), slot}));
  return std::make_unique<MemberProcess>(host, data_directory, flags);
}

MemberProcess::MemberProcess(const Host& host, const fs::path& data_directory,
                             const std::vector<std::string>& flags) {
  // etcd may have been upgraded under the running replica.
  if (!check_version(host, "etcd", "--version")) {
    throw std::runtime_error("`etcd --version` fails, so the version of etcd is unknown");
  }
  const std::string client_socket_name = host.replace_client_socket();
  const std::string socket_path = host.get_socket_path(client_socket_name);
  fs::remove(socket_path);
  std::vector<std::string> command = make_common_command(host, data_directory, client_socket_name);
  command.insert(command.end(), flags.begin(), flags.end());
  // The child inherits this thread's slack. 0 restores the default.
  prctl(PR_SET_TIMERSLACK, timer_slack.count());
  const absl::Cleanup restore_slack = [] { prctl(PR_SET_TIMERSLACK, 0L); };
  process_.emplace(host.make_process_options(command));
  // Dialling before the socket exists would cost one reconnection back-off.
  const TimePoint deadline = runtime::read_boot_clock() + socket_creation_timeout;
  while (!fs::exists(socket_path) && runtime::read_boot_clock() < deadline &&
         !process_->wait_for_exit(2ms)) {
  }
  client_ = connect_to_member(socket_path);
}

void MemberProcess::run_while_paused(const std::function<void()>& task, bool waits) {
  const auto lock =
      waits ? std::unique_lock(pause_mutex_) : std::unique_lock(pause_mutex_, std::try_to_lock);
  if (!lock) {
    return;
  }
  // The signal is repeated, because a SIGCONT to the process group cancels it.
  siginfo_t state{};
  do {
    process_->send_signal(SIGSTOP);
  } while (!process_->wait_for_exit(1ms) &&
           waitid(P_PID, process_->get_pid(), &state, WSTOPPED | WNOHANG | WNOWAIT) == 0 &&
           state.si_pid == 0);
  const absl::Cleanup resume_process = [&] { process_->send_signal(SIGCONT); };
  task();
}

}  // namespace cedarline::directory::etcd
