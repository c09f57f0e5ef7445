#include "peer/presence/contact_book.hpp"

#include <algorithm>
#include <utility>

#include "base/backoff.hpp"
#include "crypto/key_chain.hpp"
#include "crypto/user_name.hpp"
#include "peer/presence/own_record.hpp"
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

/// A contact is asked for its key once the read is this overdue, and then at the interval.
constexpr Duration ask_delay = 1500ms;
constexpr Duration ask_interval = 5s;
/// After an untagged change every watcher asks, and most have no access. Two requests fit into
/// presence_lag_max.
constexpr Backoff untagged_ask_backoff{12s, 10min};
/// How long a presence stays shown after a record that cannot be decrypted. It bridges a change of
/// the key, and the first list read of a new device.
constexpr Duration undecrypted_duration_max = presence_lag_max / 2;

/// In one history of the directory a list version never falls, and has one key.
bool is_history_lost(const RecordContent& previous, const RecordContent& next) {
  return previous.key_version != no_key_version && next.key_version != no_key_version &&
         (next.list_version < previous.list_version ||
          (next.list_version == previous.list_version && next.key_version != previous.key_version));
}

}  // namespace

ContactBook::AccessWait ContactBook::get_wait(UserId user) const {
  const auto entry = waits_->find(user);
  return entry != waits_->end() ? entry->second : AccessWait{};
}

void ContactBook::set_wait(UserId user, const AccessWait& wait) {
  if (std::min({wait.read_time, wait.ask_time, wait.hide_time}) != no_deadline) {
    waits_.get_mutable()[user] = wait;
  } else if (waits_.is_allocated()) {
    waits_.get_mutable().erase(user);
    waits_.reset_if_empty();
  }
}

void ContactBook::cancel_access_read(UserId user) {
  if (const AccessWait wait = get_wait(user); wait.read_id != 0) {
    set_wait(user, {.ask_time = wait.ask_time, .hide_time = wait.hide_time});
  }
}

