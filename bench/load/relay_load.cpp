#include <fmt/format.h>

#include "packet_window.hpp"
#include "protocol/call/datagrams.hpp"
#include "user.hpp"

namespace cedarline::bench {

Totals generate_relayed_audio(const Options& options) {
  constexpr std::size_t frame_overhead = call::packet_size_max - audio_frame_size_max;
  constexpr Duration dial_interval = 2ms;
  UserGroup group(options, false);
  PacketWindow window(
      group.loop, options, relayed_packet_size - frame_overhead,
      [&](std::uint32_t index, ByteView frame) { group.users[index].send_audio(frame); });
  std::uint32_t connected_count = 0;
  for (std::uint32_t index = 0; index < options.user_count; ++index) {
    User& user = group.users[index];
    user.on_audio = [&window, index](ByteView frame) { window.receive_packet(index ^ 1, frame); };
    user.on_call_progress = [&connected_count, index](User::CallProgress progress) {
      if (progress != User::CallProgress::connected) {
        throw std::runtime_error(fmt::format("the call of user {} failed or ended", index));
      }
      ++connected_count;
    };
    if (index % 2 == 1) {
      user.place_call(group.users[index - 1]);
      group.loop.run_for(dial_interval);
    }
  }
  if (!wait_until(group.loop, 10s, [&] { return connected_count == options.user_count; })) {
    throw std::runtime_error(
        fmt::format("only {} of {} users connected", connected_count, options.user_count));
  }
  // A call can connect through the call router, before its ends have joined the relay.
  group.loop.run_for(2s);
  return window.generate_load();
}

}  // namespace cedarline::bench
