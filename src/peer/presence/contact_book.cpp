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

void ContactBook::reset(TimePoint now, UserId owner) {
  for (Contact& contact : contacts_) {
    show_presence(now, contact, Presence::offline);
  }
  contacts_ = std::vector<Contact>();
  owner_ = owner;
  has_list_ = false;
  list_version_ = 0;
  change_tags_ = {};
  own_key_ = {};
  timeout_ = no_deadline;
}

void ContactBook::replace_list(TimePoint now, overlay::ContactList list) {
  if (list.list_version < list_version_) {
    return;
  }
  has_list_ = true;
  advance_list_version(list.list_version);
  own_key_ = list.own_presence_key;
  std::vector<Contact> old_contacts = std::exchange(contacts_, {});
  contacts_.reserve(list.contacts.size());
  for (overlay::ContactEntry& entry : list.contacts) {
    contacts_.push_back({std::move(entry.user_name), entry.access});
  }
  std::ranges::sort(contacts_, {}, &Contact::get_user);
  for (Contact& old_contact : old_contacts) {
    Contact* contact = find_contact(old_contact.get_user());
    if (contact == nullptr) {
      show_presence(now, old_contact, Presence::offline);
      continue;
    }
    if (old_contact.access.list_version > contact->access.list_version) {
      contact->access = old_contact.access;
    }
    contact->observation = std::move(old_contact.observation);
    evaluate_contact(now, *contact);
  }
}

void ContactBook::apply_change(TimePoint now, CommandKind kind, const std::string& user_name,
                               const overlay::ListChangeResult& result) {
  const UserId user = crypto::derive_user_id(user_name);
  advance_list_version(result.list_version);
  change_tags_[0] = compute_change_tag(owner_, list_version_, user);
  own_key_ = result.own_presence_key;
  const auto position = std::ranges::lower_bound(contacts_, user, {}, &Contact::get_user);
  const bool is_listed = find_contact(user) != nullptr;
  if (kind == CommandKind::add_contact && !is_listed) {
    contacts_.insert(position, {user_name, result.access})->access.user = user;
  } else if (kind == CommandKind::remove_contact && is_listed) {
    show_presence(now, *position, Presence::offline);
    contacts_.erase(position);
  }
}

void ContactBook::advance_list_version(std::uint32_t list_version) {
  const auto shift = std::min<std::ptrdiff_t>(list_version - list_version_, sizeof(ChangeTags));
  std::shift_right(change_tags_.begin(), change_tags_.end(), shift);
  std::fill_n(change_tags_.begin(), shift, 0);
  list_version_ = list_version;
}

std::optional<Version> ContactBook::get_held_version(UserId user) const {
  const Contact* contact = find_contact(user);
  if (contact == nullptr) {
    return std::nullopt;
  }
  const Observation* observation = contact->observation.get();
  return observation != nullptr && observation->absence_deadline == no_deadline
             ? observation->version
             : Version{};
}

bool ContactBook::handle_update(TimePoint now, const Update& update) {
  Contact* contact = find_contact(update.user);
  if (contact == nullptr) {
    return true;
  }
  Observation observation = contact->observation ? *contact->observation : Observation{};
  const Record& record = update.record;
  if (record.version < observation.version) {
    return true;
  }
  if (update.is_absence()) {
    const Duration timeout =
        update.kind == UpdateKind::lapsed ? lapsed_record_timeout : missing_record_timeout;
    observation.absence_deadline = std::min(observation.absence_deadline, now + timeout);
  } else if (!is_applicable(update, observation.version)) {
    return false;
  } else if (!verify_update(context_, update, observation.signing_key)) {
    ++context_.drops.unauthenticated;
    return true;
  } else {
    observation.version = record.version;
    observation.absence_deadline = no_deadline;
    if (update.kind >= UpdateKind::body) {
      observation.body = record.body;
    }
    if (update.kind == UpdateKind::complete) {
      observation.signing_key = record.ticket.claims.signing_key;
    }
  }
  contact->observation = std::make_unique<Observation>(observation);
  evaluate_contact(now, *contact);
  return true;
}

