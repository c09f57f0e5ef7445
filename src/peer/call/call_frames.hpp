// The plaintext of a call's packets: audio frames, or the state of the sending end.
#pragma once

#include <variant>

#include "peer/call/path_set.hpp"
#include "protocol/call/audio_rate.hpp"
#include "protocol/call/messages.pb.h"

namespace cedarline::peer {

using CallPhase = call::EndState::Phase;
using EndCause = call::EndState::EndCause;

/// The answer_deadline of an answer that a later permit has confirmed.
inline constexpr std::chrono::milliseconds confirmed_answer_deadline{UINT32_MAX};

/// The part of an end's state that is retransmitted until the other end acknowledges its version.
struct VersionedState {
  CallPhase phase = call::EndState::CONFIRMED;
  EndCause end_cause = call::EndState::NONE;
  /// Nothing requests all paths.
  std::optional<PathId> requested_path = PathId::first_relay;
  RelayOffers relays;
  Address direct_address;
  /// Excludes a direct_address.
  bool owns_all_relays = false;
  /// On the DialClock.
  std::chrono::milliseconds answer_deadline{};
  bool is_held = false;
  bool operator==(const VersionedState&) const = default;
};

struct Probe {
  std::uint64_t token = 0;
  std::uint32_t time_ms = 0;
};

struct StateFrame {
  std::uint32_t version = 0;
  VersionedState state;
  std::uint32_t acknowledged_version = 0;
  overlay::AddressList attachments;
  bool is_streaming = false;
  std::optional<Probe> probe;
  std::optional<Probe> echo;
  bool uses_tcp = false;
  std::uint32_t audio_frame_count = 0;
  bool is_congested = false;
  std::uint32_t backlog_kbps = 0;
  std::chrono::milliseconds dial_age{};
  bool has_accepted_answer = false;
};

struct AudioFrame {
  std::uint32_t sequence = 0;
  ByteView payload;
  /// It follows a pause, as comfort noise and each packet of the low rate do, so the receiver
  /// expects no next packet within audio_frame_interval.
  bool follows_pause = false;
};

/// Two or more consecutive frames, all of which follow a pause.
using AudioBundle = absl::InlinedVector<AudioFrame, call::frames_per_packet_max>;
/// The largest payload in an AudioBundle.
inline constexpr std::size_t bundled_frame_size_max = UINT8_MAX;

using CallFrame = std::variant<AudioFrame, AudioBundle, StateFrame>;

wire::Writer encode_frame(const AudioFrame& frame);
wire::Writer encode_bundle(const AudioBundle& bundle);
/// `is_padded` gives every state frame one size, so that a reply is no larger than its probe.
wire::Writer encode_frame(const StateFrame& frame, bool is_padded);
std::optional<CallFrame> parse_call_frame(ByteView plaintext);

}  // namespace cedarline::peer
