#include "peer/presence/contact_table.hpp"

#include <algorithm>

#include "crypto/user_name.hpp"
#include "migration/peer/state_records.hpp"
#include "protocol/directory/inbox.hpp"
#include "protocol/presence/varint.hpp"

namespace cedarline::presence {
namespace {

using Prefix = std::uint16_t;

constexpr std::uint8_t format_version = 5;
constexpr std::uint32_t unknown_blocked_count = UINT32_MAX;

Prefix compute_prefix(UserId user) { return static_cast<Prefix>(to_underlying(user) >> 48); }

Shared<ContactRow> encode_row(RecordPool* pool, const overlay::ContactEntry& contact) {
  const std::optional<overlay::PresenceKey>& key = contact.access.presence_key;
  wire::Writer writer;
  write_varint(writer, contact.access.list_version);
  write_varint(writer, key ? std::uint64_t{key->version} + 1 : 0);
  if (key) {
    writer.write(key->key);
  }
  const std::string_view name = std::string_view(contact.user_name).substr(0, user_name_size_max);
  return share_contact_row(pool, contact.access.user,
                           writer.write_bytes(as_byte_view(name)).get_view());
}

std::optional<overlay::ContactEntry> decode_row(ByteView row) {
  wire::Reader reader(row);
  overlay::ContactEntry contact;
  contact.access.list_version = static_cast<std::uint32_t>(read_varint(reader));
  const std::uint64_t key_field = read_varint(reader);
  if (key_field != 0) {
    contact.access.presence_key = {static_cast<std::uint32_t>(key_field - 1),
                                   reader.read<crypto::ShortKey>()};
  }
  contact.user_name = as_string_view(reader.read_remaining());
  contact.access.user = crypto::derive_user_id(contact.user_name);
  return reader.is_valid() ? std::optional(std::move(contact)) : std::nullopt;
}

}  // namespace

ContactTable::ContactTable(RecordPool* pool, const Header& header,
                           std::vector<overlay::ContactEntry> contacts, BlockList blocked_users)
    : header_(header), blocked_users_(std::move(blocked_users)) {
  if (blocked_users_) {
    std::ranges::sort(*blocked_users_);
  }
  std::ranges::sort(contacts, {}, [](const auto& contact) { return contact.access.user; });
  header_.contact_count = static_cast<std::uint32_t>(contacts.size());
  entries_.reserve(contacts.size());
  for (const overlay::ContactEntry& contact : contacts) {
    entries_.push_back({compute_prefix(contact.access.user), encode_row(pool, contact)});
    user_digest_ ^= compute_digest(contact.access.user);
  }
}

std::optional<ContactTable> ContactTable::parse_record(RecordPool* pool, ByteView record) {
  const auto converted = migration::convert_contact_table(record);
  wire::Reader reader(converted ? *converted : record);
  const auto version = reader.read<std::uint8_t>();
  const auto header = reader.read<Header>();
  const auto blocked_count = reader.read<std::uint32_t>();
  if (version != format_version || header.contact_count > contacts_max ||
      header.unconfirmed_change_count > record.size() ||
      (blocked_count > directory::block_list_size_max && blocked_count != unknown_blocked_count)) {
    return std::nullopt;
  }
  BlockList blocked_users;
  if (blocked_count != unknown_blocked_count) {
    std::ranges::generate(blocked_users.emplace(blocked_count),
                          [&] { return reader.read<UserId>(); });
  }
  std::vector<UnconfirmedChange> changes(header.unconfirmed_change_count);
  for (UnconfirmedChange& change : changes) {
    change = {reader.read<UserId>(), reader.read<CommandKind>()};
  }
  std::vector<overlay::ContactEntry> contacts;
  contacts.reserve(header.contact_count);
  while (contacts.size() < header.contact_count) {
    const auto prefix = reader.read<Prefix>();
    auto contact = decode_row(reader.read_bytes(reader.read<std::uint8_t>()));
    if (!contact || compute_prefix(contact->access.user) != prefix) {
      return std::nullopt;
    }
    contacts.push_back(std::move(*contact));
  }
  if (!reader.is_complete()) {
    return std::nullopt;
  }
  ContactTable table(pool, header, std::move(contacts), std::move(blocked_users));
  table.unconfirmed_changes_ = std::move(changes);
  return table;
}

Bytes ContactTable::encode_record() const {
  Bytes record;
  const auto append_fields = [&](const wire::Writer& writer) {
    record.insert(record.end(), writer.get_view().begin(), writer.get_view().end());
  };
  Header header = header_;
  header.unconfirmed_change_count = static_cast<std::uint32_t>(unconfirmed_changes_.size());
  append_fields(wire::Writer().write(
      format_version, header,
      blocked_users_ ? static_cast<std::uint32_t>(blocked_users_->size()) : unknown_blocked_count));
  for (const UserId user : blocked_users_.value_or(std::vector<UserId>())) {
    wire::Writer writer;
    append_fields(writer.write(user));
  }
  for (const auto& [user, kind] : unconfirmed_changes_) {
    wire::Writer writer;
    append_fields(writer.write(user, kind));
  }
  for (const auto& [prefix, row] : entries_) {
    wire::Writer writer;
    append_fields(writer.write(prefix, static_cast<std::uint8_t>(row->size())).write_bytes(*row));
  }
  return record;
}

std::optional<overlay::ContactEntry> ContactTable::find_contact(UserId user) const {
  for (const Entry& entry :
       std::ranges::equal_range(entries_, compute_prefix(user), {}, &Entry::prefix)) {
    if (auto contact = decode_row(*entry.row); contact->access.user == user) {
      return contact;
    }
  }
  return std::nullopt;
}

std::vector<UserId> ContactTable::list_users() const {
  for (const Entry& entry : entries_) {
    __builtin_prefetch(entry.row.get());
  }
  std::vector<UserId> users(entries_.size());
  std::ranges::transform(entries_, users.begin(),
                         [](const Entry& entry) { return decode_row(*entry.row)->access.user; });
  std::ranges::sort(users);
  return users;
}

ContactTable ContactTable::copy_with_contact(
    RecordPool* pool, const Header& header, UserId user,
    const std::optional<overlay::ContactEntry>& contact) const {
  const Prefix prefix = compute_prefix(user);
  ContactTable table(pool, header, {});
  table.blocked_users_ = blocked_users_;
  table.unconfirmed_changes_ = unconfirmed_changes_;
  std::vector<Entry>& entries = table.entries_;
  entries.reserve(entries_.size() + 1);
  std::ranges::copy_if(entries_, std::back_inserter(entries), [&](const Entry& entry) {
    return entry.prefix != prefix || decode_row(*entry.row)->access.user != user;
  });
  if (contact) {
    entries.insert(std::ranges::lower_bound(entries, prefix, {}, &Entry::prefix),
                   {prefix, encode_row(pool, *contact)});
  }
  const bool is_set_changed = contact.has_value() != find_contact(user).has_value();
  table.user_digest_ = user_digest_ ^ (is_set_changed ? compute_digest(user) : 0);
  table.header_.contact_count = static_cast<std::uint32_t>(entries.size());
  return table;
}

ContactTable ContactTable::copy_with_blocked_users(const Header& header,
                                                   BlockList blocked_users) const {
  ContactTable table = *this;
  table.header_ = header;
  table.blocked_users_ = std::move(blocked_users);
  return table;
}

ContactTable ContactTable::copy_with_unconfirmed_changes(
    std::span<const UnconfirmedChange> changes) const {
  ContactTable table = *this;
  table.unconfirmed_changes_.insert(table.unconfirmed_changes_.end(), changes.begin(),
                                    changes.end());
  return table;
}

}  // namespace cedarline::presence
