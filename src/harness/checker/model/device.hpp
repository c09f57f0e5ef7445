// What the history has established so far about each device and user.
#pragma once

#include <algorithm>

#include <absl/container/inlined_vector.h>

#include "harness/history/record.hpp"

namespace cedarline::harness::checker {

/// After and before every time of a history, with room to add or subtract one.
inline constexpr Duration infinite_future = 4'000'000'000s;
inline constexpr Duration infinite_past = -infinite_future;

/// Measures the total time during which a condition holds.
class Stopwatch {
 public:
  void set_running(bool is_running, Duration now) {
    total_ = get_elapsed(now);
    running_since_ = is_running ? now : infinite_future;
  }

  Duration get_elapsed(Duration now) const {
    return total_ + std::max(now - running_since_, Duration{});
  }

 private:
  Duration total_{};
  Duration running_since_ = infinite_future;
};

struct Device;

struct User {
  UserIndex index = 0;
  absl::InlinedVector<Device*, 2> devices;
  /// The device with the highest acknowledged epoch.
  Device* owner = nullptr;
  /// The device that calls to the user are meant for: one whose login is in progress, else the
  /// owner, else the last one started.
  Device* current = nullptr;
};

/// The conditions of a device that are derived from its other fields.
struct DeviceStatus {
  /// Running, and neither frozen nor cut off from all.
  bool is_reachable = false;
  /// Reachable and not superseded, so it must be able to call and be called.
  bool is_available = false;
  /// Reachable, signed in since it started, and still the owner of the session.
  bool is_online = false;
  /// Online, with a primary supernode that has not died.
  bool is_attached = false;
  /// Its process has the role of a supernode, draining or not.
  bool is_supernode = false;
  /// A split confines it to its region.
  bool is_isolated = false;

  bool operator==(const DeviceStatus&) const = default;
};

struct Device {
  bool is_running() const { return has_process && !is_shutting_down; }
  bool has_signed_in() const { return signed_in_at >= started_at; }
  bool is_replaced() const { return replaced_at != infinite_future; }
  bool has_open_login() const { return login_closed_at == infinite_future; }

  /// Returns the first time from `start` at which it stopped being available, or infinite_future.
  Duration find_interruption(Duration start) const {
    const auto* next = std::ranges::lower_bound(interruptions, start);
    return next == interruptions.end() ? infinite_future : *next;
  }

  DeviceIndex index = no_device;
  User* user = nullptr;
  /// Of its latest process.
  record::Started start;
  Duration started_at{};
  Duration stopped_at = infinite_past;
  StopCause stop_cause{};
  bool has_process = false;
  bool is_shutting_down = false;
  bool is_frozen = false;
  record::ImpairmentChanged impairment;
  /// All zero in a history without the record.
  record::LinkDescribed link;
  Role role = Role::client;
  /// The last one that it acknowledged; it survives a restart with state.
  Presence presence = Presence::online;
  /// Of its latest sign-in attempt.
  overlay::AttemptKind attempt_kind = overlay::AttemptKind::resume;
  /// It signed out, or was told that it has no session, and has sent no `sign_in` since.
  bool has_ended_session = false;
  DeviceStatus status;

  /// Its latest session.
  Epoch epoch{};
  Duration signed_in_at = infinite_past;
  /// When another device was first acknowledged a higher epoch.
  Duration replaced_at = infinite_future;
  Duration active_time_at_replacement{};
  const Device* replaced_by = nullptr;
  /// Its latest `sign_in` command, which is open until it succeeds or is refused for good.
  ValueToken login_password = 0;
  Duration login_sent_at = infinite_past;
  Duration login_closed_at = infinite_past;

  record::PrimaryChanged primary;
  /// When its primary supernode last died.
  Duration orphaned_at = infinite_past;
  Duration reachable_time_at_orphaning{};
  Duration reachable_time_at_start{};
  Duration reachable_since = infinite_past;
  Duration rebound_at = infinite_past;
  /// Known once it has been isolated.
  std::optional<std::uint8_t> region;
  /// When a split confined it to its region, in order. The last may end at infinite_future.
  std::vector<DurationRange> isolations;
  /// When it last stopped being cut off from the directory.
  Duration directory_regained_at = infinite_past;

  /// Runs while its process exists and is not frozen.
  Stopwatch active_time;
  /// Runs while it is reachable and not isolated.
  Stopwatch reachable_time;
  absl::InlinedVector<Duration, 2> interruptions;
};

/// Returns whether a split is between the two devices now.
inline bool are_separated(const Device& first, const Device& second) {
  return first.impairment.island != second.impairment.island;
}

/// Returns the first time from `start` at which a split was between the two devices, or
/// infinite_future.
inline Duration find_separation(const Device& first, const Device& second, Duration start) {
  Duration time = infinite_future;
  if (first.region != second.region) {
    for (const Device* device : {&first, &second}) {
      const auto next =
          std::ranges::upper_bound(device->isolations, start, {}, &DurationRange::max);
      time = next == device->isolations.end() ? time : std::min(time, std::max(next->min, start));
    }
  }
  return time;
}

/// Returns the first time from `start` at which a call between the two devices cannot be expected
/// to work, or infinite_future.
inline Duration find_interruption(const Device& first, const Device& second, Duration start) {
  return std::min({first.find_interruption(start), second.find_interruption(start),
                   find_separation(first, second, start)});
}

}  // namespace cedarline::harness::checker
