#pragma once

#include "base/enum_names.hpp"

namespace cedarline::sip {

enum class Codec : std::uint8_t { opus, pcmu, pcma };

/// Of the RTP timestamps, and of the PCM in the gateway.
constexpr int get_clock_rate(Codec codec) { return codec == Codec::opus ? 48'000 : 8'000; }

struct PayloadFormat {
  Codec codec{};
  std::uint8_t payload_type = 0;
  bool operator==(const PayloadFormat&) const = default;
};

/// What the gateway offers. G.711 has these payload types without an `rtpmap` too.
constexpr PayloadFormat get_default_format(Codec codec) {
  constexpr std::array<std::uint8_t, 3> payload_types{111, 0, 8};
  return {codec, payload_types.at(static_cast<std::size_t>(codec))};
}

}  // namespace cedarline::sip

template <>
inline constexpr auto cedarline::enum_names<cedarline::sip::Codec> =
    std::to_array<std::string_view>({"opus", "pcmu", "pcma"});
