// The commands that an application gives a client, and the replies and events that it receives.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace cedarline {

/// Identifies a call at both of its ends. The caller draws it at random, below 2^53.
enum class CallId : std::uint64_t {};

/// Numbers a user's sessions. Every sign-in advances it; 0 means that there has been none.
enum class Epoch : std::uint64_t {};

/// Contacts see `invisible` as `offline`. A contact is `unknown` while this client cannot confirm
/// its presence. `offline` and `unknown` cannot be set.
enum class Presence : std::uint8_t { offline, online, away, busy, invisible, unknown };

enum class Role : std::uint8_t {
  client,
  candidate,  ///< Reachable and proven, held in reserve.
  supernode,
  draining,  ///< Still serves its clients and calls while they move to other supernodes.
};

enum class SupernodeMode : std::uint8_t {
  never,      ///< The owner refuses the role.
  automatic,  ///< The peer promotes and demotes itself.
  always,     ///< Run by an operator: it serves as soon as it has signed in.
};

struct SupernodeConfig {
  SupernodeMode mode = SupernodeMode::automatic;
  /// The most primary clients that the host can hold.
  std::uint32_t capacity = 400;
  /// The owner's cap. The peer measures its uplink, and uses the lesser of the two.
  std::uint32_t uplink_kbps = 20'000;
};

/// The values are sent on the wire: append only.
enum class ErrorCode : std::uint8_t {
  invalid_argument,
  limit_exceeded,
  not_signed_in,
  account_exists,
  unknown_user,
  wrong_password,
  superseded,  ///< A newer login owns the session.
  overloaded,
  rate_limited,
  unavailable,      ///< The directory did not answer, and the command had no effect.
  outcome_unknown,  ///< A write that may or may not have been applied.
  unreachable,      ///< No ring was confirmed in time. The call has ended, but may have rung.
  busy,
  blocked,
  unknown_call,
  cancelled,
  storage_failure,
  upgrade_required,  ///< The directory refuses this wire version or application version.
  /// The directory cannot prove the login newer than the stored one. A new `sign_in` is.
  login_order_unknown,
  /// The state directory is a snapshot or a copy, and a later version of it has resumed.
  stale_state,
  /// The directory asks the library to fetch another challenge. No reply or event has it.
  challenge_expired,
  account_suspended,
  invalid_token,   ///< Expired, used, revoked, or not valid for this user and network.
  token_required,  ///< This network creates an account only with a token.
  unauthorized,    ///< Only of `cedarline admin`: the directory does not know its key.
};

/// Why a call did not ring. A callee that blocks the caller is `callee_offline`, signed in or not.
enum class CallFailureCause : std::uint8_t {
  callee_offline,
  directory_unavailable,
  no_supernode,   ///< No supernode has accepted this peer.
  no_media_path,  ///< The callee has replied, but neither a relay nor a direct path connects the
                  ///< ends.
  timeout,        ///< The callee seems to be signed in, but has not confirmed a ring.
};

struct Error {
  ErrorCode code{};
  std::string message;
  std::chrono::milliseconds retry_after{0};
  /// Of a `call` that fails with `unreachable`, `unavailable` or `blocked`.
  std::optional<CallFailureCause> cause;
};

/// Whose calls a user accepts. A blocked user's never ring.
enum class CallPolicy : std::uint8_t { anyone, contacts };

enum class CommandKind : std::uint8_t {
  create_account,  ///< user, password; token, if the network requires one
  sign_in,         ///< user, password or token, initial_presence
  sign_out,
  get_status,
  change_password,  ///< password (the old one), new_password
  update_profile,   ///< display_name
  get_profile,
  add_contact,     ///< user
  remove_contact,  ///< user
  block_user,      ///< user
  unblock_user,    ///< user
  list_contacts,
  set_presence,     ///< presence
  call,             ///< user; call_id is drawn at random unless it is given
  answer,           ///< call_id
  reject,           ///< call_id
  hang_up,          ///< call_id
  reset_password,   ///< user, token, new_password
  delete_account,   ///< password
  set_call_policy,  ///< call_policy
  list_missed_calls,
  clear_missed_calls,
  list_contact_requests,
  reject_contact_request,  ///< user
  set_mute,                ///< call_id, is_muted
  set_hold,                ///< call_id, is_held
  get_call_report,         ///< call_id
};

/// CommandKind lists the fields that each command reads.
struct Command {
  CommandKind kind{};
  std::string user;
  std::string password;
  std::string new_password;
  std::string display_name;
  Presence presence = Presence::online;
  CallId call_id{};
  /// Set it if the command was decided before the reply to the preceding sign_in was known, as in a
  /// script. If that sign_in was refused, the command then fails and spares the previous user.
  bool is_pipelined = false;
  /// The presence from the first moment of the session. Without it, the stored choice applies.
  std::optional<Presence> initial_presence;
  /// From `cedarline admin issue-token`, or a JSON Web Token of the operator's identity service.
  std::string token;
  CallPolicy call_policy = CallPolicy::anyone;
  bool is_muted = false;
  bool is_held = false;
};

enum class ContactState : std::uint8_t {
  pending,  ///< The contact has not added this user, or has blocked it.
  mutual,
};

struct Contact {
  std::string user;
  Presence presence = Presence::offline;
  /// Any text that the user has chosen, here and elsewhere. Escape it before it is displayed.
  std::string display_name;
  ContactState state = ContactState::pending;
  bool operator==(const Contact&) const = default;
};

struct ContactRequest {
  std::string user;
  std::string display_name;
  bool operator==(const ContactRequest&) const = default;
};

