// Sends arbitrary requests over established links to a presence index and to a presence client.
#include <fuzzer/FuzzedDataProvider.h>

#include "support/presence_network.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cedarline;
  using cedarline::link::Channel;
  test::PresenceNetwork world;
  world.add_supernodes(2);
  world.link_accounts("ann", "bob");
  test::PresenceDevice& device = world.add_device("ann");
  test::PresenceSupernode& supernode = world.supernodes[0];
  world.add_device("bob");
  world.network.run_for(1500ms);

  FuzzedDataProvider input(data, size);
  for (int count = 0; count < 16 && input.remaining_bytes() > 0; ++count) {
    const Channel channel = input.PickValueInArray(
        {Channel::presence_client, Channel::presence_server, Channel::presence_index});
    const std::string payload = input.ConsumeRandomLengthString(cedarline::link::payload_size_max);
    const TimePoint now = world.network.now;
    if (channel == Channel::presence_client) {
      supernode.port.send_request(now, supernode.find_client(device.ticket.claims.user)->link,
                                  channel, as_byte_view(payload), 100ms, {});
    } else {
      device.port.send_request(now, device.port.connect(now, supernode.host.address), channel,
                               as_byte_view(payload), 100ms, {});
    }
    world.network.run_for(300ms);
  }
  return 0;
}
