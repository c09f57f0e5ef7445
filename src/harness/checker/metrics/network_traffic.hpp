#pragma once

#include "harness/checker/model/analyzer.hpp"

namespace cedarline::harness::checker {

/// The bandwidth of supernodes and idle clients, and the datagrams sent to the directory.
class NetworkTraffic : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_record(const Device& device, const record::SupernodeSampled& sample);
  void handle_run_record(const record::ProcessSampled& sample);
  void add_findings(Findings& findings);

 private:
  struct Volume {
    double get_kbps() const { return milliseconds == 0 ? 0 : 8 * bytes / milliseconds; }
    void add_sample(std::uint64_t byte_count, std::uint64_t duration_ms);

    double bytes = 0;
    double milliseconds = 0;
    std::uint64_t sample_count = 0;
  };

  /// The supernode samples that end in one interval of the timeline.
  struct Interval {
    Volume control;
    Volume media;
    double total_kbps_max = 0;
  };

  bool is_sample_measured() const;

  Volume control_;
  Volume idle_clients_;
  double control_kbps_max_ = 0;
  double directory_datagram_count_ = 0;
  std::uint64_t process_sample_count_ = 0;
  std::uint64_t uplink_drop_count_ = 0;
  std::vector<Interval> intervals_;
};

}  // namespace cedarline::harness::checker
