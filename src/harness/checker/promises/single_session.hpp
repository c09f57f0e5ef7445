#pragma once

#include "harness/checker/model/analyzer.hpp"

namespace cedarline::harness::checker {

/// A user has at most one live session, and the newest login wins.
///
/// Epochs are unique and follow the order of logins; a replaced device regains the session only by
/// a login of its own, and does not report it after a restart; no write, dial or answer that it
/// sends after its replacement succeeds; and the newest session is never told that it has ended.
/// NoStaleRing checks ringing, and TakeoverDeadline how soon a replaced session ends.
class SingleSession : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_record(const Device& device, const record::ImpairmentChanged& impairment);
  void handle_record(const Device& device, const record::SignedIn& signed_in);
  void handle_record(const Device& device, const record::SignInRefused& refusal);
  void handle_record(const Device& device, const record::Superseded& superseded);
  void handle_record(const Device& device, const record::CommandReplied& reply);
  void handle_record(const Device& device, const record::CallDialed& dial);
  void handle_record(const Device& device, const record::Ringing& ringing);
  void handle_record(const Device& device, const record::CallCommandSent& command);
  void handle_record(const Device& device, const record::CallConnected& connected);
  void add_findings(Findings& findings);

  PromiseResult& get_result() { return result_; }

 private:
  /// A call command that a device sent while it was replaced.
  struct StaleCommand {
    const Device* device = nullptr;
    Duration sent_at{};
  };

  /// Returns a bound on the round trip that dated the device's login.
  Duration get_date_error(const Device& device) const;
  void check_restored_session(const Device& device, Epoch epoch);
  void check_epoch_order(const Device& device, Epoch epoch, const Device& other);
  void check_success(const Device& device, Duration sent_at, std::string_view command);
  void check_session_end(const Device& device, ErrorCode cause);

  absl::flat_hash_map<CallId, StaleCommand> stale_dials_;
  absl::flat_hash_map<CallId, StaleCommand> stale_answers_;
  /// When an impairment that delays packets last changed.
  absl::flat_hash_map<DeviceIndex, Duration> delay_end_times_;
  PromiseResult result_{"single_session"};
};

}  // namespace cedarline::harness::checker
