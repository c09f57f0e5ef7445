#include "directory/replica/monitoring_server.hpp"

#include <fmt/format.h>

#include "directory/replica/history_keeper.hpp"
#include "directory/replica/recovery_report.hpp"
#include "directory/replica/telemetry_metrics.hpp"

namespace cedarline::directory {
namespace {

constexpr int service_unavailable_status = 503;

using monitoring::MetricList;

void add_request_metrics(MetricList& list, const DirectoryStatistics& counts) {
  list.add_counter("datagrams", "Datagrams received.", counts.datagram_count);
  list.add_counter("malformed_datagrams", "Dropped as malformed.", counts.drops.malformed);
  list.add_counter("unauthenticated_datagrams", "Dropped as unauthenticated.",
                   counts.drops.unauthenticated);
  list.add_counter("resumes", "Sign-ins with a device secret.", counts.resume_count);
  list.add_counter("password_sign_ins", "Sign-ins with a password.", counts.password_sign_in_count);
  list.add_counter("wrong_passwords", "Wrong passwords.", counts.wrong_password_count);
  list.add_counter("superseded_requests", "Requests of replaced sessions.",
                   counts.superseded_count);
  list.add_counter("rate_limited_requests", "Requests over a rate limit.",
                   counts.rate_limited_count);
  list.add_counter("permits", "Ring permits.", counts.permit_count);
  list.add_counter("permit_waits", "Sign-ins that waited for a permit.", counts.permit_wait_count);
  list.add_counter("location_hints", "Location hints.", counts.location_hint_count);
  list.add_counter("renewals", "Devices that got keys of a new generation.", counts.renewal_count);
  list.add_counter("writes", "Account and contact changes.", counts.write_count);
  list.add_counter("cookies", "Address cookies demanded.", counts.cookie_count);
  list.add_counter("overload_refusals", "Refusals with a retry slot.",
                   counts.overload_refusal_count);
  list.add_counter("expired_requests", "Requests dropped from a queue.",
                   counts.expired_request_count);
  list.add_counter("proposed_entries", "Log entries proposed.", counts.proposed_entry_count);
  list.add_counter("repeated_entries", "Log entries proposed again.", counts.repeated_entry_count);
  list.add_counter("applied_entries", "Log entries applied.", counts.applied_entry_count);
  list.add_counter("ignored_commands", "Committed commands that could not be applied.",
                   counts.ignored_command_count);
  list.add_counter("commit_seconds",
                   "Time from proposing to applying, summed over the proposed entries.",
                   1e-6 * static_cast<double>(counts.commit_latency_us));
  list.add_counter("apply_seconds", "Time spent applying entries and writing them to the store.",
                   1e-6 * static_cast<double>(counts.apply_duration_us));
}

void add_load_metrics(MetricList& list, const ReplicaStatus& status) {
  list.add_gauge("supernodes", "Supernodes in the network.", status.supernode_count);
  list.add_gauge("candidates", "Peers that could become supernodes.", status.candidate_count);
  list.add_gauge("primary_clients", "Clients on all supernodes.", status.primary_client_count);
  list.add_gauge("free_slots", "Free slots on all supernodes.", status.free_slot_count);
  list.add_gauge("shedding", "1 while sign-ins get retry slots.", status.is_shedding);
  list.add_gauge("admission_rate", "Sign-ins admitted per second.", status.admission_rate);
  list.add_gauge("backlog_seconds", "Time until the last retry slot.", status.backlog_ms / 1e3);
}

void add_witness_metrics(MetricList& list, const ServiceReport& report) {
  const WitnessStatus& status = report.status.witnesses;
  list.add_gauge("witness_coverage", "The share of users whose calls go on without the directory.",
                 status.get_coverage());
  list.add_gauge("witness_lease_seconds", "For how long they do, at least.",
                 status.lease_remaining_s);
  list.add_gauge("blocked_takeover_share",
                 "The share of users whose takeovers wait for absent witnesses.",
                 status.get_blocked_share());
  list.add_gauge("blocked_takeover_seconds", "For how long they may wait, at most.",
                 status.blocked_remaining_s);
  list.add_gauge("rosters", "Live rosters of witnesses.", status.roster_count);
  list.add_gauge("open_fences", "Replaced logins that too few witnesses have acknowledged yet.",
                 status.fence_count);
  list.add_counter("fence_refusals", "Sign-ins that were refused until witnesses acknowledge.",
                   report.statistics.fence_refusal_count);
}

void add_replication_metrics(MetricList& list, const ReplicaState& state,
                             const ReplicaHealth& health, const WitnessStatus& witnesses) {
  const recovery::ClusterView view = state.get_view();
  const recovery::ReplicaStatus& own = view.get_own_status();
  list.add_gauge("serving", "1 while the replica answers clients.", health.is_serving);
  list.add_gauge("lagging", "1 while it redirects clients because it lags behind a majority.",
                 own.store().is_lagging());
  list.add_gauge("needs_files", "1 while it needs another replica's key file and network.toml.",
                 own.store().keys().is_outdated());
  list.add_gauge("voter", "1 while its etcd member votes.", health.is_voter);
  list.add_gauge("leader", "1 while its etcd member leads.", health.is_leader);
  list.add_gauge("member_stall_share", "The share of the last second in which etcd was stalled.",
                 own.member().stall_share());
  list.add_gauge("generation", "The number of its generation.", health.generation);
  list.add_gauge("replicas", "The committed replica count. A write needs a majority of it.",
                 recovery::find_newest_configuration(view).replica_count());
  list.add_gauge("target_replicas", "The replica count that the operator has asked for.",
                 own.target_replica_count());
  list.add_gauge(
      "reachable_replicas", "Replicas that answer it, itself included.",
      std::ranges::count_if(view.statuses, [](const auto& status) { return status.has_value(); }));
  const recovery::ReplicaSet voters = recovery::find_generation_voters(view);
  list.add_gauge(
      "silent_raft_links", "Other voters from which its voting member gets no Raft traffic.",
      voters[view.own_index] ? (voters & recovery::ReplicaSet(own.silent_raft_links())).count()
                             : 0);
  list.add_gauge(
      "participants", "Replicas from which a new generation would form.",
      recovery::ReplicaSet(own.member().generation().configuration().participants()).count());
  std::optional<RecoveryAdvice> advice = find_recovery_advice(view);
  list.add_gauge("blocked", "1 while it waits for a missing replica or an operator.",
                 advice.has_value());
  if (advice) {
    advice->is_lease_ending = witnesses.is_lease_ending();
    list.add_label("cause", advice->describe_cause());
    list.add_label("command", advice->format_command());
    list.add_label("loss_condition", advice->describe_loss_condition());
  }
  list.add_gauge("applied_revision", "The last applied log revision.", health.applied_revision);
  list.add_gauge("durable_revision", "The store's durable revision.",
                 own.store().position().revision());
  list.add_gauge("trimmed_revision", "The last discarded log revision.",
                 own.member().trimmed_revision());
  list.add_gauge("log_bytes", "Bytes in use in etcd's database.", own.member().log_size());
  list.add_gauge("free_disk_bytes", "Free space in data_dir.", state.disk_probe.get_free_space());
}

void add_integrity_metrics(MetricList& list, const IntegrityCounters& counters) {
  list.add_counter("damaged_logs", "Times that its log was found damaged.",
                   counters.log_damage_count.load());
  list.add_counter("damaged_stores", "Times that its store was found damaged or was outvoted.",
                   counters.store_damage_count.load());
  list.add_counter("log_scrubs", "Scrubs that found the log intact.",
                   counters.log_scrub_count.load());
  list.add_counter("store_scrubs", "Scrubs that found the store intact.",
                   counters.store_scrub_count.load());
  list.add_counter("digest_confirmations", "Comparisons in which a majority had its state digest.",
                   counters.digest_confirmation_count.load());
  list.add_counter("digest_mismatches", "Reports of another state digest than its own.",
                   counters.digest_mismatch_count.load());
}

std::string format_metrics(const ReplicaState& state, const ServiceState& service) {
  const ServiceReport report = service.report.load();
  MetricList list("cedarline_directory_");
  add_replication_metrics(list, state, assess_health(state, service), report.status.witnesses);
  add_integrity_metrics(list, state.integrity_counters);
  add_load_metrics(list, report.status);
  add_witness_metrics(list, report);
  add_request_metrics(list, report.statistics);
  return list.format_text() + format_telemetry_metrics(report);
}

monitoring::Page build_health_page(const ReplicaHealth& health) {
  monitoring::Page page{format_health(health) + "\n", "application/json"};
  if (!health.is_serving) {
    page.status = service_unavailable_status;
  }
  return page;
}

}  // namespace

ReplicaHealth assess_health(const ReplicaState& state, const ServiceState& service) {
  const recovery::ReplicaStatus own = state.get_own_status();
  const recovery::MemberStatus& member = own.member();
  const recovery::StoreStatus& store = own.store();
  const ReplicaStatus status = service.report.load().status;
  ReplicaHealth health{.is_voter = state.voting_member.load() != nullptr,
                       .is_leader = member.is_leader(),
                       .generation = member.generation().number(),
                       .applied_revision = status.revision};
  // The two states of a fenced replica tell the operator that a backup can follow.
  const bool allows_backup = store.is_caught_up() && !store.is_comparison_pending();
  if (state.is_blocked()) {
    health.state = "blocked: the disk does not respond";
  } else if (store.is_downloading()) {
    health.state = "downloading a checkpoint";
  } else if (!health.is_voter || !member.has_leader()) {
    health.state = member.activity().empty() ? "inspecting the disk" : member.activity();
  } else if (!recovery::can_follow_log(store, member)) {
    health.state = "no usable store";
  } else if (const HistoryFence& fence = *service.history_fence;
             allows_backup && fence.is_log_outdated()) {
    health.state = fmt::format(
        "fenced: its data is of history {}, but the operator has signed history {}",
        fence.get_log_history().get_version(), fence.get_signed_history().get_version());
  } else if (allows_backup && awaits_resizing_restore(own, service.report.load().suspension)) {
    health.state = "waiting for `backup` and `restore`: the count changes from or to one replica";
  } else if (store.is_lagging()) {
    health.state = "lagging behind a majority: redirecting its clients";
  } else if (store.keys().is_retired()) {
    health.state = "retired keys: it needs the key file and network.toml of another replica";
  } else if (store.is_caught_up() && store.is_comparison_pending()) {
    health.state = "waiting for a majority to confirm its state digest";
  } else {
    health.is_serving = store.is_caught_up() && status.is_serving && !own.is_fenced();
    health.state = health.is_serving ? "serving" : "applying the log";
    if (health.is_serving && store.keys().is_outdated()) {
      health.state += ", but it needs the key file and network.toml of another replica";
    }
  }
  return health;
}

MonitoringServer::MonitoringServer(const Address& address, const ReplicaState& state,
                                   const ServiceState& service)
    : server_("health address", address,
              {{"/health", [&] { return build_health_page(assess_health(state, service)); }},
               {"/metrics", [&] { return monitoring::Page{format_metrics(state, service)}; }}}) {}

}  // namespace cedarline::directory
