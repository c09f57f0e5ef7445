#include "peer/presence/list_synchronizer.hpp"

#include <fmt/core.h>

#include "crypto/user_name.hpp"
#include "overlay/state_scope.hpp"
#include "peer/presence/display_name_cache.hpp"

namespace cedarline::presence {
namespace {

constexpr Duration read_backoff_base = 1s;
constexpr std::uint8_t read_backoff_exponent_max = 4;
/// Above this many contacts, one read of the list replaces the reads of their access.
constexpr std::size_t access_reads_max = 16;
/// Bounds the directory load that a contact can cause by publishing false list versions.
constexpr Rate access_read_rate{.units_per_second = 1, .burst_units = access_reads_max};
/// Bounds the list reads that false claims of a loss can cause. Supernodes repeat a true one.
constexpr Rate loss_read_rate{.units_per_second = 1.0 / 60, .burst_units = 3};
/// Clients whose lists may have lost a change read them within this time, whatever the pool's size.
/// The others only need versions of the new floor, so they spread their reads over minutes.
constexpr Duration lost_list_read_window = 25s;
/// Without it, a stream of changes would read the whole list after every batch.
constexpr Duration read_delay_during_changes = 2s;
/// Of all open list_contacts commands together. Offline they expire at once, and their replies must
/// be built between command_timeout and reply_deadline.
constexpr std::size_t listed_contacts_max = 16 * contacts_max;
constexpr Rate delayed_list_rate{.units_per_second = listed_contacts_max / (command_timeout / 1.0s),
                                 .burst_units = listed_contacts_max};
/// Each replaced key makes the user's contacts read theirs, so a rotation is spread over this time.
constexpr Duration key_check_interval_max = 24h;
/// Replicas that disagree about a rotation would otherwise cause a loop of reads and writes.
constexpr Rate key_replacement_rate{.units_per_second = 1.0 / 60, .burst_units = 3};

void sort_by_name(std::vector<overlay::ContactEntry>& contacts) {
  std::ranges::sort(contacts, {}, &overlay::ContactEntry::user_name);
}

CallPolicy to_call_policy(bool blocks_strangers) {
  return blocks_strangers ? CallPolicy::contacts : CallPolicy::anyone;
}

}  // namespace

struct ListSynchronizer::CachedList {
  UserId owner{};
  std::shared_ptr<const ContactTable> table;
  DisplayNameCache names;
  std::size_t open_count = 0;
  /// Those of `table` by name, once a reply has needed them.
  std::vector<overlay::ContactEntry> contacts;
};

void ListSynchronizer::erase_stored_lists() {
  overlay::erase_login_records(context_.state_store);
  cached_list_.reset();
}

// A deletion raises the list version, so lists of the granted version are the present account's.
bool ListSynchronizer::may_hold_earlier_account(const overlay::SessionInfo& session) const {
  return session.ticket.certificate.claims.is_name_reused &&
         session.confirmation == overlay::Confirmation::directory && !has_granted_lists(session);
}

void ListSynchronizer::start_session(TimePoint now, const overlay::SessionInfo& session) {
  const UserId user = session.ticket.claims.user;
  // A command that was given during the sign-in runs in this session, so its result stays valid.
  if (book_.get_owner() != UserId{} && book_.get_owner() != user) {
    end_session(now);
  }
  cache_.flush_changes(now);
  cache_.set_awaiting_grant(now, session.confirmation != overlay::Confirmation::directory);
  book_.reset_contacts(now, user);
  book_.load_cache();
  if (!book_.has_list() || may_hold_earlier_account(session)) {
    book_.reset_contacts(now, user);
    erase_stored_lists();
  }
  const ContactTable::Header& header = book_.get_header();
  own_record_.start_session(
      book_.has_list() && (session.confirmation != overlay::Confirmation::directory ||
                           has_granted_lists(session))
          ? std::optional(OwnAccess{header.epoch_floor, header.list_version, header.own_key})
          : std::nullopt);
  cache_.set_blocks_outdated(now, book_.has_list() && !is_book_current());
  may_lack_change_ = !is_book_current() || book_.has_unconfirmed_changes();
  if (book_.has_unconfirmed_changes()) {
    own_record_.draw_local_key(now, context_.random);
  }
  if (may_lack_change_) {
    schedule_list_read(now);
  }
}

void ListSynchronizer::adopt_granted_lists(TimePoint now, const overlay::SessionInfo& session) {
  if (session.lists) {
    list_read_time_ = no_deadline;
    handle_list(now, *session.lists);
  }
}

// The directory gives the key only to those who may see the presence.
void ListSynchronizer::adopt_own_key(TimePoint now, const overlay::ContactList& first_page) {
  if (directory_.get_session() != nullptr && !is_book_current()) {
    set_own_access(now,
                   {first_page.epoch_floor, first_page.list_version, first_page.own_presence_key});
  }
}

// The sums of two different floors and their versions can be equal.
bool ListSynchronizer::has_granted_lists(const overlay::SessionInfo& session) const {
  const ContactTable::Header& header = book_.get_header();
  return header.list_version == session.list_version && header.epoch_floor >= session.epoch_floor;
}

void ListSynchronizer::handle_grant(TimePoint now, const overlay::SessionInfo& session) {
  cache_.set_awaiting_grant(now, false);
  // A kill between the write of the login and the erasure in start_session leaves such lists.
  if (book_.has_list() && may_hold_earlier_account(session)) {
    erase_stored_lists();
  }
  if (book_.has_list() && !has_granted_lists(session)) {
    own_record_.start_session(std::nullopt);
    connection_.mark_record_changed(now);
  }
  if (!is_book_current()) {
    cache_.set_blocks_outdated(now, book_.has_list());
    may_lack_change_ = true;
    if (!is_reading_list_) {
      schedule_list_read(now);
    }
  }
}

// An unconfirmed change may be that block, and start_session has replaced the key for it.
// The witnesses have the version of the last revocation, or the latest of a user with a block. Any
// other change would only hide a later revocation that a rollback has lost.
std::size_t ListSynchronizer::count_witnessed_unconfirmed_changes() const {
  if (!book_.has_unconfirmed_changes()) {
    return 0;
  }
  const auto& changes = book_.get_table()->get_unconfirmed_changes();
  const bool has_blocks =
      book_.has_block_list() && !book_.get_table()->get_blocked_users()->empty();
  return has_blocks ||
                 std::ranges::any_of(changes, is_revocation, &ContactTable::UnconfirmedChange::kind)
             ? changes.size()
             : 0;
}

void ListSynchronizer::handle_missing_block() {
  if (count_witnessed_unconfirmed_changes() == 0) {
    own_record_.start_session(std::nullopt);
  }
}

void ListSynchronizer::end_session(TimePoint now) {
  cache_.flush_changes(now);
  cache_.set_awaiting_grant(now, false);
  book_.reset_contacts(now, {});
  own_record_.start_session(std::nullopt);
  ++generation_;
  read_failure_count_ = 0;
  is_reading_list_ = false;
  list_read_time_ = check_time_ = key_check_time_ = loss_read_time_ = no_deadline;
}

// It repeats, so the device need not store whether it has missed a rotation.
void ListSynchronizer::schedule_key_check(TimePoint now) {
  if (context_.config.network.serial != 0 && book_.get_owner() != UserId{} &&
      key_check_time_ == no_deadline) {
    key_check_time_ = now + context_.random.draw_duration({}, key_check_interval_max);
  }
}

bool ListSynchronizer::is_book_current() const {
  const std::optional<OwnAccess>& access = own_record_.get_latest_access();
  return access && book_.has_block_list() &&
         book_.get_header().epoch_floor == access->epoch_floor &&
         book_.get_header().list_version == access->list_version;
}

std::shared_ptr<ListSynchronizer::CachedList> ListSynchronizer::share_cached_list(UserId owner) {
  std::shared_ptr<CachedList> cached = cached_list_.lock();
  if (!cached || cached->owner != owner) {
    cached_list_ = cached = std::make_shared<CachedList>(
        CachedList{owner, book_.load_table(owner), {context_.state_store, owner}});
  }
  return cached;
}

void ListSynchronizer::list_contacts(TimePoint now, CommandId id, const std::string& owner_name) {
  // These start at their deadlines, so few are ever open together. A refusal loads no table.
  if (context_.command_queue_delay > command_timeout / 2 &&
      !delayed_list_limiter_.try_consume(now, delayed_list_rate, listed_contact_count_)) {
    context_.fail_command(
        id,
        {ErrorCode::limit_exceeded,
         fmt::format("the waiting list_contacts commands exceed the limit of {} contacts in total",
                     listed_contacts_max)});
    return;
  }
  const auto cached = share_cached_list(crypto::derive_user_id(owner_name));
  const std::size_t contact_count = cached->table ? cached->table->get_header().contact_count : 0;
  listed_contact_count_ = static_cast<std::uint32_t>(contact_count);
  if (cached->open_count * contact_count >= listed_contacts_max) {
    context_.fail_command(
        id, {ErrorCode::limit_exceeded,
             fmt::format("{} list_contacts commands are open, which is the limit for {} contacts",
                         cached->open_count, contact_count)});
    return;
  }
  ++cached->open_count;
  directory_.fetch_contact_list(now, [this, id, cached, generation = generation_,
                                      deadline = context_.get_command_deadline(now)](
                                         TimePoint time, Result<overlay::ContactList> list) {
    if (list) {
      if (generation == generation_) {
        handle_list(time, *list);
      }
      reply_with_names(time, id, deadline, generation, cached, std::move(*list));
      return;
    }
    --cached->open_count;
    const bool is_offline = list.error().code == ErrorCode::unavailable ||
                            (directory_.get_session() == nullptr && directory_.is_signing_in());
    if (!is_offline || generation != generation_ || !try_reply_from_cache(id, *cached)) {
      context_.fail_command(id, std::move(list.error()));
    }
  });
}

// A name that does not arrive by the deadline is the stored one.
void ListSynchronizer::reply_with_names(TimePoint now, CommandId id, TimePoint deadline,
                                        std::uint32_t generation,
                                        const std::shared_ptr<CachedList>& cached,
                                        overlay::ContactList list) {
  sort_by_name(list.contacts);
  const bool blocks_strangers = std::erase(list.blocked_users, directory::strangers_name) > 0;
  std::ranges::sort(list.blocked_users);
  const std::vector<UserId> users =
      cached->names.list_outdated_users(list.contacts, deadline - command_timeout);
  const auto send_reply =
      [this, now, id, cached, generation, blocks_strangers, list = std::move(list)](
          TimePoint /*time*/, const overlay::DisplayNames& names, const Result<>& /*result*/) {
        --cached->open_count;
        cached->names.add_names(names, now);
        if (generation == generation_) {
          cached->names.store_names(list.contacts);
        }
        send_list_reply(
            id, list.contacts, *cached,
            {.blocked_users = list.blocked_users, .call_policy = to_call_policy(blocks_strangers)});
      };
  if (users.empty()) {
    send_reply(now, {}, {});
  } else {
    directory_.fetch_display_names(now, users, deadline, send_reply);
  }
}

bool ListSynchronizer::try_reply_from_cache(CommandId id, CachedList& cached) {
  // Only a session changes the lists, and the book holds them while there is one.
  if (book_.get_owner() == cached.owner && book_.get_table() != cached.table) {
    cached.table = book_.get_table();
    cached.contacts.clear();
  }
  if (!cached.table) {
    return false;
  }
  if (cached.contacts.empty()) {
    for (const UserId user : cached.table->list_users()) {
      cached.contacts.push_back(*cached.table->find_contact(user));
    }
    sort_by_name(cached.contacts);
  }
  Reply reply{.is_cached = true};
  if (const ContactTable::BlockList& blocked_users = cached.table->get_blocked_users()) {
    reply.call_policy =
        to_call_policy(std::ranges::binary_search(*blocked_users, directory::get_strangers_id()));
  }
  send_list_reply(id, cached.contacts, cached, std::move(reply));
  return true;
}

void ListSynchronizer::send_list_reply(CommandId id,
                                       const std::vector<overlay::ContactEntry>& contacts,
                                       const CachedList& cached, Reply reply) {
  for (const overlay::ContactEntry& entry : contacts) {
    reply.contacts.push_back(
        {entry.user_name, book_.get_shown_presence(entry.access.user),
         cached.names.find_name(entry.access.user),
         entry.access.presence_key ? ContactState::mutual : ContactState::pending});
  }
  context_.observer.handle_reply(id, reply);
}

void ListSynchronizer::change_list(TimePoint now, CommandId id, CommandKind kind,
                                   const std::string& user_name) {
  ++open_change_count_;
  cache_.open_change(kind, crypto::derive_user_id(user_name));
  if (cache_.are_open_changes_witnessed()) {
    cache_.store_open_changes(now, directory_.hold_requests());
  }
  directory_.change_list(
      now, kind, user_name,
      [this, id, kind, user_name, deadline = context_.get_command_deadline(now),
       generation = generation_](TimePoint time, const Result<overlay::ListChangeResult>& result) {
        --open_change_count_;
        cache_.close_change(time, kind, crypto::derive_user_id(user_name));
        if (result) {
          if (generation == generation_) {
            handle_change_result(time, kind, user_name, *result);
          }
          cache_.reply_once_stored(time, {id, result->is_request_limited, is_revocation(kind)},
                                   deadline);
          return;
        }
        if (generation == generation_ && result.error().code == ErrorCode::outcome_unknown) {
          handle_unknown_outcome(time, kind, crypto::derive_user_id(user_name));
        }
        context_.fail_command(id, result.error());
      });
}

void ListSynchronizer::handle_unknown_outcome(TimePoint now, CommandKind kind, UserId user) {
  // The read runs once the outcome is settled.
  may_lack_change_ = true;
  schedule_list_read(now + context_.random.draw_duration({}, read_backoff_base));
  const bool may_hold_key = !book_.has_block_list() || (book_.may_have_access(user) &&
                                                        !book_.has_unconfirmed_revocation(user));
  if (book_.has_list()) {
    book_.add_unconfirmed_change(kind, user);
    cache_.schedule_immediate_store(now);
  }
  if (is_revocation(kind) && may_hold_key && own_record_.draw_local_key(now, context_.random)) {
    connection_.mark_record_changed(now);
  }
}

void ListSynchronizer::handle_change_result(TimePoint now, CommandKind kind,
                                            const std::string& user_name,
                                            const overlay::ListChangeResult& result) {
  set_own_access(now, {result.access.epoch_floor, result.list_version, result.own_presence_key});
  if (may_lack_change_) {
    own_record_.record_unknown_grants();
  } else if (kind == CommandKind::add_contact || kind == CommandKind::unblock_user) {
    own_record_.record_grant(crypto::derive_user_id(user_name));
  }
  if (book_.has_list()) {
    book_.apply_change(now, kind, user_name, result, !may_lack_change_);
    connection_.mark_subscription_changed(now, crypto::derive_user_id(user_name));
  }
  check_time_ = now;
  if (kind == CommandKind::add_contact && !result.access.presence_key &&
      !result.is_request_limited) {
    context_.broadcast.handle_inbox_written(now, result.access.user);
  }
  if (kind == CommandKind::block_user ||
      (kind == CommandKind::remove_contact && book_.blocks_strangers())) {
    context_.broadcast.handle_change(now, overlay::Change::user_blocked);
  }
}

bool ListSynchronizer::is_block_uncertain(UserId user) const {
  return cache_.is_block_open(user) ||
         book_.has_unconfirmed_change(CommandKind::block_user, user) ||
         (book_.is_blocked(user) && book_.has_unconfirmed_change(CommandKind::unblock_user, user));
}

// An uncertain call policy concerns no contact, and an uncertain contact only the policy
// `contacts`.
overlay::StoredBlock ListSynchronizer::find_stored_block(UserId user) const {
  using enum overlay::StoredBlock::State;
  if (!is_book_current() || is_block_uncertain(user)) {
    return {};
  }
  // The witnesses may know of the uncertain changes, whose users are screened here. Before the
  // grant no change is sent, and counting one would hide a block that the stored lists lack.
  const overlay::SessionInfo* session = directory_.get_session();
  const bool has_grant =
      session != nullptr && session->confirmation == overlay::Confirmation::directory;
  const std::uint32_t sent_change_count = has_grant ? open_change_count_ : 0;
  const auto list_version = static_cast<std::uint32_t>(
      book_.get_header().list_version + sent_change_count + count_witnessed_unconfirmed_changes());
  if (book_.is_blocked(user)) {
    return {present, list_version};
  }
  const bool is_policy_uncertain = is_block_uncertain(directory::get_strangers_id());
  if (!is_policy_uncertain && !book_.blocks_strangers()) {
    return {absent, list_version};
  }
  if (cache_.is_removal_open(user) || book_.has_unconfirmed_revocation(user)) {
    return {};
  }
  if (book_.get_table()->find_contact(user)) {
    return {absent, list_version};
  }
  if (is_policy_uncertain || book_.has_unconfirmed_change(CommandKind::add_contact, user)) {
    return {};
  }
  return {present, list_version};
}

void ListSynchronizer::set_own_access(TimePoint now, const OwnAccess& access) {
  if (own_record_.set_access(now, access)) {
    connection_.mark_record_changed(now);
  }
}

// The read runs once the outcome is settled, so the owner learns the key of every copy that
// commits.
void ListSynchronizer::replace_presence_key(TimePoint now) {
  directory_.replace_presence_key(
      now, [this, generation = generation_](TimePoint time, const Result<>& /*result*/) {
        if (generation == generation_) {
          schedule_list_read(time);
        }
      });
}

void ListSynchronizer::handle_list(TimePoint now, overlay::ContactList list) {
  if (list.has_retired_presence_key &&
      key_replacement_limiter_.try_consume(now, key_replacement_rate)) {
    replace_presence_key(now);
  }
  // Until they are stored, a restart in an outage would leave the device without current lists.
  if (!is_book_current()) {
    cache_.schedule_immediate_store(now);
  }
  set_own_access(now, {list.epoch_floor, list.list_version, list.own_presence_key});
  if (std::exchange(may_lack_change_, false) || !is_book_current()) {
    own_record_.record_unknown_grants();
  }
  if (list.epoch_floor != book_.get_header().epoch_floor) {
    loss_read_time_ = no_deadline;
  }
  const std::vector<UserId> old_users = book_.list_users();
  book_.replace_list(now, std::move(list));
  cache_.set_blocks_outdated(now, false);
  std::vector<UserId> changed_users;
  std::ranges::set_symmetric_difference(old_users, book_.list_users(),
                                        std::back_inserter(changed_users));
  for (const UserId user : changed_users) {
    connection_.mark_subscription_changed(now, user);
  }
  cache_.schedule_store(now);
}

void ListSynchronizer::request_list_read(TimePoint now) {
  if (access_limiter_.try_consume(now, access_read_rate, access_reads_max)) {
    schedule_list_read(now);
  }
}

void ListSynchronizer::handle_epoch_floor(TimePoint now, std::uint32_t epoch_floor,
                                          const LossCut& cut) {
  const ContactTable::Header& header = book_.get_header();
  // Without a list, a read is due anyway.
  if (!book_.has_list() || epoch_floor == header.epoch_floor) {
    return;
  }
  if (loss_read_time_ == no_deadline) {
    loss_read_time_ = now + directory_.draw_request_delay();
  }
  if (cut.may_have_lost(header.epoch_floor, header.log_position)) {
    loss_read_time_ = now + std::max(loss_read_time_ - now, Duration{}) % lost_list_read_window;
  }
}

void ListSynchronizer::handle_timeout(TimePoint now) {
  if (now >= book_.poll_timeout()) {
    const ContactBook::DueContacts due = book_.handle_timeout(now);
    read_access(now, due.to_read);
    for (const UserId user : due.to_ask) {
      context_.broadcast.handle_presence_key_missing(now, user);
    }
  }
  if (std::exchange(check_time_, no_deadline) != no_deadline && !is_book_current()) {
    may_lack_change_ = true;
    schedule_list_read(open_change_count_ > 0 ? now + read_delay_during_changes : now);
  }
  if (now >= key_check_time_) {
    key_check_time_ = no_deadline;
    schedule_key_check(now);
    schedule_list_read(now);
  }
  if (now >= loss_read_time_) {
    loss_read_time_ = no_deadline;
    if (!is_reading_list_ && list_read_time_ == no_deadline &&
        loss_limiter_.try_consume(now, loss_read_rate)) {
      schedule_list_read(now);
    }
  }
  if (now >= list_read_time_) {
    list_read_time_ = is_reading_list_ ? now + read_backoff_base : no_deadline;
    if (!is_reading_list_) {
      read_list(now);
    }
  }
}

void ListSynchronizer::read_list(TimePoint now) {
  is_reading_list_ = true;
  directory_.fetch_contact_list_in_background(
      now, [this, generation = generation_](TimePoint time, Result<overlay::ContactList> list) {
        if (generation != generation_) {
          return;
        }
        is_reading_list_ = false;
        if (!list) {
          const Duration backoff = read_backoff_base * (1 << read_failure_count_);
          read_failure_count_ += read_failure_count_ < read_backoff_exponent_max ? 1 : 0;
          schedule_list_read(time + list.error().retry_after +
                             context_.random.draw_duration({}, backoff));
          return;
        }
        read_failure_count_ = 0;
        handle_list(time, std::move(*list));
      });
}

void ListSynchronizer::read_access(TimePoint now, const std::vector<UserId>& users) {
  const bool needs_list = users.size() > access_reads_max;
  const bool reads_list =
      needs_list && access_limiter_.try_consume(now, access_read_rate, access_reads_max);
  if (reads_list) {
    schedule_list_read(now);
  }
  // A successful read cancels the retry.
  const TimePoint retry_time =
      now + context_.random.draw_duration(reply_deadline, 3 * reply_deadline);
  for (const UserId user : users) {
    if (needs_list || !access_limiter_.try_consume(now, access_read_rate)) {
      book_.postpone_access_read(user, reads_list ? retry_time : now + read_backoff_base);
      continue;
    }
    const ContactBook::AccessRead read = book_.start_access_read(user, retry_time);
    directory_.fetch_contact_access(
        now, user, read.record.content.key_version,
        [this, read, generation = generation_](TimePoint time,
                                               const Result<overlay::ContactAccess>& access) {
          if (!access || generation != generation_) {
            return;
          }
          handle_epoch_floor(time, access->epoch_floor);
          book_.apply_access(time, read, *access);
          cache_.schedule_store(time);
        });
  }
}

}  // namespace cedarline::presence
