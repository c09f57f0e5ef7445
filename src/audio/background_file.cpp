#include "audio/background_file.hpp"

#include <deque>
#include <mutex>
#include <stdexcept>
#include <utility>

namespace cedarline::audio {
namespace {

constexpr std::size_t read_ahead_frame_count = 25;

}  // namespace

/// Only the worker's thread uses it.
struct BackgroundFile::File {
  Opener open_source;
  std::unique_ptr<Source> source;
  std::unique_ptr<Sink> sink;
};

struct BackgroundFile::CallState {
  void run_unless_failed(const std::function<void()>& action) {
    try {
      if (!has_failed) {
        action();
      }
    } catch (const std::runtime_error& failure) {
      const std::lock_guard lock(mutex);
      has_failed = true;
      error = failure.what();
    }
  }

  /// Only the worker's thread uses it.
  bool is_source_open = false;
  std::mutex mutex;
  /// Only that thread changes it.
  bool has_failed = false;
  std::optional<std::string> error;
  std::deque<PcmFrame> frames;
};

BackgroundFile::BackgroundFile(std::string description, Opener open_source)
    : description_(std::move(description)), file_(std::make_shared<File>()) {
  file_->open_source = std::move(open_source);
}

BackgroundFile::BackgroundFile(std::string description, std::unique_ptr<Sink> sink)
    : description_(std::move(description)), file_(std::make_shared<File>()) {
  file_->sink = std::move(sink);
}

// Closing the file can block too.
BackgroundFile::~BackgroundFile() {
  worker_.post_operation([file = std::move(file_)] {}, /*is_final=*/true);
}

void BackgroundFile::start_call() {
  call_ = std::make_shared<CallState>();
  requested_frame_count_ = 0;
  late_frame_count_ = 0;
  has_reported_delay_ = false;
}

void BackgroundFile::request_frames() {
  for (; requested_frame_count_ < read_ahead_frame_count &&
         worker_.count_open_operations() < FileWorker::open_operation_count_max;
       ++requested_frame_count_) {
    worker_.post_operation([file = file_, call = call_] {
      call->run_unless_failed([&] {
        if (!std::exchange(call->is_source_open, true)) {
          file->source = file->open_source();
        }
        const PcmFrame frame = file->source->read_frame();
        const std::lock_guard lock(call->mutex);
        call->frames.push_back(frame);
      });
    });
  }
}

PcmFrame BackgroundFile::read_frame() {
  request_frames();
  const std::lock_guard lock(call_->mutex);
  if (call_->frames.empty()) {
    late_frame_count_ += call_->has_failed ? 0 : 1;
    return {};
  }
  const PcmFrame frame = call_->frames.front();
  call_->frames.pop_front();
  --requested_frame_count_;
  return frame;
}

void BackgroundFile::write_frame(const PcmFrame& frame) {
  late_frame_count_ = worker_.count_open_operations();
  worker_.post_operation([file = file_, call = call_, frame] {
    call->run_unless_failed([&] { file->sink->write_frame(frame); });
  });
}

std::optional<std::string> BackgroundFile::take_warning() {
  if (late_frame_count_ >= late_frame_count_min && !std::exchange(has_reported_delay_, true)) {
    return description_ + " is a second behind the call, which continues without waiting for it";
  }
  const std::lock_guard lock(call_->mutex);
  return std::exchange(call_->error, std::nullopt);
}

}  // namespace cedarline::audio
