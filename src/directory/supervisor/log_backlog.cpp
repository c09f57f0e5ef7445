#include "directory/supervisor/log_backlog.hpp"

#include <fstream>

#include <absl/cleanup/cleanup.h>

#include "directory/etcd/damaged_log_error.hpp"
#include "directory/etcd/log_reader.hpp"
#include "directory/supervisor/event_log.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

/// The searches for N revisions take N * N / 2 steps, and a step about as long as copying a byte.
constexpr std::uint64_t search_steps_per_byte = 1;
constexpr Duration copy_timeout_min = 10s;
constexpr double copied_bytes_per_second_min = 16 << 20;

/// Returns false if no copy was made.
bool copy_database(const DataDirectory& data_directory, etcd::MemberClient& client,
                   std::uint64_t revision_count, const std::stop_token& stop_token,
                   fs::path& copy_path) try {
  const std::uintmax_t size = etcd::read_database_size(data_directory.get_log_path());
  if (revision_count * revision_count / 2 < search_steps_per_byte * size ||
      data_directory.get_free_space() < size + free_space_min) {
    return false;
  }
  copy_path = data_directory.reset_scratch_path("backlog.db");
  std::ofstream output(copy_path, std::ios::binary);
  const Duration timeout =
      copy_timeout_min + from_seconds(static_cast<double>(size) / copied_bytes_per_second_min);
  client.read_database(timeout, stop_token, [&](std::string_view chunk) {
    // After a read error, etcd sends empty chunks without end.
    etcd::check_log(!chunk.empty(), "etcd cannot read its database");
    output << chunk;
  });
  if (!output.flush()) {
    throw std::runtime_error("cannot write " + copy_path.string());
  }
  log_event("backlog_copied", {{"revision_count", revision_count}, {"size", size}});
  return true;
} catch (const std::runtime_error& error) {
  log_failure("backlog_copy_failed", error.what());
  return false;
}

}  // namespace

void read_backlog_from_copy(const DataDirectory& data_directory, etcd::MemberClient& client,
                            std::uint64_t after_revision, std::uint64_t revision_count,
                            const std::stop_token& stop_token,
                            const std::function<void(etcd::EntryBatch)>& deliver_batch) try {
  fs::path copy_path;
  const absl::Cleanup remove_copy = [&] {
    std::error_code ignored;
    fs::remove(copy_path, ignored);
  };
  if (copy_database(data_directory, client, revision_count, stop_token, copy_path)) {
    etcd::read_copied_entries(copy_path, after_revision, deliver_batch);
  }
} catch (const etcd::DamagedLogError& error) {
  log_failure("backlog_copy_failed", error.what());
}

}  // namespace cedarline::directory
