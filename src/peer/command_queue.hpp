#pragma once

#include <array>
#include <list>
#include <map>

#include "api/command_table.hpp"
#include "base/lazy.hpp"
#include "peer/session/session.hpp"

namespace cedarline::peer {

/// Starts the user's commands in the order given, each once no open command can change its effect.
/// A command so belongs to the sign-in that precedes it. Deadlines count from a command's arrival,
/// so the earlier commands have ended when a later one is due. A command that needs no directory
/// overtakes the waiting ones that cannot change its effect.
class CommandQueue {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    /// Passes the command to its component. `command.user` is normalized.
    virtual void start_command(TimePoint now, CommandId id, Command command,
                               Duration queue_delay) = 0;
    virtual void cancel_dial(TimePoint now) = 0;
  };

  CommandQueue(const overlay::Context& context, Session& session, Owner& owner)
      : context_(context), session_(session), owner_(owner) {}

  void add_command(TimePoint now, CommandId id, Command command, TimePoint arrival_time);

  /// Take the peer's whole output. They start no command, so any component may be running.
  void handle_reply(CommandId id);
  void handle_event(const Event& event);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return timeout_; }

 private:
  struct WaitingCommand {
    CommandId id{};
    Command command;
    TimePoint arrival_time;
    /// Of a sign_in with an invalid argument, which must still hold back the commands for its user.
    std::optional<Error> refusal;
  };

  struct OpenCommand {
    CommandKind kind{};
    std::string user;
  };

  struct State {
    std::list<WaitingCommand> waiting;
    std::multimap<CommandId, OpenCommand> open;
    /// Indexed by CommandKind.
    std::array<std::uint32_t, api::command_kinds_max> open_counts{};

    bool empty() const { return waiting.empty() && open.empty(); }
  };

  /// Returns whether a waiting call had `call_id`.
  bool try_cancel_call(CallId call_id);
  void add_open_command(CommandId id, const Command& command);
  bool has_open_command(CommandKind kind) const;
  bool has_conflict(const Command& command) const;
  bool is_waiting_for_sign_in(CommandKind kind) const;
  /// Returns when to stop waiting, or TimePoint::min() if the command can start.
  TimePoint get_wait_end(const WaitingCommand& entry) const;
  Result<> check_start(TimePoint now, const WaitingCommand& entry) const;
  void start_command(TimePoint now, WaitingCommand entry);
  /// Returns whether it has started one.
  bool try_start_overtaking_command(TimePoint now);
  void schedule_update();

  const overlay::Context& context_;
  Session& session_;
  Owner& owner_;
  Lazy<State> state_;
  TimePoint timeout_ = no_deadline;
  /// When the latest sign_in was refused, if it named another user than the device's. The commands
  /// that were given before this time are meant for that user.
  TimePoint refusal_time_ = TimePoint::min();
  std::string refused_user_;
  /// That sign_in never started, so the success of an earlier one does not undo the refusal.
  bool is_refusal_final_ = false;
};

}  // namespace cedarline::peer