std::vector<UserId> ContactBook::handle_timeout(TimePoint now) {
  timeout_ = no_deadline;
  std::vector<UserId> due_users;
  for (Contact& contact : contacts_) {
    evaluate_contact(now, contact);
    if (contact.observation && contact.observation->access_read_time <= now) {
      due_users.push_back(contact.get_user());
    }
  }
  std::ranges::sort(due_users, {}, [this](UserId user) {
    return std::pair(find_contact(user)->observation->access_read_time, user);
  });
  return due_users;
}

std::uint32_t ContactBook::postpone_access_read(UserId user, TimePoint read_time) {
  Observation& observation = *find_contact(user)->observation;
  observation.access_read_time = read_time;
  timeout_ = std::min(timeout_, read_time);
  return observation.body.list_version;
}

void ContactBook::apply_access(TimePoint now, const overlay::ContactAccess& access) {
  Contact* contact = find_contact(access.user);
  if (contact != nullptr && access.list_version >= contact->access.list_version) {
    contact->access = access;
    evaluate_contact(now, *contact);
  }
}

void ContactBook::evaluate_contact(TimePoint now, Contact& contact) {
  if (!contact.observation) {
    return;
  }
  Observation& observation = *contact.observation;
  const bool is_offline = observation.version.is_detached() || observation.absence_deadline <= now;
  const std::optional<Duration> read_delay_max = get_access_read_delay(contact);
  if (!read_delay_max) {
    contact.access.list_version =
        std::max(contact.access.list_version, observation.body.list_version);
  }
  if (!read_delay_max || is_offline) {
    observation.access_read_time = no_deadline;
  } else if (observation.access_read_time == no_deadline) {
    observation.access_read_time = now + context_.random.draw_duration(1ms, *read_delay_max);
  }
  for (const TimePoint time : {observation.access_read_time, observation.absence_deadline}) {
    timeout_ = time > now ? std::min(timeout_, time) : timeout_;
  }
  // While the key versions differ, the new key or the new record is on its way.
  const std::optional<overlay::PresenceKey>& key = contact.access.presence_key;
  if (is_offline || !key) {
    show_presence(now, contact, Presence::offline);
  } else if (key->version == observation.body.key_version) {
    show_presence(now, contact,
                  decrypt_presence(context_.suite, *key, observation.version, observation.body));
  }
}

std::optional<Duration> ContactBook::get_access_read_delay(const Contact& contact) const {
  const RecordBody& body = contact.observation->body;
  const overlay::ContactAccess& access = contact.access;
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

void ContactBook::show_presence(TimePoint now, Contact& contact, Presence presence) {
  if (contact.observation &&
      std::exchange(contact.observation->shown_presence, presence) != presence) {
    context_.emit_event(
        now,
        {.kind = EventKind::presence_changed, .user = contact.user_name, .presence = presence});
  }
}

std::vector<UserId> ContactBook::list_users() const {
  std::vector<UserId> users(contacts_.size());
  std::ranges::transform(contacts_, users.begin(), &Contact::get_user);
  return users;
}

Presence ContactBook::get_shown_presence(UserId user) const {
  const Contact* contact = find_contact(user);
  return contact != nullptr && contact->observation ? contact->observation->shown_presence
                                                    : Presence::offline;
}

const ContactBook::Contact* ContactBook::find_contact(UserId user) const {
  const auto contact = std::ranges::lower_bound(contacts_, user, {}, &Contact::get_user);
  return contact != contacts_.end() && contact->get_user() == user ? &*contact : nullptr;
}

ContactBook::Contact* ContactBook::find_contact(UserId user) {
  return const_cast<Contact*>(std::as_const(*this).find_contact(user));
}

}  // namespace cedarline::presence
