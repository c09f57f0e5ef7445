#include "directory/core/reply_sender.hpp"

#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

wire::Writer start_answer(const Requester& requester) {
  wire::Writer datagram;
  if (requester.tunnel_route) {
    write_tunnel_prefix(datagram, TunnelDirection::to_client, *requester.tunnel_route);
  }
  return datagram;
}

}  // namespace

void ReplySender::send_message(const Requester& requester,
                               const google::protobuf::MessageLite& message) {
  wire::Writer plaintext;
  write_reply_status(plaintext, std::nullopt);
  const std::size_t size = message.ByteSizeLong();
  // An overflow of the writer would abort each replica at which the client retries.
  if (plaintext.size() + size > reply_plaintext_size_max) {
    ++statistics_.drops.malformed;
    return;
  }
  message.SerializeWithCachedSizesToArray(plaintext.extend(size).data());
  send_reply(requester, plaintext.get_view());
}

void ReplySender::send_grant(const Requester& requester, const SignInGrant& grant) {
  wire::Writer plaintext;
  write_reply_status(plaintext, std::nullopt);
  write_grant(plaintext, grant);
  send_reply(requester, plaintext.get_view());
}

void ReplySender::send_failure(const Requester& requester, const Failure& failure) {
  statistics_.wrong_password_count += failure.code == ErrorCode::wrong_password ? 1 : 0;
  statistics_.superseded_count += failure.code == ErrorCode::superseded ? 1 : 0;
  statistics_.rate_limited_count += failure.code == ErrorCode::rate_limited ? 1 : 0;
  wire::Writer plaintext;
  write_reply_status(plaintext, failure);
  send_reply(requester, plaintext.get_view());
}

void ReplySender::send_cookie(const Requester& requester, std::uint64_t cookie) {
  ++statistics_.cookie_count;
  wire::Writer datagram = start_answer(requester);
  write_cookie(datagram, requester.nonce, cookie);
  send_answer(requester, datagram);
}

void ReplySender::send_proposal_notice(const Requester& requester) {
  wire::Writer datagram = start_answer(requester);
  write_proposal_notice(datagram, requester.nonce);
  send_answer(requester, datagram);
}

void ReplySender::send_refusal(const Requester& requester, Duration retry_after,
                               const AdmissionToken& token) {
  ++statistics_.overload_refusal_count;
  wire::Writer datagram = start_answer(requester);
  write_refusal(datagram, requester.nonce, retry_after, token);
  send_answer(requester, datagram);
}

void ReplySender::send_rejection(const Requester& requester, DatagramType type,
                                 std::uint32_t network_serial) {
  wire::Writer datagram = start_answer(requester);
  write_rejection(datagram, type, requester.nonce, network_serial);
  send_answer(requester, datagram);
}

void ReplySender::send_reply(const Requester& requester, ByteView plaintext) {
  wire::Writer datagram = start_answer(requester);
  write_reply(datagram, suite_, requester.key, requester.nonce, nonces_(), plaintext,
              requester.history_version);
  send_answer(requester, datagram);
}

void ReplySender::send_answer(const Requester& requester, const wire::Writer& datagram) {
  if (datagram.size() > requester.answer_size_max) {
    ++statistics_.drops.malformed;
    return;
  }
  transport_.send(requester.source, datagram.get_view());
}

}  // namespace cedarline::directory
