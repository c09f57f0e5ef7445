#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "directory/core/storage.hpp"
#include "directory/protocol/password.hpp"

namespace cedarline::directory {

inline constexpr std::uint32_t initial_list_version = 1;

/// One stored value, so that one read gives a contact's name and decides access to its presence.
struct Account {
  std::string name;
  std::string display_name;
  PasswordVerifier password_verifier{};
  /// Identifies the request that created the account, so that its retransmissions succeed too.
  std::uint64_t creation_id = 0;
  std::uint32_t list_version = initial_list_version;
  std::uint32_t presence_key_version = 1;
  std::vector<UserId> contacts;  ///< Sorted.
  std::vector<UserId> blocked;   ///< Sorted.

  bool has_contact(UserId user) const { return std::ranges::binary_search(contacts, user); }
  bool has_blocked(UserId user) const { return std::ranges::binary_search(blocked, user); }
};

Bytes encode_account(const Account& account);

class AccountStore {
 public:
  explicit AccountStore(KeyValueStore& store) : store_(store) {}

  std::optional<Account> find_account(UserId user) const;
  /// Returns nothing if another name has the same id.
  std::optional<Account> find_account(std::string_view name) const;
  /// For a user that has had a session: accounts are never deleted.
  Account get_account(UserId user) const;
  void put_account(UserId user, const Account& account);

 private:
  KeyValueStore& store_;
};

}  // namespace cedarline::directory
