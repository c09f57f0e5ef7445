// One entry of a history: something that a client sent or saw, or that the harness did.
//
// What the checker needs from the workload:
// - Completeness. Every device is recorded from its first start, warm-up included. Only presence
//   (PresenceWatched), continuous audio (CallDialed::is_media_sampled) and probes are sampled, and
//   never by outcome. A process that may be killed flushes before it gives a command to its peer
//   and after each turn of its event loop.
// - Calls. A device dials only when it has no other call, and may dial from the moment it starts.
//   The checker decides which calls count, so dialling a user who is offline is harmless. The
//   callee answers a traffic call within answer_delay_max of the ring. Both ends send audio from
//   `call_connected` for at least call_duration_min, and neither hangs up earlier; a call whose
//   media is not sampled is then muted, except for the frames that show its liveness.
// - Probes. For a random sample of process starts, and of running clients whose primary supernode
//   died, healthy signed-in devices dial the user at that moment and again (about every 500 ms,
//   later every tenth of the elapsed time, or at least back to back) until a dial is answered `ok`
//   or `busy`, the target stops or the drain ends. The prober hangs up at the ring. The first dial
//   opens the sample, which runs from the start or death to the first ring, so a late probe can
//   only overstate it.
// - Read-back. In Phase::read_back, for every user that sent a write (of any outcome):
//   `list_contacts` after contact or block changes, `get_profile` after profile changes, and a
//   `sign_in` with the last acknowledged password after `change_password` or `create_account`;
//   each is retried until it has a definite answer. Any device of the user will do, such as a
//   fresh one with StartCause::harness. A run in which over 5% of the acknowledged writes are never
//   read back is invalid. Reads at other times are checked too.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <type_traits>
#include <variant>

#include "base/time.hpp"
#include "cedarline/types.hpp"
#include "harness/scenario/scenario.hpp"
#include "overlay/trace.hpp"

