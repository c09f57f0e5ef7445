#include "peer/command_queue.hpp"

#include "crypto/user_name.hpp"
#include "peer/presence/chosen_presence.hpp"
#include "peer/session/errors.hpp"

namespace cedarline::peer {
namespace {

using enum CommandKind;

/// An immediate refusal could precede the commands that were sent together with the sign_in.
constexpr Duration invalid_sign_in_delay = 100ms;

bool has_user_argument(CommandKind kind) {
  return api::get_description(kind).has_parameter(api::parameter::user);
}

bool is_session_change(CommandKind kind) { return kind == sign_in || kind == sign_out; }

bool needs_session(CommandKind kind) {
  return api::get_description(kind).prerequisite >= api::Prerequisite::session;
}

/// Such a command may end the session, so it runs alone.
bool is_revocation(CommandKind kind) { return kind == reset_password || kind == delete_account; }

bool needs_directory(CommandKind kind) {
  return api::get_description(kind).prerequisite == api::Prerequisite::directory;
}

bool is_immediate(CommandKind kind) {
  return api::get_description(kind).prerequisite == api::Prerequisite::none;
}

/// A dial belongs to the session that these leave, and follows an earlier dial.
bool can_affect_dial(CommandKind kind) {
  return !needs_session(kind) || is_revocation(kind) || kind == change_password || kind == call;
}

bool is_read(CommandKind kind) {
  return kind == list_contacts || kind == list_missed_calls || kind == list_contact_requests ||
         kind == get_profile;
}

Result<> normalize_arguments(Command& command) {
  if (has_user_argument(command.kind)) {
    auto user_name = crypto::normalize_user_name(command.user);
    if (!user_name) {
      return tl::unexpected(user_name.error());
    }
    command.user = std::move(*user_name);
  }
  if (command.kind == sign_in && command.initial_presence &&
      !presence::ChosenPresence::is_settable(*command.initial_presence)) {
    return make_error(ErrorCode::invalid_argument,
                      "presence must be online, away, busy or invisible");
  }
  return command.kind == sign_in ? check_credential(command) : Result<>();
}

/// Takes a set_mute for a `call` among the commands in `waiting`, which then starts with that mute.
bool try_mute_waiting_call(auto& waiting, const Command& command) {
  bool is_found = false;
  for (auto& entry : waiting) {
    if (entry.command.kind == call && entry.command.call_id == command.call_id &&
        command.call_id != CallId{}) {
      entry.command.is_muted = command.is_muted;
      is_found = true;
    }
  }
  return is_found;
}

}  // namespace

void CommandQueue::add_command(TimePoint now, CommandId id, Command command,
                               TimePoint arrival_time) {
  const Result<> validity = normalize_arguments(command);
  if (!validity && command.kind != sign_in) {
    context_.fail_command(id, validity.error());
  } else if ((command.kind == hang_up && try_cancel_call(command.call_id)) ||
             (command.kind == set_mute && !state_->waiting.empty() &&
              try_mute_waiting_call(state_.get_mutable().waiting, command))) {
    context_.observer.handle_reply(id, {});
  } else if (is_immediate(command.kind)) {
    if (command.kind == answer) {
      // Its reply waits for a permit, and a later sign_out for that reply.
      add_open_command(id, command);
    }
    owner_.start_command(now, id, std::move(command), now - arrival_time);
  } else if (state_->waiting.size() >= waiting_commands_max && !is_session_change(command.kind)) {
    context_.fail_command(id, make_queue_full_error().value());
  } else {
    if (needs_directory(command.kind) ||
        (command.kind == call && session_.is_certificate_revoked())) {
      session_.expedite_resume(now);
    }
    state_.get_mutable().waiting.push_back(
        {id, std::move(command), arrival_time,
         validity ? std::nullopt
                  : std::optional(add_missing_retry_after(sign_in, validity.error()))});
    handle_timeout(now);
  }
}

bool CommandQueue::try_cancel_call(CallId call_id) {
  const auto match = std::ranges::find_if(state_->waiting, [&](const WaitingCommand& entry) {
    return entry.command.kind == call && entry.command.call_id == call_id;
  });
  if (call_id == CallId{} || match == state_->waiting.end()) {
    return false;
  }
  const CommandId id = match->id;
  state_.get_mutable().waiting.erase(match);
  context_.fail_command(id, {ErrorCode::cancelled, "hang_up cancelled the call before it rang"});
  return true;
}

void CommandQueue::handle_reply(CommandId id) {
  if (const auto match = state_->open.find(id); match != state_->open.end()) {
    State& state = state_.get_mutable();
    --state.open_counts.at(to_underlying(match->second.kind));
    state.open.erase(match);
    session_.set_dialling(has_open_command(call));
  }
  schedule_update();
  state_.reset_if_empty();
}

void CommandQueue::handle_event(const Event& event) {
  if (event.kind == EventKind::signed_in && !is_refusal_final_ && event.user == refused_user_) {
    refusal_time_ = TimePoint::min();
  } else if (event.kind == EventKind::sign_in_refused && event.user != session_.get_user_name()) {
    refusal_time_ = TimePoint(event.time);
    refused_user_ = event.user;
  }
  schedule_update();
}

void CommandQueue::schedule_update() {
  timeout_ = state_->waiting.empty() ? no_deadline : state_->waiting.front().arrival_time;
}

void CommandQueue::add_open_command(CommandId id, const Command& command) {
  State& state = state_.get_mutable();
  state.open.emplace(id, OpenCommand{command.kind, command.user});
  ++state.open_counts.at(to_underlying(command.kind));
}

bool CommandQueue::has_open_command(CommandKind kind) const {
  return state_->open_counts.at(to_underlying(kind)) > 0;
}

// The RequestQueue orders the requests of one session among themselves.
bool CommandQueue::has_conflict(const Command& command) const {
  const CommandKind kind = command.kind;
  if (is_session_change(kind) || is_revocation(kind)) {
    // A dial is cancelled instead: its callee may take the whole timeout.
    return state_->open.size() > state_->open_counts.at(to_underlying(call));
  }
  if (has_open_command(sign_in) || has_open_command(sign_out) || has_open_command(reset_password) ||
      has_open_command(delete_account)) {
    return true;
  }
  // In each of these orders, an overtaking command would show a presence to the wrong user.
  if ((kind == set_presence &&
       (has_open_command(block_user) || has_open_command(remove_contact))) ||
      ((kind == add_contact || kind == unblock_user) && has_open_command(set_presence))) {
    return true;
  }
  return has_user_argument(kind) && (kind == create_account || has_open_command(create_account)) &&
         std::ranges::any_of(state_->open, [&](const auto& entry) {
           return entry.second.user == command.user &&
                  (kind == create_account || entry.second.kind == create_account);
         });
}

// A resume keeps the user, so the components wait for it themselves. A replacement ends the session
// that they would use.
bool CommandQueue::is_waiting_for_sign_in(CommandKind kind) const {
  return needs_session(kind) &&
         ((session_.get_password_sign_in_user() != nullptr &&
           (needs_directory(kind) || !session_.has_interim_session())) ||
          (needs_directory(kind) && session_.is_replacement_open(/*needs_directory=*/true)) ||
          (kind == call && session_.is_certificate_revoked()) ||
          (kind == set_presence && session_.is_signing_in() && !session_.is_session_reported()));
}

TimePoint CommandQueue::get_wait_end(const WaitingCommand& entry) const {
  const CommandKind kind = entry.command.kind;
  if (has_conflict(entry.command) || is_waiting_for_sign_in(kind)) {
    return entry.arrival_time + command_timeout +
           (is_session_change(kind) ? overlay::storage_grace : Duration{});
  }
  if (needs_session(kind) && session_.is_replacement_open(/*needs_directory=*/false)) {
    return std::min(entry.arrival_time + command_timeout,
                    session_.get_replacement_hold_end(entry.arrival_time));
  }
  if (entry.refusal && (!session_.get_user_name().empty() || session_.is_signing_in())) {
    return entry.arrival_time + invalid_sign_in_delay;
  }
  return TimePoint::min();
}

Result<> CommandQueue::check_start(TimePoint now, const WaitingCommand& entry) const {
  const CommandKind kind = entry.command.kind;
  if (entry.refusal) {
    return tl::unexpected(*entry.refusal);
  }
  const std::string* next_user = session_.get_password_sign_in_user();
  const TimePoint decision_time =
      entry.command.is_pipelined ? TimePoint::min() : entry.arrival_time;
  if (needs_session(kind) && next_user == nullptr && decision_time < refusal_time_) {
    return make_error(ErrorCode::not_signed_in,
                      "the sign_in that precedes this command was refused");
  }
  // The next one would cancel it at once, and its start costs about a millisecond of key
  // generation.
  if (const auto next = state_->waiting.begin();
      kind == sign_in && now >= entry.arrival_time + command_timeout &&
      next != state_->waiting.end() && next->command.kind == sign_in && !next->refusal) {
    return make_wait_timeout_error("earlier commands");
  }
  // A late sign_in retries by itself, and a late list_contacts is answered from the user's cache.
  if (now < entry.arrival_time + command_timeout || is_session_change(kind) ||
      (kind == list_contacts && (next_user == nullptr || *next_user == session_.get_user_name()))) {
    return {};
  }
  const bool is_signing_in = session_.is_signing_in();
  auto error = make_wait_timeout_error(is_signing_in ? "the sign-in" : "earlier commands");
  if (kind == call) {
    error.value().cause =
        is_signing_in ? CallFailureCause::directory_unavailable : CallFailureCause::timeout;
  }
  return error;
}

void CommandQueue::start_command(TimePoint now, WaitingCommand entry) {
  const CommandKind kind = entry.command.kind;
  if (const Result<> result = check_start(now, entry); !result) {
    const std::string* next_user = session_.get_password_sign_in_user();
    if (kind == sign_in &&
        entry.command.user != (next_user != nullptr ? *next_user : session_.get_user_name())) {
      refusal_time_ = now;
      is_refusal_final_ = true;
    }
    context_.fail_command(entry.id, result.error());
    return;
  }
  if (is_session_change(kind)) {
    owner_.cancel_dial(now);
    is_refusal_final_ = false;
  }
  add_open_command(entry.id, entry.command);
  session_.set_dialling(has_open_command(call));
  owner_.start_command(now, entry.id, std::move(entry.command), now - entry.arrival_time);
  if (is_session_change(kind)) {
    refusal_time_ = TimePoint::min();
  }
}

bool CommandQueue::try_start_overtaking_command(TimePoint now) {
  bool follows_only_reads = true;
  std::list<WaitingCommand>& waiting = state_.get_mutable().waiting;
  for (auto entry = waiting.begin(); entry != waiting.end(); ++entry) {
    const CommandKind kind = entry->command.kind;
    if ((kind == call || (kind == set_presence && follows_only_reads)) &&
        get_wait_end(*entry) <= now) {
      WaitingCommand started = std::move(*entry);
      waiting.erase(entry);
      start_command(now, std::move(started));
      return true;
    }
    if (can_affect_dial(kind)) {
      return false;
    }
    follows_only_reads &= is_read(kind);
  }
  return false;
}

void CommandQueue::handle_timeout(TimePoint now) {
  while (!state_->waiting.empty()) {
    timeout_ = get_wait_end(state_->waiting.front());
    if (timeout_ > now) {
      if (try_start_overtaking_command(now)) {
        continue;
      }
      return;
    }
    std::list<WaitingCommand>& waiting = state_.get_mutable().waiting;
    WaitingCommand entry = std::move(waiting.front());
    waiting.pop_front();
    start_command(now, std::move(entry));
  }
  timeout_ = no_deadline;
  state_.reset_if_empty();
}

}  // namespace cedarline::peer
