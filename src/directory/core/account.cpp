#include "directory/core/account.hpp"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "crypto/key_chain.hpp"
#include "crypto/user_name.hpp"
#include "directory/core/contact_table.hpp"
#include "directory/core/stored_message.hpp"
#include "protocol/directory/inbox.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

// Replicas compare digests of the bytes, and by default a map's order differs between processes.
std::string encode_attributes(const proto::AccountAttributes& attributes) {
  std::string tail;
  if (attributes.ByteSizeLong() > 0) {
    google::protobuf::io::StringOutputStream stream(&tail);
    google::protobuf::io::CodedOutputStream output(&stream);
    output.SetSerializationDeterministic(true);
    attributes.SerializeWithCachedSizes(&output);
  }
  return tail;
}

Account decode_account(ByteView value) {
  wire::Reader reader = open_versioned_value(value, "an account");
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
  if (reader.get_remaining_size() > 0) {
    account.password_salt = reader.read<std::uint64_t>();
  }
  if (reader.get_remaining_size() > 0) {
    account.presence_salt = reader.read<std::uint64_t>();
  }
  if (reader.get_remaining_size() > 0) {
    account.version_offset = reader.read<std::uint32_t>();
  }
  if (reader.get_remaining_size() > 0) {
    auto attributes = wire::parse_message<proto::AccountAttributes>(reader.read_remaining());
    check_stored_value(attributes.has_value(), "an account");
    account.attributes = std::move(*attributes);
  }
  check_stored_value(reader.is_complete(), "an account");
  return account;
}

}  // namespace

static_assert(user_name_size_max <= UINT8_MAX && display_name_size_max <= UINT8_MAX);
static_assert(std::max(contacts_max, blocked_users_max) < UINT16_MAX);

bool Account::blocks_strangers() const { return has_blocked(get_strangers_id()); }

void Account::advance_presence_key(std::uint32_t offset) {
  const std::uint32_t step = attributes.grant_key_version() == offset + presence_key_version
                                 ? attributes.grant_key_step()
                                 : 0;
  const bool is_chain_exhausted = step == crypto::key_chain_steps_max;
  presence_key_version += is_chain_exhausted ? 1 : 0;
  attributes.set_grant_key_version(offset + presence_key_version);
  attributes.set_grant_key_step(is_chain_exhausted ? 0 : step + 1);
}

void Account::void_token_logins() {
  if (attributes.has_tokens()) {
    for (proto::UsedToken& used : *attributes.mutable_tokens()->mutable_used_tokens()) {
      used.clear_login_verifier();
      used.clear_login_expiry_time();
    }
  }
}

Bytes encode_account(const Account& account) {
  wire::Writer header;
  header.write(format_version);
  for (const std::string* text : {&account.name, &account.display_name}) {
    header.write(static_cast<std::uint8_t>(text->size())).write_bytes(as_byte_view(*text));
  }
  header.write(account.password_verifier, account.creation_id, account.list_version,
               account.presence_key_version, static_cast<std::uint16_t>(account.contacts.size()),
               static_cast<std::uint16_t>(account.blocked.size()));
  const std::string tail = encode_attributes(account.attributes);
  Bytes value;
  value.reserve(header.size() + sizeof(account.password_salt) + sizeof(account.presence_salt) +
                sizeof(account.version_offset) + tail.size() +
                (account.contacts.size() + account.blocked.size()) * sizeof(UserId));
  append_elements(value, header.get_view());
  append_elements(value, account.contacts);
  append_elements(value, account.blocked);
  // Trailing fields with default values are omitted, so that each account has one encoding.
  if (account.version_offset != 0 || !tail.empty()) {
    append_values(value, account.password_salt, account.presence_salt, account.version_offset);
    append_elements(value, tail);
  } else if (account.presence_salt != 0) {
    append_values(value, account.password_salt, account.presence_salt);
  } else if (account.password_salt != 0) {
    append_values(value, account.password_salt);
  }
  return value;
}

AccountStore::AccountStore(KeyValueStore& store, std::size_t contact_table_size_max)
    : store_(store), contact_table_(std::make_unique<ContactTable>(contact_table_size_max)) {
  store.scan_prefix(
      std::array{to_underlying(KeyPrefix::deletion)}, [this](ByteView key, ByteView value) {
        const auto number = static_cast<std::uint32_t>(decode_number(value, "a deletion"));
        deletion_numbers_[UserId{get_key_number(key)}] = number;
        deletion_count_ = std::max(deletion_count_, number);
      });
}

AccountStore::~AccountStore() = default;

// A scan cannot be stopped, and keeps obsolete files on disk, so each covers 1/256 of the accounts.
bool AccountStore::load_contact_table(const std::stop_token& stop_token) const {
  const auto is_stopped = [&] { return stop_token.stop_requested() || contact_table_->is_full(); };
  for (unsigned high_byte = 0; high_byte <= UINT8_MAX && !is_stopped(); ++high_byte) {
    const ByteArray<2> prefix{to_underlying(KeyPrefix::account),
                              static_cast<std::uint8_t>(high_byte)};
    store_.scan_prefix(prefix, [&](ByteView key, ByteView value) {
      if (!is_stopped()) {
        contact_table_->load_account(UserId{get_key_number(key)}, decode_account(value));
      }
    });
  }
  return !is_stopped();
}

std::optional<Account> AccountStore::find_record(UserId user) const {
  const auto value = store_.get_value(encode_store_key(KeyPrefix::account, to_underlying(user)));
  if (!value) {
    return std::nullopt;
  }
  return decode_account(*value);
}

