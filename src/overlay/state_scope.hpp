// How long each record of the state directory may stay on the device (docs/runtime.md).
#pragma once

#include "overlay/environment.hpp"

namespace cedarline::overlay {

enum class StateScope : std::uint8_t {
  /// It holds nothing about the device's users, and is never erased.
  device,
  /// It has entries of several users, which outlast their logins. The component that owns it erases
  /// those of a deleted account.
  account,
  /// It is erased when the login ends, or another account's replaces it.
  login,
  /// It defines the login. peer::DeviceStore erases it.
  credential,
};

constexpr StateScope get_scope(StateKey key) {
  switch (key) {
    case StateKey::session:
      return StateScope::credential;
    case StateKey::contacts:
    case StateKey::display_names:
      return StateScope::login;
    case StateKey::presence:
    case StateKey::missed_calls:
      return StateScope::account;
    case StateKey::supernode_cache:
    case StateKey::uptime_history:
    case StateKey::installation:
    case StateKey::network:
    case StateKey::witness:
    case StateKey::witness_table:
    case StateKey::rosters:
      break;
  }
  return StateScope::device;
}

/// Does not wait for the disk. A store on disk repeats an erasure that fails.
inline void erase_login_records(StateStore& store) {
  for (std::size_t index = 0; index < state_key_count; ++index) {
    if (const auto key = static_cast<StateKey>(index); get_scope(key) == StateScope::login) {
      store.queue_record(key, {});
    }
  }
}

}  // namespace cedarline::overlay
