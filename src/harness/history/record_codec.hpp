// A record as one line of JSON.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "harness/history/record.hpp"

namespace cedarline::harness {

/// The resolution of a history. A checker that is given records directly rounds them the same way.
constexpr Duration round_record_time(Duration time) {
  return std::chrono::floor<std::chrono::microseconds>(time);
}

/// Appends the line, with its line break.
/// With `previous_time`, the line has the difference from it instead of the time.
void append_record_line(const Record& record, std::string& output,
                        std::optional<Duration> previous_time = {});

class RecordParser {
 public:
  RecordParser();
  ~RecordParser();

  /// Throws InputError.
  /// `previous_time` is that of the preceding record of the file.
  Record parse_line(std::string_view line, Duration previous_time = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace cedarline::harness
