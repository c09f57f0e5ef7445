#include "directory/etcd/seed.hpp"

#include <fstream>

#include <fmt/format.h>

#include "directory/etcd/wal.hpp"
#include "runtime/clock.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory::etcd {
namespace {

namespace fs = std::filesystem;

/// Covers reading or writing a log of log_size_max.
constexpr Duration step_timeout = 5min;
/// How etcd exits on a fatal error and on a panic. Any other exit says nothing about its files.
constexpr int fatal_error_status = 1;
constexpr int panic_status = 2;

void wait_until_ready(MemberProcess& member, const std::stop_token& stop_token) {
  const TimePoint deadline = runtime::read_boot_clock() + step_timeout;
  while (!member.get_client()->query_status(100ms)) {
    if (member.poll_exit() || stop_token.stop_requested() ||
        runtime::read_boot_clock() > deadline) {
      throw std::runtime_error("the isolated etcd member did not become ready");
    }
  }
}

std::uint64_t verify_entries(Client& client) {
  const std::uint64_t last_revision = client.read_last_revision();
  std::uint64_t revision = client.find_trimmed_revision(empty_revision);
  while (revision < last_revision) {
    revision = client.read_entries(revision, last_revision).value().last_revision;
  }
  return last_revision;
}

}  // namespace

std::uint64_t build_seed(const Host& host, const fs::path& work_directory,
                         const fs::path& seed_file, const SeedOptions& options) {
  const auto member = MemberProcess::start_isolated(host, work_directory);
  try {
    wait_until_ready(*member, options.stop_token);
    const std::uint64_t last_revision = verify_entries(*member->get_client());
    if (options.loss_time) {
      member->get_client()->append_loss_marker(*options.loss_time);
    }
    std::ofstream output(seed_file, std::ios::binary);
    member->get_client()->write_snapshot(output, step_timeout);
    if (!output.flush()) {
      runtime::throw_system_error(seed_file.string());
    }
    return last_revision;
  } catch (const std::runtime_error&) {
    if (const auto status = member->wait_for_exit(100ms);
        status == fatal_error_status || status == panic_status) {
      throw DamagedLogError(fmt::format("etcd exited with status {} on the log's copy", *status));
    }
    throw;
  }
}

void restore_seed(const Host& host, const fs::path& seed_file, const fs::path& output_directory,
                  std::uint64_t generation_id, std::span<const recovery::MemberAddress> voters) {
  std::vector<std::string> command = make_identity_flags({host.get_replica_index(), 0}, voters);
  command.insert(command.begin(), {"etcdctl", "snapshot", "restore", seed_file.string(),
                                   "--data-dir=" + output_directory.string(),
                                   fmt::format("--initial-cluster-token={:x}", generation_id)});
  runtime::ProcessOptions options = host.make_process_options(command);
  options.log_file = output_directory.string() + ".output";
  fs::remove(options.log_file);
  if (runtime::ChildProcess(options).wait_for_exit(step_timeout) != 0) {
    throw std::runtime_error("etcdctl snapshot restore failed: " +
                             runtime::read_file(options.log_file).value_or(""));
  }
}

}  // namespace cedarline::directory::etcd
