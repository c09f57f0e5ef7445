#include "peer/presence/chosen_presence.hpp"

#include <algorithm>

#include "peer/presence/state.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::presence {
namespace {

constexpr std::uint32_t format_version = 1;
constexpr std::uint8_t damaged_record = 0;
/// Past it, the oldest visible choice is dropped, or else the oldest.
constexpr std::size_t choices_max = 100;
constexpr Duration erasure_retry_interval = 2s;

struct Entry {
  UserId user{};
  Presence presence{};
  Epoch epoch{};
  /// Of the changes to and from `invisible` in that epoch.
  std::uint32_t invisibility_count = 0;
};

struct Choices {
  /// The oldest first.
  std::vector<Entry> entries;
  bool has_lost_choice = false;
};

Choices parse_choices(ByteView record) {
  if (record.empty()) {
    return {};
  }
  const auto stored = wire::parse_message<pb::StoredPresence>(record);
  if (!stored || stored->format_version() != format_version) {
    return {.has_lost_choice = true};
  }
  Choices choices{.has_lost_choice = stored->has_lost_choice()};
  const auto add_choice = [&](const auto& choice) {
    const auto presence = static_cast<Presence>(choice.presence());
    if (to_underlying(presence) == choice.presence() && ChosenPresence::is_settable(presence)) {
      choices.entries.push_back({UserId{choice.owner()}, presence,
                                 make_epoch(choice.login_epoch(), choice.process_counter()),
                                 choice.invisibility_count()});
    } else {
      choices.has_lost_choice = true;
    }
  };
  std::ranges::for_each(stored->earlier_choices(), add_choice);
  add_choice(*stored);
  return choices;
}

Presence find_choice(ByteView record, UserId user) {
  const Choices choices = parse_choices(record);
  const auto entry = std::ranges::find(choices.entries, user, &Entry::user);
  if (entry != choices.entries.end()) {
    return entry->presence;
  }
  return choices.has_lost_choice ? Presence::invisible : Presence::online;
}

/// `offline` erases the choice of `user`.
Bytes replace_choice(ByteView record, UserId user, Presence presence, Epoch epoch,
                     bool was_invisible = false) {
  auto [entries, has_lost_choice] = parse_choices(record);
  const auto previous = std::ranges::find(entries, user, &Entry::user);
  const Entry replaced = previous != entries.end() ? *previous : Entry{};
  const bool changes_invisibility =
      was_invisible || presence == Presence::invisible || replaced.presence == Presence::invisible;
  std::erase_if(entries, [&](const auto& entry) { return entry.user == user; });
  while (presence != Presence::offline && entries.size() >= choices_max) {
    const auto visible = std::ranges::find_if(
        entries, [](const auto& entry) { return entry.presence != Presence::invisible; });
    has_lost_choice = has_lost_choice || visible == entries.end();
    entries.erase(visible == entries.end() ? entries.begin() : visible);
  }
  if (presence != Presence::offline) {
    const std::uint32_t count = (replaced.epoch == epoch ? replaced.invisibility_count : 0) +
                                (changes_invisibility ? 1 : 0);
    entries.push_back({user, presence, epoch, count});
  } else if (entries.empty()) {
    return has_lost_choice ? Bytes{damaged_record} : Bytes{};
  }
  const auto encode_choice = [](const Entry& entry, auto& choice) {
    choice.set_owner(to_underlying(entry.user));
    choice.set_presence(to_underlying(entry.presence));
    choice.set_login_epoch(get_login_epoch(entry.epoch));
    choice.set_process_counter(get_process_counter(entry.epoch));
    choice.set_invisibility_count(entry.invisibility_count);
  };
  pb::StoredPresence stored;
  stored.set_format_version(format_version);
  stored.set_has_lost_choice(has_lost_choice);
  encode_choice(entries.back(), stored);
  entries.pop_back();
  for (const Entry& entry : entries) {
    encode_choice(entry, *stored.add_earlier_choices());
  }
  return wire::serialize_message(stored);
}

}  // namespace

void ChosenPresence::start_session(UserId user, Epoch epoch, bool was_invisible) {
  // Only this object writes the record, and the store may return one that it will refuse.
  if (user_ == UserId{}) {
    record_ = context_.state_store.load_record(overlay::StateKey::presence).value_or(Bytes{});
  }
  if (record_.empty() && was_invisible) {
    record_ = {damaged_record};
  }
  user_ = user;
  epoch_ = epoch;
  ++session_count_;
  initial_presence_.reset();
  presence_ = find_choice(record_, user);
}

