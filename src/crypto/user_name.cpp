#include "crypto/user_name.hpp"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "crypto/suite.hpp"
#include "wire/codec.hpp"

namespace cedarline::crypto {

Result<std::string> normalize_user_name(std::string_view name) {
  std::string normalized(name);
  absl::StripAsciiWhitespace(&normalized);
  absl::AsciiStrToLower(&normalized);
  if (normalized.empty()) {
    return make_error(ErrorCode::invalid_argument, "user is empty");
  }
  if (normalized.size() > user_name_size_max) {
    return make_error(
        ErrorCode::limit_exceeded,
        fmt::format("user has {} bytes; the limit is {}", normalized.size(), user_name_size_max));
  }
  const std::size_t invalid_index =
      normalized.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789._-");
  if (invalid_index != std::string::npos) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("user has an invalid character at byte {}; use a-z, 0-9, '.', '_' and '-'",
                    invalid_index + 1));
  }
  return normalized;
}

UserId derive_user_id(std::string_view normalized_name) {
  const Digest digest = get_sodium_suite().compute_hash(as_byte_view(normalized_name));
  return wire::Reader(digest).read<UserId>();
}

}  // namespace cedarline::crypto
