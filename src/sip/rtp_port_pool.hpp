// A phone that has missed the end of its call keeps sending, and behind a NAT its packets cannot be
// told from those of another phone. So a call never gets a port to which its host already sends:
// - A port is bound and observed for silence_duration_min before any SDP names it.
// - Ports are used in rotation, which continues after a restart, because such a phone may be muted.
//   A restart puts the ports that calls may have held behind the spare ones.
#pragma once

#include <functional>
#include <list>

#include "base/time.hpp"
#include "runtime/descriptor.hpp"
#include "sip/gateway_config.hpp"

namespace cedarline::sip {

class RtpPortPool {
 public:
  /// Above the 400 ms between the packets of Opus's discontinuous transmission.
  static constexpr Duration silence_duration_min = 500ms;
  /// Or calls_max, if that is more. So many calls can start within silence_duration_min.
  static constexpr std::size_t spare_port_count_min = 256;

  using SourceFilter = std::function<bool(std::uint32_t ip)>;

  /// config.state_directory must exist.
  RtpPortPool(const GatewayConfig& config, TimePoint now);

  /// Observes the spare ports, and binds further ones. Call it about every 100 ms.
  void handle_tick(TimePoint now);
  /// Returns a bound socket with an empty queue, to which no address that passes `is_call_source`
  /// has sent for silence_duration_min. The descriptor is not open if there is none.
  runtime::Descriptor take_socket(TimePoint now, const SourceFilter& is_call_source);

 private:
  struct SparePort {
    runtime::Descriptor socket;
    /// Before it, datagrams may have gone unobserved.
    TimePoint observation_start_time;
    /// When a datagram of each recent source was last read.
    std::map<std::uint32_t, TimePoint> read_times_by_ip;

    void read_datagrams(TimePoint now);
  };

  using PortFilter = std::function<bool(std::int64_t port)>;

  void bind_spare_ports(TimePoint now, const PortFilter& is_eligible);
  bool load_taken_flag(std::int64_t port) const;
  void store_taken_flag(std::int64_t port, bool is_taken) const;

  const GatewayConfig& config_;
  /// Holds the port that was last taken, and then one byte for each port: 1 from its take_socket
  /// until handle_tick binds it again.
  const runtime::Descriptor position_file_;
  /// The port that was last tried.
  std::int64_t last_port_ = 0;
  /// In the order of the rotation.
  std::list<SparePort> spare_ports_;
};

}  // namespace cedarline::sip
