#include "directory/core/account.hpp"

#include "crypto/user_name.hpp"
#include "directory/core/store_format.hpp"

namespace cedarline::directory {

static_assert(user_name_size_max <= UINT8_MAX && display_name_size_max <= UINT8_MAX);
static_assert(std::max(contacts_max, blocked_users_max) <= UINT16_MAX);

Bytes encode_account(const Account& account) {
  wire::Writer header;
  header.write(format_version);
  for (const std::string* text : {&account.name, &account.display_name}) {
    header.write(static_cast<std::uint8_t>(text->size())).write_bytes(as_byte_view(*text));
  }
  header.write(account.password_verifier, account.creation_id, account.list_version,
               account.presence_key_version, static_cast<std::uint16_t>(account.contacts.size()),
               static_cast<std::uint16_t>(account.blocked.size()));
  Bytes value;
  value.reserve(header.size() +
                (account.contacts.size() + account.blocked.size()) * sizeof(UserId));
  append_elements(value, header.get_view());
  append_elements(value, account.contacts);
  append_elements(value, account.blocked);
  return value;
}

std::optional<Account> AccountStore::find_account(UserId user) const {
  const auto value = store_.get_value(encode_store_key(KeyPrefix::account, to_underlying(user)));
  if (!value) {
    return std::nullopt;
  }
  wire::Reader reader = open_versioned_value(*value, "an account");
  Account account;
  for (std::string* text : {&account.name, &account.display_name}) {
    *text = as_string_view(reader.read_bytes(reader.read<std::uint8_t>()));
  }
  account.password_verifier = reader.read<PasswordVerifier>();
  account.creation_id = reader.read<std::uint64_t>();
  account.list_version = reader.read<std::uint32_t>();
  account.presence_key_version = reader.read<std::uint32_t>();
  const auto contact_count = reader.read<std::uint16_t>();
  const auto blocked_count = reader.read<std::uint16_t>();
  account.contacts = read_elements<UserId>(reader, contact_count);
  account.blocked = read_elements<UserId>(reader, blocked_count);
  check_stored_value(reader.is_complete(), "an account");
  return account;
}

std::optional<Account> AccountStore::find_account(std::string_view name) const {
  auto account = find_account(crypto::derive_user_id(name));
  if (account && account->name != name) {
    account.reset();
  }
  return account;
}

Account AccountStore::get_account(UserId user) const {
  auto account = find_account(user);
  CEDARLINE_CHECK(account.has_value());
  return std::move(*account);
}

void AccountStore::put_account(UserId user, const Account& account) {
  store_.put_value(encode_store_key(KeyPrefix::account, to_underlying(user)),
                   encode_account(account));
}

}  // namespace cedarline::directory
