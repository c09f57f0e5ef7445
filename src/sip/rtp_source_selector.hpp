// Decides, without I/O, which sender on a call's host is the call's other end, and where RTP goes.
// Behind a NAT the SDP does not name that sender, and other phones share its IP address. So:
// - A stream of an earlier call, or one that precedes the gateway's SDP, is never selected.
// - Each offer and answer admits one new stream. A new address in it retires the selected one,
//   unless that continues alone: then only the description has changed.
// - Otherwise only the SDP's own port, or the selected stream from a new port, replaces it.
#pragma once

#include <optional>
#include <vector>

#include "base/address.hpp"

namespace cedarline::sip {

/// A stream, as one of its packets shows it.
struct RtpSource {
  Address address;
  std::uint32_t source_id = 0;
  std::uint16_t sequence = 0;
};

class RtpSourceSelector {
 public:
  static constexpr std::size_t excluded_source_count_max = 16;

  /// A trunk that states its host's IP is not behind a NAT. A phone may have learned that IP from
  /// STUN, together with a port that holds only for the STUN server.
  explicit RtpSourceSelector(bool is_trunk) : is_trunk_(is_trunk) {}

  void exclude_source(const RtpSource& source);
  /// Call it after each offer and answer. `host_ip` replaces the IP of `stated_address`.
  void apply_description(const Address& stated_address, std::uint32_t host_ip);
  /// Returns whether a packet from the host is the other end's. Requires a description.
  bool accept_packet(const RtpSource& source);

  /// Returns one or two ports of the host. Requires a description.
  std::vector<std::uint16_t> list_destination_ports() const;
  const std::optional<RtpSource>& get_selected_source() const { return selected_; }

 private:
  bool is_direct() const { return stated_address_.ip == host_ip_; }

  bool is_trunk_;
  Address stated_address_;
  std::uint32_t host_ip_ = 0;
  std::optional<RtpSource> selected_;
  /// The selected source has sent nothing since the latest description, or was just retired.
  bool is_replaceable_ = false;
  /// The source that was selected when the stated address last changed.
  std::optional<Address> retired_address_;
  /// It was not the port that its end received on, so it may also send for the new address.
  bool is_retired_source_accepted_ = false;
  int retired_packet_count_ = 0;
  /// Of other streams, since the last packet of a retired source that is selected again.
  int competing_packet_count_ = 0;
  std::vector<RtpSource> excluded_sources_;
};

}  // namespace cedarline::sip
