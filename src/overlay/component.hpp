// A peer is a set of components that share a Context and reach each other through the interfaces in
// services.hpp.
#pragma once

#include <utility>

#include "base/call_outcome.hpp"
#include "base/loss_cut.hpp"
#include "base/result.hpp"
#include "crypto/ticket.hpp"
#include "link/port.hpp"
#include "overlay/config.hpp"
#include "overlay/environment.hpp"

namespace cedarline::link {
class UplinkScheduler;
}  // namespace cedarline::link

namespace cedarline::overlay {

enum class Change : std::uint8_t {
  started,              ///< Every component has been constructed. Constructors send nothing.
  signed_in,            ///< There is a new session, and links now present its ticket.
  session_ending,       ///< The last chance to detach: sign-out or graceful shutdown.
  signed_out,           ///< The session has ended by this device's decision.
  superseded,           ///< The session has been replaced.
  attachments_changed,  ///< The set of attachments, or its primary, has changed.
  shutdown_requested,   ///< The process exits once every component is ready to.
  attachments_silent,   ///< All are silent or leaving, or a lost primary finds no replacement.
  network_changed,      ///< PeerConfig::network has been replaced by a newer configuration.
  ticket_renewed,       ///< The session has a new certificate, and the same claims.
  route_changed,        ///< The machine's routes, or the IP of a replica's host name, have changed.
  user_blocked,         ///< The directory now refuses the calls of further users.
  session_replacing,    ///< This device replaces its own session. signed_out follows.
  session_confirmed,    ///< A restored session has its first Confirmation, and reports `signed_in`.
  session_resumed,      ///< The directory has granted a restored session, which continues.
  invisibility_unstored,  ///< The user has turned invisible, and the directory may not learn of it.
};

/// A session whose existence the directory, or the holder of a certificate, has stated.
struct SeenSession : link::SessionId {
  SeenSession(UserId user, Epoch epoch, crypto::LoginTag login_tag = {})
      : link::SessionId{user, epoch}, login_tag(login_tag) {}
  explicit SeenSession(const crypto::TicketClaims& claims)
      : link::SessionId{claims.user, claims.epoch},
        login_tag(claims.login_tag),
        is_from_ticket(true) {}

  crypto::LoginTag login_tag;
  /// The directory may not have granted its process counter.
  bool is_from_ticket = false;
  /// Set if this supernode is to announce a login's notice to the presence index.
  ByteView signed_notice;
};

/// Whether the directory's takeover notices can reach this peer through its supernodes.
struct NoticeRoute {
  enum class State : std::uint8_t { detached, directory_silent, intact };

  State state = State::detached;
  /// As a supernode last stated it, or 0 if none has.
  std::uint32_t supernode_count = 0;
  /// Of the supernode that finds the directory silent; otherwise 0.
  std::uint32_t primary_client_count = 0;

  bool operator==(const NoticeRoute&) const = default;
};

/// A dial that has not connected both of its ends, as one of them saw it.
struct MissedDial {
  enum class State : std::uint8_t {
    final,
    /// The dial is in progress. Its report is stored, and is sent only after a restart.
    open,
    withdrawn,  ///< It only removes the open report.
  };

  UserId other_user{};
  bool is_incoming = false;
  /// The callee has answered or declined, which the caller may not know. This voids its report.
  bool is_handled = false;
  /// Equal at both ends. A call_id is the application's choice, and may repeat.
  std::uint64_t dial_id = 0;
  MissedCallReason reason{};
  TimePoint time;
  State state = State::final;

  bool operator==(const MissedDial&) const = default;
};

/// How long past a command's deadline its reply may wait for the disk.
inline constexpr Duration storage_grace = (reply_deadline - command_timeout) / 2;

/// Receives the notifications that components broadcast through Context::broadcast.
class Listener {
 public:
  virtual ~Listener() = default;
  virtual void handle_change(TimePoint /*now*/, Change /*change*/) {}

