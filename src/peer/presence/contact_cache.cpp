#include "peer/presence/contact_cache.hpp"

namespace cedarline::presence {
namespace {

/// Coalesces the writes that no command waits for.
constexpr Duration store_delay = 1s;
constexpr Duration failed_store_delay = 30s;
/// After it, a revocation is sent although it is not stored.
constexpr Duration revocation_store_timeout = 1s;

}  // namespace

void ContactCache::schedule_store(TimePoint now) {
  store_time_ = std::min(store_time_, now + store_delay);
}

void ContactCache::reply_once_stored(TimePoint now, Acknowledgement acknowledgement,
                                     TimePoint command_deadline) {
  WaitingCommands& waiting = waiting_.get_mutable();
  waiting.acknowledgements.push_back(acknowledgement);
  waiting.deadline = std::min(waiting.deadline, command_deadline + overlay::storage_grace);
  schedule_immediate_store(now);
}

void ContactCache::close_change(TimePoint now, CommandKind kind, UserId user) {
  if (are_open_changes_witnessed()) {
    schedule_store(now);
  }
  auto& changes = open_changes_.get_mutable();
  changes.erase(std::ranges::find(changes, ContactTable::UnconfirmedChange{user, kind}));
  open_changes_.reset_if_empty();
  open_revocation_count_ -= is_revocation(kind) ? 1 : 0;
}

// They hear of the version after each revocation, and their tables have that of a user with a
// block.
bool ContactCache::are_open_changes_witnessed() const {
  return open_revocation_count_ > 0 || (!open_changes_->empty() && book_.has_block_list() &&
                                        !book_.get_table()->get_blocked_users()->empty());
}

void ContactCache::store_open_changes(TimePoint now, std::function<void(TimePoint now)> release) {
  waiting_.get_mutable().release = std::move(release);
  schedule_immediate_store(now);
}

void ContactCache::set_blocks_outdated(TimePoint now, bool is_outdated) {
  are_blocks_outdated_ = is_outdated;
  if (is_outdated || are_open_changes_witnessed()) {
    schedule_immediate_store(now);
  }
}

void ContactCache::set_awaiting_grant(TimePoint now, bool is_awaiting_grant) {
  is_awaiting_grant_ = is_awaiting_grant;
  if (waiting_->release) {
    schedule_immediate_store(now);
  }
}

std::shared_ptr<const ContactTable> ContactCache::build_stored_table() const {
  const ContactTable& table = *book_.get_table();
  if (are_blocks_outdated_) {
    return std::make_shared<const ContactTable>(
        table.copy_with_blocked_users(table.get_header(), {}));
  }
  return !are_open_changes_witnessed() || is_awaiting_grant_
             ? book_.get_table()
             : std::make_shared<const ContactTable>(
                   table.copy_with_unconfirmed_changes(*open_changes_));
}

void ContactCache::commit_lists(TimePoint now, TimePoint deadline,
                                std::function<void(TimePoint now)> callback) {
  if (!book_.has_list()) {
    callback(now);
    return;
  }
  WaitingCommands& waiting = waiting_.get_mutable();
  waiting.callback = std::move(callback);
  waiting.deadline = std::min(waiting.deadline, deadline);
  schedule_immediate_store(now);
  flush_changes(now);
}

void ContactCache::flush_changes(TimePoint now) {
  if (std::exchange(store_time_, no_deadline) == no_deadline) {
    return;
  }
  WaitingCommands commands = *waiting_;
  waiting_.reset();
  if (is_awaiting_grant_ && commands.release) {
    waiting_.get_mutable().release = std::exchange(commands.release, nullptr);
  }
  // The erasure that follows a failure has the commands' own deadline.
  const TimePoint write_deadline = std::min(
      commands.deadline, now + (commands.release ? revocation_store_timeout : reply_deadline));
  if (!book_.has_list()) {
    handle_failure(now, commands);  // A stored copy may exist that could not be read.
    if (commands.release) {
      commands.release(now);
    }
    return;
  }
  context_.state_store.commit_shared_record(
      now, overlay::StateKey::contacts, build_stored_table(), write_deadline,
      [this, commands](TimePoint time, const Result<>& result) {
        if (result) {
          send_replies(commands.acknowledgements, result);
        } else {
          store_time_ = std::min(store_time_, time + failed_store_delay);
          handle_failure(time, commands);
        }
        if (commands.release) {
          commands.release(time);
        }
        if (commands.callback) {
          commands.callback(time);
        }
      });
}

void ContactCache::handle_failure(TimePoint now, const WaitingCommands& commands) {
  if (!commands.acknowledgements.empty()) {
    context_.state_store.commit_record(now, overlay::StateKey::contacts, {}, commands.deadline,
                                       [this, commands](TimePoint, const Result<>& result) {
                                         send_replies(commands.acknowledgements, result);
                                       });
  }
}

void ContactCache::send_replies(const std::vector<Acknowledgement>& acknowledgements,
                                const Result<>& result) {
  for (const auto& [id, is_request_limited, is_revocation] : acknowledgements) {
    if (result || !is_revocation) {
      context_.observer.handle_reply(id, {.is_request_limited = is_request_limited});
    } else {
      context_.fail_command(
          id, {ErrorCode::outcome_unknown,
               "the directory has applied the change, but a restart while it is unreachable may "
               "undo it on this device; repeat the command: " +
                   result.error().message});
    }
  }
}

}  // namespace cedarline::presence
