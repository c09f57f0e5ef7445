#include "harness/checker/checker.hpp"

#include "harness/checker/clock_agreement.hpp"
#include "harness/checker/metrics/audio_quality.hpp"
#include "harness/checker/metrics/call_setup.hpp"
#include "harness/checker/metrics/missed_call_lag.hpp"
#include "harness/checker/metrics/network_traffic.hpp"
#include "harness/checker/metrics/recovery_time.hpp"
#include "harness/checker/metrics/resume_wait.hpp"
#include "harness/checker/metrics/takeover_wait.hpp"
#include "harness/checker/metrics/time_to_callable.hpp"
#include "harness/checker/metrics/witness_activity.hpp"
#include "harness/checker/promises/call_continuity.hpp"
#include "harness/checker/promises/durability.hpp"
#include "harness/checker/promises/no_stale_ring.hpp"
#include "harness/checker/promises/presence_lag.hpp"
#include "harness/checker/promises/sign_in_deadline.hpp"
#include "harness/checker/promises/single_session.hpp"
#include "harness/checker/promises/storm_recovery.hpp"
#include "harness/checker/promises/takeover_deadline.hpp"
#include "harness/checker/verdict.hpp"
#include "harness/history/record_codec.hpp"

/// Calls the member on each analyzer that declares it for these arguments (model/analyzer.hpp).
#define CEDARLINE_NOTIFY_ANALYZERS(call)         \
  visit_analyzers([&](auto& analyzer) {          \
    if constexpr (requires { analyzer.call; }) { \
      analyzer.call;                             \
    }                                            \
  })

namespace cedarline::harness {

using namespace checker;

struct Checker::Analyzers {
  Analyzers(const Scenario& scenario, const HistoryHeader& header)
      : state(scenario, header), verdict_rules(state, header, client_counts) {}

  template <typename Visitor>
  void visit_analyzers(const Visitor& visitor) {
    std::apply(
        [&](auto&... analyzers) { (visitor(analyzers), ...); },
        std::tie(durability, sign_in_deadline, single_session, takeover_deadline, no_stale_ring,
                 call_continuity, storm_recovery, presence_lag, call_occupancy, call_setup,
                 audio_quality, time_to_callable, orphan_recovery, supernode_pool, directory_load,
                 recovery_time, takeover_wait, resume_wait, missed_call_lag, witness_activity,
                 network_traffic, client_counts, clock_agreement, verdict_rules));
  }

  void advance_time(Duration time) {
    if (time > state.get_time()) {
      state.advance_time(time);
      CEDARLINE_NOTIFY_ANALYZERS(handle_time());
    }
  }

  template <typename Body>
  void handle_body(const Device* device, const Body& body) {
    if constexpr (std::is_same_v<Body, record::PhaseStarted>) {
      if (body.phase >= Phase::read_back) {
        close_samples();
      }
    }
    CEDARLINE_NOTIFY_ANALYZERS(handle_run_record(body));
    if (device != nullptr) {
      CEDARLINE_NOTIFY_ANALYZERS(handle_record(*device, body));
    }
  }

  void add_record(const Record& record) {
    advance_time(round_record_time(record.time));
    Device* device = state.resolve_device(record);
    verdict_rules.validate_record(record, device);
    std::visit([&](const auto& body) { handle_body(device, body); }, record.body);
    for (const StatusChange& change : state.apply_record(record, device)) {
      CEDARLINE_NOTIFY_ANALYZERS(handle_status(*change.device, change.previous));
    }
  }

  void close_samples() {
    if (!std::exchange(are_samples_closed, true)) {
      CEDARLINE_NOTIFY_ANALYZERS(close_samples());
    }
  }

  Findings compute_findings() {
    close_samples();
    Findings findings;
    if (state.get_phase() != Phase::warm_up) {
      findings.measurement_start = state.get_phase_start(Phase::measurement);
    }
    CEDARLINE_NOTIFY_ANALYZERS(add_findings(findings));
    return findings;
  }

  RunState state;
  Durability durability{state};
  SignInDeadline sign_in_deadline{state};
  SingleSession single_session{state};
  TakeoverDeadline takeover_deadline{state, single_session.get_result()};
  NoStaleRing no_stale_ring{state};
  CallContinuity call_continuity{state};
  StormRecovery storm_recovery{state};
  PresenceLag presence_lag{state};
  CallOccupancy call_occupancy{state};
  CallSetup call_setup{state, call_occupancy};
  AudioQuality audio_quality{state};
  TimeToCallable time_to_callable{state, call_occupancy, CallPurpose::start_probe};
  TimeToCallable orphan_recovery{state, call_occupancy, CallPurpose::orphan_probe};
  SupernodePool supernode_pool{state};
  DirectoryLoad directory_load{state};
  RecoveryTime recovery_time{state, supernode_pool, directory_load};
  TakeoverWait takeover_wait{state};
  ResumeWait resume_wait{state};
  MissedCallLag missed_call_lag{state};
  WitnessActivity witness_activity{state};
  NetworkTraffic network_traffic{state};
  ClientCounts client_counts{state};
  ClockAgreement clock_agreement{state};
  VerdictRules verdict_rules;
  bool are_samples_closed = false;
};

Checker::Checker(const Scenario& scenario, const HistoryHeader& header)
    : analyzers_(std::make_unique<Analyzers>(scenario, header)) {}

Checker::~Checker() = default;

void Checker::add_record(const Record& record) { analyzers_->add_record(record); }

Findings Checker::compute_findings() { return analyzers_->compute_findings(); }

}  // namespace cedarline::harness
