#pragma once

#include <algorithm>
#include <cerrno>
#include <initializer_list>
#include <string_view>
#include <system_error>

namespace cedarline::directory {

/// RocksDB and etcdctl expose errno only as text.
inline bool mentions_error(std::string_view error_message,
                           std::initializer_list<int> error_numbers) {
  return std::ranges::any_of(error_numbers, [&](int error_number) {
    // Go writes the first letter in lower case.
    return error_message.find(std::generic_category().message(error_number).substr(1)) !=
           std::string_view::npos;
  });
}

/// Whether `error_message` reports a failed device or file system, and not a condition such as a
/// full disk or a missing permission. ext4 and XFS report damaged metadata as EBADMSG and EUCLEAN.
inline bool is_media_error(std::string_view error_message) {
  return mentions_error(error_message, {EIO, EBADMSG, EUCLEAN, EROFS});
}

}  // namespace cedarline::directory
