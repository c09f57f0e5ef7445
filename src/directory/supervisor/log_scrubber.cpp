#include "directory/supervisor/log_scrubber.hpp"

#include <fstream>

#include <absl/cleanup/cleanup.h>

#include "directory/etcd/damaged_log_error.hpp"
#include "directory/etcd/log_reader.hpp"
#include "directory/supervisor/event_log.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr Duration poll_interval = 250ms;
/// How long has_damage_symptom must hold before it starts a scrub.
constexpr Duration symptom_duration_min = 2s;
/// Such scrubs take at most the inverse of this share of the time.
constexpr int pause_ratio_min = 10;
/// Added to twice the time that the paced copy of the database should take.
constexpr Duration copy_timeout_min = 3s;

/// A damaged database can make etcd hang, and makes each learner that gets a copy of it fail.
bool has_damage_symptom(const recovery::ClusterView& view) {
  const recovery::MemberStatus& own = view.get_own_status().member();
  const bool is_any_joining = std::ranges::any_of(view.statuses, [](const auto& status) {
    return status && status->member().role() != recovery::ROLE_VOTER &&
           !status->store().is_downloading();
  });
  return !own.has_leader() || (own.is_leader() && is_any_joining);
}

void verify_files(const fs::path& log_path, const etcd::ReadOptions& options) {
  etcd::check_log(read_generation(log_path).has_value(), "the generation file is damaged");
  etcd::check_log(etcd::read_log(log_path, options).has_value(), "etcd's files are missing");
}

}  // namespace

void verify_paused_member(etcd::MemberProcess& process, const fs::path& log_path) {
  process.run_while_paused([&] {
    etcd::verify_pending_snapshots(log_path);
    verify_files(log_path, {});
  });
}

LogScrubber::LogScrubber(ReplicaState& state, etcd::MemberProcess& process)
    : state_(state),
      process_(process),
      thread_(std::bind_front(&LogScrubber::scrub_periodically, this)) {}

void LogScrubber::scrub_periodically(const std::stop_token& stop_token) {
  for (Duration duration{}; !has_found_damage_ && wait_for_next_scrub(duration, stop_token);) {
    const TimePoint start_time = state_.read_clock();
    try {
      if (!verify_copy(stop_token) && !stop_token.stop_requested()) {
        verify_paused_member(process_, state_.data_directory.get_log_path());
      }
      state_.integrity_counters.log_scrub_count += stop_token.stop_requested() ? 0 : 1;
    } catch (const etcd::DamagedLogError& error) {
      state_.report_log_damage(error.what());
      has_found_damage_ = true;
    } catch (const std::exception& error) {
      log_failure("log_scrub_failed", error.what());
    }
    duration = state_.read_clock() - start_time;
  }
}

bool LogScrubber::wait_for_next_scrub(Duration previous_scrub_duration,
                                      const std::stop_token& stop_token) {
  const TimePoint regular_time = state_.read_clock() + state_.options.scrub_interval;
  const Duration early_delay =
      std::max(symptom_duration_min, pause_ratio_min * previous_scrub_duration);
  TimePoint early_time = no_deadline;
  while (state_.sleep_unless_stopped(stop_token, poll_interval)) {
    const TimePoint now = state_.read_clock();
    early_time = has_damage_symptom(state_.get_view()) ? std::min(early_time, now + early_delay)
                                                       : no_deadline;
    if (now >= std::min(regular_time, early_time) && state_.voting_member.load()) {
      return true;
    }
  }
  return false;
}

bool LogScrubber::verify_copy(const std::stop_token& stop_token) try {
  const fs::path copy_path = state_.data_directory.reset_scratch_path("scrub.db");
  const absl::Cleanup remove_copy = [&] {
    std::error_code ignored;
    fs::remove(copy_path, ignored);
  };
  copy_database(copy_path, stop_token);
  verify_files(state_.data_directory.get_log_path(), {.database_copy = copy_path});
  return true;
} catch (const etcd::DamagedLogError&) {
  return false;  // etcd may also have deleted a WAL segment or received a snapshot meanwhile.
} catch (const rpc::RpcError&) {
  return false;
}

void LogScrubber::copy_database(const fs::path& path, const std::stop_token& stop_token) {
  const auto get_paced_duration = [this](std::uintmax_t size) {
    return from_seconds(static_cast<double>(size) /
                        static_cast<double>(state_.options.scrub_bytes_per_second));
  };
  // This also verifies the meta pages, which etcd does not copy from the file.
  const Duration timeout =
      copy_timeout_min +
      2 * get_paced_duration(etcd::read_database_size(state_.data_directory.get_log_path()));
  std::ofstream output(path, std::ios::binary);
  process_.get_client()->read_database(timeout, stop_token, [&](std::string_view chunk) {
    // After a read error, etcd sends empty chunks without end.
    etcd::check_log(!chunk.empty(), "etcd cannot read its database");
    if (state_.data_directory.is_full()) {
      throw std::runtime_error("the disk is too full for a copy of etcd's database");
    }
    output << chunk;
    state_.sleep_unless_stopped(stop_token, get_paced_duration(chunk.size()));
  });
  if (!output.flush()) {
    throw std::runtime_error("cannot write " + path.string());
  }
}

}  // namespace cedarline::directory
