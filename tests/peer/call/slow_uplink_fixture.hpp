#pragma once

#include "harness/emulator/host_link.hpp"
#include "peer/call/call_fixture.hpp"

namespace cedarline::test {

/// The storm harness's model of an uplink, with its drop-tail buffer and TCP retransmissions.
class EmulatedUplink final : public Node, private harness::Fabric {
 public:
  static constexpr std::uint32_t uplink_kbps = 527;

  EmulatedUplink(TestNetwork& network, const Address& address, Duration queue_delay_max,
                 std::uint64_t seed)
      : network_(network),
        address_(address),
        environment_{.parameters = {.rtt_min = 2 * network.one_way_delay,
                                    .rtt_max = 2 * network.one_way_delay + 100ms,
                                    .jitter = 10ms,
                                    .loss = 0.01},
                     .seed = seed},
        link_(environment_, *this, 0, address.ip, harness::NatClass::public_address,
              {.uplink_kbps = uplink_kbps, .queue_delay_max = queue_delay_max}) {
    network.add_host({}).node = this;
  }

  void set_free_rate(double free_kbps) {
    link_.set_impairment(network_.now, {.cross_traffic_share = 1 - free_kbps / uplink_kbps});
  }

  /// Returns whether the uplink has taken `packet`. It sends it later, unless it drops it.
  bool try_enqueue(const Packet& packet) {
    if (packet.source != address_ || is_forwarding_) {
      return false;
    }
    link_.send_datagram(network_.now, packet.destination, packet.datagram);
    return true;
  }

  void handle_datagram(TimePoint, const Endpoint&, ByteView) override {}
  void handle_timeout(TimePoint now) override { link_.handle_timeout(now); }
  TimePoint poll_timeout() const override { return link_.poll_timeout(); }

 private:
  void send_packet(harness::MappingId, const Endpoint& destination, Duration delay,
                   ByteView datagram) override {
    is_forwarding_ = true;
    network_.send_packet(
        {address_, destination, to_bytes(datagram), delay - network_.one_way_delay});
    is_forwarding_ = false;
  }
  void close_mapping(harness::MappingId) override {}

  TestNetwork& network_;
  Address address_;
  harness::LinkEnvironment environment_;
  harness::HostLink link_;
  bool is_forwarding_ = false;
};

/// A call with the storm harness's frame size, whose ends send through emulated uplinks.
struct SlowUplinkFixture : CallTest {
  static constexpr std::size_t frame_size = 100;

  void block_udp_of_caller() {
    caller.links.get_protocol_selector().set_preferred_protocol(Protocol::tcp);
    network.filter = [this, next_filter = network.filter](Packet& packet) {
      return (packet.source != caller.host.address ||
              packet.destination.protocol != Protocol::udp) &&
             next_filter(packet);
    };
  }

  void start_call(Duration queue_delay_max, std::uint64_t seed) {
    caller_uplink.emplace(network, caller.host.address, queue_delay_max, seed);
    callee_uplink.emplace(network, callee.host.address, queue_delay_max, seed);
    filter = [this](const Packet& packet) {
      return !caller_uplink->try_enqueue(packet) && !callee_uplink->try_enqueue(packet);
    };
    connect_call();
  }

  void stream_voice(Duration duration) {
    for (const TimePoint end = network.now + duration; network.now < end;) {
      wire::Writer frame;
      frame.write(network.now.time_since_epoch().count()).pad_to(frame_size);
      send_frame(caller, frame.get_view());
      send_frame(callee, frame.get_view());
      network.run_for(audio_frame_interval);
      if (!callee.audio_frames.empty() && !as_string_view(callee.audio_frames.rbegin()->second)
                                               .starts_with(audio_text.substr(0, 8))) {
        const TimePoint send_time(
            Duration(wire::Reader(callee.audio_frames.rbegin()->second).read<Duration::rep>()));
        frame_age_max = std::max(frame_age_max, network.now - send_time);
      }
    }
  }

  std::optional<EmulatedUplink> caller_uplink;
  std::optional<EmulatedUplink> callee_uplink;
  /// Of the newest frame that the callee has received, at any time.
  Duration frame_age_max{};
};

}  // namespace cedarline::test
