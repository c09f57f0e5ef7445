#include "directory/core/account_import.hpp"

#include "crypto/user_name.hpp"
#include "directory/core/account.hpp"
#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

std::vector<UserId> normalize_list(std::vector<UserId> users, UserId owner) {
  std::ranges::sort(users);
  users.erase(std::unique(users.begin(), users.end()), users.end());
  std::erase(users, owner);
  return users;
}

void check_limit(const Account& account, std::string_view field, std::size_t size,
                 std::size_t limit) {
  if (size > limit) {
    throw InputError(fmt::format("{} of account {} has size {}; the limit is {}", field,
                                 account.name, size, limit));
  }
}

}  // namespace

KeyValuePair encode_imported_account(const ImportedAccount& account) {
  auto name = crypto::normalize_user_name(account.name);
  if (!name) {
    throw InputError(name.error().message);
  }
  const UserId user = crypto::derive_user_id(*name);
  const Account stored{.name = std::move(*name),
                       .display_name = account.display_name,
                       .password_verifier = account.password_verifier,
                       .password_salt = account.password_salt,
                       .contacts = normalize_list(account.contacts, user),
                       .blocked = normalize_list(account.blocked, user)};
  check_limit(stored, "display_name", stored.display_name.size(), display_name_size_max);
  check_limit(stored, "contacts", stored.contacts.size(), contacts_max);
  check_limit(stored, "blocked", stored.blocked.size(), blocked_users_max);
  return {to_bytes(encode_store_key(KeyPrefix::account, to_underlying(user))),
          encode_account(stored)};
}

std::optional<UserId> parse_account_key(ByteView key) {
  if (key.size() != sizeof(StoreKey) || key[0] != to_underlying(KeyPrefix::account)) {
    return std::nullopt;
  }
  return UserId{get_key_number(key)};
}

}  // namespace cedarline::directory
