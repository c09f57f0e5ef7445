#include "audio/wav_file.hpp"

#include <fcntl.h>
#include <samplerate.h>
#include <sndfile.h>

#include <cstring>
#include <numeric>
#include <vector>

#include <fmt/format.h>

#include "audio/loaded_library.hpp"
#include "base/result.hpp"

namespace cedarline::audio {
namespace {

using SoundFile = std::unique_ptr<SNDFILE, decltype(&sf_close)>;

/// The sizes in a WAV header have 32 bits.
constexpr std::chrono::hours recording_duration_max = 12h;
constexpr std::int64_t recorded_frames_max = recording_duration_max / audio_frame_interval;
static_assert(recorded_frames_max * sizeof(PcmFrame) < UINT32_MAX);

struct SoundFileFunctions : LoadedLibrary {
  SoundFileFunctions() : LoadedLibrary("libsndfile.so.1") {}

  CEDARLINE_LOAD_FUNCTION(sf_close);
  CEDARLINE_LOAD_FUNCTION(sf_command);
  CEDARLINE_LOAD_FUNCTION(sf_open);
  CEDARLINE_LOAD_FUNCTION(sf_open_fd);
  CEDARLINE_LOAD_FUNCTION(sf_readf_float);
  CEDARLINE_LOAD_FUNCTION(sf_seek);
  CEDARLINE_LOAD_FUNCTION(sf_strerror);
  CEDARLINE_LOAD_FUNCTION(sf_write_short);
};

class WavSource final : public Source, private SoundFileFunctions {
 public:
  explicit WavSource(const std::filesystem::path& path)
      : file_(sf_open(path.c_str(), SFM_READ, &format_), sf_close),
        resampler_(src_callback_new(supply_samples, SRC_SINC_FASTEST, 1, nullptr, this),
                   src_delete) {
    if (!file_) {
      throw InputError(
          fmt::format("cannot read audio file {}: {}", path.string(), sf_strerror(nullptr)));
    }
    if (src_is_valid_ratio(get_ratio()) == 0) {
      throw InputError(
          fmt::format("{}: unsupported sample rate {} Hz", path.string(), format_.samplerate));
    }
    samples_.resize(std::size_t{frame_sample_count} * format_.channels);
  }

  PcmFrame read_frame() override {
    std::array<float, frame_sample_count> resampled{};
    src_callback_read(resampler_.get(), get_ratio(), frame_sample_count, resampled.data());
    PcmFrame frame{};
    src_float_to_short_array(resampled.data(), frame.data(), frame_sample_count);
    return frame;
  }

 private:
  double get_ratio() const { return double{sample_rate} / format_.samplerate; }

  /// The resampler's input: the next block, mixed down to mono in place.
  static long supply_samples(void* context, float** samples) {
    auto& self = *static_cast<WavSource*>(context);
    const int channel_count = self.format_.channels;
    *samples = self.samples_.data();
    const sf_count_t count = self.sf_readf_float(self.file_.get(), *samples, frame_sample_count);
    for (sf_count_t index = 0; index < count; ++index) {
      const float* first = *samples + index * channel_count;
      self.samples_[index] =
          std::accumulate(first, first + channel_count, 0.0F) / static_cast<float>(channel_count);
    }
    return count;
  }

  SF_INFO format_{};
  SoundFile file_;
  std::unique_ptr<SRC_STATE, decltype(&src_delete)> resampler_;
  std::vector<float> samples_;
};

class WavSink final : public Sink, private SoundFileFunctions {
 public:
  explicit WavSink(const std::filesystem::path& path) : path_(path) {
    // A recording is private, and sf_open would make it readable by everyone.
    const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (descriptor < 0) {
      throw_error(std::strerror(errno));
    }
    SF_INFO format{
        .samplerate = sample_rate, .channels = 1, .format = SF_FORMAT_WAV | SF_FORMAT_PCM_16};
    file_.reset(sf_open_fd(descriptor, SFM_WRITE, &format, SF_TRUE));
    if (!file_) {
      throw_error(sf_strerror(nullptr));
    }
    sf_command(file_.get(), SFC_SET_UPDATE_HEADER_AUTO, nullptr, SF_TRUE);
  }

  void write_frame(const PcmFrame& frame) override {
    if (frame_count_ >= recorded_frames_max) {
      throw_error(
          fmt::format("it has reached the limit of {} hours", recording_duration_max.count()));
    }
    if (sf_write_short(file_.get(), frame.data(), frame_sample_count) != frame_sample_count) {
      const std::string cause = sf_strerror(file_.get());
      // The next frame replaces the incomplete one.
      sf_seek(file_.get(), frame_count_ * frame_sample_count, SEEK_SET);
      throw_error(cause);
    }
    ++frame_count_;
  }

 private:
  [[noreturn]] void throw_error(std::string_view cause) const {
    throw InputError(fmt::format("cannot write audio file {}: {}", path_, cause));
  }

  std::string path_;
  SoundFile file_{nullptr, sf_close};
  std::int64_t frame_count_ = 0;
};

}  // namespace

std::unique_ptr<Source> open_wav_source(const std::filesystem::path& path) {
  return std::make_unique<WavSource>(path);
}

std::unique_ptr<Sink> open_wav_sink(const std::filesystem::path& path) {
  return std::make_unique<WavSink>(path);
}

}  // namespace cedarline::audio
