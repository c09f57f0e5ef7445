#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "audio/echo_delay_estimator.hpp"

namespace webrtc {
class AudioProcessing;
}  // namespace webrtc

namespace cedarline::audio {

/// Removes the loudspeaker's signal from the microphone's (journal/decisions/echo-cancellation.md).
/// Frames last audio_frame_interval.
class EchoCanceller {
 public:
  static constexpr Duration delay_max = 500ms;

  /// `delay` estimates the time from add_played_frame until remove_echo gets that frame's echo.
  /// It holds until the signals show a delay that the processor cannot cover.
  EchoCanceller(int rate, Duration delay);

  void add_played_frame(PcmView frame);
  void remove_echo(MutablePcmView captured_frame);

 private:
  void set_delay(Duration delay);

  int rate_;
  EchoDelayEstimator estimator_;
  /// The part of the delay that `processor_` covers. `played_frames_` covers the rest.
  Duration processor_delay_;
  std::deque<std::vector<std::int16_t>> played_frames_;
  std::shared_ptr<webrtc::AudioProcessing> processor_;
};

}  // namespace cedarline::audio
