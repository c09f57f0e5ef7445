#include "supernode/election/uptime_history.hpp"

#include <algorithm>

#include "migration/peer/state_records.hpp"
#include "wire/codec.hpp"

namespace cedarline::supernode {
namespace {

constexpr std::uint8_t format_version = 3;

/// A run of this length is one unit of evidence for the peer; a shorter one counts against it.
constexpr Duration proven_run_duration = 30min;
/// One very long run does not outweigh a series of crashes.
constexpr double run_credit_max = 3;

double compute_run_credit(Duration duration) {
  return std::min(to_seconds(duration) / to_seconds(proven_run_duration), run_credit_max);
}

// A reboot without warning after a long run says little about the machine, and a graceful exit
// hands its clients over.
double compute_run_penalty(const PastRun& run) {
  if (run.duration >= proven_run_duration) {
    return run.has_crashed ? 0.1 : 0;
  }
  return run.has_crashed ? 1 : 0.5;
}

std::uint32_t to_stored_seconds(std::chrono::seconds duration) {
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(duration.count(), 0, UINT32_MAX));
}

}  // namespace

Bytes encode_uptime_history(const UptimeHistory& history) {
  const auto runs = std::span(history.runs).last(std::min(history.runs.size(), past_runs_max));
  wire::Writer writer;
  writer.write(format_version, to_stored_seconds(history.initial_uptime), history.flap_count,
               history.reachable_address, static_cast<std::uint8_t>(runs.size()));
  for (const PastRun& run : runs) {
    writer.write(to_stored_seconds(run.duration), static_cast<std::uint8_t>(run.has_crashed));
  }
  writer.write(history.uplink_kbps, history.public_address,
               static_cast<std::uint8_t>(history.is_unreachable));
  return to_bytes(writer.get_view());
}

std::optional<UptimeHistory> decode_uptime_history(ByteView record) {
  const auto converted = migration::convert_uptime_history(record);
  wire::Reader reader(converted ? *converted : record);
  const auto version = reader.read<std::uint8_t>();
  UptimeHistory history{.initial_uptime = std::chrono::seconds(reader.read<std::uint32_t>()),
                        .flap_count = reader.read<std::uint8_t>(),
                        .reachable_address = reader.read_address()};
  history.runs.resize(reader.read<std::uint8_t>());
  for (PastRun& run : history.runs) {
    run = {std::chrono::seconds(reader.read<std::uint32_t>()), reader.read<std::uint8_t>() != 0};
  }
  history.uplink_kbps = reader.read<std::uint32_t>();
  history.public_address = reader.read_address();
  history.is_unreachable = reader.read<std::uint8_t>() != 0;
  if (version != format_version || !reader.is_complete() || history.runs.size() > past_runs_max) {
    return std::nullopt;
  }
  return history;
}

double compute_reliability(const std::vector<PastRun>& runs, Duration current_uptime) {
  // Laplace's rule of succession: one unit of prior evidence on each side.
  double credit = 1 + compute_run_credit(current_uptime);
  double penalty = 1;
  for (const PastRun& run : runs) {
    credit += compute_run_credit(run.duration);
    penalty += compute_run_penalty(run);
  }
  return credit / (credit + penalty);
}

}  // namespace cedarline::supernode
