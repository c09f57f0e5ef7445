#include "harness/simulator/host_actor.hpp"

#include <bit>

#include "base/prefetch.hpp"
#include "harness/engine/model_suite.hpp"
#include "wire/codec.hpp"

namespace cedarline::harness {
namespace {

/// Mappings take the upper half of the port range in rotation.
constexpr std::uint32_t mapped_port_count = 32768;
constexpr std::uint64_t peer_random_stream = 0x70656572;

using EncodedMessage = ByteArray<sizeof(HostMessage)>;

}  // namespace

HostActor::HostActor(World& world, DeviceIndex index, bool shares_records)
    : world_(world),
      output_(world.get_output(index)),
      random_(hash_integers(world.workload.scenario.seed, peer_random_stream, index)),
      index_(index),
      ip_(world.get_ip(index, 0)),
      shares_records_(shares_records),
      host_(world.workload, index, *this) {}

void HostActor::handle_packet(TimePoint now, const PacketHeader& header, ByteView datagram) {
  const std::uint16_t port = header.destination.port;
  if (port == host_message_port) {
    host_.handle_message(now,
                         std::bit_cast<HostMessage>(wire::Reader(datagram).read<EncodedMessage>()));
  } else if (header.destination.ip != ip_) {
    return;
  } else if (port == listening_port) {
    deliver_packet(now, header.source, datagram);
  } else if (port >= mapped_port_count) {
    host_.handle_packet(now,
                        MappingId{newest_mapping_ - (newest_mapping_ - port) % mapped_port_count},
                        header.source, datagram);
  }
  update_busy_count();
}

void HostActor::deliver_packet(TimePoint now, const Endpoint& source, ByteView datagram) {
  if (!processor_ && world_.supernode_core_share > 0 && host_.get_role() == Role::supernode &&
      now >= world_.workload.measurement_start) {
    processor_ = std::make_unique<SimulatedProcessor>(world_.supernode_core_share);
  }
  if (processor_) {
    processor_->enqueue_packet(now, source, datagram);
    processor_->run_host(now, host_);
  } else {
    host_.handle_packet(now, listening_mapping, source, datagram);
  }
}

void HostActor::handle_timeout(TimePoint now) {
  if (world_.phase >= Phase::drain && phase_ != world_.phase) {
    phase_ = world_.phase;
    host_.begin_phase(now, phase_);
  }
  if (processor_) {
    processor_->run_host(now, host_);
  } else {
    host_.handle_timeout(now);
  }
  update_busy_count();
}

void HostActor::prefetch_state(int depth, ByteView datagram, PrefetchBatch& batch) const {
  if (depth == 0) {
    batch.add_object(this);
  } else {
    host_.prefetch_state(depth - 1, datagram, batch);
  }
}

void HostActor::update_busy_count() {
  if (phase_ >= Phase::drain && is_busy_ != host_.has_open_work()) {
    is_busy_ = !is_busy_;
    output_.busy_host_count += is_busy_ ? 1 : -1;
  }
}

void HostActor::send_packet(MappingId mapping, const Endpoint& destination, Duration delay,
                            ByteView datagram) {
  if (processor_) {
    processor_->charge_sent_datagram();
  }
  newest_mapping_ = std::max(newest_mapping_, to_underlying(mapping));
  const std::uint16_t port = mapping == listening_mapping
                                 ? listening_port
                                 : mapped_port_count + to_underlying(mapping) % mapped_port_count;
  world_.send_datagram(index_, {ip_, port}, destination, delay, datagram);
}

const crypto::Suite& HostActor::get_suite() { return get_model_suite(); }

void HostActor::send_message(DeviceIndex receiver, const HostMessage& message) {
  world_.engine.send_packet(index_, receiver, {}, {.destination = {.port = host_message_port}},
                            std::bit_cast<EncodedMessage>(message));
}

}  // namespace cedarline::harness
