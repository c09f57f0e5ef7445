#include "console/terminal.hpp"

#include <poll.h>
#include <sys/ioctl.h>
#include <termios.h>

#include <cstdint>

#include "console/output.hpp"

namespace cedarline::console {
namespace {

constexpr std::size_t buffer_size = std::size_t{64} << 10;

/// Returns nothing for the key that ends the input.
std::optional<std::string> apply_editing_keys(std::string_view line, const termios& settings) {
  std::string edited;
  for (const char character : line) {
    const auto key = static_cast<cc_t>(character);
    if (key == settings.c_cc[VEOF]) {
      return std::nullopt;
    }
    if (key == settings.c_cc[VKILL] || key == settings.c_cc[VWERASE]) {
      edited.clear();
    } else if (key != settings.c_cc[VERASE]) {
      edited += character;
    } else if (!edited.empty()) {
      edited.pop_back();
    }
  }
  return edited;
}

}  // namespace

bool LineReader::is_terminal() const { return isatty(descriptor_) != 0; }

std::size_t LineReader::get_written_size() const {
  // Half of what FIONREAD reports at most for a terminal, or for a pipe.
  const std::size_t backlog_max = is_terminal() ? 2U << 10 : 32U << 10;
  unsigned queued_size = 0;
  ioctl(descriptor_, FIONREAD, &queued_size);
  return unread_.size() + queued_size > backlog_max ? SIZE_MAX : read_size_ + queued_size;
}

std::optional<std::string> LineReader::read_line() {
  line_offset_ = get_unread_offset();
  std::string line;
  bool has_line_end = false;
  while (!has_line_end && (!unread_.empty() || fill_buffer())) {
    const std::string_view part = unread_.substr(0, unread_.find('\n'));
    has_line_end = part.size() < unread_.size();
    // One byte more for the CR of a CRLF.
    if (line.size() <= line_size_max + 1) {
      line += part;
    }
    unread_.remove_prefix(part.size() + (has_line_end ? 1 : 0));
  }
  if (!has_line_end && (line.empty() || signal_.is_received())) {
    return std::nullopt;
  }
  if (line.ends_with('\r')) {
    line.pop_back();
  }
  return line;
}

std::string_view LineReader::peek_input() {
  pollfd entry{.fd = descriptor_, .events = POLLIN};
  while (!is_at_end_ && unread_.size() < buffer_size && poll(&entry, 1, 0) == 1) {
    const std::size_t kept_size = unread_.size();
    buffer_ = std::string(unread_);
    buffer_.resize(buffer_size);
    const ssize_t size = read(descriptor_, &buffer_[kept_size], buffer_size - kept_size);
    unread_ = std::string_view(buffer_).substr(0, kept_size + std::max<ssize_t>(size, 0));
    if (size <= 0) {
      is_at_end_ = size == 0;
      break;
    }
    read_size_ += size;
  }
  return unread_;
}

bool LineReader::fill_buffer() {
  buffer_.resize(buffer_size);
  while (!is_at_end_) {
    // What was written before the signal is still read, up to the capacity of a pipe.
    const bool is_readable = signal_.wait_until_readable(descriptor_);
    is_at_end_ = signal_.is_received();
    const ssize_t size = is_readable ? read(descriptor_, buffer_.data(), buffer_.size()) : 0;
    if (size > 0) {
      unread_ = std::string_view(buffer_).substr(0, size);
      read_size_ += size;
      return true;
    }
    is_at_end_ = is_at_end_ || size == 0 || (errno != EINTR && errno != EAGAIN);
  }
  return false;
}

std::optional<std::string> LineReader::read_secret(std::string_view prompt, bool is_long) {
  termios original{};
  if (tcgetattr(descriptor_, &original) != 0) {
    return read_line();
  }
  termios hidden = original;
  hidden.c_lflag &= ~ECHO;
  // After a suspend the shell would turn echo back on, and a quit would leave it off.
  hidden.c_cc[VSUSP] = _POSIX_VDISABLE;
  hidden.c_cc[VQUIT] = _POSIX_VDISABLE;
  if (is_long) {
    hidden.c_lflag &= ~ICANON;
    hidden.c_cc[VMIN] = 1;
    hidden.c_cc[VTIME] = 0;
  }
  tcsetattr(descriptor_, TCSANOW, &hidden);
  print_to_standard_error(prompt);
  std::optional<std::string> secret = read_line();
  tcsetattr(descriptor_, TCSANOW, &original);
  print_to_standard_error("\n");
  return secret && is_long ? apply_editing_keys(*secret, original) : secret;
}

}  // namespace cedarline::console
