#include <fcntl.h>
#include <sndfile.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <cmath>
#include <complex>
#include <csignal>
#include <future>
#include <numbers>

#include <gmock/gmock.h>

#include "audio/codec.hpp"
#include "audio/sound_device.hpp"
#include "audio/voice_engine.hpp"
#include "audio/wav_file.hpp"
#include "base/result.hpp"
#include "runtime/files.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::audio {
namespace {

constexpr double tone_amplitude = 8000;

/// Of a 400 Hz tone, which has a whole number of periods per frame.
double get_tone_phase(int index, int rate = sample_rate) {
  return 2 * std::numbers::pi * 400 * index / rate;
}

PcmFrame make_tone() {
  PcmFrame frame{};
  for (int index = 0; index < frame_sample_count; ++index) {
    frame[index] = static_cast<std::int16_t>(tone_amplitude * std::sin(get_tone_phase(index)));
  }
  return frame;
}

/// The amplitude of the tone in `frame`, relative to tone_amplitude.
double measure_tone(const PcmFrame& frame) {
  std::complex<double> sum;
  for (int index = 0; index < frame_sample_count; ++index) {
    sum += static_cast<double>(frame[index]) * std::polar(1.0, get_tone_phase(index));
  }
  return 2 * std::abs(sum) / frame_sample_count / tone_amplitude;
}

TEST(Codec, ConcealsAShortLossAndFallsSilentInALongOne) {
  Encoder encoder;
  Decoder decoder;
  PcmFrame decoded{};
  for (int index = 0; index < 20; ++index) {
    decoded = decoder.decode_frame(encoder.encode_frame(make_tone()));
  }
  EXPECT_NEAR(measure_tone(decoded), 1, 0.1);
  EXPECT_GT(measure_tone(decoder.decode_frame({})), 0.5);
  for (int index = 0; index < 6; ++index) {
    decoded = decoder.decode_frame(Bytes(60, 0xff));
  }
  EXPECT_EQ(decoded, PcmFrame{});
}

TEST(Codec, FrameSizeDoesNotRevealSpeech) {
  Encoder encoder;
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(encoder.encode_frame(index < 50 ? PcmFrame{} : make_tone()).size(),
              encoded_frame_size);
  }
}

TEST(Codec, FollowsTheRateInBothDirections) {
  Encoder encoder;
  Decoder decoder;
  for (const std::size_t size_max : {400, 20, 400}) {
    encoder.set_frame_size_max(size_max);
    PcmFrame decoded{};
    for (int index = 0; index < 30; ++index) {
      const Bytes encoded = encoder.encode_frame(make_tone());
      EXPECT_EQ(encoded.size(), std::min(size_max, encoded_frame_size));
      decoded = decoder.decode_frame(encoded);
    }
    EXPECT_NEAR(measure_tone(decoded), 1, 0.25) << size_max;
  }
}

