// Encodes accounts for loading straight into a KeyValueStore. Every function is thread-safe.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "protocol/directory/password.hpp"

namespace cedarline::directory {

struct ImportedAccount {
  std::string name;
  PasswordVerifier password_verifier{};
  std::uint64_t password_salt = 0;
  std::string display_name;
  /// From crypto::derive_user_id, in any order. An id without an account is never listed.
  std::vector<UserId> contacts;
  std::vector<UserId> blocked;
};

struct KeyValuePair {
  Bytes key;
  Bytes value;
};

/// An account is exactly one pair, and keys sort as user ids do. Throws InputError for an invalid
/// name or an exceeded limit.
KeyValuePair encode_imported_account(const ImportedAccount& account);

/// Returns the user whose account is stored under `key`, or nothing for any other key.
std::optional<UserId> parse_account_key(ByteView key);

}  // namespace cedarline::directory
