// Sends any plaintext in the session of a SessionDevice, without the rules that a client keeps.
#pragma once

#include <map>

#include "directory/core/authority.hpp"
#include "support/directory_world.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::test {

class WireSession final : private Node {
 public:
  using Answer = Result<directory::proto::Response>;

  /// Replaces the network's filter.
  WireSession(DirectoryWorld& world, SessionDevice& device)
      : host(world.network.add_host({device.host.address.ip, 6000})),
        world_(world),
        epoch_(to_underlying(device.get_session_id().epoch)) {
    host.node = this;
    std::vector<Packet> packets;
    world.record_packets(device, packets, true);
    CEDARLINE_CHECK(DirectoryWorld::fetch_location(device, "ann").has_value());
    world.network.filter = nullptr;
    const auto request = directory::parse_request(packets.at(0).datagram).value();
    const directory::Authority authority(world.cluster.suite, world.cluster.keys);
    key_ = {request.type, request.key_id,
            authority.derive_request_key(world.cluster.keys.generations[0], request).value()};
    send_datagram({directory::DatagramType::probe_request}, {});
    world.network.run_for(100ms);
  }
  ~WireSession() override { host.node = nullptr; }

  /// Sends to replica 0, and returns the request's key in `answers`.
  std::uint64_t send_request(directory::proto::SessionRequest request) {
    request.set_epoch(epoch_);
    send_datagram(key_, wire::serialize_message(request));
    return nonce_;
  }

  /// Returns `unavailable` if there is no answer.
  Answer run_request(const directory::proto::SessionRequest& request) {
    const std::uint64_t nonce = send_request(request);
    return world_.network.run_until([&] { return answers.contains(nonce); }, 1s)
               ? answers.at(nonce)
               : make_error(ErrorCode::unavailable, "no answer");
  }

  const directory::CredentialId& get_credential() const {
    return std::get<directory::CredentialId>(key_.id);
  }

  TestNetwork::Host& host;
  std::map<std::uint64_t, Answer> answers;

 private:
  void send_datagram(const directory::RequestKey& key, ByteView plaintext) {
    host.send({world_.cluster.replicas[0].host.address},
              directory::encode_request(world_.cluster.suite, key, {++nonce_, cookie_}, plaintext)
                  .pad_to(directory::envelope_size_max)
                  .get_view());
  }

  void handle_datagram(TimePoint /*now*/, const Endpoint& /*source*/, ByteView datagram) override {
    const directory::AnswerEnvelope answer = directory::parse_answer(datagram).value();
    if (answer.type == directory::DatagramType::cookie) {
      cookie_ = answer.cookie;
      return;
    }
    directory::PlaintextBuffer buffer;
    wire::Reader reader(
        directory::decrypt_reply(world_.cluster.suite, key_.key, answer, buffer).value());
    if (const auto failure = directory::read_reply_status(reader)) {
      answers.emplace(answer.request_nonce, make_error(failure->code, "refused"));
    } else {
      answers.emplace(
          answer.request_nonce,
          wire::parse_message<directory::proto::Response>(reader.read_remaining()).value());
    }
  }
  void handle_timeout(TimePoint /*now*/) override {}
  TimePoint poll_timeout() const override { return no_deadline; }

  DirectoryWorld& world_;
  std::uint64_t epoch_;
  directory::RequestKey key_;
  std::uint64_t nonce_ = 0;
  std::uint64_t cookie_ = 0;
};

}  // namespace cedarline::test
