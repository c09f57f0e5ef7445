#include "status/status_output.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace cedarline::status {
namespace {

using Json = nlohmann::ordered_json;

std::string format_address(const ReplicaReport& report) {
  return report.host.empty() ? to_string(report.address)
                             : fmt::format("{}:{}", report.host, report.address.port);
}

std::string_view get_replica_state(const ReplicaReport& report) {
  if (!report.status) {
    return "unreachable";
  }
  return report.status->is_serving ? "serving" : "not_serving";
}

std::string_view get_admission_state(const directory::ReplicaStatus& status) {
  if (!status.is_serving) {
    return "unavailable";
  }
  return status.is_shedding ? "shedding" : "open";
}

double get_mean_load(const directory::ReplicaStatus& status) {
  return static_cast<double>(status.primary_client_count) / std::max(status.supernode_count, 1U);
}

Json describe_admission(const directory::ReplicaStatus& status) {
  return {
      {"state", get_admission_state(status)},
      {"sign_ins_per_second", status.admission_rate != 0 ? Json(status.admission_rate) : Json()},
      {"backlog_ms", status.backlog_ms}};
}

/// Returns null if `total` is 0.
Json compute_share(std::uint64_t part, std::uint64_t total) {
  return total == 0 ? Json() : Json(static_cast<double>(part) / static_cast<double>(total));
}

/// A caller cannot tell an orphaned callee from a stopped one, but orphans report their time
/// without a supernode. A call to a running client finds it orphaned with the probability of that
/// share.
std::uint64_t estimate_calls_to_orphans(const directory::RecentTelemetry& telemetry) {
  // In so short a time, the share is that of a few clients' first attachment.
  if (std::cmp_less(telemetry.client_time_ms, directory::telemetry_window / 1ms)) {
    return 0;
  }
  if (telemetry.unattached_time_ms >= telemetry.client_time_ms) {
    return telemetry.unanswered_count;
  }
  return std::min<std::uint64_t>(telemetry.unanswered_count,
                                 telemetry.success_count * telemetry.unattached_time_ms /
                                     (telemetry.client_time_ms - telemetry.unattached_time_ms));
}

Json compute_failure_rate(const directory::RecentTelemetry& telemetry) {
  const std::uint64_t failure_count =
      telemetry.failure_count + estimate_calls_to_orphans(telemetry);
  return compute_share(failure_count, failure_count + telemetry.success_count);
}

Json compute_unattached_share(const directory::RecentTelemetry& telemetry) {
  return compute_share(telemetry.unattached_time_ms, telemetry.client_time_ms);
}

Json describe_telemetry(const directory::RecentTelemetry& telemetry) {
  return {{"window_ms", to_milliseconds(directory::telemetry_window).count()},
          {"successful_calls", telemetry.success_count},
          {"failed_calls", telemetry.failure_count},
          {"unanswered_calls", telemetry.unanswered_count},
          {"unattached_share", compute_unattached_share(telemetry)}};
}

std::string format_share(const Json& share) {
  return share.is_null() ? "unknown" : fmt::format("{:.2f}%", 100 * share.get<double>());
}

std::string format_telemetry_text(const directory::RecentTelemetry& telemetry) {
  return fmt::format(
      "Calls:     failure rate {}; {} succeeded, {} failed, {} unanswered in {:.0f} s of reports\n"
      "Clients:   unattached share {}\n",
      format_share(compute_failure_rate(telemetry)), telemetry.success_count,
      telemetry.failure_count, telemetry.unanswered_count, to_seconds(directory::telemetry_window),
      format_share(compute_unattached_share(telemetry)));
}

Json describe_recovery(const std::optional<directory::RecoveryAdvice>& advice) {
  if (!advice) {
    return {};
  }
  const std::string command = advice->format_command();
  return {{"missing_replicas", advice->list_missing_replicas()},
          {"command", command.empty() ? Json() : Json(command)},
          {"loss_condition", advice->describe_loss_condition()}};
}

std::string format_recovery_text(const std::optional<directory::RecoveryAdvice>& advice) {
  if (!advice) {
    return {};
  }
  const std::string command = advice->format_command();
  if (command.empty()) {
    return "\nRecovery:  " + advice->describe_cause();
  }
  return fmt::format(
      "\nRecovery:  {} If that cannot be repaired, make sure that\n"
      "           unreachable replicas are stopped, and run this in a running replica's "
      "directory:\n"
      "             {}\n"
      "           {}",
      advice->describe_cause(), command, advice->describe_loss_condition());
}

std::string format_exclusion_text(const directory::ReplicaStatus& totals) {
  std::string text;
  if (totals.unreachable_supernode_count > 0) {
    text += fmt::format(
        "           {} more are listed at addresses that clients cannot reach: check their "
        "firewalls, or start them with --advertise HOST:PORT\n",
        totals.unreachable_supernode_count);
  }
  if (totals.evicted_supernode_count > 0) {
    text += fmt::format(
        "           {} more are evicted: other supernodes found that they forward "
        "nothing, or cannot be reached\n",
        totals.evicted_supernode_count);
  }
  return text;
}

Json describe_witnesses(const directory::WitnessStatus& witnesses) {
  return {{"lease_remaining_ms", witnesses.lease_remaining_s * std::uint64_t{1000}},
          {"rosters", witnesses.roster_count},
          {"open_fences", witnesses.fence_count},
          {"blocked_takeover_share", witnesses.get_blocked_share()},
          {"blocked_takeover_ms", witnesses.blocked_remaining_s * std::uint64_t{1000}}};
}

std::string format_hours(std::uint32_t seconds) {
  return fmt::format("{} h {} min", seconds / 3600, seconds / 60 % 60);
}

std::string format_witness_text(const directory::WitnessStatus& witnesses) {
  std::string text =
      witnesses.coverage_ppm == 0
          ? "Witnesses: none, so new calls need the directory\n"
          : fmt::format("Witnesses: {} of the users can call without the directory for {}\n",
                        format_share(witnesses.get_coverage()),
                        format_hours(witnesses.lease_remaining_s));
  if (witnesses.blocked_ppm > 0) {
    text += fmt::format(
        "           {} cannot sign in with a password until witnesses answer, or for {}: see "
        "`cedarline admin end-lease-wait`\n",
        format_share(witnesses.get_blocked_share()), format_hours(witnesses.blocked_remaining_s));
  }
  return text;
}

bool has_answer(const NetworkStatus& status) {
  return std::ranges::any_of(status.replicas,
                             [](const ReplicaReport& report) { return report.status.has_value(); });
}

}  // namespace