enum class MissedCallReason : std::uint8_t {
  offline,  ///< The call did not ring.
  busy,
  no_answer,
};

struct MissedCall {
  std::string user;
  /// Of the dial.
  std::chrono::time_point<std::chrono::system_clock, std::chrono::seconds> time;
  MissedCallReason reason{};
};

struct CallQuality {
  /// The share of the other end's audio frames, up to the latest received, that have not arrived.
  double loss_rate = 0;
  /// Of the path that carries this end's audio; not set until that path has been measured.
  std::optional<std::chrono::microseconds> round_trip;
};

enum class CallEndReason : std::uint8_t {
  hung_up,         ///< By this end.
  remote_hung_up,  ///< By the other end, before or after the answer.
  rejected,
  no_answer,
  superseded,      ///< A newer login has replaced the session of either end.
  permit_expired,  ///< The callee could not renew its ring permit.
  connection_lost,
  signed_out,
  remote_restarted,  ///< The other end's process has restarted, and resumed its session.
};

struct CallStep {
  std::string name;  ///< Such as "invited" or "connected"; docs/calls.md lists them.
  std::chrono::milliseconds time{0};  ///< Since CallReport::start_time.
};

/// The path of this end's audio from `time` on. It is neither direct nor a relay if none delivers.
struct CallPath {
  std::chrono::milliseconds time{0};
  bool is_direct = false;
  std::string relay;
};

/// It is the same for a callee that is offline, is invisible or blocks the caller.
struct CallReport {
  CallId call_id{};
  std::string user;  ///< The other end.
  bool is_incoming = false;
  std::chrono::system_clock::time_point start_time;  ///< Of the dial, or of the incoming ring.
  std::vector<CallStep> steps;
  std::vector<CallPath> paths;
  std::optional<ErrorCode> error;  ///< Of a dial that has failed.
  std::optional<CallFailureCause> cause;
  std::optional<CallEndReason> end_reason;  ///< Of a call that has rung and ended.
  std::optional<CallQuality> quality;       ///< Of a call that has connected.
};

struct Status {
  std::string user;  ///< Empty when the device has no session to use or resume.
  bool is_signed_in = false;
  Epoch epoch{};
  Presence presence = Presence::offline;
  Role role = Role::client;
  std::vector<std::string> supernodes;  ///< Addresses of the attachments, the primary first.
  std::uint32_t primary_client_count = 0;
  /// The estimate of the uplink that the supernode role may use now; 0 if the role is refused.
  std::uint32_t uplink_kbps = 0;
  std::uint64_t malformed_datagram_count = 0;
  std::uint64_t unauthenticated_datagram_count = 0;
  std::string local_address;
  std::uint64_t sent_audio_frame_count = 0;
  std::uint64_t received_audio_frame_count = 0;
  bool is_call_direct = false;
  std::vector<std::string>
      relays;  ///< Of the current call; unless it is direct, the first is in use.
  /// Signed in and attached to a supernode that answers, so that calls can reach this client.
  bool is_callable = false;
  std::optional<CallQuality> call_quality;  ///< Set while a call is connected.
  bool is_call_muted = false;
  bool is_call_held = false;  ///< By this end.
};

/// Every command gets exactly one reply within 5 s. It succeeded unless `error` is set.
struct Reply {
  std::optional<Error> error;
  Epoch epoch{};                           ///< sign_in
  CallId call_id{};                        ///< call, also if it fails
  std::string display_name;                ///< get_profile
  std::vector<Contact> contacts;           ///< list_contacts
  std::vector<std::string> blocked_users;  ///< list_contacts
  Status status;                           ///< get_status
  /// list_contacts: the directory is unreachable, so `contacts` is this device's latest copy and
  /// `blocked_users` is not set.
  bool is_cached = false;
  /// list_contacts; not set if the cached copy lacks it.
  std::optional<CallPolicy> call_policy;
  std::vector<MissedCall> missed_calls;  ///< list_missed_calls, the latest first
  std::vector<ContactRequest> requests;  ///< list_contact_requests, the latest first
  /// add_contact: the contact is listed, but a limit has refused the request to that user.
  bool is_request_limited = false;
  CallReport call_report;  ///< get_call_report
};

enum class EventKind : std::uint8_t {
  signed_in,         ///< user, epoch
  sign_in_refused,   ///< user, error
  superseded,        ///< epoch (of the session that ended)
  ringing,           ///< At the callee: call_id, user, display_name, epoch (of this session)
  call_connected,    ///< call_id, user
  call_ended,        ///< call_id, reason
  presence_changed,  ///< user, presence
  role_changed,      ///< role
  missed_call,       ///< user, missed_call
  contact_request,   ///< user, display_name
  call_held,         ///< call_id, is_held (by the other end)
};

/// EventKind lists the fields that each event sets.
struct Event {
  EventKind kind{};
  std::chrono::nanoseconds time{0};  ///< CLOCK_BOOTTIME
  std::string user;
  Epoch epoch{};
  CallId call_id{};
  Presence presence = Presence::offline;
  Role role = Role::client;
  CallEndReason reason{};
  Error error;
  std::string display_name;
  MissedCall missed_call;
  bool is_held = false;
};

/// Each returns the enumerator's name, as the JSON interface spells it.
std::string_view to_string(Presence value);
std::string_view to_string(Role value);
std::string_view to_string(ErrorCode value);
std::string_view to_string(CommandKind value);
std::string_view to_string(CallEndReason value);
std::string_view to_string(CallFailureCause value);
std::string_view to_string(EventKind value);
std::string_view to_string(CallPolicy value);
std::string_view to_string(ContactState value);
std::string_view to_string(MissedCallReason value);

}  // namespace cedarline
