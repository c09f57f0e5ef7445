// A server's standard error. A reader that stalls or exits must not stop the server.
#pragma once

#include <filesystem>
#include <string_view>
#include <thread>

#include "runtime/descriptor.hpp"

namespace cedarline::runtime {

/// Drops `text` if standard error stays full, and says so once it is read again. Thread-safe.
void write_log(std::string_view text);

/// Passes what child processes write to write_log. It must outlive them.
class LogPipe {
 public:
  LogPipe();

  /// For ProcessOptions::log_file.
  std::filesystem::path get_path() const;

 private:
  std::jthread reader_;
  /// Closing it ends reader_.
  Descriptor write_end_;
};

}  // namespace cedarline::runtime