std::optional<directory::InvisibilityVersion> ChosenPresence::load_invisibility(
    overlay::StateStore& store, UserId user) {
  const Choices choices =
      parse_choices(store.load_record(overlay::StateKey::presence).value_or(Bytes{}));
  const auto entry = std::ranges::find(choices.entries, user, &Entry::user);
  if (entry == choices.entries.end() || entry->presence != Presence::invisible) {
    return std::nullopt;
  }
  return directory::make_invisibility_version(entry->epoch, entry->invisibility_count);
}

std::optional<Epoch> ChosenPresence::find_choice_epoch() const {
  const Choices choices = parse_choices(record_);
  const auto entry = std::ranges::find(choices.entries, user_, &Entry::user);
  return entry != choices.entries.end() ? std::optional(entry->epoch) : std::nullopt;
}

directory::InvisibilityVersion ChosenPresence::get_invisibility_version() const {
  const Choices choices = parse_choices(record_);
  const auto entry = std::ranges::find(choices.entries, user_, &Entry::user);
  const auto stored = entry != choices.entries.end() ? directory::make_invisibility_version(
                                                           entry->epoch, entry->invisibility_count)
                                                     : directory::InvisibilityVersion{};
  return presence_ == Presence::invisible
             ? std::max(stored, directory::make_invisibility_version(epoch_))
             : stored;
}

void ChosenPresence::set_initial_presence(TimePoint now, Presence presence) {
  presence_ = presence;
  initial_presence_ = presence;
  WaitingCommands& waiting = waiting_.get_mutable();
  waiting.store_time = now;
  waiting.deadline = std::min(waiting.deadline, now + command_timeout);
  waiting.choices[user_] = {presence, epoch_};
  flush_commands(now);
}

void ChosenPresence::erase_choice(TimePoint store_time) {
  initial_presence_.reset();
  // The value that the write will yield, so that it reports no change without a session.
  presence_ = find_choice(replace_choice(record_, user_, Presence::offline, epoch_), user_);
  WaitingCommands& waiting = waiting_.get_mutable();
  waiting.store_time = store_time;
  waiting.choices[user_] = {Presence::offline, epoch_};
}

void ChosenPresence::set_presence(TimePoint now, CommandId id, Presence presence) {
  WaitingCommands& waiting = waiting_.get_mutable();
  waiting.store_time = now;
  waiting.deadline =
      std::min(waiting.deadline, context_.get_command_deadline(now) + overlay::storage_grace);
  waiting.ids.push_back(id);
  waiting.choices[user_] = {presence, epoch_, presence_ == Presence::invisible};
}

// A waiting choice of the same user is a later account's, and replaces the entry too.
void ChosenPresence::repeat_erasures(TimePoint now, const WaitingCommands& failed) {
  for (const auto& [user, choice] : failed.choices) {
    if (choice.presence == Presence::offline) {
      WaitingCommands& waiting = waiting_.get_mutable();
      waiting.store_time = std::min(waiting.store_time, now + erasure_retry_interval);
      waiting.choices.try_emplace(user, choice);
      record_ = replace_choice(record_, user, Presence::offline, choice.epoch);
    }
  }
}

void ChosenPresence::flush_commands(TimePoint now) {
  if (poll_timeout() == no_deadline) {
    return;
  }
  const WaitingCommands commands = std::move(waiting_.get_mutable());
  waiting_.reset();
  Bytes record = record_;
  for (const auto& [user, choice] : commands.choices) {
    record = replace_choice(record, user, choice.presence, choice.epoch, choice.was_invisible);
  }
  is_writing_ = true;
  context_.state_store.commit_record(
      now, overlay::StateKey::presence, record, std::min(commands.deadline, now + reply_deadline),
      [this, record, commands, session_count = session_count_](TimePoint time,
                                                               const Result<>& result) {
        is_writing_ = false;
        const bool is_stored = result || result.error().code == ErrorCode::outcome_unknown;
        if (is_stored) {
          record_ = record;
          if (session_count == session_count_) {
            initial_presence_.reset();
          }
        } else {
          repeat_erasures(time, commands);
        }
        const bool is_new_choice =
            is_stored && !commands.ids.empty() && commands.choices.contains(user_);
        if (const Presence presence = initial_presence_.value_or(find_choice(record_, user_));
            std::exchange(presence_, presence) != presence || is_new_choice) {
          change_callback_(time);
        }
        for (const CommandId id : commands.ids) {
          context_.observer.handle_reply(id, result ? Reply{} : Reply{.error = result.error()});
        }
      });
}

}  // namespace cedarline::presence
