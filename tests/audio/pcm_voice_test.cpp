#include "audio/pcm_voice.hpp"

#include <cmath>
#include <numbers>
#include <random>

#include <gtest/gtest.h>

#include "audio/codec.hpp"
#include "audio/echo_delay_estimator.hpp"
#include "base/result.hpp"

namespace cedarline::audio {
namespace {

using Samples = std::vector<std::int16_t>;

constexpr CallId call_id{7};

/// Syllables with a gliding pitch and random loudness, and pauses between them.
Samples synthesize_speech(int rate, int duration_seconds, unsigned seed) {
  std::mt19937 generator(seed);
  const auto draw_number = [&](double low, double high) {
    return low + (high - low) * static_cast<double>(generator() % 1000) / 1000;
  };
  Samples samples;
  while (std::ssize(samples) < std::int64_t{rate} * duration_seconds) {
    const auto length = static_cast<int>(rate * draw_number(0.15, 0.35));
    const double pitch = draw_number(100, 220);
    const double amplitude = draw_number(2000, 5000);
    double phase = 0;
    for (int index = 0; index < length; ++index) {
      const double progress = static_cast<double>(index) / length;
      phase += 2 * std::numbers::pi * pitch * (1 + 0.3 * progress) / rate;
      double value = draw_number(-0.05, 0.05);
      for (int harmonic = 1; harmonic <= 12; ++harmonic) {
        value += std::sin(harmonic * phase) / harmonic;
      }
      samples.push_back(
          static_cast<std::int16_t>(amplitude * value * std::sin(std::numbers::pi * progress)));
    }
    samples.resize(samples.size() + static_cast<std::size_t>(rate * draw_number(0, 0.15)));
  }
  samples.resize(std::int64_t{rate} * duration_seconds);
  return samples;
}

/// Of the second half, in decibels.
double measure_level(const Samples& samples) {
  double energy = 0;
  const PcmView half = PcmView(samples).subspan(samples.size() / 2);
  for (const double sample : half) {
    energy += sample * sample;
  }
  return 10 * std::log10(1e-3 + energy / static_cast<double>(half.size()));
}

struct Recording {
  Samples captured;
  Samples sent;
};

/// Plays `remote_speech` in a room whose echo arrives after `delay`, while `local_speech` is
/// spoken.
Recording run_call(const PcmVoice::Options& options, Duration delay, const Samples& remote_speech,
                   const Samples& local_speech) {
  const std::size_t frame_size = count_frame_samples(options.rate);
  Recording recording{local_speech, Samples(local_speech.size())};
  Samples played(local_speech.size());
  Encoder remote_encoder(options.rate);
  Decoder remote_decoder(options.rate);
  std::size_t offset = 0;
  const auto get_frame = [&](auto& samples) { return std::span(&samples[offset], frame_size); };
  PcmVoice voice(options, [&](CallId, const Bytes& frame) {
    remote_decoder.decode_frame(frame, get_frame(recording.sent));
  });
  voice.start_call(call_id);
  const std::array<std::pair<Duration, double>, 4> reflections{
      {{0ms, 0.4}, {3ms, -0.2}, {11ms, 0.1}, {27ms, 0.04}}};
  for (; offset < played.size(); offset += frame_size) {
    voice.receive_frame(call_id, offset / frame_size,
                        remote_encoder.encode_frame(get_frame(remote_speech)));
    EXPECT_TRUE(voice.read_playback_frame(call_id, get_frame(played)));
    for (const auto& [path_delay, gain] : reflections) {
      const auto lag = static_cast<std::size_t>(options.rate * (delay + path_delay) / 1s);
      for (std::size_t index = std::max(offset, lag); index < offset + frame_size; ++index) {
        recording.captured[index] =
            static_cast<std::int16_t>(recording.captured[index] + gain * played[index - lag]);
      }
    }
    EXPECT_TRUE(voice.write_captured_frame(call_id, get_frame(recording.captured)));
  }
  return recording;
}

double measure_echo_reduction(const PcmVoice::Options& options, Duration delay) {
  const Samples speech = synthesize_speech(options.rate, 10, 1);
  const Recording recording = run_call(options, delay, speech, Samples(speech.size()));
  EXPECT_GT(measure_level(recording.captured), 50);
  return measure_level(recording.captured) - measure_level(recording.sent);
}

TEST(PcmVoice, RemovesEchoAtEachRate) {
  for (const int rate : codec_sample_rates) {
    EXPECT_GT(measure_echo_reduction({.rate = rate}, 120ms), 25) << rate;
  }
}

TEST(PcmVoice, RemovesEchoWhoseDelayDiffersFromTheEstimate) {
  EXPECT_GT(measure_echo_reduction({}, 70ms), 25);
  EXPECT_GT(measure_echo_reduction({}, 150ms), 25);
  EXPECT_GT(measure_echo_reduction({.echo_delay = 300ms}, 300ms), 25);
}

TEST(PcmVoice, RemovesEchoWhoseDelayIsFarFromTheEstimate) {
  for (const Duration delay : {30ms, 40ms, 50ms, 250ms, 480ms}) {
    EXPECT_GT(measure_echo_reduction({.rate = 16'000}, delay), 25) << delay / 1ms;
  }
  EXPECT_GT(measure_echo_reduction({.rate = 16'000, .echo_delay = 400ms}, 100ms), 25);
}

TEST(PcmVoice, KeepsACorrectDelayForRhythmicAudio) {
  constexpr int rate = 16'000;
  std::mt19937 generator(1);
  Samples notes;
  for (int note = 0; note < 48; ++note) {
    const double frequency = 220 * std::exp2(static_cast<double>(generator() % 24) / 12);
    for (int index = 0; index < rate / 4; ++index) {
      const double time = static_cast<double>(index) / rate;
      notes.push_back(static_cast<std::int16_t>(14'000 * std::exp(-20 * time) *
                                                std::sin(2 * std::numbers::pi * frequency * time)));
    }
  }
  for (const Duration delay : {270ms, 330ms, 430ms}) {
    const Recording recording =
        run_call({.rate = rate, .echo_delay = delay}, delay, notes, Samples(notes.size()));
    EXPECT_GT(measure_level(recording.captured) - measure_level(recording.sent), 25) << delay / 1ms;
  }
}

TEST(EchoDelayEstimator, FindsNoEchoInUnrelatedSpeech) {
  constexpr int rate = 8000;
  const std::size_t frame_size = count_frame_samples(rate);
  for (unsigned seed = 0; seed < 20; seed += 2) {
    const Samples played = synthesize_speech(rate, 20, seed);
    const Samples captured = synthesize_speech(rate, 20, seed + 1);
    EchoDelayEstimator estimator;
    for (std::size_t offset = 0; offset < played.size(); offset += frame_size) {
      estimator.add_played_frame(PcmView(played).subspan(offset, frame_size));
      estimator.add_captured_frame(PcmView(captured).subspan(offset, frame_size));
      ASSERT_EQ(estimator.get_lag(), std::nullopt) << seed << " " << offset / frame_size;
    }
  }
}

TEST(PcmVoice, KeepsEchoIfCancellationIsOff) {
  EXPECT_LT(measure_echo_reduction({.cancels_echo = false}, 120ms), 3);
}

TEST(PcmVoice, KeepsLocalSpeech) {
  const Samples speech = synthesize_speech(sample_rate, 10, 2);
  const Recording single_talk = run_call({}, 120ms, Samples(speech.size()), speech);
  EXPECT_NEAR(measure_level(single_talk.sent), measure_level(speech), 3);
  const Recording double_talk = run_call({}, 120ms, synthesize_speech(sample_rate, 10, 1), speech);
  EXPECT_NEAR(measure_level(double_talk.sent), measure_level(speech), 8);
}

TEST(PcmVoice, ServesOnlyTheCurrentCall) {
  std::vector<std::size_t> sent_sizes;
  PcmVoice voice({.rate = 8000},
                 [&](CallId, const Bytes& frame) { sent_sizes.push_back(frame.size()); });
  Samples frame(160, 1000);
  EXPECT_FALSE(voice.write_captured_frame(call_id, frame));
  voice.start_call(call_id);
  voice.stop_call(CallId{8});
  EXPECT_FALSE(voice.write_captured_frame(CallId{8}, frame));
  EXPECT_TRUE(voice.write_captured_frame(call_id, frame));
  voice.set_frame_size_max(call_id, 20);
  EXPECT_TRUE(voice.write_captured_frame(call_id, frame));
  voice.stop_call(call_id);
  EXPECT_FALSE(voice.read_playback_frame(call_id, frame));
  EXPECT_EQ(frame, Samples(160));
  EXPECT_EQ(sent_sizes, (std::vector<std::size_t>{encoded_frame_size, 20}));
}

TEST(PcmVoice, RefusesInvalidOptionsAndFrameSizes) {
  EXPECT_THROW(PcmVoice({.rate = 44'100}, {}), InputError);
  EXPECT_THROW(PcmVoice({.echo_delay = 501ms}, {}), InputError);
  PcmVoice voice({.rate = 16'000}, {});
  Samples frame(frame_sample_count + 1);
  EXPECT_THROW(voice.write_captured_frame(call_id, frame), std::length_error);
  EXPECT_THROW(voice.read_playback_frame(call_id, frame), std::length_error);
}

}  // namespace
}  // namespace cedarline::audio
