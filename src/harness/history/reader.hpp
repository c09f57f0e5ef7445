#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "harness/history/header.hpp"
#include "harness/history/record_codec.hpp"

namespace cedarline::harness {

/// Reads one history file. A truncated file ends at its last complete line; any other damage is an
/// InputError that names the file and line. Between calls it holds no file descriptor, and once a
/// short file is decoded no decompressor, so a merge can have tens of thousands of readers.
class HistoryReader {
 public:
  /// `parser` outlives the reader, and may be shared by the readers of one thread.
  HistoryReader(std::filesystem::path path, RecordParser& parser);
  HistoryReader(HistoryReader&& other) noexcept;
  ~HistoryReader();

  /// Absent if the writer was killed before it had written the header.
  const std::optional<HistoryHeader>& get_header() const { return header_; }

  /// Returns the next record as it is in the file, or nothing at the end.
  std::optional<Record> read_record();

 private:
  class LineReader;

  void decode_batch();

  std::filesystem::path path_;
  RecordParser& parser_;
  std::unique_ptr<LineReader> lines_;
  std::uint64_t line_count_ = 0;
  Duration previous_time_{};
  std::optional<HistoryHeader> header_;
  std::vector<Record> batch_;
  std::size_t batch_index_ = 0;
};

}  // namespace cedarline::harness
