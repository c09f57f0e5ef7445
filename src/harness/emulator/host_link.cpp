#include "harness/emulator/host_link.hpp"

#include <algorithm>
#include <ranges>

#include "base/constants.hpp"
#include "wire/datagram.hpp"

namespace cedarline::harness {
namespace {

constexpr std::size_t udp_header_size = 28;
constexpr std::size_t tcp_header_size = 54;
/// How late a reordered datagram or a duplicate is: from half a voice frame to five.
constexpr Duration reorder_delay_min = 10ms;
constexpr Duration reorder_delay_max = 100ms;
/// The transport's own queue and its TCP_NOTSENT_LOWAT. It discards datagrams beyond them.
constexpr std::size_t tcp_send_queue_size_max = std::size_t{256} << 10;
constexpr int tcp_backoff_exponent_max = 6;
/// Linux's TCP_RTO_MIN. A lost segment arrives this much and one round trip later.
constexpr Duration tcp_retransmit_margin = 200ms;
constexpr std::size_t lossy_paths_max = 256;

std::optional<Duration> draw_late_delivery(Random& random, double probability) {
  if (probability > 0 && random.draw_bernoulli(probability)) {
    return random.draw_duration(reorder_delay_min, reorder_delay_max);
  }
  return std::nullopt;
}

}  // namespace

HostLink::HostLink(const LinkEnvironment& environment, Fabric& fabric, std::uint64_t host_index,
                   std::uint32_t public_ip, NatClass nat_class, const AccessLink& access)
    : environment_(environment),
      fabric_(fabric),
      random_(hash_integers(environment.seed, host_index, public_ip)),
      public_ip_(public_ip),
      nat_class_(nat_class),
      access_delay_(access.extra_delay),
      mapping_timeout_(environment.parameters.mapping_timeout +
                       SeededRandom(hash_integers(environment.seed, host_index))
                           .draw_duration({}, environment.parameters.mapping_timeout_spread)),
      uplink_(access) {}

void HostLink::set_impairment(TimePoint now, const Impairment& impairment) {
  uplink_.set_cross_traffic(now, impairment.cross_traffic_share, random_);
  if (impairment == Impairment{}) {
    impairment_.reset();
  } else {
    impairment_.get_mutable() = impairment;
  }
}

bool HostLink::is_replica(const Address& address) const {
  return std::ranges::find(environment_.replicas, address) != environment_.replicas.end();
}

bool HostLink::is_across_split(const Address& remote) const {
  if (!impairment_->is_isolated && impairment_->unreachable_replica_mask == 0) {
    return false;
  }
  const std::vector<Address>& replicas = environment_.replicas;
  if (const auto replica = std::ranges::find(replicas, remote); replica != replicas.end()) {
    return ((impairment_->unreachable_replica_mask >> (replica - replicas.begin())) & 1) != 0;
  }
  const std::uint32_t region_count = environment_.region_count;
  return impairment_->is_isolated &&
         (remote.ip >> 16) % region_count != (public_ip_ >> 16) % region_count;
}

bool HostLink::is_partitioned(Impairment::Partition partition, const Address& remote) const {
  return partition == Impairment::Partition::from_all ||
         (partition == Impairment::Partition::from_directory && is_replica(remote)) ||
         is_across_split(remote);
}

PathParameters HostLink::get_path_parameters(const Address& remote) const {
  return draw_path_parameters(environment_.parameters, environment_.seed, public_ip_, remote.ip);
}

Duration HostLink::draw_path_delay(const Address& remote) {
  const PathParameters path = get_path_parameters(remote);
  const Duration jitter = random_.draw_duration({}, path.jitter);
  return path.rtt / 2 + jitter + draw_reorder_delay();
}

Duration HostLink::draw_reorder_delay() {
  return draw_late_delivery(random_, environment_.parameters.reorder).value_or(Duration{});
}

std::optional<Duration> HostLink::draw_duplicate_delay() {
  return draw_late_delivery(random_, environment_.parameters.duplicate);
}

std::optional<Duration> HostLink::draw_inbound_duplicate(const Endpoint& source) {
  return source.protocol == Protocol::udp && is_replica(source.address) ? draw_duplicate_delay()
                                                                        : std::nullopt;
}

bool HostLink::draw_outbound_loss(const Address& remote) {
  return draw_path_loss(remote, false) || random_.draw_bernoulli(impairment_->extra_loss);
}

bool HostLink::draw_path_loss(const Address& remote, bool is_inbound) {
  const LinkParameters& parameters = environment_.parameters;
  const double loss =
      parameters.loss_spread > 0 ? get_path_parameters(remote).loss : parameters.loss;
  if (parameters.loss_burst_mean <= 1 || loss >= 1) {
    return random_.draw_bernoulli(loss);
  }
  // A high loss rate forces longer bursts than loss_burst_mean.
  const double loss_odds = loss / (1 - loss);
  const double burst_end_probability = 1 / std::max(parameters.loss_burst_mean, loss_odds);
  const std::uint64_t path = (remote.to_integer() << 1) | (is_inbound ? 1 : 0);
  const bool is_in_burst =
      lossy_paths_.erase_if([path](std::uint64_t entry) { return entry == path; }) != 0;
  const bool is_lost = random_.draw_bernoulli(is_in_burst ? 1 - burst_end_probability
                                                          : burst_end_probability * loss_odds);
  if (is_lost) {
    std::vector<std::uint64_t>& paths = lossy_paths_.get_mutable();
    if (paths.size() == lossy_paths_max) {
      paths.erase(paths.begin());
    }
    paths.push_back(path);
  }
  return is_lost;
}

std::optional<Duration> HostLink::enqueue_on_uplink(TimePoint now, Protocol protocol,
                                                    ByteView datagram) {
  const std::size_t wire_size =
      datagram.size() + (protocol == Protocol::udp ? udp_header_size : tcp_header_size);
  const std::optional<Duration> delay = uplink_.enqueue_packet(now, wire_size, random_);
  if (!delay) {
    ++sent_traffic_.uplink_drop_count;
    return std::nullopt;
  }
  const auto header = wire::parse_header(datagram);
  const bool is_media =
      header && (header->family == wire::Family::media || header->family == wire::Family::relay);
  (is_media ? sent_traffic_.media_bytes : sent_traffic_.control_bytes) += wire_size;
  return delay;
}

void HostLink::prefetch_flows(PrefetchBatch& batch) const {
  for (const Flow& flow : flows_ | std::views::take(attachments_max)) {
    batch.add_object(&flow);
  }
}

HostLink::Flow* HostLink::find_flow(const Endpoint& remote) {
  const auto flow = std::ranges::find(flows_, remote, &Flow::remote);
  return flow == flows_.end() ? nullptr : &*flow;
}

void HostLink::erase_flows_expired_at(TimePoint time) {
  for (auto flow = flows_.begin(); flow != flows_.end();) {
    if (flow->expiry > time) {
      ++flow;
      continue;
    }
    const MappingId mapping = flow->mapping;
    if (flow->remote.protocol != Protocol::udp) {
      tcp_.get_mutable().streams.erase(flow->remote);
      if (tcp_->streams.empty()) {
        tcp_.reset();
      }
    }
    flow = flows_.erase(flow);
    if (mapping != listening_mapping &&
        std::ranges::find(flows_, mapping, &Flow::mapping) == flows_.end()) {
      fabric_.close_mapping(mapping);
    }
  }
  // A sign-in or a call opens several times as many flows as an idle client keeps.
  if (flows_.size() <= attachments_max) {
    flows_.shrink_to_fit();
  }
}

void HostLink::close_mappings() { erase_flows_expired_at(no_deadline); }

HostLink::Flow& HostLink::open_flow(TimePoint now, const Endpoint& remote) {
  erase_flows_expired_at(now);
  Flow* flow = find_flow(remote);
  if (flow == nullptr) {
    Flow new_flow{.remote = remote, .mapping = listening_mapping};
    const auto udp_flow = std::ranges::find(
        flows_, Protocol::udp, [](const Flow& entry) { return entry.remote.protocol; });
    if (remote.protocol == Protocol::udp && nat_class_ == NatClass::cone &&
        udp_flow != flows_.end()) {
      new_flow.mapping = udp_flow->mapping;
    } else if (remote.protocol != Protocol::tcp_accepted) {
      new_flow.mapping = MappingId{++mapping_count_};
    }
    if (remote.protocol == Protocol::tcp) {
      // A lost SYN or SYN-ACK costs the initial retransmission timeout of RFC 6298.
      const bool is_handshake_lost =
          draw_path_loss(remote.address, false) || draw_path_loss(remote.address, true);
      tcp_.get_mutable().streams[remote].outbound_arrival =
          now + get_rtt(remote.address) * 3 / 2 + (is_handshake_lost ? 1s : 0s);
    }
    flow = &flows_.emplace_back(new_flow);
  }
  flow->expiry = now + (remote.protocol == Protocol::udp ? mapping_timeout_ : tcp_idle_timeout);
  return *flow;
}

void HostLink::send_datagram(TimePoint now, const Endpoint& destination, ByteView datagram) {
  const bool is_udp = destination.protocol == Protocol::udp;
  if ((is_udp && nat_class_ == NatClass::udp_blocked) ||
      (destination.protocol == Protocol::tcp_accepted && find_flow(destination) == nullptr)) {
    return;
  }
  if (is_partitioned(impairment_->outbound_partition, destination.address)) {
    enqueue_on_uplink(now, destination.protocol, datagram);
  } else if (is_udp) {
    send_udp(now, destination, datagram);
  } else {
    send_tcp(now, destination, datagram);
  }
}

void HostLink::send_udp(TimePoint now, const Endpoint& destination, ByteView datagram) {
  const auto queue_delay = enqueue_on_uplink(now, destination.protocol, datagram);
  if (!queue_delay) {
    return;
  }
  const MappingId mapping = nat_class_ == NatClass::public_address
                                ? listening_mapping
                                : open_flow(now, destination).mapping;
  const Duration delay = *queue_delay + draw_path_delay(destination.address) + get_extra_delay();
  if (draw_outbound_loss(destination.address)) {
    return;
  }
  fabric_.send_packet(mapping, destination, delay, datagram);
  if (const auto duplicate_delay = draw_duplicate_delay()) {
    fabric_.send_packet(mapping, destination, delay + *duplicate_delay, datagram);
  }
}

void HostLink::send_tcp(TimePoint now, const Endpoint& destination, ByteView datagram) {
  const MappingId mapping = open_flow(now, destination).mapping;
  TcpStream& stream = tcp_.get_mutable().streams[destination];
  stream.mapping = mapping;
  if (stream.send_queue.empty() && try_send_segment(now, destination, stream, datagram)) {
    return;
  }
  if (stream.send_queue_size < tcp_send_queue_size_max &&
      !wire::exceeds_call_backlog(datagram, [&] { return stream.send_queue_size; })) {
    stream.send_queue.push_back(to_bytes(datagram));
    stream.send_queue_size += datagram.size();
  }
}

bool HostLink::try_send_segment(TimePoint now, const Endpoint& destination, TcpStream& stream,
                                ByteView datagram) {
  const Duration retransmit_timeout = get_rtt(destination.address) + tcp_retransmit_margin;
  const auto queue_delay = enqueue_on_uplink(now, destination.protocol, datagram);
  if (!queue_delay) {
    const int exponent = std::min(stream.consecutive_drop_count++, tcp_backoff_exponent_max);
    stream.retransmit_time = now + retransmit_timeout * (1 << exponent);
    tcp_.get_mutable().retransmit_time = std::min(tcp_->retransmit_time, stream.retransmit_time);
    return false;
  }
  stream.consecutive_drop_count = 0;
  stream.retransmit_time = no_deadline;
  Duration delay = *queue_delay + draw_path_delay(destination.address) + get_extra_delay();
  delay += draw_outbound_loss(destination.address) ? retransmit_timeout : Duration{};
  stream.outbound_arrival = std::max(stream.outbound_arrival, now + delay);
  fabric_.send_packet(stream.mapping, destination, stream.outbound_arrival - now, datagram);
  return true;
}

void HostLink::handle_timeout(TimePoint now) {
  if (poll_timeout() > now) {
    return;
  }
  TcpState& tcp = tcp_.get_mutable();
  tcp.retransmit_time = no_deadline;
  for (auto& [destination, stream] : tcp.streams) {
    const bool is_due = stream.retransmit_time <= now;
    while (is_due && !stream.send_queue.empty() &&
           try_send_segment(now, destination, stream, stream.send_queue.front())) {
      stream.send_queue_size -= stream.send_queue.front().size();
      stream.send_queue.pop_front();
    }
    tcp.retransmit_time = std::min(tcp.retransmit_time, stream.retransmit_time);
  }
}

std::optional<Duration> HostLink::admit_packet(TimePoint now, MappingId mapping,
                                               const Endpoint& source) {
  const bool is_udp = source.protocol == Protocol::udp;
  // TCP needs its acknowledgements, so a one-way partition stops both directions.
  if (is_partitioned(impairment_->inbound_partition, source.address) ||
      (!is_udp && is_partitioned(impairment_->outbound_partition, source.address))) {
    return std::nullopt;
  }
  if (mapping != listening_mapping) {
    const Flow* flow = find_flow(source);
    if (flow == nullptr || flow->mapping != mapping || flow->expiry <= now) {
      return std::nullopt;
    }
  } else if (nat_class_ != NatClass::public_address || source.protocol == Protocol::tcp) {
    return std::nullopt;
  }
  Duration delay = get_extra_delay();
  bool is_lost = impairment_->extra_loss > 0 && random_.draw_bernoulli(impairment_->extra_loss);
  if (is_replica(source.address)) {
    delay += std::max(draw_path_delay(source.address) - environment_.fabric_delay, Duration{});
    is_lost = draw_path_loss(source.address, true) || is_lost;
  }
  if (is_udp) {
    // Only outbound packets refresh a UDP mapping.
    return is_lost ? std::nullopt : std::optional(delay);
  }
  delay += is_lost ? get_rtt(source.address) + tcp_retransmit_margin : Duration{};
  open_flow(now, source);
  TimePoint& arrival = tcp_.get_mutable().streams[source].inbound_arrival;
  arrival = std::max(arrival, now + delay);
  return arrival - now;
}

}  // namespace cedarline::harness
