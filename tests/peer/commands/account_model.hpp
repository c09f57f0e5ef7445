// What the commands of one device must do if they run one after another.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cedarline/types.hpp"

namespace cedarline::test {

struct ModelAccount {
  std::string password;
  std::string display_name;
  std::set<std::string> contacts;
  std::set<std::string> blocked_users;
  Presence presence = Presence::online;
  /// A change with an unknown outcome may commit after a sign-in has checked the password.
  bool is_password_uncertain = false;

  auto operator<=>(const ModelAccount&) const = default;
};

struct ModelState {
  std::map<std::string, ModelAccount> accounts;
  /// Empty when signed out.
  std::string user;
  /// Of a sign-in that retries by itself; otherwise empty.
  std::string pending_user;
  std::string pending_password;

  auto operator<=>(const ModelState&) const = default;
};

struct ModelStep {
  Command command;
  Reply reply;
  /// The user of the preceding sign_in, if that had no reply when the command was given.
  std::string required_user;
  /// A cancelled sign-in may commit, and so replace the device's own session.
  bool may_lose_session = false;
};

/// An unknown outcome or a retry leaves several states possible. Returns those that can follow
/// `states` with the step's reply; none if the reply is wrong.
std::set<ModelState> apply_step(const std::set<ModelState>& states, const ModelStep& step);

/// Adds the states that can arise without a command.
std::set<ModelState> add_spontaneous_states(std::set<ModelState> states, bool may_lose_session);

/// Returns whether a fault explains `code`, which then means that nothing has changed.
bool is_transient(ErrorCode code);

}  // namespace cedarline::test
