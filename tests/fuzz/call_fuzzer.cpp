// Plays a hostile caller that holds a valid ticket and the call's keys. Each step of the input is
// a raw datagram, a link message or an encrypted frame, aimed at the callee or at its supernode.
#include <fuzzer/FuzzedDataProvider.h>

#include "harness/engine/model_suite.hpp"
#include "peer/call/path_set.hpp"
#include "support/call_world.hpp"

namespace cedarline::test {
namespace {

constexpr Address supernode_address{100, 1};
constexpr CallId call_id{1};

class HostileCall {
 public:
  HostileCall() {
    caller_.sign_in({supernode_address});
    callee_.sign_in({supernode_address});
    world_.network.run_for(200ms);
    const crypto::ExchangeKeyPair& keys = caller_.keys.exchange;
    Bytes reply;
    world_.network.filter = [&](const Packet& packet) {
      if (packet.destination.address == caller_.host.address) {
        reply = packet.datagram;
      }
      return true;
    };
    send_signal(call::encode_invite_copy({call::sign_invite(
        world_.suite, caller_.keys.signing,
        {caller_.session->ticket, call_id, callee_.user, keys.public_key, caller_.name})}));
    world_.network.run_for(200ms);
    world_.network.filter = nullptr;

    const call::MediaDatagram notice = call::parse_media_datagram(reply).value();
    const auto verified = call::verify_invite_reply(world_.suite, world_.config.network.ticket_keys,
                                                    keys.public_key, notice.payload);
    paths_.emplace(context_,
                   call::derive_call_keys(world_.suite, keys, verified.value().ephemeral_key,
                                          notice.payload, true)
                       .value(),
                   world_.network.now, Duration{});
    paths_->add_path(world_.network.now, peer::PathId::first_relay, supernode_address).cookie =
        notice.cookie;
    paths_->find_path(peer::PathId::direct)->remote = {callee_.host.address};
  }

  void run_step(FuzzedDataProvider& input) {
    const TimePoint now = world_.network.now;
    const std::string text = input.ConsumeRandomLengthString(call::signal_payload_size_max);
    const ByteView bytes = as_byte_view(text);
    switch (input.ConsumeIntegralInRange(0, 7)) {
      case 0:
        supernode_.handle_datagram(now, {caller_.host.address}, bytes);
        callee_.handle_datagram(now, {supernode_address}, bytes);
        break;
      case 1:
        send_signal(bytes);
        break;
      case 2:
        caller_.port.send_request(
            now, caller_.port.connect(now, supernode_address),
            input.ConsumeBool() ? link::Channel::relay_server : link::Channel::call_router, bytes,
            1ms, {});
        break;
      case 3:
        supernode_.port.send_message(now, supernode_.clients.at(callee_.user).link,
                                     link::Channel::call_client, bytes);
        break;
      case 4:
        callee_.send_command({.kind = CommandKind::answer, .call_id = call_id});
        callee_.manager.send_audio(now, call_id, bytes);
        break;
      case 5:
        send_routed_frame(bytes);
        break;
      default:
        peer::Path& path = *paths_->find_path(input.ConsumeBool() ? peer::PathId::direct
                                                                  : peer::PathId::first_relay);
        paths_->send_frame(now, path, path.remote, bytes, call::RelayType::data);
    }
    world_.network.run_for(input.PickValueInArray<Duration>({0ms, 20ms, 300ms, 5s}));
  }

 private:
  void send_signal(ByteView payload) {
    const call::RelayDatagram signal{
        .type = call::RelayType::signal, .user = callee_.user, .payload = payload};
    caller_.host.send({supernode_address}, call::encode_datagram(signal).get_view());
  }

  void send_routed_frame(ByteView frame) {
    peer::Path& path = *paths_->find_path(peer::PathId::router);
    wire::Writer payload;
    payload.write(call::SignalType::packet, path.token);
    send_signal(
        payload.write_bytes(paths_->encrypt_packet(world_.network.now, path, frame).get_view())
            .get_view());
  }

  CallWorld world_{harness::get_model_suite()};
  CallSupernode supernode_{world_, supernode_address};
  CallClient caller_{world_, {1, 1}, "eve"};
  CallClient callee_{world_, {2, 1}, "bob"};
  peer::CallContext context_{caller_.context, caller_, caller_,     caller_,
                             caller_,         caller_, caller_.port};
  std::optional<peer::PathSet> paths_;
};

}  // namespace
}  // namespace cedarline::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  cedarline::test::HostileCall call;
  while (input.remaining_bytes() > 0) {
    call.run_step(input);
  }
  return 0;
}
