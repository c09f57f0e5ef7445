#pragma once

#include "harness/checker/model/analyzer.hpp"

namespace cedarline::harness::checker {

/// Every sign-in attempt succeeds, or is refused with a retry-after time, within 5 s in which the
/// client is not frozen. No client hangs silently: it begins an attempt when it starts with a
/// session, and another when a retry-after time has passed.
class SignInDeadline : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_record(const Device& device, const record::Started& started);
  void handle_record(const Device& device, const record::ShutdownRequested& shutdown);
  void handle_record(const Device& device, const record::Stopped& stopped);
  void handle_record(const Device& device, const record::CommandSent& command);
  void handle_record(const Device& device, const record::CommandReplied& reply);
  void handle_record(const Device& device, const record::AttemptStarted& attempt);
  void handle_record(const Device& device, const record::SignedIn& signed_in);
  void handle_record(const Device& device, const record::SignInRefused& refusal);
  void handle_record(const Device& device, const record::Superseded& superseded);
  void add_findings(Findings& findings);

 private:
  enum class Step : std::uint8_t { first_attempt, outcome, retry };

  /// The next thing that a device must do.
  struct Obligation {
    Step step{};
    Duration created_at{};
    /// In the device's active time.
    Duration deadline{};
  };

  void add_obligation(const Device& device, Step step, Duration delay = {});
  void close_obligation(const Device& device);
  void check_reply_time(const Device& device, const PendingCommand& pending);
  void close_process(const Device& device);

  absl::flat_hash_map<DeviceIndex, Obligation> obligations_;
  /// Devices that have a command without a reply.
  absl::flat_hash_map<DeviceIndex, const Device*> waiting_devices_;
  std::uint64_t late_reply_count_ = 0;
  PromiseResult result_{"sign_in_deadline"};
};

}  // namespace cedarline::harness::checker
