#include "peer/presence/contact_book.hpp"

#include <algorithm>
#include <utility>

#include "crypto/user_name.hpp"
#include "protocol/presence/constants.hpp"

namespace cedarline::presence {
namespace {

// A list change makes its owner's watchers read their access at a random time up to these delays,
// which grow with the number of watchers concerned.
/// The user whom the change names, and one in 255 others.
constexpr Duration tagged_read_delay_max = 200ms;
/// The mutual contacts, at most contacts_max.
constexpr Duration key_read_delay_max = 2s;
/// Every watcher, of which a user may have 100,000.
constexpr Duration untagged_read_delay_max = 4s;

}  // namespace

TimePoint ContactBook::get_access_read_time(UserId user) const {
  const auto entry = access_read_times_->find(user);
  return entry != access_read_times_->end() ? entry->second : no_deadline;
}

void ContactBook::set_access_read_time(UserId user, TimePoint time) {
  if (time != no_deadline) {
    access_read_times_.get_mutable()[user] = time;
  } else if (access_read_times_.is_allocated()) {
    access_read_times_.get_mutable().erase(user);
    access_read_times_.reset_if_empty();
  }
}

void ContactBook::reset_contacts(TimePoint now, UserId owner) {
  for (Observation& observation : observations_) {
    show_presence(now, get_contacts().find_contact(observation.get_user())->user_name, observation,
                  Presence::offline);
  }
  observations_ = std::vector<Observation>();
  access_read_times_.reset();
  contacts_ = {};
  owner_ = owner;
  timeout_ = no_deadline;
}

void ContactBook::load_cache() { contacts_ = load_table(owner_); }

std::shared_ptr<const ContactTable> ContactBook::load_table(UserId owner) const {
  if (has_list() && owner == owner_) {
    return contacts_;
  }
  const auto record = context_.state_store.load_record(overlay::StateKey::contacts);
  auto stored = record ? ContactTable::parse_record(context_.record_pool, *record) : std::nullopt;
  return stored && stored->get_header().owner == owner
             ? std::make_shared<const ContactTable>(std::move(*stored))
             : nullptr;
}

std::optional<std::vector<overlay::ContactEntry>> ContactBook::list_cached_contacts(
    UserId owner) const {
  const auto table = load_table(owner);
  if (!table) {
    return std::nullopt;
  }
  std::vector<overlay::ContactEntry> contacts;
  for (const UserId user : table->list_users()) {
    contacts.push_back(*table->find_contact(user));
  }
  return contacts;
}

const ContactTable& ContactBook::get_contacts() const {
  static const ContactTable empty_table(nullptr, {}, {});
  return has_list() ? *contacts_ : empty_table;
}

void ContactBook::update_contact(const ContactTable::Header& header, UserId user,
                                 const std::optional<overlay::ContactEntry>& contact) {
  contacts_ = std::make_shared<const ContactTable>(
      get_contacts().copy_with_contact(context_.record_pool, header, user, contact));
}

void ContactBook::store_cache() const {
  if (has_list()) {
    // A failure costs one read of the list at the next start.
    context_.state_store.store_shared_record(overlay::StateKey::contacts, contacts_);
  }
}

void ContactBook::replace_list(TimePoint now, overlay::ContactList list) {
  if (list.list_version < get_list_version()) {
    return;
  }
  for (overlay::ContactEntry& contact : list.contacts) {
    const auto old_contact = get_contacts().find_contact(contact.access.user);
    if (old_contact && old_contact->access.list_version > contact.access.list_version) {
      contact.access = old_contact->access;
    }
  }
  const auto old_contacts = std::exchange(
      contacts_, std::make_shared<const ContactTable>(
                     context_.record_pool, advance_header(list.list_version, list.own_presence_key),
                     std::move(list.contacts)));
  for (Observation& observation : observations_) {
    if (auto contact = get_contacts().find_contact(observation.get_user())) {
      evaluate_contact(now, std::move(*contact), observation);
    } else {
      show_presence(now, old_contacts->find_contact(observation.get_user())->user_name, observation,
                    Presence::offline);
      set_access_read_time(observation.get_user(), no_deadline);
    }
  }
  std::erase_if(observations_, [this](const Observation& observation) {
    return !get_contacts().find_contact(observation.get_user());
  });
}

void ContactBook::apply_change(TimePoint now, CommandKind kind, const std::string& user_name,
                               const overlay::ListChangeResult& result) {
  const UserId user = crypto::derive_user_id(user_name);
  ContactTable::Header header = advance_header(result.list_version, result.own_presence_key);
  header.change_tags[0] = compute_change_tag(owner_, result.list_version, user);
  std::optional<overlay::ContactEntry> contact = get_contacts().find_contact(user);
  if (kind == CommandKind::add_contact && !contact) {
    contact = {user_name, result.access};
  } else if (kind == CommandKind::remove_contact) {
    contact.reset();
    if (Observation* observation = find_observation(user)) {
      show_presence(now, user_name, *observation, Presence::offline);
      set_access_read_time(user, no_deadline);
      observations_.erase(observations_.begin() + (observation - observations_.data()));
    }
  }
  update_contact(header, user, contact);
}

ContactTable::Header ContactBook::advance_header(std::uint32_t list_version,
                                                 const overlay::PresenceKey& own_key) const {
  ChangeTags tags = get_change_tags();
  const auto shift = std::min<std::ptrdiff_t>(list_version - get_list_version(), sizeof(tags));
  std::shift_right(tags.begin(), tags.end(), shift);
  std::fill_n(tags.begin(), shift, 0);
  return {owner_, list_version, tags, own_key};
}

std::optional<Version> ContactBook::get_held_version(UserId user) const {
  if (const Observation* observation = find_observation(user)) {
    return observation->get_version();
  }
  return get_contacts().find_contact(user) ? std::optional(Version{}) : std::nullopt;
}

Digest ContactBook::compute_subscription_digest() const {
  Digest digest = get_contacts().get_user_digest();
  for (const Observation& observation : observations_) {
    digest ^=
        compute_digest(observation.get_user(), observation.get_version(), Granularity::content);
  }
  return digest;
}

bool ContactBook::handle_update(TimePoint now, const Update& update) {
  using enum Granularity;
  std::optional<overlay::ContactEntry> contact = get_contacts().find_contact(update.user);
  Observation* observation = find_observation(update.user);
  const Version& version = update.record.version;
  const Version held = observation != nullptr ? observation->get_version() : Version{};
  // The server decides whether a contact is attached, but cannot show an older presence.
  const bool is_obsolete =
      version.is_live() ? version < held.round_down(content) : observation == nullptr;
  if (!contact || is_obsolete) {
    return true;
  }
  if (observation != nullptr &&
      (!version.is_live() || version.round_down(content) == held.round_down(content))) {
    observation->is_detached = !version.is_live();
  } else if (!is_applicable(update, held, content)) {
    return false;
  } else if (observation = accept_record(update, observation); observation == nullptr) {
    ++context_.drops.unauthenticated;
    return true;
  }
  evaluate_contact(now, std::move(*contact), *observation);
  return true;
}

ContactBook::Observation* ContactBook::accept_record(Update update, Observation* held) {
  const Record& record = update.record;
  const bool is_new_epoch = held == nullptr || held->record->version.epoch != record.version.epoch;
  const crypto::PublicKey key =
      is_new_epoch ? record.ticket.claims.signing_key : held->record->signing_key;
  update.kind = is_new_epoch ? UpdateKind::complete : UpdateKind::body;
  if (!verify_update(context_, update, key)) {
    return nullptr;
  }
  Observation& observation = held != nullptr ? *held : insert_observation(update.user);
  const Version signed_version{record.version.epoch, 2 * record.version.get_sequence()};
  observation.record = share_record(
      context_.record_pool,
      VerifiedRecord{update.user, signed_version, record.body, key, record.body.leases});
  observation.is_detached = record.version.is_detached();
  return &observation;
}

std::vector<UserId> ContactBook::handle_timeout(TimePoint now) {
  timeout_ = no_deadline;
  std::vector<UserId> due_users;
  // A copy, because evaluate_contact erases timers.
  for (const auto& [user, time] :
       std::vector(access_read_times_->begin(), access_read_times_->end())) {
    evaluate_contact(now, *get_contacts().find_contact(user), *find_observation(user));
    if (get_access_read_time(user) <= now) {
      due_users.push_back(user);
    }
  }
  std::ranges::sort(due_users, {},
                    [this](UserId user) { return std::pair(get_access_read_time(user), user); });
  return due_users;
}

std::uint32_t ContactBook::postpone_access_read(UserId user, TimePoint read_time) {
  set_access_read_time(user, read_time);
  timeout_ = std::min(timeout_, read_time);
  return find_observation(user)->record->content.list_version;
}

void ContactBook::apply_access(TimePoint now, const overlay::ContactAccess& access) {
  std::optional<overlay::ContactEntry> contact = get_contacts().find_contact(access.user);
  if (!contact || access.list_version < contact->access.list_version) {
    return;
  }
  contact->access = access;
  update_contact(get_contacts().get_header(), access.user, contact);
  if (Observation* observation = find_observation(access.user)) {
    evaluate_contact(now, std::move(*contact), *observation);
  }
}

void ContactBook::evaluate_contact(TimePoint now, overlay::ContactEntry contact,
                                   Observation& observation) {
  const Version version = observation.get_version();
  const RecordContent& content = observation.record->content;
  const std::optional<overlay::PresenceKey>& key = contact.access.presence_key;
  TimePoint read_time = get_access_read_time(observation.get_user());
  const bool is_offline = version.is_detached();
  const std::optional<Duration> read_delay_max = get_access_read_delay(contact.access, content);
  // The change tags cover only the last few versions of a list.
  if (!read_delay_max && !key && content.list_version > contact.access.list_version) {
    contact.access.list_version = content.list_version;
    update_contact(get_contacts().get_header(), observation.get_user(), contact);
  }
  if (!read_delay_max || is_offline) {
    read_time = no_deadline;
  } else if (read_time == no_deadline) {
    read_time = now + context_.random.draw_duration(1ms, *read_delay_max);
  }
  set_access_read_time(observation.get_user(), read_time);
  timeout_ = read_time > now ? std::min(timeout_, read_time) : timeout_;
  // While the key versions differ, the new key or the new record is on its way.
  if (is_offline || !key) {
    show_presence(now, contact.user_name, observation, Presence::offline);
  } else if (key->version == content.key_version) {
    show_presence(now, contact.user_name, observation,
                  decrypt_presence(context_.suite, *key, version, content));
  }
}

std::optional<Duration> ContactBook::get_access_read_delay(const overlay::ContactAccess& access,
                                                           const RecordContent& body) const {
  if (body.list_version <= access.list_version) {
    return std::nullopt;
  }
  if (access.presence_key) {
    return body.key_version > access.presence_key->version ? std::optional(key_read_delay_max)
                                                           : std::nullopt;
  }
  const std::uint32_t change_count = body.list_version - access.list_version;
  bool has_untagged_change = change_count > body.change_tags.size();
  for (std::uint32_t age = 0; age < change_count && age < body.change_tags.size(); ++age) {
    if (body.change_tags[age] == compute_change_tag(access.user, body.list_version - age, owner_)) {
      return tagged_read_delay_max;
    }
    has_untagged_change |= body.change_tags[age] == 0;
  }
  return has_untagged_change ? std::optional(untagged_read_delay_max) : std::nullopt;
}

void ContactBook::show_presence(TimePoint now, const std::string& user_name,
                                Observation& observation, Presence presence) {
  if (observation.shown_presence != presence) {
    observation.shown_presence = presence;
    context_.emit_event(
        now, {.kind = EventKind::presence_changed, .user = user_name, .presence = presence});
  }
}

overlay::AddressList ContactBook::get_attachments(UserId user) const {
  overlay::AddressList attachments;
  if (const Observation* observation = find_observation(user);
      observation != nullptr && !observation->is_detached) {
    for (const Lease lease : observation->record->leases) {
      if (lease != Lease{}) {
        attachments.push_back(get_address(lease));
      }
    }
  }
  return attachments;
}

Presence ContactBook::get_shown_presence(UserId user) const {
  const Observation* observation = find_observation(user);
  return observation != nullptr ? observation->shown_presence : Presence::offline;
}

std::vector<ContactBook::Observation>::const_iterator ContactBook::find_lower_bound(
    UserId user) const {
  const std::uint16_t prefix = compute_prefix(user);
  return std::ranges::partition_point(observations_, [&](const Observation& observation) {
    return observation.prefix != prefix ? observation.prefix < prefix
                                        : observation.get_user() < user;
  });
}

const ContactBook::Observation* ContactBook::find_observation(UserId user) const {
  const auto entry = find_lower_bound(user);
  const bool is_found = entry != observations_.end() && entry->prefix == compute_prefix(user) &&
                        entry->get_user() == user;
  return is_found ? &*entry : nullptr;
}

ContactBook::Observation* ContactBook::find_observation(UserId user) {
  return const_cast<Observation*>(std::as_const(*this).find_observation(user));
}

ContactBook::Observation& ContactBook::insert_observation(UserId user) {
  // Doubling would leave a quarter of the memory unused.
  if (observations_.size() == observations_.capacity()) {
    observations_.reserve(observations_.size() + observations_.size() / 16 + 2);
  }
  return *observations_.insert(
      find_lower_bound(user),
      Observation{.record = Shared<VerifiedRecord>(), .prefix = compute_prefix(user)});
}

}  // namespace cedarline::presence
