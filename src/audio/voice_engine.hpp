#pragma once

#include <functional>
#include <optional>

#include "audio/background_file.hpp"
#include "audio/device_worker.hpp"
#include "audio/pcm_voice.hpp"
#include "cedarline/client.hpp"
#include "runtime/loop_thread.hpp"

namespace cedarline::audio {

/// Drives a PcmVoice from a sound device and WAV files, on its own thread, so that a slow device or
/// disk never delays the protocol.
class VoiceEngine final : public Voice {
 public:
  /// Both are called on the engine's thread.
  struct Callbacks {
    std::function<void(CallId, Bytes frame)> send_frame;
    std::function<void(const std::string& message)> report_warning;
  };

  /// Throws InputError if a file cannot be opened. The sound device is open only during a call.
  VoiceEngine(AudioOptions options, Callbacks callbacks);

  void start_call(CallId call_id) override;
  void stop_call(CallId call_id) override;
  void set_frame_size_max(CallId call_id, std::size_t size) override;
  void receive_frame(CallId call_id, std::uint32_t sequence, Bytes frame) override;

 private:
  struct Call {
    CallId id{};
    TimePoint next_frame_time;
  };

  void open_call(CallId call_id);
  void process_frame(TimePoint now);
  /// Returns silence if `worker` is null.
  PcmFrame exchange_frame(DeviceWorker* worker, const PcmFrame& frame) const;

  AudioOptions options_;
  Callbacks callbacks_;
  /// Each is null unless the options ask for it.
  std::unique_ptr<BackgroundFile> input_;
  std::unique_ptr<BackgroundFile> recording_;
  std::unique_ptr<DeviceWorker> capture_;
  std::unique_ptr<DeviceWorker> playback_;
  PcmVoice pcm_voice_;
  std::optional<Call> call_;
  runtime::EventLoop loop_;
  runtime::Timer frame_timer_;
  runtime::LoopThread thread_;
};

}  // namespace cedarline::audio
