// One line of the input of `cedarline import`: a JSON object.
#pragma once

#include <string_view>

#include "directory/core/account_import.hpp"

namespace cedarline::directory {

inline constexpr std::size_t account_line_size_max = std::size_t{1} << 20;

struct AccountLine {
  /// Without its lists, and without a verifier if the line has a password.
  ImportedAccount account;
  std::string password;
  /// Normalized user names.
  std::vector<std::string> contacts;
  std::vector<std::string> blocked;
};

/// Throws InputError, which never quotes a secret.
AccountLine parse_account_line(std::string_view text);

}  // namespace cedarline::directory
