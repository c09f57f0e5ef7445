// The part of ContactBook that reads and writes StateKey::contacts.
#include "crypto/user_name.hpp"
#include "peer/presence/contact_book.hpp"
#include "peer/presence/state.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::presence {
namespace {

constexpr std::uint32_t cache_format_version = 1;

template <typename Message>
std::optional<overlay::PresenceKey> read_key(const Message& message) {
  const auto key = wire::parse_fixed_field<crypto::ShortKey>(message.key());
  return key ? std::optional(overlay::PresenceKey{message.key_version(), *key}) : std::nullopt;
}

template <typename Message>
void write_key(Message& message, const overlay::PresenceKey& key) {
  message.set_key_version(key.version);
  message.set_key(key.key.data(), key.key.size());
}

}  // namespace

void ContactBook::load_cache(TimePoint now) {
  const auto record = context_.state_store.load_record(overlay::StateKey::contacts);
  const auto stored = record ? wire::parse_message<pb::StoredContacts>(*record) : std::nullopt;
  if (!stored || stored->format_version() != cache_format_version ||
      UserId{stored->owner()} != owner_ || !read_key(*stored)) {
    return;
  }
  overlay::ContactList list{stored->list_version(), *read_key(*stored)};
  for (const pb::StoredContact& contact : stored->contacts()) {
    list.contacts.push_back(
        {contact.user_name(),
         {crypto::derive_user_id(contact.user_name()), contact.list_version(), read_key(contact)}});
  }
  replace_list(now, std::move(list));
  change_tags_ = wire::parse_fixed_field<ChangeTags>(stored->change_tags()).value_or(ChangeTags{});
}

void ContactBook::store_cache() const {
  pb::StoredContacts stored;
  stored.set_format_version(cache_format_version);
  stored.set_owner(to_underlying(owner_));
  stored.set_list_version(list_version_);
  stored.set_change_tags(change_tags_.data(), change_tags_.size());
  write_key(stored, own_key_);
  for (const Contact& contact : contacts_) {
    pb::StoredContact& entry = *stored.add_contacts();
    entry.set_user_name(contact.user_name);
    entry.set_list_version(contact.access.list_version);
    if (contact.access.presence_key) {
      write_key(entry, *contact.access.presence_key);
    }
  }
  // A failure costs one read of the list at the next start.
  context_.state_store.store_record(overlay::StateKey::contacts, wire::serialize_message(stored));
}

}  // namespace cedarline::presence