std::string format_status_json(const NetworkStatus& status) {
  Json replicas = Json::array();
  for (const ReplicaReport& report : status.replicas) {
    replicas.push_back({{"index", report.index.value_or(replicas.size())},
                        {"address", format_address(report)},
                        {"state", get_replica_state(report)}});
    if (!report.local_error.empty()) {
      replicas.back()["error"] = report.local_error;
    }
    if (report.status) {
      replicas.back().update({{"revision", report.status->revision},
                              {"needs_files", report.needs_files},
                              {"admission", describe_admission(*report.status)}});
    }
  }
  const directory::ReplicaStatus& totals = status.totals;
  const Json pool{{"supernodes", totals.supernode_count},
                  {"candidates", totals.candidate_count},
                  {"unreachable_supernodes", totals.unreachable_supernode_count},
                  {"evicted_supernodes", totals.evicted_supernode_count},
                  {"primary_clients", totals.primary_client_count},
                  {"free_slots", totals.free_slot_count},
                  {"load_mean", get_mean_load(totals)}};
  return Json{
      {"serving_replicas", status.serving_replica_count},
      {"replicas", replicas},
      {"pool", totals.is_serving ? pool : Json()},
      {"admission", describe_admission(totals)},
      {"call_failure_rate", compute_failure_rate(totals.telemetry)},
      {"witness_coverage", has_answer(status) ? Json(totals.witnesses.get_coverage()) : Json()},
      {"witnesses", has_answer(status) ? describe_witnesses(totals.witnesses) : Json()},
      {"client_reports", describe_telemetry(totals.telemetry)},
      {"recovery", describe_recovery(totals.recovery_advice)}}
      .dump();
}

std::string format_status_text(const NetworkStatus& status) {
  std::string text = fmt::format("Replicas:  {} of {} serving\n", status.serving_replica_count,
                                 status.replicas.size());
  for (std::size_t index = 0; index < status.replicas.size(); ++index) {
    const ReplicaReport& report = status.replicas[index];
    text += fmt::format("  {}  {:<21}  {}", report.index.value_or(index), format_address(report),
                        get_replica_state(report));
    text += report.local_error.empty() ? "" : ": " + report.local_error;
    text += report.status ? fmt::format(", revision {}", report.status->revision) : "";
    text += report.needs_files ? ", needs the newest key file and network.toml\n" : "\n";
  }
  const directory::ReplicaStatus& totals = status.totals;
  text += has_answer(status) ? format_witness_text(totals.witnesses) : "";
  if (!totals.is_serving) {
    return text + "Pool:      unknown\nAdmission: unavailable" +
           format_recovery_text(totals.recovery_advice);
  }
  return text + format_telemetry_text(totals.telemetry) +
         fmt::format(
             "Pool:      {} supernodes, {} candidates{}\n{}"
             "Load:      {} primary clients, {:.1f} per supernode, {} free slots\n"
             "Admission: {}{}, backlog {} ms",
             totals.supernode_count, totals.candidate_count,
             status.can_carry_calls() ? "" : ": new calls fail", format_exclusion_text(totals),
             totals.primary_client_count, get_mean_load(totals), totals.free_slot_count,
             get_admission_state(totals),
             totals.admission_rate != 0
                 ? fmt::format(", up to {} sign-ins/s", totals.admission_rate)
                 : "",
             totals.backlog_ms);
}

}  // namespace cedarline::status
