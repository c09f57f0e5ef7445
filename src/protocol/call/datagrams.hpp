// The fixed layouts of wire::Family::relay and wire::Family::media.
#pragma once

#include <optional>

#include "base/ids.hpp"
#include "crypto/suite.hpp"
#include "wire/datagram.hpp"

namespace cedarline::call {

/// Follows the header of every datagram. It names a path of a call or a sender of signals, and
/// cannot be guessed off the path.
enum class Token : std::uint64_t {};

/// A supernode's proof that an endpoint receives what is sent to it.
enum class Cookie : std::uint64_t {};

/// The types of wire::Family::relay.
enum class RelayType : std::uint8_t {
  data,             ///< token, packet; the path carries the call's audio
  standby_data,     ///< token, packet
  bind,             ///< token, cookie, tag, packet
  signal,           ///< token, cookie, user, payload
  closing_data,     ///< token, packet; from the owner, it releases the reservation after
                    ///< closing_linger
  fixed_rate_data,  ///< As `data`, from an end whose application loses frames at the low rate.
  rendezvous,  ///< A rendezvous token, and a state for the owner of the reservation that has it.
};

/// The types of wire::Family::media. All but `packet` are notices: token, cookie, observed address.
enum class MediaType : std::uint8_t {
  packet,  ///< token, packet
  challenge,
  unknown_reservation,
  draining,  ///< rate_limit_payload may follow.
  not_attached,
  signal_reply,  ///< The payload follows.
  rendezvous,    ///< The payload of a RelayType::rendezvous follows.
};

inline constexpr std::size_t prefix_size = wire::header_size + sizeof(Token);
inline constexpr std::size_t notice_size = prefix_size + sizeof(Cookie) + wire::address_size;
inline constexpr std::size_t signal_prefix_size = prefix_size + sizeof(Cookie) + sizeof(UserId);
inline constexpr std::size_t signal_payload_size_max = 608;
/// A packet number and a timestamp.
inline constexpr std::size_t packet_header_size = sizeof(std::uint32_t) + sizeof(std::uint16_t);
/// The header, a frame type and an authentication tag.
inline constexpr std::size_t packet_size_min = packet_header_size + 1 + crypto::aead_tag_size;
inline constexpr std::size_t packet_size_max =
    packet_size_min + sizeof(std::uint32_t) + audio_frame_size_max;
// A notice may go to an unvalidated address, so it is no larger than the datagram that causes it.
static_assert(notice_size <= prefix_size + packet_size_min && notice_size <= signal_prefix_size);

/// In a draining notice: until the call moves, the relay has room for only the low rate.
inline constexpr ByteArray<1> rate_limit_payload{1};

/// A relay forgets a reservation whose owner has sent nothing for this long.
inline constexpr Duration reservation_idle_timeout = 12s;
/// A provisional reservation has no minimum charge and needs no release. It becomes an ordinary one
/// when it is used for a call's audio, or when its owner uses it this long after its creation.
inline constexpr Duration provisional_duration = 1s;

/// How long a reservation outlives the owner's closing_data, for the acknowledgement or a retry.
inline constexpr Duration closing_linger = 900ms;

/// A call router holds a signal for this long in case its user attaches.
inline constexpr Duration signal_hold_duration = 1s;

/// The lowest bit of a relay token.
enum class Side : std::uint8_t { owner, guest };

constexpr Side get_side(Token token) { return static_cast<Side>(to_underlying(token) & 1); }

constexpr Token replace_side(Token token, Side side) {
  return Token{(to_underlying(token) & ~std::uint64_t{1}) | to_underlying(side)};
}

Token derive_token(const crypto::ShortKey& secret, Side side);

/// Proves to a relay that the holder of `cookie` knows the reservation's secret.
std::uint64_t compute_bind_tag(const crypto::ShortKey& secret, Token token, Cookie cookie);

struct RelayDatagram {
  RelayType type{};
  Token token{};
  Cookie cookie{};
  std::uint64_t bind_tag = 0;
  UserId user{};
  ByteView payload;
};

struct MediaDatagram {
  MediaType type{};
  Token token{};
  Cookie cookie{};
  Address observed_address;
  ByteView payload;
  /// Not on the wire: the attachment that has passed a forwarded notice on.
  Address forwarder;

  /// Returns whether a notice answers a ForwardedSignal, whose sender's address the router has not
  /// seen. Its cookie is then that of the forwarder.
  bool is_forwarded() const { return observed_address == Address{}; }
};

wire::Writer encode_datagram(const RelayDatagram& datagram);
wire::Writer encode_datagram(const MediaDatagram& datagram);
std::optional<RelayDatagram> parse_relay_datagram(ByteView bytes);
std::optional<MediaDatagram> parse_media_datagram(ByteView bytes);

}  // namespace cedarline::call
