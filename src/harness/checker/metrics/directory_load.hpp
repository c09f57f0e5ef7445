#pragma once

#include "harness/checker/model/analyzer.hpp"
#include "harness/history/record_schema.hpp"

namespace cedarline::harness::checker {

/// `directory_amplification`, `directory_datagrams_per_start` and the rate of attempts, over the
/// measured period and its drain.
class DirectoryLoad : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_record(const Device& device, const record::Started& started);
  void handle_record(const Device& device, const record::CommandSent& command);
  void handle_record(const Device& device, const record::AttemptStarted& attempt);
  void handle_record(const Device& device, const record::SignInRefused& refusal);
  void handle_record(const Device& device, const record::ImpairmentChanged& impairment);
  void handle_run_record(const record::AttemptDatagramsSent& datagrams);
  void add_findings(Findings& findings);

  /// Password and resume attempts in each second.
  const std::vector<double>& get_sign_in_attempts() const { return sign_in_attempts_; }

 private:
  void count_attempt(overlay::AttemptKind kind);

  /// The latest attempt of each device that is cut off. It arrives only if the partition ends soon.
  absl::flat_hash_map<DeviceIndex, std::pair<Duration, overlay::AttemptKind>> blocked_attempts_;
  std::uint64_t start_count_ = 0;
  std::uint64_t datagram_count_ = 0;
  std::array<std::vector<double>, enum_names<overlay::AttemptKind>.size()> attempts_by_kind_;
  std::vector<double> all_attempts_;
  std::vector<double> sign_in_attempts_;
  std::vector<double> refusals_;
  std::vector<double> starts_;
};

}  // namespace cedarline::harness::checker
