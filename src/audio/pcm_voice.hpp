#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "audio/pcm.hpp"
#include "audio/voice.hpp"

namespace cedarline::audio {

/// The codec, jitter buffer and echo canceller of a call. It has no thread and no clock: the owner
/// of the devices writes and reads one frame per audio_frame_interval, from any threads.
class PcmVoice final : public Voice {
 public:
  struct Options {
    int rate = sample_rate;
    bool cancels_echo = true;
    Duration echo_delay = 120ms;
  };
  using FrameSender = std::function<void(CallId, Bytes frame)>;

  /// Throws InputError for an unsupported rate or delay.
  PcmVoice(Options options, FrameSender send_frame);

  void start_call(CallId call_id) override;
  void stop_call(CallId call_id) override;
  void set_frame_size_max(CallId call_id, std::size_t size) override;
  void receive_frame(CallId call_id, std::uint32_t sequence, Bytes frame) override;

  /// Each returns whether `call_id` is the current call, and throws std::length_error unless
  /// `frame` lasts audio_frame_interval. The second gives silence for any other call.
  bool write_captured_frame(CallId call_id, PcmView frame);
  bool read_playback_frame(CallId call_id, MutablePcmView frame);

 private:
  struct Call;

  std::shared_ptr<Call> find_call(CallId call_id);
  void check_frame_size(PcmView frame) const;

  const Options options_;
  const FrameSender send_frame_;
  std::mutex mutex_;
  std::shared_ptr<Call> call_;
};

}  // namespace cedarline::audio