void ContactBook::reset_contacts(TimePoint now, UserId owner) {
  unknown_contacts_.forget_split();
  for (Observation& observation : observations_) {
    show_presence(now, get_contacts().find_contact(observation.get_user())->user_name, observation,
                  Presence::offline);
  }
  observations_ = std::vector<Observation>();
  waits_.reset();
  is_owner_invisible_ = false;
  contacts_ = {};
  unknown_contacts_.erase_removed_contacts(now, context_, get_contacts());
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

const ContactTable& ContactBook::get_contacts() const {
  static const ContactTable empty_table(nullptr, {}, {});
  return has_list() ? *contacts_ : empty_table;
}

void ContactBook::update_contact(const ContactTable::Header& header, UserId user,
                                 const std::optional<overlay::ContactEntry>& contact) {
  contacts_ = std::make_shared<const ContactTable>(
      get_contacts().copy_with_contact(context_.record_pool, header, user, contact));
}

void ContactBook::add_unconfirmed_change(CommandKind kind, UserId user) {
  // A repetition may have raised the list version again. A read of the lists soon clears them all.
  constexpr std::size_t repeated_changes_max = 256;
  if (get_contacts().get_unconfirmed_changes().size() < repeated_changes_max ||
      !has_unconfirmed_change(kind, user)) {
    const ContactTable::UnconfirmedChange change{user, kind};
    contacts_ = std::make_shared<const ContactTable>(
        contacts_->copy_with_unconfirmed_changes({&change, 1}));
  }
}

bool ContactBook::may_have_access(UserId user) const {
  return (get_contacts().find_contact(user) ||
          has_unconfirmed_change(CommandKind::add_contact, user)) &&
         (!is_blocked(user) || has_unconfirmed_change(CommandKind::unblock_user, user));
}

bool ContactBook::set_owner_invisible(bool is_invisible) {
  is_owner_invisible_ = is_invisible;
  ContactTable::Header header = get_header();
  if (!has_list() || (header.is_owner_invisible != 0) == is_invisible) {
    return false;
  }
  header.is_owner_invisible = is_invisible ? 1 : 0;
  contacts_ = std::make_shared<const ContactTable>(
      contacts_->copy_with_blocked_users(header, contacts_->get_blocked_users()));
  return true;
}

void ContactBook::replace_list(TimePoint now, overlay::ContactList list) {
  const bool is_same_history = list.epoch_floor == get_header().epoch_floor;
  for (overlay::ContactEntry& contact : list.contacts) {
    // A key may have been read while the later pages were in transit.
    const auto old_contact = get_contacts().find_contact(contact.access.user);
    if (is_same_history && old_contact && old_contact->access.presence_key &&
        old_contact->access.list_version > contact.access.list_version) {
      contact.access = old_contact->access;
    }
    // The owner may still use a key of a lost history, whose salt the directory may have lost too.
    // Of two keys of one version, the earlier decrypts more.
    if (auto& key = contact.access.presence_key;
        key && old_contact && old_contact->access.presence_key &&
        old_contact->access.presence_key->version + (is_same_history ? 1 : 0) > key->version) {
      key = old_contact->access.presence_key;
    }
  }
  ContactTable::Header header = advance_header(list.list_version, list.own_presence_key);
  if (!is_same_history || list.list_version != get_header().list_version) {
    header.log_position = std::max(list.log_position, is_same_history ? header.log_position : 0);
  }
  header.epoch_floor = list.epoch_floor;
  header.change_tags = is_same_history ? header.change_tags : ChangeTags{};
  std::vector<UserId> blocked_users(list.blocked_users.size());
  std::ranges::transform(list.blocked_users, blocked_users.begin(), crypto::derive_user_id);
  const auto old_contacts =
      std::exchange(contacts_, std::make_shared<const ContactTable>(context_.record_pool, header,
                                                                    std::move(list.contacts),
                                                                    std::move(blocked_users)));
  for (Observation& observation : observations_) {
    if (auto contact = get_contacts().find_contact(observation.get_user())) {
      cancel_access_read(observation.get_user());
      observation.is_access_read = false;
      evaluate_contact(now, std::move(*contact), observation);
    } else {
      show_presence(now, old_contacts->find_contact(observation.get_user())->user_name, observation,
                    Presence::offline);
      set_wait(observation.get_user(), {});
    }
  }
  std::erase_if(observations_, [this](const Observation& observation) {
    return !get_contacts().find_contact(observation.get_user());
  });
  unknown_contacts_.erase_removed_contacts(now, context_, get_contacts());
}

void ContactBook::apply_change(TimePoint now, CommandKind kind, const std::string& user_name,
                               const overlay::ListChangeResult& result, bool is_order_known) {
  using enum CommandKind;
  const UserId user = crypto::derive_user_id(user_name);
  const bool is_block_change = kind == block_user || kind == unblock_user;
  const bool is_addition = kind == add_contact || kind == block_user;
  const bool has_effect = is_block_change
                              ? has_block_list() && is_blocked(user) != is_addition
                              : get_contacts().find_contact(user).has_value() != is_addition;
  ContactTable::Header header =
      advance_header(get_header().list_version + (has_effect ? 1 : 0), result.own_presence_key);
  header.log_position = result.log_position;
  if (has_effect && is_order_known) {
    header.change_tags[0] = compute_change_tag(owner_, header.list_version, user);
  }
  if (result.access.epoch_floor != header.epoch_floor) {
    // The lists are of a lost history, so no later version may match theirs.
    header.list_version = 0;
    contacts_ =
        std::make_shared<const ContactTable>(contacts_->copy_with_blocked_users(header, {}));
  }
  Observation* observation = find_observation(user);
  if (is_block_change) {
    apply_block_change(header, user, is_addition);
  } else if (is_addition) {
    const overlay::ContactEntry contact{user_name, result.access};
    update_contact(header, user, contact);
    if (observation != nullptr) {
      cancel_access_read(user);
      observation->is_access_read = false;
      evaluate_contact(now, contact, *observation);
    }
  } else {
    update_contact(header, user, std::nullopt);
    if (observation != nullptr) {
      show_presence(now, user_name, *observation, Presence::offline);
      set_wait(user, {});
      observations_.erase(observations_.begin() + (observation - observations_.data()));
    }
    unknown_contacts_.erase_removed_contacts(now, context_, get_contacts());
  }
}

void ContactBook::apply_block_change(const ContactTable::Header& header, UserId user,
                                     bool is_blocked) {
  ContactTable::BlockList blocked_users = contacts_->get_blocked_users();
  if (blocked_users) {
    std::erase(*blocked_users, user);
    if (is_blocked) {
      blocked_users->insert(std::ranges::lower_bound(*blocked_users, user), user);
    }
  }
  contacts_ = std::make_shared<const ContactTable>(
      contacts_->copy_with_blocked_users(header, std::move(blocked_users)));
}

ContactTable::Header ContactBook::advance_header(std::uint32_t list_version,
                                                 const overlay::PresenceKey& own_key) const {
  ContactTable::Header header = get_header();
  ChangeTags& tags = header.change_tags;
  const auto shift = std::min<std::ptrdiff_t>(list_version - header.list_version, sizeof(tags));
  std::shift_right(tags.begin(), tags.end(), shift);
  std::fill_n(tags.begin(), shift, 0);
  header.owner = owner_;
  header.list_version = list_version;
  header.own_key = own_key;
  header.is_owner_invisible = is_owner_invisible_ ? 1 : 0;
  return header;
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
  const RecordContent previous = observation != nullptr
                                     ? observation->record->content
                                     : RecordContent{.key_version = no_key_version};
  if (observation != nullptr &&
      (!version.is_live() || version.round_down(content) == held.round_down(content))) {
    observation->is_detached = !version.is_live();
  } else if (!is_applicable(update, held, content)) {
    return false;
  } else if (observation = accept_record(update, observation); observation == nullptr) {
    ++context_.drops.unauthenticated;
    return true;
  }
  if (is_history_lost(previous, observation->record->content)) {
    contact->access.list_version = 0;
    update_contact(get_header(), update.user, contact);
  }
  evaluate_contact(now, std::move(*contact), *observation);
  return true;
}

void ContactBook::apply_uncertainty(TimePoint now, const Uncertainty& uncertainty) {
  unknown_contacts_.apply_uncertainty(now, context_, get_contacts(), uncertainty,
                                      [this](UserId user) { return get_held_presence(user); });
}

ContactBook::Observation* ContactBook::accept_record(Update update, Observation* held) {
  const Record& record = update.record;
  const bool is_new_epoch = held == nullptr || held->record->version.epoch != record.version.epoch;
  const crypto::PublicKey key = is_new_epoch ? record.get_signing_key() : held->record->signing_key;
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
  observation.is_access_read = false;
  return &observation;
}

ContactBook::DueContacts ContactBook::handle_timeout(TimePoint now) {
  timeout_ = no_deadline;
  DueContacts due;
  // A copy, because evaluate_contact erases timers.
  for (auto [user, wait] : std::vector(waits_->begin(), waits_->end())) {
    if (wait.ask_time <= now) {
      due.to_ask.push_back(user);
      if (wait.untagged_ask_count) {
        wait.untagged_ask_count = std::min(*wait.untagged_ask_count + 1, UINT8_MAX);
        wait.ask_time =
            now + untagged_ask_backoff.draw_delay(context_.random, *wait.untagged_ask_count);
      } else {
        wait.ask_time = now + context_.random.draw_duration(ask_interval, 2 * ask_interval);
      }
      set_wait(user, wait);
    }
    evaluate_contact(now, *get_contacts().find_contact(user), *find_observation(user));
    if (get_wait(user).read_time <= now) {
      due.to_read.push_back(user);
    }
  }
  std::ranges::sort(due.to_read, {},
                    [this](UserId user) { return std::pair(get_wait(user).read_time, user); });
  return due;
}

void ContactBook::postpone_access_read(UserId user, TimePoint read_time) {
  waits_.get_mutable().at(user).read_time = read_time;
  timeout_ = std::min(timeout_, read_time);
}

ContactBook::AccessRead ContactBook::start_access_read(UserId user, TimePoint retry_time) {
  postpone_access_read(user, retry_time);
  waits_.get_mutable().at(user).read_id = ++access_read_count_;
  return {access_read_count_, *find_observation(user)->record};
}

void ContactBook::apply_access(TimePoint now, const AccessRead& read,
                               const overlay::ContactAccess& access) {
  const UserId user = read.record.user;
  if (get_wait(user).read_id != read.id) {
    return;
  }
  overlay::ContactEntry contact{get_contacts().find_contact(user)->user_name, access};
  update_contact(get_header(), user, contact);
  Observation& observation = *find_observation(user);
  observation.is_access_read = observation.record->version == read.record.version;
  AccessWait wait{.ask_time = get_wait(user).ask_time, .hide_time = get_wait(user).hide_time};
  // While the contact's key changes faster than a read, the held record is always newer than it.
  if (const auto presence = decrypt_record(read.record, access.presence_key);
      presence && !decrypt_record(*observation.record, access.presence_key)) {
    show_presence(now, contact.user_name, observation, *presence);
    wait = {};
  }
  set_wait(user, wait);
  evaluate_contact(now, std::move(contact), observation);
}

overlay::KeyQuery ContactBook::build_key_query(UserId user) const {
  const Observation* observation = find_observation(user);
  if (observation == nullptr) {
    return {};
  }
  const auto key = get_contacts().find_contact(user)->access.presence_key;
  return {key ? compute_key_proof(*key, owner_) : 0, observation->record->content.key_version};
}

void ContactBook::apply_contact_key(TimePoint now, UserId user, const overlay::OwnerKey& key) {
  Observation* observation = find_observation(user);
  const auto match = std::ranges::find_if(key.keys, [&](const overlay::PresenceKey& candidate) {
    return observation != nullptr && decrypt_record(*observation->record, candidate);
  });
  if (match == key.keys.end()) {
    return;
  }
  const std::uint32_t list_version =
      std::max(observation->record->content.list_version, key.list_version);
  overlay::ContactEntry contact{get_contacts().find_contact(user)->user_name,
                                {user, list_version, *match}};
  update_contact(get_header(), user, contact);
  evaluate_contact(now, std::move(contact), *observation);
}

std::optional<Presence> ContactBook::decrypt_record(
    const VerifiedRecord& record, const std::optional<overlay::PresenceKey>& key) const {
  if (!key || key->version != record.content.key_version) {
    return std::nullopt;
  }
  overlay::PresenceKey candidate = *key;
  for (std::uint32_t step = 0; step <= crypto::key_chain_steps_max; ++step) {
    if (const auto presence =
            decrypt_presence(context_.suite, candidate, record.version, record.content)) {
      return presence;
    }
    candidate.key = crypto::advance_key(candidate.key);
  }
  return std::nullopt;
}

void ContactBook::evaluate_contact(TimePoint now, overlay::ContactEntry contact,
                                   Observation& observation) {
  const UserId user = observation.get_user();
  const RecordContent& content = observation.record->content;
  const std::optional<overlay::PresenceKey>& key = contact.access.presence_key;
  const std::optional<Duration> read_delay_max = get_access_read_delay(contact.access, content);
  // The change tags cover only the last few versions of a list.
  if (!read_delay_max && !key && content.list_version > contact.access.list_version) {
    contact.access.list_version = content.list_version;
    update_contact(get_header(), user, contact);
  }
  if (const auto presence =
          observation.is_detached ? Presence::offline : decrypt_record(*observation.record, key)) {
    show_presence(now, contact.user_name, observation, *presence);
    set_wait(user, {});
    return;
  }
  AccessWait wait = get_wait(user);
  if (!read_delay_max || observation.is_access_read) {
    // The directory has no key from before the owner's latest grant, but the owner may give one.
    const bool needs_owner = read_delay_max && key;
    const TimePoint ask_time = wait.ask_time != no_deadline ? wait.ask_time : now + ask_delay;
    wait = {.ask_time = needs_owner ? ask_time : no_deadline, .hide_time = wait.hide_time};
  } else if (wait.read_time == no_deadline) {
    wait.read_time = now + context_.random.draw_duration(1ms, *read_delay_max);
  }
  const bool is_untagged = read_delay_max == untagged_read_delay_max;
  if (wait.read_time != no_deadline &&
      (wait.ask_time == no_deadline || (wait.untagged_ask_count && !is_untagged))) {
    wait.ask_time =
        std::min(wait.read_time, now + *read_delay_max) + ask_delay +
        (is_untagged ? untagged_ask_backoff.draw_delay(context_.random, 0) : Duration{});
    wait.untagged_ask_count = is_untagged ? std::optional<std::uint8_t>(0) : std::nullopt;
  }
  if (!key || wait.hide_time <= now) {
    show_presence(now, contact.user_name, observation, Presence::offline);
  }
  wait.hide_time = observation.shown_presence == Presence::offline
                       ? no_deadline
                       : std::min(wait.hide_time, now + undecrypted_duration_max);
  set_wait(user, wait);
  for (const TimePoint time : {wait.read_time, wait.ask_time, wait.hide_time}) {
    timeout_ = time > now ? std::min(timeout_, time) : timeout_;
  }
}

std::optional<Duration> ContactBook::get_access_read_delay(const overlay::ContactAccess& access,
                                                           const RecordContent& body) const {
  const bool has_presence = body.key_version != no_key_version;
  if (access.presence_key) {
    return has_presence ? std::optional(key_read_delay_max) : std::nullopt;
  }
  // A version falls when the directory loses changes.
  if (body.list_version < access.list_version) {
    return has_presence ? std::optional(untagged_read_delay_max) : std::nullopt;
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
    unknown_contacts_.show_change(now, context_, get_contacts(), observation.get_user(), user_name,
                                  presence);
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
  return unknown_contacts_.contains(user) ? Presence::unknown : get_held_presence(user);
}

Presence ContactBook::get_held_presence(UserId user) const {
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
