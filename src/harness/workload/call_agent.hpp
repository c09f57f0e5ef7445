#pragma once

#include <memory>

#include "harness/workload/device.hpp"

namespace cedarline::harness {

/// Places, answers and ends a device's calls, sends their audio and measures its gaps.
class CallAgent {
 public:
  explicit CallAgent(Device& device);
  ~CallAgent();

  /// Returns whether handle_reply takes the reply to `id`.
  static bool is_call_command(CommandId id);
  static bool is_probe_call(CallId call);

  bool has_call() const { return call_ != nullptr; }
  /// A call is being set up, or its audio is interrupted.
  bool has_open_sample() const;

  /// Needs !has_call().
  void dial_probe(const host_message::ProbeRequest& request);
  void hang_up();
  /// Stops charging the relay's uplink for a muted call.
  void release_relay();

  void handle_reply(CommandId id, const Reply& reply);
  void handle_ringing(CallId call);
  void handle_connected(CallId call);
  void handle_ended(CallId call, CallEndReason reason);
  void handle_audio(CallId call, ByteView frame);
  void handle_path_change(const overlay::MediaPathChanged& path);
  void handle_rate_change(const overlay::AudioRateChanged& rate);
  /// Drops the arrivals of the time that the device was frozen.
  void handle_resume();
  void handle_timeout();
  TimePoint poll_timeout() const;

 private:
  struct Call;

  /// The next attempt of a traffic call that has failed.
  struct Redial {
    TimePoint time = no_deadline;
    UserIndex user = 0;
    /// The redials that may follow this one.
    std::uint8_t remaining_count = 0;
    bool is_media_sampled = false;
  };

  bool is_current(CallId call) const;
  bool is_deferring_arrival() const;
  double get_call_rate() const;
  void schedule_first_arrival();
  void schedule_arrival(TimePoint after);
  void dial_arrival();
  void dial_traffic_call(const Redial& attempt);
  /// Call when the current call has failed.
  void schedule_redial();
  void dial_redial();
  void dial_user(UserIndex user, const host_message::ProbeRequest& request, const Redial& attempt);
  void send_call_command(CommandKind kind);
  void charge_relay();
  void send_frame();
  void record_silence();
  void record_impaired_seconds();
  void close_call();

  Device& device_;
  SeededRandom arrival_random_;
  TimePoint next_arrival_ = no_deadline;
  Redial redial_;
  std::unique_ptr<Call> call_;
};

}  // namespace cedarline::harness
