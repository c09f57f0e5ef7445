#pragma once

#include <optional>
#include <string>

#include "audio/file_worker.hpp"
#include "audio/pcm.hpp"

namespace cedarline::audio {

/// The input file or the recording of a VoiceEngine. If it hangs, only its own audio is lost.
class BackgroundFile {
 public:
  using Opener = std::function<std::unique_ptr<Source>()>;

  /// It causes a warning if the file is this many frames behind.
  static constexpr std::size_t late_frame_count_min = 50;

  /// `description` names the file in warnings. Each call reads what `open_source` returns.
  BackgroundFile(std::string description, Opener open_source);
  /// All calls write to `sink`.
  BackgroundFile(std::string description, std::unique_ptr<Sink> sink);
  BackgroundFile(const BackgroundFile&) = delete;
  BackgroundFile& operator=(const BackgroundFile&) = delete;
  ~BackgroundFile();

  /// An error ends the file's use until the next start_call.
  void start_call();
  /// Returns silence while the file is late.
  PcmFrame read_frame();
  /// Drops `frame` if FileWorker::open_operation_count_max are unwritten.
  void write_frame(const PcmFrame& frame);
  /// Returns the call's error once, and once that the file is late.
  std::optional<std::string> take_warning();

 private:
  struct File;
  struct CallState;

  void request_frames();

  const std::string description_;
  std::shared_ptr<File> file_;
  std::shared_ptr<CallState> call_;
  std::size_t requested_frame_count_ = 0;
  std::size_t late_frame_count_ = 0;
  bool has_reported_delay_ = false;
  FileWorker worker_;
};

}  // namespace cedarline::audio
