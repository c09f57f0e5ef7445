#pragma once

#include <functional>

#include "overlay/services.hpp"

namespace cedarline::supernode {

/// Reports this peer's role to the directory, one request at a time, and keeps the last sample.
class RoleReporter {
 public:
  using SampleHandler = std::function<void(TimePoint now)>;

  RoleReporter(overlay::DirectoryService& directory, Random& random, SampleHandler handle_sample)
      : directory_(directory), random_(random), handle_sample_(std::move(handle_sample)) {}

  /// Returns whether `role` is new or its interval has passed. `needs_sample` shortens that.
  bool is_report_due(TimePoint now, Role role, bool needs_sample) const;
  void send_report(TimePoint now, const overlay::RoleReport& report);

  /// The network has just begun to work. Makes a report due, unless the last one was answered.
  void expedite_report();

  const overlay::PoolSample& get_sample() const { return sample_; }
  /// Both stand in for a part of the sample until the directory answers.
  void set_observed_address(const Address& address) { sample_.observed_address = address; }
  void set_counts(std::uint32_t supernode_count, std::uint32_t candidate_count) {
    sample_.supernode_count = supernode_count;
    sample_.candidate_count = candidate_count;
  }
  /// Returns what the sample's `listings` answer.
  const std::vector<Address>& get_listing_queries() const { return listing_queries_; }
  /// Returns whether the last report was answered.
  bool is_directory_reachable() const { return reported_role_ && failure_count_ == 0; }
  /// Returns whether a report has had no answer, not even a refusal, after three transmissions.
  bool is_directory_silent(TimePoint now) const;
  bool has_reported() const { return reported_role_.has_value(); }
  bool has_sample_since(TimePoint time) const { return has_reported() && sample_time_ >= time; }
  bool has_recent_sample(TimePoint now) const;
  /// Returns how many supernodes the sample lists, or 0 once the directory would have dropped any
  /// that has died since.
  std::size_t count_listed_supernodes(TimePoint now) const;
  /// Without candidates, it counts this peer and the other unproven ones. Without any count, the
  /// `cached_count` of candidates stands for those. Returns nothing if the list may omit some.
  std::optional<std::uint32_t> count_candidates(std::size_t cached_count) const;

 private:
  Duration get_report_interval(Role role) const;
  void handle_result(TimePoint now, Role role, Result<overlay::PoolSample> result);

  overlay::DirectoryService& directory_;
  Random& random_;
  SampleHandler handle_sample_;
  overlay::PoolSample sample_;
  std::vector<Address> listing_queries_;
  std::optional<Role> reported_role_;
  TimePoint report_time_;
  TimePoint sample_time_;
  /// When the first report since the last answer was sent.
  TimePoint unanswered_since_ = no_deadline;
  TimePoint retry_time_ = TimePoint::min();
  /// Scales the current interval, so that peers that started together drift apart.
  double interval_factor_ = 1;
  std::uint32_t request_count_ = 0;
  std::uint8_t failure_count_ = 0;
  bool is_request_open_ = false;
  bool has_offered_witness_key_ = false;
};

}  // namespace cedarline::supernode