TEST(WavFile, ConvertsRateAndChannels) {
  const test::TemporaryDirectory root;
  const auto path = root.get_path() / "stereo.wav";
  SF_INFO format{.samplerate = 22'050, .channels = 2, .format = SF_FORMAT_WAV | SF_FORMAT_PCM_24};
  SNDFILE* file = sf_open(path.c_str(), SFM_WRITE, &format);
  for (int index = 0; index < format.samplerate; ++index) {
    const std::array<short, 2> samples{static_cast<short>(
        2 * tone_amplitude * std::sin(get_tone_phase(index, format.samplerate)))};
    sf_writef_short(file, samples.data(), 1);
  }
  sf_close(file);
  const auto source = open_wav_source(path);
  for (int index = 0; index < 60; ++index) {
    EXPECT_NEAR(measure_tone(source->read_frame()), index < 50 ? 1 : 0, 0.02) << index;
  }
}

TEST(WavFile, RecordingIsValidWhileItIsOpen) {
  const test::TemporaryDirectory root;
  const auto sink = open_wav_sink(root.get_path() / "out.wav");
  sink->write_frame(make_tone());
  EXPECT_NEAR(measure_tone(open_wav_source(root.get_path() / "out.wav")->read_frame()), 1, 0.02);
  EXPECT_THROW(open_wav_source(root.get_path() / "missing.wav"), InputError);
}

TEST(SoundDevice, WritesThroughAlsaFilePlugin) {
  const test::TemporaryDirectory root;
  const std::string path = root.get_path() / "out.raw";
  const PcmFrame tone = make_tone();
  open_playback_device("file:'" + path + "',raw")->write_frame(tone);
  EXPECT_EQ(runtime::read_file(path),
            std::string_view(reinterpret_cast<const char*>(tone.data()), sizeof(tone)));
  EXPECT_EQ(open_capture_device("null")->read_frame(), PcmFrame{});
}

TEST(VoiceEngine, MissingDeviceIsAWarningAndFramesStillFlow) {
  std::vector<std::string> warnings;
  std::promise<void> third_frame;
  int frame_count = 0;
  VoiceEngine engine(
      {.sound_device = "missing"},
      {.send_frame =
           [&](CallId, const Bytes&) {
             if (warnings.size() == 2 && ++frame_count == 3) {
               third_frame.set_value();
             }
           },
       .report_warning = [&](const std::string& message) { warnings.push_back(message); }});
  engine.start_call(CallId{1});
  ASSERT_EQ(third_frame.get_future().wait_for(30s), std::future_status::ready);
  EXPECT_THAT(warnings, ::testing::UnorderedElementsAre(::testing::HasSubstr("capture device"),
                                                        ::testing::HasSubstr("playback device")));
}

TEST(VoiceEngine, WriteErrorEndsTheRecordingOfOneCall) {
  const test::TemporaryDirectory root;
  const auto path = root.get_path() / "recording.wav";
  std::promise<void> warning;
  std::promise<void> tenth_frame;
  int frame_count = 0;
  VoiceEngine engine({.output_file = path},
                     {.send_frame =
                          [&](CallId call_id, const Bytes&) {
                            if (call_id == CallId{2} && ++frame_count == 10) {
                              tenth_frame.set_value();
                            }
                          },
                      .report_warning = [&](const std::string&) { warning.set_value(); }});
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit limit{2 * sizeof(PcmFrame), original_limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &limit);
  engine.start_call(CallId{1});
  const std::future_status status = warning.get_future().wait_for(30s);
  setrlimit(RLIMIT_FSIZE, &original_limit);
  ASSERT_EQ(status, std::future_status::ready);

  engine.start_call(CallId{2});
  ASSERT_EQ(tenth_frame.get_future().wait_for(30s), std::future_status::ready);
  // The recording has its own thread.
  for (int count = 0; count < 3000 && std::filesystem::file_size(path) <= 10 * sizeof(PcmFrame);
       ++count) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_GT(std::filesystem::file_size(path), 10 * sizeof(PcmFrame));
}

TEST(VoiceEngine, InputFileThatHangsStopsNeitherTheCallNorTheExit) {
  const test::TemporaryDirectory root;
  const auto path = root.get_path() / "input.wav";
  open_wav_sink(path)->write_frame(make_tone());
  std::promise<std::string> warning;
  std::atomic<int> frame_count = 0;
  std::optional<VoiceEngine> engine;
  engine.emplace(
      AudioOptions{.input_file = path},
      VoiceEngine::Callbacks{
          .send_frame = [&](CallId, const Bytes&) { ++frame_count; },
          .report_warning = [&](const std::string& message) { warning.set_value(message); }});
  // A FIFO without a writer blocks its reader.
  std::filesystem::remove(path);
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  engine->start_call(CallId{1});
  EXPECT_EQ(warning.get_future().wait_for(10s), std::future_status::ready);
  EXPECT_GT(frame_count, 0);
  auto destruction = std::async(std::launch::async, [&] { engine.reset(); });
  EXPECT_EQ(destruction.wait_for(10s), std::future_status::ready);
  close(open(path.c_str(), O_WRONLY | O_NONBLOCK));
}

TEST(VoiceEngine, RefusesToOverwriteItsInput) {
  const test::TemporaryDirectory root;
  const auto path = root.get_path() / "voice.wav";
  open_wav_sink(path)->write_frame(make_tone());
  EXPECT_THROW(VoiceEngine({.input_file = path, .output_file = path}, {}), InputError);
  EXPECT_GT(std::filesystem::file_size(path), sizeof(PcmFrame));
}

}  // namespace
}  // namespace cedarline::audio
