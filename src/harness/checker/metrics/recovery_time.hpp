#pragma once

#include "harness/checker/metrics/directory_load.hpp"
#include "harness/checker/metrics/supernode_pool.hpp"

namespace cedarline::harness::checker {

/// `recovery_time`: from the last victim's return to the start of the first 30 s window in which
/// the pool and the sign-in attempts are back at their levels before the first event.
class RecoveryTime : public Analyzer {
 public:
  RecoveryTime(const RunState& state, const SupernodePool& pool, const DirectoryLoad& directory)
      : Analyzer(state), pool_(pool), directory_(directory) {}

  void handle_record(const Device& device, const record::Started& started);
  void handle_record(const Device& device, const record::FreezeChanged& freeze);
  void handle_record(const Device& device, const record::ImpairmentChanged& impairment);
  void handle_run_record(const record::DirectoryFaultChanged& fault);
  void add_findings(Findings& findings);

 private:
  struct Thresholds {
    double pool_size_min = 0;
    double attempts_max = 0;
  };

  void update_last_return(bool is_return);
  Thresholds compute_thresholds() const;
  bool is_recovered(std::size_t start_second, const Thresholds& thresholds) const;

  const SupernodePool& pool_;
  const DirectoryLoad& directory_;
  std::optional<Duration> last_return_;
};

}  // namespace cedarline::harness::checker
