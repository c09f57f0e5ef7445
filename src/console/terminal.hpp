// Standard input, whether it is a terminal, a pipe or a file.
#pragma once

#include <optional>
#include <string>

#include "client/json_protocol.hpp"
#include "runtime/termination_signal.hpp"

namespace cedarline::console {

using client::line_size_max;

class LineReader {
 public:
  LineReader(int descriptor, const runtime::TerminationSignal& signal)
      : descriptor_(descriptor), signal_(signal) {}

  bool is_terminal() const;
  bool is_interrupted() const { return signal_.is_received(); }

  /// Returns the next line without its LF or CRLF, or nothing after the end of the input or a
  /// termination signal. A line above line_size_max is cut short, but stays above that limit.
  std::optional<std::string> read_line();

  /// Whether read_line will return without reading from the descriptor.
  bool has_buffered_line() const { return unread_.find('\n') != std::string_view::npos; }

  /// Returns the input that read_line has yet to return, as far as it can be read without waiting,
  /// and up to 64 KiB. The view is valid until the next read. Its offset is get_unread_offset.
  std::string_view peek_input();
  std::size_t get_unread_offset() const { return read_size_ - unread_.size(); }

  /// The offset in the input of the line that read_line last returned.
  std::size_t get_line_offset() const { return line_offset_; }
  /// Returns how many bytes have been written to the input, or SIZE_MAX if the writer may be
  /// waiting to write more.
  std::size_t get_written_size() const;

  /// Like read_line. On a terminal it shows `prompt` and does not echo. A line that `is_long` is
  /// read without the terminal's editing, which discards what exceeds 4,095 bytes.
  std::optional<std::string> read_secret(std::string_view prompt, bool is_long = false);

 private:
  bool fill_buffer();

  int descriptor_;
  const runtime::TerminationSignal& signal_;
  std::string buffer_;
  std::string_view unread_;
  std::size_t read_size_ = 0;
  std::size_t line_offset_ = 0;
  bool is_at_end_ = false;
};

}  // namespace cedarline::console
