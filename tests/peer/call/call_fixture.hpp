#pragma once

#include <gtest/gtest.h>

#include "support/call_world.hpp"

namespace cedarline::test {

inline constexpr CallId call_id{42};
inline constexpr std::string_view audio_text = "an audio frame that no supernode may read";

constexpr Address get_supernode_address(std::uint32_t index) { return {100 + index, 1}; }
constexpr bool is_supernode(const Address& address) { return address.ip >= 100; }

template <typename Type>
bool has_type(const Packet& packet, wire::Family family, Type type) {
  const auto header = wire::parse_header(packet.datagram);
  return header && header->family == family && header->type == to_underlying(type);
}

/// Eight supernodes; the caller is attached to 0 to 2 and the callee to 3 to 5. Clients are behind
/// port-restricted NATs, through which a hole can be punched only if can_punch is set.
struct CallTest : testing::Test {
  CallTest() {
    for (std::uint32_t index = 0; index < 8; ++index) {
      world.supernode_addresses.push_back(get_supernode_address(index));
      supernodes.try_emplace(get_supernode_address(index), world, get_supernode_address(index));
    }
    network.filter = [this](Packet& packet) {
      return (!filter || filter(packet)) && passes_nat(packet);
    };
  }

  bool passes_nat(const Packet& packet) {
    if (is_supernode(packet.source) || is_supernode(packet.destination.address)) {
      return true;
    }
    nat_permissions.emplace(packet.source, packet.destination.address);
    return can_punch && nat_permissions.contains({packet.destination.address, packet.source});
  }

  static overlay::AddressList list_supernodes(std::uint32_t first_index) {
    return {get_supernode_address(first_index), get_supernode_address(first_index + 1),
            get_supernode_address(first_index + 2)};
  }

  void sign_in_both() {
    caller.sign_in(list_supernodes(0));
    callee.sign_in(list_supernodes(3));
    caller.publish_location();
    callee.publish_location();
    network.run_for(2s);
  }

  static CommandId dial_callee(CallClient& client, CallId id = call_id) {
    return client.send_command({.kind = CommandKind::call, .user = "bob", .call_id = id});
  }

  /// Returns the error of the command's reply, or nothing if it succeeded.
  std::optional<ErrorCode> wait_for_reply(CallClient& client, CommandId id) {
    EXPECT_TRUE(network.run_until([&] { return client.replies.contains(id); }, reply_deadline));
    const auto& error = client.replies.at(id).error;
    return error ? std::optional(error->code) : std::nullopt;
  }

  std::optional<ErrorCode> run_command(CallClient& client, CommandKind kind) {
    return wait_for_reply(client, client.send_command({.kind = kind, .call_id = call_id}));
  }

  bool wait_for_event(const CallClient& client, EventKind kind, Duration timeout) {
    return network.run_until([&] { return client.find_event(kind) != nullptr; }, timeout);
  }

  std::optional<CallEndReason> wait_for_end(const CallClient& client, Duration timeout = 1s) {
    return wait_for_event(client, EventKind::call_ended, timeout)
               ? std::optional(client.find_event(EventKind::call_ended)->reason)
               : std::nullopt;
  }

  void start_ringing() {
    sign_in_both();
    ASSERT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
  }

  /// The audio starts `audio_delay` after the answer.
  void connect_call(Duration audio_delay = 0s) {
    start_ringing();
    const CommandId answer = callee.send_command({.kind = CommandKind::answer, .call_id = call_id});
    network.run_for(audio_delay);
    stream_audio(2s);
    ASSERT_EQ(wait_for_reply(callee, answer), std::nullopt);
    ASSERT_FALSE(caller.audio_frames.empty());
    ASSERT_FALSE(callee.audio_frames.empty());
  }

  void send_frame(CallClient& client, ByteView frame, CallId id = call_id) {
    const std::size_t size_max = follows_rate ? client.frame_size_max : audio_frame_size_max;
    client.manager.send_audio(network.now - client.clock_lag, id,
                              frame.first(std::min(frame.size(), size_max)));
  }

  void stream_audio(Duration duration) {
    for (const TimePoint end = network.now + duration; network.now < end;) {
      send_frame(caller, as_byte_view(audio_text));
      if (!is_callee_muted) {
        send_frame(callee, as_byte_view(audio_text));
      }
      network.run_for(audio_frame_interval);
    }
  }

  void expect_gaps_below(std::chrono::milliseconds limit) const {
    for (const CallClient* client : {&caller, &callee}) {
      EXPECT_LT(to_milliseconds(client->get_audio_gap_max()).count(), limit.count())
          << client->name;
      EXPECT_EQ(client->find_event(EventKind::call_ended), nullptr) << client->name;
    }
  }

  std::size_t count_reservations() const {
    std::size_t count = 0;
    for (const auto& [address, supernode] : supernodes) {
      count += supernode.relay.get_reservation_count();
    }
    return count;
  }

  CallWorld world;
  TestNetwork& network = world.network;
  std::map<Address, CallSupernode> supernodes;
  CallClient caller{world, {1, 1}, "ann"};
  CallClient callee{world, {2, 1}, "bob"};
  std::function<bool(Packet&)> filter;
  std::set<std::pair<Address, Address>> nat_permissions;
  bool can_punch = false;
  /// Whether the applications shrink their frames on request.
  bool follows_rate = false;
  bool is_callee_muted = false;
};

}  // namespace cedarline::test
