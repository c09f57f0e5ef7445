#include "peer/presence/contact_cache.hpp"

namespace cedarline::presence {
namespace {

/// Coalesces the writes that no command waits for.
constexpr Duration store_delay = 1s;
constexpr Duration failed_store_delay = 30s;

}  // namespace

void ContactCache::schedule_store(TimePoint now) {
  store_time_ = std::min(store_time_, now + store_delay);
}

void ContactCache::reply_once_stored(TimePoint now, CommandId id, TimePoint command_deadline) {
  WaitingCommands& waiting = waiting_.get_mutable();
  waiting.ids.push_back(id);
  waiting.deadline = std::min(waiting.deadline, command_deadline + overlay::storage_grace);
  schedule_immediate_store(now);
}

void ContactCache::flush_changes(TimePoint now) {
  if (std::exchange(store_time_, no_deadline) == no_deadline) {
    return;
  }
  WaitingCommands commands = *waiting_;
  waiting_.reset();
  commands.deadline = std::min(commands.deadline, now + reply_deadline);
  if (!book_.has_list()) {
    handle_failure(now, commands);  // A stored copy may exist that could not be read.
    return;
  }
  context_.state_store.commit_shared_record(
      now, overlay::StateKey::contacts, book_.get_table(), commands.deadline,
      [this, commands](TimePoint time, const Result<>& result) {
        if (result) {
          send_replies(commands.ids);
        } else {
          store_time_ = std::min(store_time_, time + failed_store_delay);
          handle_failure(time, commands);
        }
      });
}

void ContactCache::handle_failure(TimePoint now, const WaitingCommands& commands) {
  if (!commands.ids.empty()) {
    context_.state_store.commit_record(
        now, overlay::StateKey::contacts, {}, commands.deadline,
        [this, ids = commands.ids](TimePoint, const Result<>&) { send_replies(ids); });
  }
}

void ContactCache::send_replies(const std::vector<CommandId>& ids) {
  for (const CommandId id : ids) {
    context_.observer.handle_reply(id, {});
  }
}

}  // namespace cedarline::presence
