#include "audio/voice_engine.hpp"

#include <utility>

#include "audio/sound_device.hpp"
#include "audio/wav_file.hpp"
#include "base/result.hpp"

namespace cedarline::audio {
namespace {

/// After a longer stall, such as a suspend, the missed frames are not sent in a burst.
constexpr Duration frame_backlog_max = 200ms;

std::unique_ptr<BackgroundFile> open_input(const std::filesystem::path& path) {
  if (path.empty()) {
    return nullptr;
  }
  // A bad file is reported before the first call.
  open_wav_source(path);
  return std::make_unique<BackgroundFile>("audio file " + path.string(),
                                          [path] { return open_wav_source(path); });
}

std::unique_ptr<BackgroundFile> open_recording(const AudioOptions& options) {
  if (std::error_code error;
      std::filesystem::equivalent(options.input_file, options.output_file, error)) {
    throw InputError("the audio output file would overwrite the input file " +
                     options.input_file.string());
  }
  if (options.output_file.empty()) {
    return nullptr;
  }
  return std::make_unique<BackgroundFile>("audio file " + options.output_file.string(),
                                          open_wav_sink(options.output_file));
}

}  // namespace

VoiceEngine::VoiceEngine(AudioOptions options, Callbacks callbacks)
    : options_(std::move(options)),
      callbacks_(std::move(callbacks)),
      input_(open_input(options_.input_file)),
      recording_(open_recording(options_)),
      capture_(options_.sound_device.empty() || !options_.input_file.empty()
                   ? nullptr
                   : create_capture_worker(options_.sound_device)),
      playback_(options_.sound_device.empty() ? nullptr
                                              : create_playback_worker(options_.sound_device)),
      pcm_voice_(
          {.cancels_echo = options_.cancels_echo && capture_, .echo_delay = options_.echo_delay},
          callbacks_.send_frame),
      frame_timer_(loop_, [this](TimePoint now) { process_frame(now); }),
      thread_(loop_) {}

void VoiceEngine::start_call(CallId call_id) {
  pcm_voice_.start_call(call_id);
  loop_.post([this, call_id] { open_call(call_id); });
}

void VoiceEngine::stop_call(CallId call_id) {
  pcm_voice_.stop_call(call_id);
  loop_.post([this, call_id] {
    if (call_ && call_->id == call_id) {
      call_.reset();
      for (DeviceWorker* worker : {capture_.get(), playback_.get()}) {
        if (worker != nullptr) {
          worker->close_device();
        }
      }
      frame_timer_.set_deadline(no_deadline);
    }
  });
}

void VoiceEngine::set_frame_size_max(CallId call_id, std::size_t size) {
  pcm_voice_.set_frame_size_max(call_id, size);
}

void VoiceEngine::receive_frame(CallId call_id, std::uint32_t sequence, Bytes frame) {
  pcm_voice_.receive_frame(call_id, sequence, std::move(frame));
}

void VoiceEngine::open_call(CallId call_id) {
  call_ = Call{.id = call_id};
  for (BackgroundFile* file : {input_.get(), recording_.get()}) {
    if (file != nullptr) {
      file->start_call();
    }
  }
  call_->next_frame_time = runtime::read_boot_clock();
  frame_timer_.set_deadline(call_->next_frame_time);
}

void VoiceEngine::process_frame(TimePoint now) {
  Call& call = *call_;
  const PcmFrame captured = input_ ? input_->read_frame() : exchange_frame(capture_.get(), {});
  pcm_voice_.write_captured_frame(call.id, captured);

  PcmFrame received{};
  pcm_voice_.read_playback_frame(call.id, received);
  exchange_frame(playback_.get(), received);
  if (recording_) {
    recording_->write_frame(received);
  }
  for (BackgroundFile* file : {input_.get(), recording_.get()}) {
    if (const auto warning = file != nullptr ? file->take_warning() : std::nullopt) {
      callbacks_.report_warning(*warning);
    }
  }
  call.next_frame_time =
      std::max(call.next_frame_time + audio_frame_interval, now - frame_backlog_max);
  frame_timer_.set_deadline(call.next_frame_time);
}

PcmFrame VoiceEngine::exchange_frame(DeviceWorker* worker, const PcmFrame& frame) const {
  if (worker == nullptr) {
    return {};
  }
  for (const std::string& message : worker->take_warnings()) {
    callbacks_.report_warning(message);
  }
  return worker->exchange_frame(frame);
}

}  // namespace cedarline::audio
