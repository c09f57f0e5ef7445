#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "harness/history/header.hpp"
#include "harness/history/record.hpp"

namespace cedarline::harness {

enum class TimeEncoding : std::uint8_t {
  absolute,
  delta,  ///< Compresses 9% better, but a line alone no longer shows its time.
};

/// Writes a history, or one process's part of it. Equal input gives equal bytes. Throws InputError
/// if the file cannot be written.
class HistoryWriter final : public RecordSink {
 public:
  /// `compression_level` is zstd's. The default needs little memory, for a part of each of
  /// thousands of processes.
  HistoryWriter(const std::filesystem::path& path, const HistoryHeader& header,
                int compression_level = 1, TimeEncoding time_encoding = TimeEncoding::absolute);
  ~HistoryWriter() override;

  void add_record(const Record& record) override;

  /// Hands all records to the kernel, so that they survive SIGKILL. Cheap when none is new.
  void flush_records();

  /// Ends the file. Without this call it reads as truncated after the last flush.
  void close_file();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace cedarline::harness
