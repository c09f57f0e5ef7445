// Standard output or error, which the process shares with its parent.
#pragma once

#include <sys/types.h>

#include <climits>
#include <string_view>

namespace cedarline::runtime {

class StandardStream {
 public:
  explicit StandardStream(int descriptor);

  int get_descriptor() const { return descriptor_; }

  /// Does not block if the descriptor is writable. Returns the result of write(2).
  ssize_t write_prefix(std::string_view text) const;

 private:
  int descriptor_;
  /// A writable pipe takes this much without blocking.
  std::size_t write_size_max_ = PIPE_BUF;
};

}  // namespace cedarline::runtime
