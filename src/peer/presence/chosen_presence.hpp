#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/lazy.hpp"
#include "overlay/component.hpp"
#include "protocol/directory/invisibility_version.hpp"

namespace cedarline::presence {

/// The presence that each user has chosen on this device. A choice takes effect once it is durable,
/// or else a restart could show an invisible user as online.
class ChosenPresence {
 public:
  /// Also for a `set_presence` that repeats the value, because it outdates other devices' choices.
  using ChangeCallback = std::function<void(TimePoint now)>;

  ChosenPresence(overlay::Context& context, ChangeCallback change_callback)
      : context_(context), change_callback_(std::move(change_callback)) {}

  static bool is_settable(Presence presence) {
    return presence >= Presence::online && presence <= Presence::invisible;
  }

  /// `was_invisible` is what the contact cache says of `user`. It counts if the record is missing.
  void start_session(UserId user, Epoch epoch, bool was_invisible);
  /// Returns the version of the stored choice of `user`, if that is `invisible`.
  static std::optional<directory::InvisibilityVersion> load_invisibility(overlay::StateStore& store,
                                                                         UserId user);
  /// Returns the epoch in which the session's user made the device's choice, if it holds one.
  std::optional<Epoch> find_choice_epoch() const;
  /// For the choice of a login. It takes effect at once, because the session has published nothing.
  void set_initial_presence(TimePoint now, Presence presence);
  Presence get_presence() const { return presence_; }
  /// Returns the user of the latest session.
  UserId get_user() const { return user_; }
  /// An invisible device has lost no `invisible`, so it states a version of its own process.
  directory::InvisibilityVersion get_invisibility_version() const;
  void set_presence(TimePoint now, CommandId id, Presence presence);
  /// Erases the choice of the latest session's user, by a write at `store_time`, which is repeated
  /// until it succeeds.
  void erase_choice(TimePoint store_time);

  /// Starts a write for the waiting commands, unless one is open.
  void flush_commands(TimePoint now);
  TimePoint poll_timeout() const { return is_writing_ ? no_deadline : waiting_->store_time; }

 private:
  struct Choice {
    Presence presence{};
    Epoch epoch{};
    /// The presence in effect was `invisible`, which the record may lack.
    bool was_invisible = false;
  };

  /// The set_presence commands that share the next write.
  struct WaitingCommands {
    TimePoint store_time = no_deadline;
    TimePoint deadline = no_deadline;
    std::vector<CommandId> ids;
    /// The last choice of each user among them. `offline` erases the stored one.
    std::map<UserId, Choice> choices;
  };

  void repeat_erasures(TimePoint now, const WaitingCommands& failed);

  overlay::Context& context_;
  ChangeCallback change_callback_;
  /// As stored, but without the entries whose erasure has failed; empty if there is none.
  Bytes record_;
  Lazy<WaitingCommands> waiting_;
  UserId user_{};
  Epoch epoch_{};
  std::uint32_t session_count_ = 0;
  Presence presence_ = Presence::online;
  /// Of this session, until a later choice is stored. It holds even if its own write fails.
  std::optional<Presence> initial_presence_;
  bool is_writing_ = false;
};

}  // namespace cedarline::presence
