#pragma once

#include <optional>

#include "base/node.hpp"
#include "directory/core/keys.hpp"
#include "directory/core/statistics.hpp"
#include "protocol/directory/evidence.hpp"
#include "protocol/directory/messages.pb.h"
#include "protocol/directory/plaintext.hpp"
#include "protocol/directory/tunnel.hpp"

namespace cedarline::directory {

/// What an answer needs of its request.
struct Requester {
  Endpoint source;
  std::optional<TunnelRoute> tunnel_route;
  /// Over UDP, the size of the request, so that a forged source gains no amplification.
  std::uint16_t answer_size_max = 0;
  /// HistoryFence::get_serving_version at the request's arrival. A later one would vouch for a log
  /// that lacks it.
  std::uint32_t history_version = 0;
  std::uint64_t nonce = 0;
  crypto::Key key{};
  /// Of `key`.
  const KeyGeneration* generation = nullptr;
};

class ReplySender {
 public:
  ReplySender(Transport& transport, const crypto::Suite& suite, Random& random,
              DirectoryStatistics& statistics)
      : transport_(transport), suite_(suite), nonces_(random()), statistics_(statistics) {}

  void send_response(const Requester& requester, const proto::Response& response) {
    send_message(requester, response);
  }
  void send_message(const Requester& requester, const google::protobuf::MessageLite& message);
  void send_grant(const Requester& requester, const SignInGrant& grant);
  void send_failure(const Requester& requester, const Failure& failure);

  /// These four are not encrypted, and do not use Requester::key.
  void send_cookie(const Requester& requester, std::uint64_t cookie);
  void send_proposal_notice(const Requester& requester);
  void send_refusal(const Requester& requester, Duration retry_after, const AdmissionToken& token);
  void send_rejection(const Requester& requester, DatagramType type, std::uint32_t network_serial);

  /// It is smaller than the role report that causes it.
  void send_reachability_datagram(const Endpoint& destination,
                                  const ReachabilityDatagram& datagram) {
    transport_.send(destination, encode_reachability_datagram(datagram).get_view());
  }

 private:
  void send_reply(const Requester& requester, ByteView plaintext);
  void send_answer(const Requester& requester, const wire::Writer& datagram);

  Transport& transport_;
  const crypto::Suite& suite_;
  /// A nonce must be unique, not secret.
  SeededRandom nonces_;
  DirectoryStatistics& statistics_;
};

}  // namespace cedarline::directory
