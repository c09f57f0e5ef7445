#pragma once

#include "base/enum_names.hpp"
#include "base/time.hpp"
#include "cedarline/client.hpp"

namespace cedarline::probe {

enum class ProbeOutcome : std::uint8_t {
  success,
  not_signed_in,
  no_ring,
  late_ring,  ///< After call_setup_duration_max.
  no_audio,   ///< Not at both ends within 1 s of the answer.
  dropped,    ///< The call ended before the probe hung up.
};

/// A measurement is set if the call got that far.
struct ProbeResult {
  ProbeOutcome outcome{};
  std::string error_message;
  std::optional<Duration> ring_latency;
  std::optional<Duration> audio_latency;
  std::optional<Duration> round_trip;
  std::optional<double> loss_rate;  ///< Of the worse direction.
};

/// Dials, answers, exchanges audio for a second and hangs up. Both clients use the built-in voice.
ProbeResult place_probe_call(Client& caller, Client& callee);

}  // namespace cedarline::probe

template <>
inline constexpr auto cedarline::enum_names<cedarline::probe::ProbeOutcome> =
    std::to_array<std::string_view>(
        {"success", "not_signed_in", "no_ring", "late_ring", "no_audio", "dropped"});
