#include "account_model.hpp"

#include <algorithm>
#include <optional>
#include <utility>

namespace cedarline::test {
namespace {

using enum CommandKind;
using States = std::set<ModelState>;

States apply_sign_in(ModelState state, const Command& command, const Reply& reply) {
  const ModelAccount account = state.accounts.at(command.user);
  const bool is_right = account.password == command.password;
  state.pending_user = state.pending_password = "";
  if (!reply.error) {
    state.user = command.user;
    return is_right || account.is_password_uncertain ? States{state} : States{};
  }
  if (reply.error->code == ErrorCode::wrong_password) {
    return !is_right || account.is_password_uncertain ? States{state} : States{};
  }
  state.pending_user = command.user;
  state.pending_password = command.password;
  // A later command that is due cancels the attempt.
  return is_transient(reply.error->code) || reply.error->code == ErrorCode::cancelled
             ? States{state}
             : States{};
}

States apply_sign_out(ModelState state, const Reply& reply) {
  if (reply.error && reply.error->code == ErrorCode::not_signed_in) {
    return state.user.empty() && state.pending_user.empty() ? States{state} : States{};
  }
  state.user = state.pending_user = state.pending_password = "";
  return !reply.error || reply.error->code == ErrorCode::storage_failure ? States{state} : States{};
}

/// Returns the command's refusal, if any.
std::optional<ErrorCode> apply_to_account(ModelAccount& account, const std::string& user,
                                          const Command& command) {
  if (command.user == user) {
    return ErrorCode::invalid_argument;
  }
  switch (command.kind) {
    case change_password:
      if (account.password != command.password) {
        return ErrorCode::wrong_password;
      }
      account.password = command.new_password;
      break;
    case update_profile:
      account.display_name = command.display_name;
      break;
    case add_contact:
      account.contacts.insert(command.user);
      break;
    case remove_contact:
      account.contacts.erase(command.user);
      break;
    case block_user:
      account.blocked_users.insert(command.user);
      break;
    case unblock_user:
      account.blocked_users.erase(command.user);
      break;
    case set_presence:
      account.presence = command.presence;
      break;
    default:
      break;
  }
  return std::nullopt;
}

bool is_reply_correct(const ModelAccount& account, CommandKind kind, const Reply& reply) {
  if (kind == list_contacts) {
    return std::ranges::equal(reply.contacts, account.contacts, {}, &Contact::user) &&
           std::ranges::equal(reply.blocked_users, account.blocked_users);
  }
  return kind != get_profile || reply.display_name == account.display_name;
}

States apply_account_command(const ModelState& state, const ModelStep& step) {
  const auto code = step.reply.error ? std::optional(step.reply.error->code) : std::nullopt;
  // A cached list may lack a change whose outcome is unknown.
  if ((code && is_transient(*code)) || step.reply.is_cached) {
    return {state};
  }
  const bool has_session = !state.user.empty() && state.pending_user.empty() &&
                           (step.required_user.empty() || step.required_user == state.user);
  if (code == ErrorCode::not_signed_in || code == ErrorCode::superseded) {
    return !has_session ? States{state} : States{};
  }
  if (!has_session) {
    return {};
  }
  ModelState next = state;
  ModelAccount& account = next.accounts.at(state.user);
  const auto refusal = apply_to_account(account, state.user, step.command);
  if (code == ErrorCode::outcome_unknown) {
    account.is_password_uncertain |= step.command.kind == change_password;
    return {state, next};
  }
  return code == refusal && is_reply_correct(account, step.command.kind, step.reply) ? States{next}
                                                                                     : States{};
}

}  // namespace

bool is_transient(ErrorCode code) {
  return code == ErrorCode::unavailable || code == ErrorCode::overloaded ||
         code == ErrorCode::rate_limited || code == ErrorCode::storage_failure;
}

States add_spontaneous_states(States states, bool may_lose_session) {
  for (ModelState state : States(states)) {
    const std::string user = std::exchange(state.pending_user, "");
    const std::string password = std::exchange(state.pending_password, "");
    if (user.empty()) {
      continue;
    }
    const ModelAccount account = state.accounts.at(user);
    if (account.password != password || account.is_password_uncertain) {
      states.insert(state);
    }
    if (account.password == password || account.is_password_uncertain) {
      state.user = user;
      states.insert(state);
    }
  }
  for (ModelState state : may_lose_session ? States(states) : States()) {
    state.user.clear();
    states.insert(state);
  }
  return states;
}

States apply_step(const States& states, const ModelStep& step) {
  States next;
  for (const ModelState& state : add_spontaneous_states(states, step.may_lose_session)) {
    if (step.command.kind == sign_in) {
      next.merge(apply_sign_in(state, step.command, step.reply));
    } else if (step.command.kind == sign_out) {
      next.merge(apply_sign_out(state, step.reply));
    } else {
      next.merge(apply_account_command(state, step));
    }
  }
  return next;
}

}  // namespace cedarline::test
