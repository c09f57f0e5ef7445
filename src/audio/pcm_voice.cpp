#include "audio/pcm_voice.hpp"

#include <algorithm>
#include <atomic>
#include <optional>
#include <stdexcept>
#include <utility>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "audio/codec.hpp"
#include "audio/echo_canceller.hpp"
#include "audio/jitter_buffer.hpp"
#include "base/result.hpp"

namespace cedarline::audio {
namespace {

struct SignalProcessor {
  explicit SignalProcessor(const PcmVoice::Options& options)
      : encoder(options.rate), decoder(options.rate) {
    if (options.cancels_echo) {
      echo_canceller.emplace(options.rate, options.echo_delay);
    }
  }

  Encoder encoder;
  Decoder decoder;
  std::optional<EchoCanceller> echo_canceller;
};

}  // namespace

/// The protocol's thread takes only `jitter_buffer_mutex`, which no signal processing holds.
struct PcmVoice::Call {
  explicit Call(CallId call_id) : id(call_id) {}

  /// It is created by its first user, who holds `processor_mutex`.
  SignalProcessor& get_processor(const Options& options) {
    return processor ? *processor : processor.emplace(options);
  }

  const CallId id;
  std::atomic<std::size_t> frame_size_max = audio_frame_size_max;
  std::mutex jitter_buffer_mutex;
  JitterBuffer jitter_buffer;
  std::mutex processor_mutex;
  std::optional<SignalProcessor> processor;
};

PcmVoice::PcmVoice(Options options, FrameSender send_frame)
    : options_(options), send_frame_(std::move(send_frame)) {
  if (std::ranges::find(codec_sample_rates, options.rate) == codec_sample_rates.end()) {
    throw InputError(fmt::format("the PCM sample rate must be one of {}, not {}",
                                 fmt::join(codec_sample_rates, ", "), options.rate));
  }
  if (options.echo_delay < 0ms || options.echo_delay > EchoCanceller::delay_max) {
    throw InputError(fmt::format("the echo delay must be from 0 to {} ms, not {}",
                                 EchoCanceller::delay_max / 1ms, options.echo_delay / 1ms));
  }
}

void PcmVoice::start_call(CallId call_id) {
  const std::lock_guard lock(mutex_);
  call_ = std::make_shared<Call>(call_id);
}

void PcmVoice::stop_call(CallId call_id) {
  const std::lock_guard lock(mutex_);
  if (call_ && call_->id == call_id) {
    call_.reset();
  }
}

void PcmVoice::set_frame_size_max(CallId call_id, std::size_t size) {
  if (const auto call = find_call(call_id)) {
    call->frame_size_max = size;
  }
}

void PcmVoice::receive_frame(CallId call_id, std::uint32_t sequence, Bytes frame) {
  if (const auto call = find_call(call_id)) {
    const std::lock_guard lock(call->jitter_buffer_mutex);
    call->jitter_buffer.insert_frame(sequence, std::move(frame));
  }
}

bool PcmVoice::write_captured_frame(CallId call_id, PcmView frame) {
  check_frame_size(frame);
  const auto call = find_call(call_id);
  if (!call) {
    return false;
  }
  PcmFrame buffer{};
  const MutablePcmView samples(buffer.data(), frame.size());
  std::ranges::copy(frame, samples.begin());
  const std::lock_guard lock(call->processor_mutex);
  SignalProcessor& processor = call->get_processor(options_);
  if (processor.echo_canceller) {
    processor.echo_canceller->remove_echo(samples);
  }
  processor.encoder.set_frame_size_max(call->frame_size_max);
  send_frame_(call_id, processor.encoder.encode_frame(samples));
  return true;
}

bool PcmVoice::read_playback_frame(CallId call_id, MutablePcmView frame) {
  check_frame_size(frame);
  const auto call = find_call(call_id);
  if (!call) {
    std::ranges::fill(frame, 0);
    return false;
  }
  const std::lock_guard lock(call->processor_mutex);
  Bytes encoded;
  {
    const std::lock_guard jitter_buffer_lock(call->jitter_buffer_mutex);
    encoded = call->jitter_buffer.pop_frame();
  }
  SignalProcessor& processor = call->get_processor(options_);
  processor.decoder.decode_frame(encoded, frame);
  if (processor.echo_canceller) {
    processor.echo_canceller->add_played_frame(frame);
  }
  return true;
}

std::shared_ptr<PcmVoice::Call> PcmVoice::find_call(CallId call_id) {
  const std::lock_guard lock(mutex_);
  return call_ && call_->id == call_id ? call_ : nullptr;
}

void PcmVoice::check_frame_size(PcmView frame) const {
  if (frame.size() != count_frame_samples(options_.rate)) {
    throw std::length_error(fmt::format("a PCM frame at {} Hz has {} samples, not {}",
                                        options_.rate, count_frame_samples(options_.rate),
                                        frame.size()));
  }
}

}  // namespace cedarline::audio
