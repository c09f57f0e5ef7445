#include "audio/echo_canceller.hpp"

#include <samplerate.h>

#if __has_include(<modules/audio_processing/include/audio_processing.h>)
#include <modules/audio_processing/include/audio_processing.h>
#else
#define CEDARLINE_HAS_WEBRTC_VERSION_0
#include <webrtc/modules/audio_processing/include/audio_processing.h>
#endif

#include "base/check.hpp"

namespace cedarline::audio {
namespace {

using webrtc::AudioProcessing;

/// The library processes 10 ms at a time.
using Chunk = std::array<float, sample_rate / 100>;

/// Version 0.3 is slow to find a longer delay, even if it is told.
constexpr Duration processor_delay_max = 60ms;
/// Both versions cover these true delays, with a margin for the estimate's error of one frame.
constexpr Duration covered_delay_min = 40ms;
constexpr Duration covered_delay_max = 120ms;

static_assert(EchoDelayEstimator::lag_count == EchoCanceller::delay_max / audio_frame_interval + 1);

std::shared_ptr<AudioProcessing> create_processor() {
#ifdef CEDARLINE_HAS_WEBRTC_VERSION_0
  // The configuration owns its options.
  webrtc::Config config;
  config.Set(new webrtc::ExtendedFilter(true));
  config.Set(new webrtc::DelayAgnostic(true));
  std::shared_ptr<AudioProcessing> processor(AudioProcessing::Create(config));
  CEDARLINE_CHECK(processor != nullptr);
  processor->echo_cancellation()->Enable(true);
  processor->high_pass_filter()->Enable(true);
#else
  std::shared_ptr<AudioProcessing> processor(webrtc::AudioProcessingBuilder().Create());
  CEDARLINE_CHECK(processor != nullptr);
  AudioProcessing::Config config;
  config.echo_canceller.enabled = true;
  processor->ApplyConfig(config);
#endif
  return processor;
}

}  // namespace

EchoCanceller::EchoCanceller(int rate, Duration delay) : rate_(rate) { set_delay(delay); }

void EchoCanceller::set_delay(Duration delay) {
  processor_ = create_processor();
  played_frames_.clear();
  for (processor_delay_ = delay; processor_delay_ > processor_delay_max;
       processor_delay_ -= audio_frame_interval) {
    played_frames_.emplace_back(count_frame_samples(rate_));
  }
}

void EchoCanceller::add_played_frame(PcmView frame) {
  estimator_.add_played_frame(frame);
  played_frames_.emplace_back(frame.begin(), frame.end());
  frame = played_frames_.front();
  const webrtc::StreamConfig format(rate_, 1);
  const auto sample_count = static_cast<int>(format.num_frames());
  Chunk chunk{};
  float* const channel = chunk.data();
  for (; !frame.empty(); frame = frame.subspan(sample_count)) {
    src_short_to_float_array(frame.data(), channel, sample_count);
    processor_->ProcessReverseStream(&channel, format, format, &channel);
  }
  played_frames_.pop_front();
}

void EchoCanceller::remove_echo(MutablePcmView captured_frame) {
  estimator_.add_captured_frame(captured_frame);
  if (const std::optional<std::size_t> lag = estimator_.get_lag()) {
    const std::size_t held_count = played_frames_.size();
    const std::size_t first_lag =
        held_count == 0 ? 0 : held_count + covered_delay_min / audio_frame_interval;
    const std::size_t last_lag = held_count + covered_delay_max / audio_frame_interval;
    if ((*lag < first_lag || *lag > last_lag) &&
        !estimator_.has_plausible_lag(first_lag, last_lag)) {
      set_delay(static_cast<int>(*lag) * audio_frame_interval);
    }
  }
  const webrtc::StreamConfig format(rate_, 1);
  const auto sample_count = static_cast<int>(format.num_frames());
  Chunk chunk{};
  float* const channel = chunk.data();
  for (; !captured_frame.empty(); captured_frame = captured_frame.subspan(sample_count)) {
    src_short_to_float_array(captured_frame.data(), channel, sample_count);
    processor_->set_stream_delay_ms(static_cast<int>(processor_delay_ / 1ms));
    processor_->ProcessStream(&channel, format, format, &channel);
    src_float_to_short_array(channel, captured_frame.data(), sample_count);
  }
}

}  // namespace cedarline::audio
