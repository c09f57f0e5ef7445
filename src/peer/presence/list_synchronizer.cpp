#include "peer/presence/list_synchronizer.hpp"

#include "crypto/user_name.hpp"

namespace cedarline::presence {
namespace {

/// Coalesces the writes of the cache during a run of changes.
constexpr Duration store_delay = 1s;
constexpr Duration read_backoff_base = 1s;
constexpr std::uint8_t read_backoff_exponent_max = 4;
constexpr Duration unknown_outcome_duration = 20s;
/// Above this many contacts, one read of the list replaces the reads of their access.
constexpr std::size_t access_reads_max = 16;
/// Bounds the directory load that a contact can cause by publishing false list versions.
constexpr Rate access_read_rate{.units_per_second = 1, .burst_units = access_reads_max};
/// Without it, a stream of changes would read the whole list after every batch.
constexpr Duration read_delay_during_changes = 2s;

}  // namespace

void ListSynchronizer::start_session(TimePoint now, const overlay::SessionInfo& session) {
  const UserId user = session.ticket.claims.user;
  // A command that was given during the sign-in runs in this session, so its result stays valid.
  if (book_.get_owner() != UserId{} && book_.get_owner() != user) {
    end_session(now);
  }
  flush_cache();
  book_.reset_contacts(now, user);
  book_.load_cache();
  if (book_.get_list_version() > session.list_version) {
    book_.reset_contacts(now, user);  // The directory has been restored from a backup.
  }
  if (!book_.has_list() || book_.get_list_version() != session.list_version) {
    schedule_list_read(now);
  }
}

void ListSynchronizer::end_session(TimePoint now) {
  flush_cache();
  book_.reset_contacts(now, {});
  ++generation_;
  read_failure_count_ = 0;
  is_reading_list_ = false;
  list_read_time_ = no_deadline;
}

void ListSynchronizer::list_contacts(TimePoint now, CommandId id, const std::string& owner_name) {
  directory_.fetch_contact_list(
      now, [this, id, owner = crypto::derive_user_id(owner_name), generation = generation_](
               TimePoint time, Result<overlay::ContactList> list) {
        if (list) {
          if (generation == generation_) {
            handle_list(time, *list);
          }
          send_list_reply(id, std::move(list->contacts),
                          {.blocked_users = std::move(list->blocked_users)});
          return;
        }
        const bool is_offline = list.error().code == ErrorCode::unavailable ||
                                (directory_.get_session() == nullptr && directory_.is_signing_in());
        if (auto contacts = is_offline && generation == generation_ && !has_unread_changes()
                                ? book_.list_cached_contacts(owner)
                                : std::nullopt) {
          send_list_reply(id, std::move(*contacts), {.is_cached = true});
        } else {
          context_.fail_command(id, std::move(list.error()));
        }
      });
}

void ListSynchronizer::send_list_reply(CommandId id, std::vector<overlay::ContactEntry> contacts,
                                       Reply reply) {
  for (overlay::ContactEntry& entry : contacts) {
    reply.contacts.push_back(
        {std::move(entry.user_name), book_.get_shown_presence(entry.access.user)});
  }
  std::ranges::sort(reply.contacts, {}, &Contact::user);
  std::ranges::sort(reply.blocked_users);
  context_.observer.handle_reply(id, reply);
}

void ListSynchronizer::change_list(TimePoint now, CommandId id, CommandKind kind,
                                   const std::string& user_name) {
  // After a crash, list_contacts must not return a cache that lacks an acknowledged change.
  if (open_change_count_++ == 0 && book_.has_list() && std::exchange(is_cache_stored_, false)) {
    context_.state_store.store_record(overlay::StateKey::contacts, {});
  }
  directory_.change_list(now, kind, user_name,
                         [this, id, kind, user_name, generation = generation_](
                             TimePoint time, const Result<overlay::ListChangeResult>& result) {
                           --open_change_count_;
                           if (generation == generation_) {
                             handle_change_result(time, kind, user_name, result);
                             schedule_store(time);
                           }
                           context_.observer.handle_reply(
                               id, result ? Reply{} : Reply{.error = result.error()});
                         });
}

void ListSynchronizer::handle_change_result(TimePoint now, CommandKind kind,
                                            const std::string& user_name,
                                            const Result<overlay::ListChangeResult>& result) {
  if (!result) {
    if (result.error().code == ErrorCode::outcome_unknown) {
      uncertainty_end_time_ = now + unknown_outcome_duration;
      schedule_list_read(now + context_.random.draw_duration({}, read_backoff_base));
    }
    return;
  }
  if (book_.has_list() && result->list_version <= book_.get_list_version()) {
    return;
  }
  // Of overlapping commands, one without effect may return the version that another has made.
  if (!book_.has_list() || result->list_version != book_.get_list_version() + 1 ||
      has_unread_changes()) {
    schedule_list_read(open_change_count_ > 0 ? now + read_delay_during_changes : now);
    return;
  }
  book_.apply_change(now, kind, user_name, *result);
  connection_.mark_subscription_changed(now, crypto::derive_user_id(user_name));
  connection_.mark_record_changed(now);
}

void ListSynchronizer::handle_list(TimePoint now, overlay::ContactList list) {
  if (!book_.has_list() || list.list_version > book_.get_list_version()) {
    connection_.mark_record_changed(now);
  }
  const std::vector<UserId> old_users = book_.list_users();
  book_.replace_list(now, std::move(list));
  std::vector<UserId> changed_users;
  std::ranges::set_symmetric_difference(old_users, book_.list_users(),
                                        std::back_inserter(changed_users));
  for (const UserId user : changed_users) {
    connection_.mark_subscription_changed(now, user);
  }
  schedule_store(now);
}

void ListSynchronizer::handle_timeout(TimePoint now) {
  if (now >= book_.poll_timeout()) {
    read_access(now, book_.handle_timeout(now));
  }
  if (now >= list_read_time_) {
    list_read_time_ = is_reading_list_ ? now + read_backoff_base : no_deadline;
    if (!is_reading_list_) {
      read_list(now);
    }
  }
  if (now >= store_time_) {
    flush_cache();
  }
}

void ListSynchronizer::read_list(TimePoint now) {
  is_reading_list_ = true;
  directory_.fetch_contact_list_in_background(
      now,
      [this, now, generation = generation_](TimePoint time, Result<overlay::ContactList> list) {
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
        if (now < uncertainty_end_time_) {
          schedule_list_read(uncertainty_end_time_);
        }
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
    const std::uint32_t claimed_version = book_.postpone_access_read(user, retry_time);
    directory_.fetch_contact_access(now, user,
                                    [this, claimed_version, generation = generation_](
                                        TimePoint time, Result<overlay::ContactAccess> access) {
                                      if (access && generation == generation_) {
                                        // The read is linearizable, so a higher version in the
                                        // record was false.
                                        access->list_version =
                                            std::max(access->list_version, claimed_version);
                                        book_.apply_access(time, *access);
                                        schedule_store(time);
                                      }
                                    });
  }
}

void ListSynchronizer::flush_cache() {
  if (std::exchange(store_time_, no_deadline) != no_deadline && !has_unread_changes()) {
    book_.store_cache();
    is_cache_stored_ = true;
  }
}

void ListSynchronizer::schedule_store(TimePoint now) {
  store_time_ = std::min(store_time_, now + store_delay);
}

}  // namespace cedarline::presence
