// Feeds the input to the uplink estimator: as a datagram, and as the delays and timestamps with
// which reflectors answer.
#include "supernode/uplink/estimator.hpp"
#include "support/test_network.hpp"

using namespace cedarline;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::uint32_t cap_kbps = 2000;
  test::TestNetwork network;
  test::TestNetwork::Host& host = network.add_host({9, 1});
  test::TestNetwork::Host& reflector = network.add_host({1, 1});
  link::UplinkScheduler scheduler(host, cap_kbps);
  SeededRandom random(1);
  DropCounters drops;
  uplink::Estimator estimator(
      scheduler, random, drops, [] { return std::vector<Address>{{1, 1}, {2, 1}}; }, cap_kbps,
      1000);
  host.node = &estimator;
  estimator.handle_datagram(network.now, {reflector.address}, {data, size});

  wire::Reader input({data, size});
  network.filter = [&](test::Packet& packet) {
    const uplink::Datagram datagram = *uplink::parse_datagram({}, packet.datagram);
    if (datagram.type == uplink::DatagramType::probe) {
      uplink::answer_probe(reflector, network.now + input.read<std::int32_t>() * 1us, host.address,
                           datagram);
    }
    packet.extra_delay = input.read<std::uint8_t>() * 10ms;
    return datagram.type == uplink::DatagramType::echo;
  };
  estimator.set_mode(network.now, uplink::Estimator::Mode::serving);
  CEDARLINE_CHECK(!network.run_until(
      [&] { return scheduler.get_uplink_kbps() == 0 || scheduler.get_uplink_kbps() > cap_kbps; },
      10s));
  return 0;
}