std::optional<Account> AccountStore::find_account(UserId user) const {
  auto account = find_record(user);
  if (account && account->attributes.is_deleted()) {
    account.reset();
  }
  return account;
}

std::optional<Account> AccountStore::find_account(std::string_view name) const {
  auto account = find_account(crypto::derive_user_id(name));
  if (account && account->name != name) {
    account.reset();
  }
  return account;
}

std::optional<AccountSummary> AccountStore::find_summary(std::string_view name,
                                                         UserId reader) const {
  const UserId user = crypto::derive_user_id(name);
  auto summary = contact_table_->find_summary(user, reader);
  if (const auto account = summary ? std::nullopt : find_account(user)) {
    summary = account->summarize_for(reader);
  }
  return summary && summary->name == name && !is_deleted(user) ? summary : std::nullopt;
}

std::optional<ListPage> AccountStore::find_page(UserId user, const ListRange& range) const {
  auto page = contact_table_->find_page(user, range);
  if (!page) {
    const auto account = find_account(user);
    if (!account) {
      return std::nullopt;
    }
    page = ListPage{.owner = account->summarize_for(user),
                    .contact_count = account->contacts.size(),
                    .blocked_count = account->blocked.size()};
    for (const UserId listed : range.select_elements<UserId>(account->contacts, account->blocked)) {
      page->entries.push_back({listed, contact_table_->find_summary(listed, user)});
    }
  }
  if (SummaryIndex* index = store_.get_summary_index()) {
    index->fill_summaries(user, page->entries);
  }
  for (auto& [listed, summary] : page->entries) {
    if (listed == get_strangers_id()) {
      summary = AccountSummary{.name = std::string(strangers_name)};
    } else if (const auto account = summary ? std::nullopt : find_record(listed)) {
      summary = account->summarize_for(user);
    }
  }
  return page;
}

bool AccountStore::has_blocked(UserId user, UserId other_user) const {
  if (const auto is_blocked = contact_table_->find_is_blocked(user, other_user)) {
    return *is_blocked;
  }
  const auto account = find_account(user);
  return account && account->has_blocked(other_user);
}

bool AccountStore::refuses_calls(UserId user, UserId caller) const {
  if (const auto blocks_strangers = contact_table_->find_is_blocked(user, get_strangers_id())) {
    return *blocks_strangers ? !grants_access(user, caller) : has_blocked(user, caller);
  }
  const Account account = find_account(user).value_or(Account());
  return account.blocks_strangers()
             ? !account.grants_access(caller) ||
                   is_contact_void(caller, account.attributes.checked_deletion_count())
             : account.has_blocked(caller);
}

bool AccountStore::grants_access(UserId user, UserId other_user) const {
  if (const auto summary = contact_table_->find_summary(user, other_user)) {
    return summary->grants_access && !is_contact_void(other_user, summary->checked_deletion_count);
  }
  const auto account = find_account(user);
  return account && account->grants_access(other_user) &&
         !is_contact_void(other_user, account->attributes.checked_deletion_count());
}

std::string AccountStore::find_name(UserId user) const {
  if (auto summary = contact_table_->find_summary(user, user)) {
    return std::move(summary->name);
  }
  return find_record(user).value_or(Account()).name;
}

std::string AccountStore::find_display_name(UserId user, UserId reader) const {
  if (auto display_name = contact_table_->find_display_name(user)) {
    return has_blocked(user, reader) ? "" : std::move(*display_name);
  }
  const auto account = find_account(user);
  return account && !account->has_blocked(reader) ? account->display_name : "";
}

void AccountStore::record_deletion(UserId user) {
  deletion_numbers_[user] = ++deletion_count_;
  put_number(store_, encode_store_key(KeyPrefix::deletion, to_underlying(user)), deletion_count_);
}

bool AccountStore::is_contact_void(UserId contact, std::uint32_t checked_deletion_count) const {
  if (checked_deletion_count >= deletion_count_) {
    return false;
  }
  const auto match = deletion_numbers_.find(contact);
  return match != deletion_numbers_.end() && match->second > checked_deletion_count;
}

bool AccountStore::has_void_contacts(UserId user) const {
  if (deletion_count_ == 0) {
    return false;
  }
  if (const auto has_match = contact_table_->find_has_contact(
          user, std::bind_front(&AccountStore::is_contact_void, this))) {
    return *has_match;
  }
  auto account = find_account(user).value_or(Account());
  const std::size_t contact_count = account.contacts.size();
  remove_void_contacts(account);
  return account.contacts.size() < contact_count;
}

void AccountStore::remove_void_contacts(Account& account) const {
  // It takes one byte of a page, which has no more room.
  constexpr std::uint32_t purge_count_modulus = 128;
  proto::AccountAttributes& attributes = account.attributes;
  if (std::erase_if(account.contacts, [&](UserId contact) {
        return is_contact_void(contact, attributes.checked_deletion_count());
      }) > 0) {
    ++account.list_version;
    ++account.presence_key_version;
    attributes.set_purge_count((attributes.purge_count() + 1) % purge_count_modulus);
  }
  attributes.set_checked_deletion_count(deletion_count_);
}

void AccountStore::put_account(UserId user, const Account& account) {
  contact_table_->put_account(user, account);
  store_.put_value(encode_store_key(KeyPrefix::account, to_underlying(user)),
                   encode_account(account));
}

}  // namespace cedarline::directory
