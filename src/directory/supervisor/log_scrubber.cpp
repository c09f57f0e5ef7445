#include "directory/supervisor/log_scrubber.hpp"

#include <fstream>

#include <absl/cleanup/cleanup.h>

#include "directory/etcd/damaged_log_error.hpp"
#include "directory/etcd/log_reader.hpp"
#include "directory/supervisor/event_log.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

/// etcd may delete a WAL segment or receive a snapshot during an attempt.
constexpr int attempt_count_max = 3;
constexpr Duration poll_interval = 250ms;
/// A join that takes longer may be failing on a copy of the leader's database.
constexpr Duration join_duration_max = 2s;
/// Scrubs on behalf of a joining replica take at most the inverse of this share of the time.
constexpr int pause_ratio_min = 10;
constexpr Duration copy_timeout = 3h;

bool is_leading_a_join(const recovery::ClusterView& view) {
  return view.get_own_status().member().is_leader() &&
         std::ranges::any_of(view.statuses, [](const auto& status) {
           return status && status->member().role() != recovery::ROLE_VOTER &&
                  !status->store().is_downloading();
         });
}

}  // namespace

LogScrubber::LogScrubber(ReplicaState& state, etcd::Client& client)
    : state_(state),
      client_(client),
      thread_(std::bind_front(&LogScrubber::scrub_periodically, this)) {}

void LogScrubber::scrub_periodically(const std::stop_token& stop_token) {
  Duration scrub_duration{};
  int failure_count = 0;
  while (failure_count > 0 ? state_.sleep_unless_stopped(stop_token, poll_interval)
                           : wait_for_next_scrub(scrub_duration, stop_token)) {
    const TimePoint start_time = state_.read_clock();
    try {
      scrub_log(stop_token);
      ++state_.integrity_counters.log_scrub_count;
      failure_count = 0;
    } catch (const etcd::DamagedLogError& error) {
      if (++failure_count == attempt_count_max) {
        state_.report_log_damage(error.what());
        has_found_damage_ = true;
        return;
      }
    } catch (const std::exception& error) {
      log_failure("log_scrub_failed", error.what());
      failure_count = 0;
    }
    scrub_duration = state_.read_clock() - start_time;
  }
}

bool LogScrubber::wait_for_next_scrub(Duration previous_scrub_duration,
                                      const std::stop_token& stop_token) {
  const TimePoint regular_time = state_.read_clock() + state_.options.scrub_interval;
  const Duration join_delay =
      std::max(join_duration_max, pause_ratio_min * previous_scrub_duration);
  TimePoint early_time = no_deadline;
  while (state_.sleep_unless_stopped(stop_token, poll_interval)) {
    const TimePoint now = state_.read_clock();
    early_time =
        is_leading_a_join(state_.get_view()) ? std::min(early_time, now + join_delay) : no_deadline;
    if (now >= std::min(regular_time, early_time) && state_.voting_member.load()) {
      return true;
    }
  }
  return false;
}

void LogScrubber::scrub_log(const std::stop_token& stop_token) {
  const fs::path log_path = state_.data_directory.get_log_path();
  etcd::check_log(read_generation(log_path).has_value(), "the generation file is damaged");
  const fs::path copy_path = state_.data_directory.reset_scratch_path("scrub.db");
  const absl::Cleanup remove_copy = [&] {
    std::error_code ignored;
    fs::remove(copy_path, ignored);
  };
  copy_database(copy_path, stop_token);
  etcd::check_log(etcd::read_log(log_path, {.database_copy = copy_path}).has_value(),
                  "etcd's files are missing");
}

// etcd reads the copy from its file, and just ends it early after a read error.
void LogScrubber::copy_database(const fs::path& path, const std::stop_token& stop_token) {
  std::ofstream output(path, std::ios::binary);
  client_.read_database(copy_timeout, stop_token, [&](std::string_view chunk) {
    if (state_.data_directory.is_full()) {
      throw std::runtime_error("the disk is too full for a copy of etcd's database");
    }
    output << chunk;
    state_.sleep_unless_stopped(
        stop_token, Duration(1s) * std::ssize(chunk) / state_.options.scrub_bytes_per_second);
  });
  if (!output.flush()) {
    throw std::runtime_error("cannot write " + path.string());
  }
}

}  // namespace cedarline::directory
