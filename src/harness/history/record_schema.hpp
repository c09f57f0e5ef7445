// The JSON names of each record type and of its fields.
#pragma once

#include <string_view>
#include <tuple>

#include "api/command_table.hpp"
#include "base/enum_names.hpp"
#include "harness/history/record.hpp"

namespace cedarline {

template <>
inline const auto enum_names<CommandKind> = [] {
  std::vector<std::string_view> names;
  for (const api::CommandDescription& description : api::get_commands()) {
    names.push_back(description.name);
  }
  return names;
}();

template <>
inline constexpr auto enum_names<harness::Phase> =
    std::to_array<std::string_view>({"warm_up", "measurement", "drain", "read_back", "finished"});

template <>
inline constexpr auto enum_names<harness::StartCause> = std::to_array<std::string_view>(
    {"initial", "churn", "restart", "flaky", "second_device", "harness"});

template <>
inline constexpr auto enum_names<harness::StopCause> = std::to_array<std::string_view>(
    {"churn", "restart", "flaky", "harness", "host_lost", "unexpected"});

template <>
inline constexpr auto enum_names<harness::CallPurpose> =
    std::to_array<std::string_view>({"traffic", "start_probe", "orphan_probe"});

template <>
inline constexpr auto enum_names<overlay::AttemptKind> =
    std::to_array<std::string_view>({"password_sign_in", "resume", "reattach"});

}  // namespace cedarline

namespace cedarline::harness::record {

template <typename Body, typename Value>
struct Field {
  constexpr Field(std::string_view name, Value Body::* member) : name(name), member(member) {}

  std::string_view name;
  Value Body::* member;
};

template <typename... Fields>
struct Schema {
  constexpr explicit Schema(std::string_view type, Fields... fields)
      : type(type), fields(fields...) {}

