#include "audio/sound_device.hpp"

// ALSA 1.2.8 declares snd_lib_error_set_local outside its own linkage block.
extern "C" {
#include <alsa/asoundlib.h>
}

#include <stdexcept>

#include <fmt/format.h>

#include "audio/loaded_library.hpp"

namespace cedarline::audio {
namespace {

/// The device's clock drifts against the frame timer. When the difference exceeds the buffer, one
/// frame is dropped or one frame of silence is inserted.
constexpr Duration device_buffer_duration = 4 * audio_frame_interval;

/// A device that reports no error but transfers nothing for this many frames has failed.
constexpr int stalled_frames_max = 3s / audio_frame_interval;

std::string describe_device(const std::string& name, snd_pcm_stream_t direction) {
  return fmt::format("{} device {:?}", direction == SND_PCM_STREAM_CAPTURE ? "capture" : "playback",
                     name);
}

struct AlsaFunctions : LoadedLibrary {
  AlsaFunctions() : LoadedLibrary("libasound.so.2") {}

  CEDARLINE_LOAD_FUNCTION(snd_lib_error_set_local);
  CEDARLINE_LOAD_FUNCTION(snd_pcm_avail);
  CEDARLINE_LOAD_FUNCTION(snd_pcm_close);
  CEDARLINE_LOAD_FUNCTION(snd_pcm_open);
  CEDARLINE_LOAD_FUNCTION(snd_pcm_readi);
  CEDARLINE_LOAD_FUNCTION(snd_pcm_recover);
  CEDARLINE_LOAD_FUNCTION(snd_pcm_set_params);
  CEDARLINE_LOAD_FUNCTION(snd_pcm_start);
  CEDARLINE_LOAD_FUNCTION(snd_pcm_state);
  CEDARLINE_LOAD_FUNCTION(snd_pcm_writei);
  CEDARLINE_LOAD_FUNCTION(snd_strerror);
};

class SoundDevice final : public Source, public Sink, private AlsaFunctions {
 public:
  SoundDevice(const std::string& name, snd_pcm_stream_t direction)
      : description_(describe_device(name, direction)) {
    // For this thread only. ALSA would otherwise print a page of diagnostics on standard error.
    snd_lib_error_set_local([](const char*, int, const char*, int, const char*, va_list) {});
    snd_pcm_t* handle = nullptr;
    check_result(snd_pcm_open(&handle, name.c_str(), direction, SND_PCM_NONBLOCK));
    handle_.reset(handle);
    check_result(snd_pcm_set_params(handle, SND_PCM_FORMAT_S16, SND_PCM_ACCESS_RW_INTERLEAVED, 1,
                                    sample_rate, /*soft_resample=*/1,
                                    device_buffer_duration / 1us));
  }

  PcmFrame read_frame() override {
    if (snd_pcm_state(handle_.get()) == SND_PCM_STATE_PREPARED) {
      check_result(snd_pcm_start(handle_.get()));
    }
    PcmFrame frame{};
    if (try_start_transfer()) {
      recover_from_error(snd_pcm_readi(handle_.get(), frame.data(), frame_sample_count));
    }
    return frame;
  }

  void write_frame(const PcmFrame& frame) override {
    if (try_start_transfer()) {
      recover_from_error(snd_pcm_writei(handle_.get(), frame.data(), frame_sample_count));
    }
    // Playback starts by itself only when the buffer is exactly full.
    if (!can_transfer_frame() && snd_pcm_state(handle_.get()) == SND_PCM_STATE_PREPARED) {
      check_result(snd_pcm_start(handle_.get()));
    }
  }

 private:
  bool try_start_transfer() {
    stalled_frame_count_ = can_transfer_frame() ? 0 : stalled_frame_count_ + 1;
    check_result(stalled_frame_count_ > stalled_frames_max ? -ETIMEDOUT : 0);
    return stalled_frame_count_ == 0;
  }

  bool can_transfer_frame() {
    const snd_pcm_sframes_t sample_count = snd_pcm_avail(handle_.get());
    recover_from_error(sample_count);
    return sample_count >= frame_sample_count;
  }

  /// Restarts the stream after an overrun, an underrun or a suspend.
  void recover_from_error(snd_pcm_sframes_t result) {
    if (result < 0 && result != -EAGAIN) {
      check_result(snd_pcm_recover(handle_.get(), static_cast<int>(result), /*silent=*/1));
    }
  }

  void check_result(int result) const {
    if (result < 0) {
      throw std::runtime_error(
          fmt::format("cannot use {}: {}", description_, snd_strerror(result)));
    }
  }

  std::string description_;
  int stalled_frame_count_ = 0;
  std::unique_ptr<snd_pcm_t, decltype(&::snd_pcm_close)> handle_{nullptr, snd_pcm_close};
};

}  // namespace

std::unique_ptr<Source> open_capture_device(const std::string& name) {
  return std::make_unique<SoundDevice>(name, SND_PCM_STREAM_CAPTURE);
}

std::unique_ptr<Sink> open_playback_device(const std::string& name) {
  return std::make_unique<SoundDevice>(name, SND_PCM_STREAM_PLAYBACK);
}

std::unique_ptr<DeviceWorker> create_capture_worker(const std::string& name) {
  return std::make_unique<DeviceWorker>(describe_device(name, SND_PCM_STREAM_CAPTURE), [name] {
    return [source = std::shared_ptr(open_capture_device(name))](PcmFrame& frame) {
      frame = source->read_frame();
    };
  });
}

std::unique_ptr<DeviceWorker> create_playback_worker(const std::string& name) {
  return std::make_unique<DeviceWorker>(describe_device(name, SND_PCM_STREAM_PLAYBACK), [name] {
    return [sink = std::shared_ptr(open_playback_device(name))](const PcmFrame& frame) {
      sink->write_frame(frame);
    };
  });
}

}  // namespace cedarline::audio
