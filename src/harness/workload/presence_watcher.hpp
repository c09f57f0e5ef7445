#pragma once

#include <vector>

#include "harness/workload/device.hpp"

namespace cedarline::harness {

/// Records what a sampled device sees of the presence of some of its mutual contacts.
class PresenceWatcher {
 public:
  explicit PresenceWatcher(Device& device);

  /// From here the watcher compares what it sees with the truth, to know when the drain may end.
  void begin_drain();
  bool has_open_sample() const;

  void handle_presence_change(const Event& event);
  void handle_reply(DeviceIndex sender, const host_message::PresenceReply& reply);
  void handle_timeout();
  TimePoint poll_timeout() const { return next_query_; }

 private:
  struct Subject {
    UserIndex user = 0;
    DeviceIndex host = 0;
    Presence seen_presence = Presence::offline;
    bool is_pending = false;
  };

  Device& device_;
  std::vector<Subject> subjects_;
  TimePoint next_query_ = no_deadline;
};

}  // namespace cedarline::harness
