#pragma once

#include <algorithm>
#include <array>
#include <cerrno>
#include <string_view>
#include <system_error>

namespace cedarline::directory {

/// Whether `error_message` reports a failed device or file system, and not a condition such as a
/// full disk or a missing permission. RocksDB and etcdctl expose errno only as text. ext4 and XFS
/// report damaged metadata as EBADMSG and EUCLEAN.
inline bool is_media_error(std::string_view error_message) {
  return std::ranges::any_of(std::array{EIO, EBADMSG, EUCLEAN, EROFS}, [&](int error_number) {
    // Go writes the first letter in lower case.
    return error_message.find(std::generic_category().message(error_number).substr(1)) !=
           std::string_view::npos;
  });
}

}  // namespace cedarline::directory
