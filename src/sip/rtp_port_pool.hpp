// A phone that has missed the end of its call keeps sending, also much later if it is muted, and
// behind a NAT its packets look like those of another phone. So:
// - A port is in quarantine from the start of a call until the other end has confirmed the call's
//   end. Such a port is taken only if no other is ready, the oldest first. A file records it.
// - A port is bound and observed for silence_duration_min before any SDP names it. A call never
//   gets one to which its host has sent in that time.
// - The other ports are used in rotation, which continues after a restart.
#pragma once

#include <functional>
#include <list>

#include "audio/file_worker.hpp"
#include "base/time.hpp"
#include "runtime/descriptor.hpp"
#include "sip/gateway_config.hpp"
#include "sip/rtp_source_selector.hpp"

namespace cedarline::sip {

class RtpPortPool {
 public:
  /// Above the 400 ms between the packets of Opus's discontinuous transmission.
  static constexpr Duration silence_duration_min = 500ms;
  /// Or calls_max, if that is more. So many calls can start within silence_duration_min.
  static constexpr std::size_t spare_port_count_min = 256;

  using SourceFilter = std::function<bool(std::uint32_t ip)>;

  /// One call's use of a port.
  struct Lease {
    std::uint16_t port = 0;
    std::uint64_t serial = 0;
    /// Of the port's last call whose end is unconfirmed.
    std::optional<RtpSource> earlier_source;
    std::uint32_t phone_id = 0;
  };

  /// config.state_directory must exist.
  RtpPortPool(const GatewayConfig& config, TimePoint now);

  /// Observes the spare ports, and binds further ones. Call it about every 100 ms.
  void handle_tick(TimePoint now);
  /// Returns a bound socket with an empty queue, to which no address that passes `is_call_source`
  /// has sent for silence_duration_min. The descriptor is not open if there is none.
  runtime::Descriptor take_socket(TimePoint now, const SourceFilter& is_call_source);
  /// For the `port` that take_socket has just returned. `phone_id` identifies a phone's account
  /// and SIP address, and is 0 for a trunk. A phone's own earlier source is left out, because it
  /// may use that again.
  Lease get_lease(std::uint16_t port, std::uint32_t phone_id = 0) const;
  /// Both do nothing once another call has taken the port.
  void store_source(const Lease& lease, const RtpSource& source);
  void confirm_end(const Lease& lease);

 private:
  /// A call whose end is unconfirmed, as the file holds it.
  struct CallRecord {
    /// Rises with each call. 0 means that the port is not in quarantine.
    std::uint64_t serial = 0;
    std::uint32_t source_ip = 0;
    std::uint32_t source_id = 0;
    /// 0 if no source is known.
    std::uint16_t source_port = 0;
    std::uint16_t sequence = 0;
    std::uint32_t phone_id = 0;
  };

  struct PortState {
    CallRecord record;
    /// confirm_end restores it.
    CallRecord previous_record;
  };

  struct SparePort {
    runtime::Descriptor socket;
    std::uint16_t number = 0;
    /// Before it, datagrams may have gone unobserved.
    TimePoint observation_start_time;
    /// When a datagram of each recent source was last read.
    std::map<std::uint32_t, TimePoint> read_times_by_ip;

    void read_datagrams(TimePoint now);
  };

  void bind_spare_ports(TimePoint now);
  void load_records();
  void post_write(auto value, off_t offset);
  void store_record(std::uint16_t port, const CallRecord& record);
  std::uint64_t get_serial(std::uint16_t port) const { return ports_.at(port).record.serial; }

  const GatewayConfig& config_;
  /// Holds the port that was last taken; one byte for each port, which version 0.3 has set to 1 for
  /// a port in use; and a CallRecord for each port.
  const std::shared_ptr<const runtime::Descriptor> position_file_;
  /// A hung disk must not stop the signalling.
  audio::FileWorker writer_;
  /// The even ones of rtp_ports.
  std::map<std::uint16_t, PortState> ports_;
  std::uint64_t last_serial_ = 0;
  /// The port that was last bound.
  std::int64_t last_port_ = 0;
  /// In the order of the rotation.
  std::list<SparePort> spare_ports_;
};

}  // namespace cedarline::sip
