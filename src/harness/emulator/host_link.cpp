#include "harness/emulator/host_link.hpp"

#include <algorithm>
#include <ranges>

#include "base/constants.hpp"
#include "wire/datagram.hpp"

namespace cedarline::harness {
namespace {

constexpr std::size_t udp_header_size = 28;
constexpr std::size_t tcp_header_size = 54;
/// Home routers buffer about this much before they drop.
constexpr Duration uplink_queue_delay_max = 1s;
/// Linux's TCP_RTO_MIN. A lost segment arrives this much and one round trip later.
constexpr Duration tcp_retransmit_margin = 200ms;
constexpr std::size_t lossy_paths_max = 256;

}  // namespace

HostLink::HostLink(const LinkEnvironment& environment, Fabric& fabric, std::uint64_t host_index,
                   std::uint32_t public_ip, NatClass nat_class, std::uint32_t uplink_kbps)
    : environment_(environment),
      fabric_(fabric),
      random_(hash_integers(environment.seed, host_index, public_ip)),
      public_ip_(public_ip),
      nat_class_(nat_class),
      uplink_kbps_(uplink_kbps),
      mapping_timeout_(environment.parameters.mapping_timeout +
                       SeededRandom(hash_integers(environment.seed, host_index))
                           .draw_duration({}, environment.parameters.mapping_timeout_spread)) {}

void HostLink::set_impairment(const Impairment& impairment) {
  if (impairment == Impairment{}) {
    impairment_.reset();
  } else {
    impairment_.get_mutable() = impairment;
  }
}

bool HostLink::is_replica(const Address& address) const {
  return std::ranges::find(environment_.replicas, address) != environment_.replicas.end();
}

bool HostLink::is_partitioned(Impairment::Partition partition, const Address& remote) const {
  return partition == Impairment::Partition::from_all ||
         (partition == Impairment::Partition::from_directory && is_replica(remote));
}

HostLink::PathParameters HostLink::get_path_parameters(const Address& remote) const {
  const auto [low_ip, high_ip] = std::minmax(public_ip_, remote.ip);
  SeededRandom random(environment_.seed ^ mix_bits((std::uint64_t{high_ip} << 32) | low_ip));
  const LinkParameters& parameters = environment_.parameters;
  PathParameters path{random.draw_duration(parameters.rtt_min, parameters.rtt_max),
                      parameters.jitter, parameters.loss};
  if (parameters.jitter_spread > Duration{} || parameters.loss_spread > 0) {
    path.jitter += random.draw_duration({}, parameters.jitter_spread);
    path.loss += random.draw_fraction() * parameters.loss_spread;
  }
  return path;
}

Duration HostLink::draw_path_delay(const Address& remote) {
  const PathParameters path = get_path_parameters(remote);
  return path.rtt / 2 + random_.draw_duration({}, path.jitter);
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
  if (uplink_idle_time_ - now > uplink_queue_delay_max) {
    ++sent_traffic_.uplink_drop_count;
    return std::nullopt;
  }
  const std::size_t wire_size =
      datagram.size() + (protocol == Protocol::udp ? udp_header_size : tcp_header_size);
  const auto header = wire::parse_header(datagram);
  const bool is_media =
      header && (header->family == wire::Family::media || header->family == wire::Family::relay);
  (is_media ? sent_traffic_.media_bytes : sent_traffic_.control_bytes) += wire_size;
  const double free_kbps = std::max(static_cast<double>(uplink_kbps_) - background_kbps_, 1.0);
  uplink_idle_time_ = std::max(uplink_idle_time_, now) +
                      from_seconds(static_cast<double>(wire_size) * 8 / (free_kbps * 1000));
  return uplink_idle_time_ - now;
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
      tcp_arrivals_.get_mutable().erase(flow->remote);
      tcp_arrivals_.reset_if_empty();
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
      tcp_arrivals_.get_mutable()[remote].outbound =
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
  const auto queue_delay = enqueue_on_uplink(now, destination.protocol, datagram);
  if (!queue_delay || is_partitioned(impairment_->outbound_partition, destination.address)) {
    return;
  }
  Flow* flow =
      is_udp && nat_class_ == NatClass::public_address ? nullptr : &open_flow(now, destination);
  Duration delay = *queue_delay + draw_path_delay(destination.address) + impairment_->extra_delay;
  const bool is_lost =
      draw_path_loss(destination.address, false) || random_.draw_bernoulli(impairment_->extra_loss);
  if (!is_udp) {
    delay += is_lost ? get_rtt(destination.address) + tcp_retransmit_margin : Duration{};
    TimePoint& arrival = tcp_arrivals_.get_mutable()[destination].outbound;
    arrival = std::max(arrival, now + delay);
    delay = arrival - now;
  } else if (is_lost) {
    return;
  }
  fabric_.send_packet(flow == nullptr ? listening_mapping : flow->mapping, destination, delay,
                      datagram);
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
  Duration delay = impairment_->extra_delay;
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
  TimePoint& arrival = tcp_arrivals_.get_mutable()[source].inbound;
  arrival = std::max(arrival, now + delay);
  return arrival - now;
}

}  // namespace cedarline::harness