  std::string_view type;
  std::tuple<Fields...> fields;
};

template <typename Body>
inline constexpr auto schema = nullptr;

template <>
inline constexpr auto schema<PhaseStarted> =
    Schema("phase_started", Field("phase", &PhaseStarted::phase));

template <>
inline constexpr auto schema<DirectoryFaultChanged> =
    Schema("directory_fault_changed", Field("replica", &DirectoryFaultChanged::replica),
           Field("fault", &DirectoryFaultChanged::fault),
           Field("is_active", &DirectoryFaultChanged::is_active));

template <>
inline constexpr auto schema<ProcessSampled> =
    Schema("process_sampled", Field("action_count", &ProcessSampled::action_count),
           Field("late_action_count", &ProcessSampled::late_action_count),
           Field("lag_max_ms", &ProcessSampled::lag_max_ms),
           Field("directory_datagram_count", &ProcessSampled::directory_datagram_count),
           Field("idle_client_ms", &ProcessSampled::idle_client_ms),
           Field("idle_client_bytes", &ProcessSampled::idle_client_bytes));

template <>
inline constexpr auto schema<ActionsDelayed> = Schema(
    "actions_delayed", Field("host", &ActionsDelayed::host),
    Field("action_count", &ActionsDelayed::action_count), Field("lag_ms", &ActionsDelayed::lag_ms));

template <>
inline constexpr auto schema<MachineFrozen> =
    Schema("machine_frozen", Field("host", &MachineFrozen::host),
           Field("duration_ms", &MachineFrozen::duration_ms));

template <>
inline constexpr auto schema<VerificationsReused> =
    Schema("verifications_reused", Field("count", &VerificationsReused::count));

template <>
inline constexpr auto schema<Started> =
    Schema("started", Field("user", &Started::user), Field("cause", &Started::cause),
           Field("nat", &Started::nat), Field("has_state", &Started::has_state),
           Field("is_silent_dropper", &Started::is_silent_dropper), Field("host", &Started::host));

template <>
inline constexpr auto schema<ShutdownRequested> =
    Schema("shutdown_requested", Field("cause", &ShutdownRequested::cause));

template <>
inline constexpr auto schema<Stopped> = Schema("stopped", Field("cause", &Stopped::cause));

template <>
inline constexpr auto schema<FreezeChanged> =
    Schema("freeze_changed", Field("is_frozen", &FreezeChanged::is_frozen),
           Field("is_brief", &FreezeChanged::is_brief));

template <>
inline constexpr auto schema<ImpairmentChanged> =
    Schema("impairment_changed", Field("is_cut_off", &ImpairmentChanged::is_cut_off),
           Field("is_cut_off_from_directory", &ImpairmentChanged::is_cut_off_from_directory),
           Field("is_degraded", &ImpairmentChanged::is_degraded),
           Field("island", &ImpairmentChanged::island),
           Field("extra_delay_ms", &ImpairmentChanged::extra_delay_ms),
           Field("cross_traffic_permille", &ImpairmentChanged::cross_traffic_permille),
           Field("busy_delay_ms", &ImpairmentChanged::busy_delay_ms));

template <>
inline constexpr auto schema<LinkDescribed> =
    Schema("link_described", Field("ip", &LinkDescribed::ip),
           Field("uplink_kbps", &LinkDescribed::uplink_kbps),
           Field("queue_delay_max_ms", &LinkDescribed::queue_delay_max_ms),
           Field("extra_delay_ms", &LinkDescribed::extra_delay_ms));

template <>
inline constexpr auto schema<Rebound> = Schema("rebound");

template <>
inline constexpr auto schema<SupernodeSampled> =
    Schema("supernode_sampled", Field("interval_ms", &SupernodeSampled::interval_ms),
           Field("control_bytes", &SupernodeSampled::control_bytes),
           Field("media_bytes", &SupernodeSampled::media_bytes),
           Field("uplink_drop_count", &SupernodeSampled::uplink_drop_count));

template <>
inline constexpr auto schema<WitnessSampled> =
    Schema("witness_sampled", Field("interval_ms", &WitnessSampled::interval_ms),
           Field("sent_bytes", &WitnessSampled::sent_bytes),
           Field("floor_acknowledgement_count", &WitnessSampled::floor_acknowledgement_count));

template <>
inline constexpr auto schema<WitnessRolledBack> = Schema("witness_rolled_back");

template <>
inline constexpr auto schema<PresenceWatched> =
    Schema("presence_watched", Field("user", &PresenceWatched::user));

template <>
inline constexpr auto schema<CommandSent> =
    Schema("command_sent", Field("id", &CommandSent::id), Field("kind", &CommandSent::kind),
           Field("is_imported_contact", &CommandSent::is_imported_contact),
           Field("presence", &CommandSent::presence), Field("user", &CommandSent::user),
           Field("value", &CommandSent::value));

template <>
inline constexpr auto schema<ListDifference> = Schema(
    "list_difference", Field("id", &ListDifference::id), Field("user", &ListDifference::user),
    Field("is_block_list", &ListDifference::is_block_list));

template <>
inline constexpr auto schema<CommandReplied> = Schema(
    "command_replied", Field("id", &CommandReplied::id), Field("error", &CommandReplied::error),
    Field("retry_after_ms", &CommandReplied::retry_after_ms),
    Field("value", &CommandReplied::value));

template <>
inline constexpr auto schema<CallDialed> =
    Schema("call_dialed", Field("call", &CallDialed::call), Field("user", &CallDialed::user),
           Field("purpose", &CallDialed::purpose),
           Field("is_media_sampled", &CallDialed::is_media_sampled),
           Field("probed_device", &CallDialed::probed_device),
           Field("is_imported_stranger", &CallDialed::is_imported_stranger));

template <>
inline constexpr auto schema<DialReplied> =
    Schema("dial_replied", Field("call", &DialReplied::call), Field("error", &DialReplied::error));

template <>
inline constexpr auto schema<CallCommandSent> =
    Schema("call_command_sent", Field("call", &CallCommandSent::call),
           Field("kind", &CallCommandSent::kind));

template <>
inline constexpr auto schema<SignedIn> = Schema("signed_in", Field("epoch", &SignedIn::epoch));

template <>
inline constexpr auto schema<SignInRefused> =
    Schema("sign_in_refused", Field("error", &SignInRefused::error),
           Field("retry_after_ms", &SignInRefused::retry_after_ms));

template <>
inline constexpr auto schema<Superseded> = Schema("superseded");

template <>
inline constexpr auto schema<Ringing> = Schema("ringing", Field("call", &Ringing::call));

template <>
inline constexpr auto schema<CallConnected> =
    Schema("call_connected", Field("call", &CallConnected::call),
           Field("is_audio_metered", &CallConnected::is_audio_metered));

template <>
inline constexpr auto schema<CallEnded> =
    Schema("call_ended", Field("call", &CallEnded::call), Field("reason", &CallEnded::reason));

template <>
inline constexpr auto schema<PresenceSeen> =
    Schema("presence_seen", Field("user", &PresenceSeen::user),
           Field("presence", &PresenceSeen::presence));

template <>
inline constexpr auto schema<MissedCallSeen> =
    Schema("missed_call_seen", Field("user", &MissedCallSeen::user),
           Field("reason", &MissedCallSeen::reason));

template <>
inline constexpr auto schema<RoleChanged> =
    Schema("role_changed", Field("role", &RoleChanged::role));

template <>
inline constexpr auto schema<AudioStarted> =
    Schema("audio_started", Field("call", &AudioStarted::call));

template <>
inline constexpr auto schema<AudioGap> = Schema("audio_gap", Field("call", &AudioGap::call),
                                                Field("duration_ms", &AudioGap::duration_ms));

template <>
inline constexpr auto schema<AudioImpaired> = Schema(
    "audio_impaired", Field("call", &AudioImpaired::call), Field("age_ms", &AudioImpaired::age_ms));

template <>
inline constexpr auto schema<AudioSummary> =
    Schema("audio_summary", Field("call", &AudioSummary::call),
           Field("frame_count", &AudioSummary::frame_count),
           Field("short_gap_max_ms", &AudioSummary::short_gap_max_ms));

template <>
inline constexpr auto schema<AttemptStarted> =
    Schema("attempt_started", Field("kind", &AttemptStarted::kind));

template <>
inline constexpr auto schema<AttemptDatagramsSent> =
    Schema("attempt_datagrams_sent", Field("count", &AttemptDatagramsSent::count));

template <>
inline constexpr auto schema<PrimaryChanged> =
    Schema("primary_changed", Field("supernode", &PrimaryChanged::supernode),
           Field("is_standby", &PrimaryChanged::is_standby));

template <>
inline constexpr auto schema<MediaPathChanged> =
    Schema("media_path_changed", Field("call", &MediaPathChanged::call),
           Field("relay", &MediaPathChanged::relay));

template <>
inline constexpr auto schema<OverloadExit> = Schema("overload_exit");

template <>
inline constexpr auto schema<ResumeGranted> = Schema("resume_granted");

template <>
inline constexpr auto schema<StartProbeOpened> = Schema("start_probe_opened");

}  // namespace cedarline::harness::record