namespace cedarline::harness {

/// A client machine. It keeps its index across restarts and belongs to one user. Indexes are unique
/// across hosts and need not be dense.
using DeviceIndex = std::uint32_t;
/// An account's number in the imported population; created accounts take higher ones.
using UserIndex = std::uint32_t;
/// Stands for a password or display name: 0 for the imported one, equal for equal text.
using ValueToken = std::uint32_t;

inline constexpr DeviceIndex no_device = std::numeric_limits<DeviceIndex>::max();

inline constexpr Duration answer_delay_max = 10s;
inline constexpr Duration call_duration_min = 1500ms;
/// A silence of at least this length gets its own AudioGap record.
inline constexpr Duration audio_gap_threshold = 200ms;
/// A frame that takes longer counts as lost.
inline constexpr Duration audio_frame_delay_max = 1s;
/// A scheduled action that runs later than this is late.
inline constexpr Duration late_action_threshold = 250ms;

/// A run starts in `warm_up`.
enum class Phase : std::uint8_t { warm_up, measurement, drain, read_back, finished };

enum class StartCause : std::uint8_t {
  initial,        ///< The population of the warm-up.
  churn,          ///< A background arrival.
  restart,        ///< The return from a `restart` event.
  flaky,          ///< The return from a flaky peer's crash.
  second_device,  ///< It signs in while the user's first device keeps running.
  harness,        ///< A dedicated prober or reader: promises apply, but no metric counts it.
};

enum class StopCause : std::uint8_t {
  churn,
  restart,
  flaky,
  harness,     ///< No longer needed, such as a superseded device.
  host_lost,   ///< Its host's history ends early. The reader adds these records.
  unexpected,  ///< The process died by itself, which makes the run invalid.
};

enum class CallPurpose : std::uint8_t { traffic, start_probe, orphan_probe };

namespace record {

/// The signatures that a process's devices have not verified since its last such record, because
/// the machine already had (`--share-verifications`).
struct VerificationsReused {
  std::uint32_t count = 0;
};

// Ground truth about the run. Record::device is no_device.

/// Once for each phase after `warm_up`, from each host's main process.
struct PhaseStarted {
  Phase phase{};
};

/// When a fault is applied to one replica, and when it ends (restarted, resumed or reconnected).
struct DirectoryFaultChanged {
  std::uint8_t replica = 0;
  DirectoryFault fault{};
  bool is_active = false;
};

/// Totals of one process or simulator shard since its previous sample: about every 10 s, or every
/// 60 s for a process with one peer.
struct ProcessSampled {
  std::uint32_t action_count = 0;
  /// This and the next field leave out the actions that have an ActionsDelayed record.
  std::uint32_t late_action_count = 0;
  std::uint32_t lag_max_ms = 0;
  /// All that its devices sent straight to replicas, whatever the request.
  std::uint32_t directory_datagram_count = 0;
  /// Running time and sent bytes (with IP and UDP headers), summed over all or some of the devices
  /// that were neither supernodes nor in a call.
  std::uint64_t idle_client_ms = 0;
  std::uint64_t idle_client_bytes = 0;
};

/// Late actions that one process has just run. The most overdue was due `lag_ms` before.
struct ActionsDelayed {
  std::uint32_t host = 0;
  std::uint32_t action_count = 0;
  std::uint32_t lag_ms = 0;
};

/// From Record::time on, no core of that machine ran (swarm/freeze_monitor.hpp).
struct MachineFrozen {
  std::uint32_t host = 0;
  std::uint32_t duration_ms = 0;
};

// Ground truth about Record::device.

/// Before Peer::start. A device without a stored session is given `sign_in` at once.
struct Started {
  UserIndex user = 0;
  StartCause cause{};
  NatClass nat{};
  /// Its state directory is kept from an earlier run (or prepared, in the warm-up).
  bool has_state = false;
  bool is_silent_dropper = false;
  /// The reader sets it from the file's header.
  std::uint32_t host = 0;
};

/// A graceful shutdown begins. From here the device does not count as running; Stopped follows.
struct ShutdownRequested {
  StopCause cause{};
};

/// Timed just before the kill. Not needed for the devices that run until Phase::finished.
struct Stopped {
  StopCause cause{};
};

/// Timed just before the device is frozen, and just before it is resumed.
struct FreezeChanged {
  bool is_frozen = false;
  /// Only the device's active time stops, and it stays available. Never stored: MachineFreezeSink
  /// derives it.
  bool is_brief = false;
};

/// The network faults now in force on the machine. They persist across its restarts.
struct ImpairmentChanged {
  bool is_cut_off = false;  ///< Partitioned from all, in one direction or both.
  /// Also on a side of a split that holds no majority of the replicas.
  bool is_cut_off_from_directory = false;
  bool is_degraded = false;
  /// Its region, while a split confines it to that.
  std::optional<std::uint8_t> island;
  /// For diagnosis only. Each is absent if it is 0.
  std::optional<std::uint32_t> extra_delay_ms;
  std::optional<std::uint32_t> cross_traffic_permille;
  std::optional<std::uint32_t> busy_delay_ms;
};

/// The machine's access link, right after its first Started. For diagnosis only.
struct LinkDescribed {
  /// With the seed, it determines the round-trip time to every other address.
  std::uint32_t ip = 0;
  std::uint32_t uplink_kbps = 0;
  std::uint32_t queue_delay_max_ms = 0;
  std::uint32_t extra_delay_ms = 0;
};

/// The NAT gave the device a new public address.
struct Rebound {};

/// A serving supernode's traffic since its previous sample, about every 10 s.
struct SupernodeSampled {
  std::uint32_t interval_ms = 0;
  /// Sent bytes, with IP and UDP headers. Control is all but relayed media.
  std::uint32_t control_bytes = 0;
  std::uint32_t media_bytes = 0;
  /// Packets that the emulated uplink's queue dropped.
  std::uint32_t uplink_drop_count = 0;
};

/// What a witness has sent in that role since its previous sample, at most every 10 s.
struct WitnessSampled {
  std::uint32_t interval_ms = 0;
  /// With IP and UDP headers.
  std::uint32_t sent_bytes = 0;
  std::uint32_t floor_acknowledgement_count = 0;
};

/// The stopped device's witness has been given its earlier state.
struct WitnessRolledBack {};

/// The device's user and `user` are mutual contacts in the imported graph, and the device records
/// every PresenceSeen about `user`, across its restarts. Once for each sampled pair, right after
/// the device's first Started. The checker drops a pair when either side removes or blocks the
/// other.
struct PresenceWatched {
  UserIndex user = 0;
};

// Commands, recorded before the peer gets them, and their replies.

/// Any command but `get_status` and those of calls.
struct CommandSent {
  /// Unique among the device's commands since it started.
  std::uint32_t id = 0;
  CommandKind kind{};
  /// Contact commands: `user` is on this user's imported contact list. No block is imported.
  bool is_imported_contact = false;
  Presence presence = Presence::offline;  ///< set_presence
  UserIndex user = 0;                     ///< Command::user, where the command has one.
  /// The password of `sign_in` and `create_account`, the new password, or the display name.
  ValueToken value = 0;
};

/// Precedes the CommandReplied of a successful `list_contacts`, once for each user that is on the
/// returned list but not on the imported one, or the reverse.
struct ListDifference {
  std::uint32_t id = 0;
  UserIndex user = 0;
  bool is_block_list = false;
};

struct CommandReplied {
  std::uint32_t id = 0;
  std::optional<ErrorCode> error;
  std::uint32_t retry_after_ms = 0;
  ValueToken value = 0;  ///< get_profile
};

/// The start of this process is in the sample of `time_to_callable`, even if no prober dials it.
struct StartProbeOpened {};

/// The `call` command. The workload chooses `call`, unique in the run; small values compress best.
struct CallDialed {
  CallId call{};
  UserIndex user = 0;
  CallPurpose purpose{};
  /// Both ends send audio for the whole call, and record AudioGap and AudioSummary.
  bool is_media_sampled = false;
  /// Of a probe: the device that asked for it, which need not hold the user's session.
  std::optional<DeviceIndex> probed_device;
  /// The imported lists do not make the two users mutual contacts. Earlier histories lack it.
  bool is_imported_stranger = false;
};

/// The reply to the `call` command.
struct DialReplied {
  CallId call{};
  std::optional<ErrorCode> error;
};

/// `answer`, `reject` or `hang_up`.
struct CallCommandSent {
  CallId call{};
  CommandKind kind{};
};

// Events, timed when the peer emits them.

struct SignedIn {
  Epoch epoch{};
};

struct SignInRefused {
  ErrorCode error{};
  std::uint32_t retry_after_ms = 0;
};

struct Superseded {};

struct Ringing {
  CallId call{};
};

struct CallConnected {
  CallId call{};
  /// This end records AudioImpaired.
  bool is_audio_metered = false;
};

struct CallEnded {
  CallId call{};
  CallEndReason reason{};
};

/// `presence_changed` about a watched user. A process shows everyone as offline when it starts.
struct PresenceSeen {
  UserIndex user = 0;
  Presence presence = Presence::offline;
};

/// `missed_call`, of the caller `user`.
struct MissedCallSeen {
  UserIndex user = 0;
  MissedCallReason reason{};
};

/// A process starts as Role::client.
struct RoleChanged {
  Role role{};
};

// Audio that the device received.

/// The first frame of every call.
struct AudioStarted {
  CallId call{};
};

/// A silence of at least audio_gap_threshold, since the previous frame or else `call_connected`,
/// that ends at Record::time: with a frame, or because AudioSummary is due. Of a muted call:
/// a longer silence, less the interval of its frames.
struct AudioGap {
  CallId call{};
  std::uint32_t duration_ms = 0;
};

/// Over 20% of the frames that the other end sent in one whole second of the run never arrived, or
/// took over audio_frame_delay_max. Recorded when the last of them is due.
struct AudioImpaired {
  CallId call{};
  /// From the start of that second to Record::time.
  std::uint32_t age_ms = 0;
};

/// When this end of a sampled call stops listening: just before its CallEnded, or before
/// Phase::finished if the call is still up. A killed device has none.
struct AudioSummary {
  CallId call{};
  std::uint32_t frame_count = 0;
  /// The longest silence that has no AudioGap record.
  std::uint32_t short_gap_max_ms = 0;
};

// Traces (overlay/trace.hpp), with addresses translated to devices.

struct AttemptStarted {
  overlay::AttemptKind kind{};
};

/// DirectoryDatagramSent. Several may be summed into one record, also for a whole process with
/// no_device.
struct AttemptDatagramsSent {
  std::uint32_t count = 0;
};

/// AttachmentsChanged, only when the primary differs. A process starts with no_device.
struct PrimaryChanged {
  DeviceIndex supernode = no_device;
  /// The first attachment is only a standby: its death orphans the client, but it is not load.
  bool is_standby = false;
};

/// Needed only for calls whose media is sampled.
struct MediaPathChanged {
  CallId call{};
  /// The relay in use; no_device on a direct path.
  DeviceIndex relay = no_device;
};

struct OverloadExit {};

struct ResumeGranted {};

}  // namespace record

struct Record {
  using Body = std::variant<
      record::PhaseStarted, record::DirectoryFaultChanged, record::ProcessSampled, record::Started,
      record::ShutdownRequested, record::Stopped, record::FreezeChanged, record::ImpairmentChanged,
      record::Rebound, record::SupernodeSampled, record::PresenceWatched, record::CommandSent,
      record::ListDifference, record::CommandReplied, record::CallDialed, record::DialReplied,
      record::CallCommandSent, record::SignedIn, record::SignInRefused, record::Superseded,
      record::Ringing, record::CallConnected, record::CallEnded, record::PresenceSeen,
      record::RoleChanged, record::AudioStarted, record::AudioGap, record::AudioSummary,
      record::AttemptStarted, record::AttemptDatagramsSent, record::PrimaryChanged,
      record::MediaPathChanged, record::OverloadExit, record::VerificationsReused,
      record::StartProbeOpened, record::LinkDescribed, record::AudioImpaired,
      record::WitnessSampled, record::WitnessRolledBack, record::ActionsDelayed,
      record::MachineFrozen, record::MissedCallSeen, record::ResumeGranted>;

  /// The harness's true time (not a peer's drifting clock) since an origin that all processes and
  /// hosts of the run share. It may be negative. Histories keep whole microseconds.
  Duration time{};
  DeviceIndex device = no_device;
  Body body;
};

static_assert(std::is_trivially_copyable_v<Record> && sizeof(Record) <= 56);

/// Receives records in order of time, from one thread at a time. Records with equal times keep
/// their order.
class RecordSink {
 public:
  virtual ~RecordSink() = default;
  virtual void add_record(const Record& record) = 0;
};

}  // namespace cedarline::harness