  /// A verified ticket or the directory has shown that `session` exists, so every session of that
  /// user with a lower epoch has been replaced.
  virtual void handle_session_seen(TimePoint /*now*/, const SeenSession& /*session*/) {}

  /// Another peer claims, without proof, that this peer's session has been replaced.
  virtual void handle_takeover_claimed(TimePoint /*now*/) {}

  /// Every supernode that may have held a takeover notice for this peer has lost it. If
  /// `is_hint_update_pending`, that update validates this peer's own session, or another call
  /// follows.
  virtual void handle_notice_holders_lost(TimePoint /*now*/, bool /*is_hint_update_pending*/) {}

  virtual void handle_notice_route_changed(TimePoint /*now*/, const NoticeRoute& /*route*/) {}

  /// `user` is the other end of this peer's ringing or connected call, if it has one.
  virtual void handle_call_party_changed(TimePoint /*now*/, std::optional<UserId> /*user*/) {}

  /// The directory has not supplied the key for the presence record of `contact` in time.
  virtual void handle_presence_key_missing(TimePoint /*now*/, UserId /*contact*/) {}

  /// A call that this peer dialled `duration` ago has rung, or has ended without ringing.
  virtual void handle_call_outcome(TimePoint /*now*/, CallOutcome /*outcome*/,
                                   Duration /*duration*/) {}

  virtual void handle_missed_dial(TimePoint /*now*/, const MissedDial& /*dial*/) {}
  /// From `read_time` on, this user's inbox at the directory may have unread entries.
  virtual void handle_inbox_changed(TimePoint /*read_time*/) {}
  /// This peer may have added an entry to the inbox of `user`.
  virtual void handle_inbox_written(TimePoint /*now*/, UserId /*user*/) {}

  /// A supernode or the directory claims this ContactAccess::epoch_floor. A supernode's may be old.
  virtual void handle_epoch_floor_claimed(TimePoint /*now*/, std::uint32_t /*epoch_floor*/,
                                          const LossCut& /*cut*/) {}

  /// `supernode`, or else the directory, claims to hold the network configuration with `serial`.
  virtual void handle_network_serial(TimePoint /*now*/, std::uint32_t /*serial*/,
                                     std::optional<Address> /*supernode*/) {}
  /// `supernode`, or else the directory, claims to hold a newer signed history than this peer.
  virtual void handle_history_version(TimePoint /*now*/, std::optional<Address> /*supernode*/) {}
};

/// The timer contract is that of Node, except that handle_timeout is called only when it is due.
class Component : public Listener {
 public:
  Component() = default;
  Component(const Component&) = delete;
  Component& operator=(const Component&) = delete;

  virtual void handle_timeout(TimePoint now) = 0;
  virtual TimePoint poll_timeout() const = 0;
  virtual bool is_ready_to_exit() const { return true; }
};

struct Context : Environment {
  const PeerConfig& config;
  const crypto::SessionKeys& keys;
  link::LinkTable& links;
  /// Calls every component, the caller included, before it returns.
  Listener& broadcast;
  DropCounters& drops;
  /// The `transport` of an eligible peer; otherwise null.
  link::UplinkScheduler* uplink = nullptr;
  /// While a command is being started, how long it has already waited; otherwise 0.
  Duration command_queue_delay{};
  /// See Peer::backdate_sign_ins.
  TimePoint sign_in_time_max = no_deadline;

  /// Returns the rate at which this peer may send now. It changes, so read it at each use.
  std::uint32_t get_uplink_kbps() const;

  TimePoint get_command_deadline(TimePoint now) const {
    return now - command_queue_delay + command_timeout;
  }

  void emit_event(TimePoint now, Event event) const {
    event.time = now.time_since_epoch();
    observer.handle_event(event);
  }

  void fail_command(CommandId id, Error error) const {
    observer.handle_reply(id, Reply{.error = std::move(error)});
  }
};

}  // namespace cedarline::overlay
