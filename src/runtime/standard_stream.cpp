#include "runtime/standard_stream.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <string>

namespace cedarline::runtime {

StandardStream::StandardStream(int descriptor) : descriptor_(descriptor) {
  if (isatty(descriptor) == 0) {
    return;
  }
  // A writable terminal may take only one byte without blocking. O_NONBLOCK needs a new
  // description, because the shell shares this one, and only the terminal's owner can open it.
  const std::string path = "/proc/self/fd/" + std::to_string(descriptor);
  if (const int reopened = open(path.c_str(), O_WRONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC);
      reopened >= 0) {
    descriptor_ = reopened;
  } else {
    write_size_max_ = 1;
  }
}

ssize_t StandardStream::write_prefix(std::string_view text) const {
  return write(descriptor_, text.data(), std::min(text.size(), write_size_max_));
}

}  // namespace cedarline::runtime
