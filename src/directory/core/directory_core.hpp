#pragma once

#include "directory/core/admission.hpp"
#include "directory/core/proposer.hpp"
#include "directory/core/rate_limits.hpp"
#include "directory/core/roster_service.hpp"
#include "directory/core/takeover_notifier.hpp"
#include "directory/core/telemetry_collector.hpp"

namespace cedarline::directory {

/// The parts of a replica that its front ends share. Each is thread-safe, so the number of front
/// ends changes neither a limit nor the number of log entries.
struct DirectoryCore {
  /// Loads the session table from `store`, and throws InputError for an unknown format. After
  /// replacing the store's contents, construct a new one. `proposer_id` is random.
  DirectoryCore(TimePoint now, const DirectoryConfig& config, const crypto::Suite& crypto_suite,
                std::uint64_t proposer_id, ReplicatedLog& log, KeyValueStore& store)
      : suite(crypto_suite),
        replica_index(config.replica_index),
        root_secret(config.keys.root_secret),
        network_id(derive_network_id(suite, config.keys.root_secret)),
        history_fence(config.history_fence ? config.history_fence
                                           : std::make_shared<HistoryFence>(suite)),
        host(config.host),
        state(now, store, config.replica_index, config.replica_count, config.contact_table_size_max,
              {config.boot_clock_id, proposer_id}),
        authority(suite, config.keys),
        admission(authority, state),
        proposer(now, config, proposer_id, state, log),
        notifier(suite, authority, state, replica_index, proposer_id),
        rosters(now, suite, authority, state, proposer, proposer_id, config.roster_record),
        guess_limiter(proposer_id) {
    notifier.repeat_stored_takeovers(now, state.take_takeovers());
    admission.set_tier_capacity(config.sign_in_capacity);
  }

  /// Applies the entry and commits the store at `revision`; one thread calls it. The permit wait
  /// counts from `now`, so read the clock after receiving the entry. For the first copy of an entry
  /// of this replica, calls `answer_requests` with each front end's index and PendingRequests.
  /// It also does so, with no requests, to make a front end poll an earlier timeout.
  template <typename Callback>
  void apply_entry(TimePoint now, Revision revision, ByteView entry,
                   const Callback& answer_requests) {
    const bool was_suspended = state.get_suspension().is_suspended;
    const std::vector<BatchHeader> headers = state.apply_entry(now, revision, entry);
    RequestsByFrontEnd requests = proposer.complete_entry(now, headers);
    if (was_suspended) {
      requests.clear();
    }
    const bool has_due_notice = notifier.handle_entry(now, headers, state.take_takeovers());
    const bool has_due_directive = rosters.handle_entry(now, state.take_roster_events());
    const std::vector<proto::Command> expiries = state.take_expiries();
    for (const proto::Command& command : expiries) {
      proposer.propose_command(now, command);
    }
    if ((has_due_notice || has_due_directive || !expiries.empty()) && requests.empty()) {
      requests.resize(1);
    }
    for (std::size_t index = 0; index < requests.size(); ++index) {
      answer_requests(index, std::move(requests[index]));
    }
    // The log has made the entry durable, so no answer waits for the store.
    state.commit_entry();
  }

  ReplicaStatus get_status(TimePoint now) const {
    ReplicaStatus status{.replica_index = replica_index,
                         .is_serving = proposer.has_recent_commit(now),
                         .telemetry = telemetry.sum_recent_reports(now),
                         .network_id = network_id,
                         .network_serial = authority.get_keys().network_serial,
                         .is_network_file_damaged = authority.get_keys().is_network_file_damaged};
    const overlay::History history = history_fence->get_log_history();
    status.history_number = history.number;
    status.resize_count = history.resize_count;
    status.replica_count = static_cast<std::uint8_t>(history.replica_count);
    status.witnesses = rosters.get_status();
    status.spare_replicas = spare_replicas;
    admission.fill_status(now, status);
    const auto lock = state.lock_for_reading();
    status.revision = to_underlying(state.get_revision());
    state.get_pool().fill_status(status);
    return status;
  }

  const crypto::Suite& suite;
  const std::uint32_t replica_index;
  const crypto::Key root_secret;
  const std::uint64_t network_id;
  const std::shared_ptr<HistoryFence> history_fence;
  const HostServices host;
  ReplicatedState state;
  Authority authority;
  Admission admission;
  Proposer proposer;
  TakeoverNotifier notifier;
  RosterService rosters;
  GuessLimiter guess_limiter;
  SessionLimiters session_limiters;
  TelemetryCollector telemetry;
  /// For ReplicaStatus. The owner of the log sets it.
  std::atomic<std::uint8_t> spare_replicas = 0;
};

}  // namespace cedarline::directory
