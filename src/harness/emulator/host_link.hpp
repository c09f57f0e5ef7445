// The emulated access link of one host: NAT, uplink queue, delay, loss, duplication, reordering and
// partitions.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/lazy.hpp"
#include "base/prefetch.hpp"
#include "base/random.hpp"
#include "harness/emulator/uplink_queue.hpp"

namespace cedarline::harness {

/// One public source address of a host: a UDP mapping of its NAT, or a TCP connection that it
/// dialled. A HostLink numbers them from 1 and never reuses a number.
enum class MappingId : std::uint32_t {};

/// The address on which a public host listens, for UDP and for accepted TCP connections.
inline constexpr MappingId listening_mapping{0};

/// What carries packets between hosts: real sockets, or the simulator's queues.
class Fabric {
 public:
  virtual ~Fabric() = default;

  /// Delivers `datagram` after `delay`. A new mapping needs a source port that is not in use.
  virtual void send_packet(MappingId mapping, const Endpoint& destination, Duration delay,
                           ByteView datagram) = 0;
  virtual void close_mapping(MappingId mapping) = 0;
};

/// Common to all hosts of a run, and outlives them.
struct LinkEnvironment {
  LinkParameters parameters;
  std::uint64_t seed = 0;
  /// Replicas run without an emulator, so a host applies both directions of its path to them.
  std::vector<Address> replicas;
  /// Two hosts share a region if the numbers of their /16 networks are equal modulo this count.
  std::uint32_t region_count = 1;
  /// How long the fabric itself takes to deliver a replica's packet.
  Duration fabric_delay{};
};

/// Bytes on the wire, with IP and transport headers, by the datagram's wire::Family.
struct TrafficCounters {
  std::uint64_t control_bytes = 0;
  std::uint64_t media_bytes = 0;
  std::uint64_t uplink_drop_count = 0;
};

class HostLink {
 public:
  /// Round-trip times are a function of the two hosts' IP addresses.
  HostLink(const LinkEnvironment& environment, Fabric& fabric, std::uint64_t host_index,
           std::uint32_t public_ip, NatClass nat_class, const AccessLink& access);

  /// The host's Transport::send.
  void send_datagram(TimePoint now, const Endpoint& destination, ByteView datagram);

  /// Takes a packet that the fabric delivered to `mapping`. Returns the further delay, usually 0,
  /// after which the peer receives it, or nothing if it is filtered or lost.
  std::optional<Duration> admit_packet(TimePoint now, MappingId mapping, const Endpoint& source);
  /// Returns how long after an admitted packet the peer receives a copy of it, if it does.
  std::optional<Duration> draw_inbound_duplicate(const Endpoint& source);

  /// Retransmits the TCP segments that the uplink dropped.
  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return tcp_->retransmit_time; }

  /// Closes every mapping and dialled connection: a NAT rebinding, or a reboot of the host.
  void close_mappings();

  /// Requires that no mapping is open.
  void set_public_ip(std::uint32_t public_ip) { public_ip_ = public_ip; }

  void set_impairment(TimePoint now, const Impairment& impairment);
  const Impairment& get_impairment() const { return *impairment_; }

  /// Loads the uplink with `kbps`, for relayed calls whose media is not sampled.
  void set_background_load(TimePoint now, std::uint32_t kbps) {
    uplink_.set_background_load(now, kbps, random_);
  }

  void prefetch_flows(PrefetchBatch& batch) const;

  const TrafficCounters& get_sent_traffic() const { return sent_traffic_; }

 private:
  /// The state for one remote endpoint. A public host has none for UDP.
  struct Flow {
    Endpoint remote;
    MappingId mapping{};
    TimePoint expiry;
  };

  struct TcpStream {
    MappingId mapping{};
    /// TCP delivers in order: when the latest packet in each direction arrives.
    TimePoint outbound_arrival;
    TimePoint inbound_arrival;
    /// The segment that the uplink dropped, and those behind it.
    std::list<Bytes> send_queue;
    std::size_t send_queue_size = 0;
    int consecutive_drop_count = 0;
    TimePoint retransmit_time = no_deadline;
  };

  struct TcpState {
    std::map<Endpoint, TcpStream> streams;
    /// No stream's is earlier.
    TimePoint retransmit_time = no_deadline;
  };

  bool is_replica(const Address& address) const;
  bool is_across_split(const Address& remote) const;
  bool is_partitioned(Impairment::Partition partition, const Address& remote) const;
  PathParameters get_path_parameters(const Address& remote) const;
  Duration get_extra_delay() const { return access_delay_ + impairment_->extra_delay; }
  /// Without the remote host's extra delay, which this host does not know.
  Duration get_rtt(const Address& remote) const {
    return get_path_parameters(remote).rtt + 2 * get_extra_delay();
  }
  bool draw_outbound_loss(const Address& remote);
  Duration draw_path_delay(const Address& remote);
  bool draw_path_loss(const Address& remote, bool is_inbound);
  std::optional<Duration> enqueue_on_uplink(TimePoint now, Protocol protocol, ByteView datagram);
  Duration draw_reorder_delay();
  std::optional<Duration> draw_duplicate_delay();
  void send_udp(TimePoint now, const Endpoint& destination, ByteView datagram);
  void send_tcp(TimePoint now, const Endpoint& destination, ByteView datagram);
  bool try_send_segment(TimePoint now, const Endpoint& destination, TcpStream& stream,
                        ByteView datagram);
  Flow* find_flow(const Endpoint& remote);
  Flow& open_flow(TimePoint now, const Endpoint& remote);
  void erase_flows_expired_at(TimePoint time);

  const LinkEnvironment& environment_;
  Fabric& fabric_;
  SeededRandom random_;
  std::uint32_t public_ip_;
  NatClass nat_class_;
  Duration access_delay_;
  Duration mapping_timeout_;
  std::uint32_t mapping_count_ = 0;
  /// The state of the Gilbert loss model: the paths whose last packet was lost.
  Lazy<std::vector<std::uint64_t>> lossy_paths_;
  Lazy<Impairment> impairment_;
  UplinkQueue uplink_;
  std::vector<Flow> flows_;
  Lazy<TcpState> tcp_;
  TrafficCounters sent_traffic_;
};

}  // namespace cedarline::harness
