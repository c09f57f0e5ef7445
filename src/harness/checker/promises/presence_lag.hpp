#pragma once

#include "harness/checker/model/analyzer.hpp"
#include "harness/checker/model/causes.hpp"

namespace cedarline::harness::checker {

/// Presence lags by at most 60 s. Also gives `presence_lag_p99` and `presence_lag_max`.
///
/// A user's true presence is what the owner of the session has set while it is online, and offline
/// otherwise. For each watched pair, a sample opens when the truth changes, when the watcher comes
/// online with a wrong display, and when a right display turns wrong. It closes when the watcher
/// shows that state or a later one. `unknown` is never true, so it counts as a wrong display.
class PresenceLag : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_record(const Device& device, const record::PresenceWatched& watched);
  void handle_record(const Device& device, const record::PresenceSeen& seen);
  void handle_record(const Device& device, const record::Started& started);
  void handle_record(const Device& device, const record::CommandSent& command);
  void handle_record(const Device& device, const record::CommandReplied& reply);
  void handle_status(const Device& device, DeviceStatus previous);
  void close_samples();
  void add_findings(Findings& findings);

 private:
  enum class Trigger : std::uint8_t {
    came_online,
    went_offline,
    set_presence,
    watcher_came_online,
    false_display,
  };

  struct OpenSample {
    Duration start{};
    Presence presence{};
    Trigger trigger{};
  };

  struct Watch {
    const Device* watcher = nullptr;
    UserIndex user = 0;
    Presence shown = Presence::offline;
    /// Either side has removed or blocked the other.
    bool is_dropped = false;
    /// Oldest first.
    absl::InlinedVector<OpenSample, 1> open_samples;
  };

  struct Subject {
    Presence truth = Presence::offline;
    std::vector<Watch*> watches;
  };

  Presence get_true_presence(UserIndex user) const;
  void update_separations(const Device& device);
  bool is_separated(const Watch& watch) const;
  void set_truth(UserIndex user, Presence truth, Trigger trigger);
  void compare_display(Watch& watch, Presence truth, Trigger trigger);
  /// Closes the first `count` open samples. Unless `is_seen`, their lags are only lower bounds.
  void close_watch_samples(Watch& watch, std::size_t count, bool is_seen);
  void add_sample(const Watch& watch, const OpenSample& sample, bool is_seen);

  absl::node_hash_map<std::pair<DeviceIndex, UserIndex>, Watch> watches_;
  absl::flat_hash_map<DeviceIndex, absl::InlinedVector<Watch*, 2>> watches_by_device_;
  absl::flat_hash_map<UserIndex, Subject> subjects_;
  /// The lower user index is first.
  absl::flat_hash_set<std::pair<UserIndex, UserIndex>> dropped_pairs_;
  bool is_closed_ = false;
  SlowSamples lags_;
  double unfinished_lag_max_ = 0;
  std::uint64_t unfinished_count_ = 0;
  std::uint64_t false_display_count_ = 0;
  std::uint64_t unknown_display_count_ = 0;
  PromiseResult result_{"presence_lag"};
};

}  // namespace cedarline::harness::checker
