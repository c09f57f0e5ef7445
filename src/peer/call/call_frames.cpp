#include "peer/call/call_frames.hpp"

#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

/// Holds a state frame with every field at its largest.
constexpr std::size_t padded_frame_size = 249;
constexpr std::size_t state_header_size = 2;

void write_probe(const Probe& probe, call::EndState::Probe& message) {
  message.set_token(probe.token);
  message.set_time_ms(probe.time_ms);
}

std::optional<StateFrame> parse_state_frame(ByteView bytes) {
  const auto message = wire::parse_message<call::EndState>(bytes);
  if (!message || !call::EndState::Phase_IsValid(message->phase()) ||
      !call::EndState::EndCause_IsValid(message->end_cause()) ||
      std::cmp_greater(message->relays_size(), offers_per_end_max) ||
      std::cmp_greater(message->attachments_size(), attachments_max)) {
    return std::nullopt;
  }
  StateFrame frame{.version = message->version(),
                   .state = {.phase = message->phase(),
                             .end_cause = message->end_cause(),
                             .requested_path = std::nullopt,
                             .direct_address = wire::to_address(message->direct_address()),
                             .owns_all_relays = message->owns_all_relays(),
                             .answer_deadline = message->answer_deadline_ms() * 1ms,
                             .is_held = message->is_held()},
                   .acknowledged_version = message->acknowledged_version(),
                   .is_streaming = message->is_streaming(),
                   .uses_tcp = message->uses_tcp(),
                   .audio_frame_count = message->audio_frame_count(),
                   .is_congested = message->is_congested(),
                   .backlog_kbps = message->backlog_kbps(),
                   .dial_age = message->dial_age_ms() * 1ms,
                   .has_accepted_answer = message->has_accepted_answer()};
  if (message->requested_path_id() != 0) {
    frame.state.requested_path = PathId{message->requested_path_id()};
  }
  for (const auto& relay : message->relays()) {
    frame.state.relays.push_back(
        {PathId{relay.path_id()}, wire::to_address(relay.address()), relay.is_spare()});
  }
  for (const std::uint64_t attachment : message->attachments()) {
    frame.attachments.push_back(wire::to_address(attachment));
  }
  if (message->has_probe()) {
    frame.probe = Probe{message->probe().token(), message->probe().time_ms()};
  }
  if (message->has_echo()) {
    frame.echo = Probe{message->echo().token(), message->echo().time_ms()};
  }
  return frame;
}

std::optional<AudioBundle> parse_bundle(wire::Reader& reader) {
  auto sequence = reader.read<std::uint32_t>();
  AudioBundle bundle;
  for (ByteView rest = reader.read_remaining(); !rest.empty();) {
    const std::size_t size = rest.front();
    if (size == 0 || size >= rest.size() || bundle.size() == call::frames_per_packet_max) {
      return std::nullopt;
    }
    bundle.push_back({sequence++, rest.subspan(1, size), true});
    rest = rest.subspan(1 + size);
  }
  return bundle.size() > 1 ? std::optional(bundle) : std::nullopt;
}

}  // namespace

wire::Writer encode_bundle(const AudioBundle& bundle) {
  wire::Writer writer;
  writer.write(FrameType::audio_bundle, bundle.front().sequence);
  for (const AudioFrame& frame : bundle) {
    CEDARLINE_CHECK(frame.payload.size() <= bundled_frame_size_max);
    writer.write(static_cast<std::uint8_t>(frame.payload.size())).write_bytes(frame.payload);
  }
  return writer;
}

wire::Writer encode_frame(const AudioFrame& frame) {
  wire::Writer writer;
  writer
      .write(frame.follows_pause ? FrameType::audio_after_pause : FrameType::audio, frame.sequence)
      .write_bytes(frame.payload);
  return writer;
}

wire::Writer encode_frame(const StateFrame& frame, bool is_padded) {
  call::EndState message;
  message.set_version(frame.version);
  message.set_phase(frame.state.phase);
  message.set_end_cause(frame.state.end_cause);
  message.set_requested_path_id(to_underlying(frame.state.requested_path.value_or(PathId{})));
  for (const RelayOffer& offer : frame.state.relays) {
    call::EndState::Relay& relay = *message.add_relays();
    relay.set_path_id(to_underlying(offer.id));
    relay.set_address(offer.address.to_integer());
    relay.set_is_spare(offer.is_spare);
  }
  message.set_direct_address(frame.state.direct_address.to_integer());
  message.set_owns_all_relays(frame.state.owns_all_relays);
  message.set_answer_deadline_ms(frame.state.answer_deadline.count());
  message.set_is_held(frame.state.is_held);
  message.set_dial_age_ms(frame.dial_age.count());
  message.set_has_accepted_answer(frame.has_accepted_answer);
  message.set_acknowledged_version(frame.acknowledged_version);
  for (const Address& attachment : frame.attachments) {
    message.add_attachments(attachment.to_integer());
  }
  message.set_is_streaming(frame.is_streaming);
  message.set_audio_frame_count(frame.audio_frame_count);
  message.set_is_congested(frame.is_congested);
  message.set_backlog_kbps(frame.backlog_kbps);
  message.set_uses_tcp(frame.uses_tcp);
  if (frame.probe) {
    write_probe(*frame.probe, *message.mutable_probe());
  }
  if (frame.echo) {
    write_probe(*frame.echo, *message.mutable_echo());
  }
  // The padded size predates this field, which fits unless all others are at their largest.
  if (state_header_size + message.ByteSizeLong() > padded_frame_size) {
    message.clear_backlog_kbps();
  }
  wire::Writer writer;
  writer.write(FrameType::state, static_cast<std::uint8_t>(message.ByteSizeLong()));
  wire::write_message(writer, message);
  CEDARLINE_CHECK(writer.size() <= padded_frame_size);
  writer.pad_to(is_padded ? padded_frame_size : 0);
  return writer;
}

std::optional<CallFrame> parse_call_frame(ByteView plaintext) {
  wire::Reader reader(plaintext);
  const auto type = reader.read<FrameType>();
  std::optional<CallFrame> frame;
  if (type == FrameType::audio || type == FrameType::audio_after_pause) {
    const auto sequence = reader.read<std::uint32_t>();
    if (const ByteView payload = reader.read_remaining(); !payload.empty()) {
      frame = AudioFrame{sequence, payload, type == FrameType::audio_after_pause};
    }
  } else if (type == FrameType::audio_bundle) {
    frame = parse_bundle(reader);
  } else if (type == FrameType::state) {
    frame = parse_state_frame(reader.read_bytes(reader.read<std::uint8_t>()));
  }
  return reader.is_valid() ? frame : std::nullopt;
}

}  // namespace cedarline::peer
