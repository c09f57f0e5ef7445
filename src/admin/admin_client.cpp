#include "admin/admin_client.hpp"

#include <fmt/format.h>

#include "base/enum_names.hpp"
#include "protocol/directory/network_request.hpp"
#include "protocol/directory/plaintext.hpp"
#include "protocol/network/signed_network.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::admin {
namespace {

namespace proto = directory::proto;
using directory::DatagramType;

constexpr Duration retransmit_interval = 250ms;
constexpr Duration poll_interval = 100ms;
/// One window fits a default socket buffer.
constexpr std::uint32_t outstanding_part_count_max = 48;
/// After this many retransmissions without a new part, the download starts again.
constexpr int stall_count_max = 6;
/// How long the silent replicas may take to accept a key that another has rejected.
constexpr Duration rejection_wait = 2s;

}  // namespace

void AdminClient::start_operation(TimePoint now, const proto::AdminOperation& operation,
                                  TimePoint deadline) {
  operation_ = operation;
  deadline_ = deadline;
  rejecting_replicas_.clear();
  rejection_deadline_ = no_deadline;
  is_key_accepted_ = is_pending_ = false;
  outcome_.reset();
  proto::AdminRequest request;
  if (directory::is_recorded(operation)) {
    request.mutable_operation()->mutable_get_position();
  } else {
    *request.mutable_operation() = operation;
  }
  start_exchange(now, request);
}

void AdminClient::start_exchange(TimePoint now, const proto::AdminRequest& request) {
  if (request.ByteSizeLong() > directory::admin_request_size_max) {
    outcome_ = make_error(ErrorCode::limit_exceeded,
                          fmt::format("the request has {} bytes; the limit is {}",
                                      request.ByteSizeLong(), directory::admin_request_size_max));
    return;
  }
  exchange_ = {.keys = suite_.derive_exchange_keys(random_.draw_bytes<sizeof(crypto::Key)>()),
               .is_position_read = directory::is_recorded(operation_) && !request.has_position(),
               .retransmit_time = now};
  exchange_.envelope =
      directory::sign_admin_request(suite_, admin_keys_, exchange_.keys.public_key, request);
  derive_request_key();
}

void AdminClient::derive_request_key() {
  const crypto::PublicKey& own_key = exchange_.keys.public_key;
  // With an invalid pinned key, nobody can decrypt the request and it times out.
  const crypto::Key secret = suite_.compute_shared_secret(exchange_.keys, network_.directory_key)
                                 .value_or(exchange_.keys.secret_key);
  exchange_.request_key = {
      DatagramType::admin_request,
      directory::ExchangeId{own_key, directory::get_key_prefix(network_.directory_key)},
      directory::derive_password_request_key(suite_, secret, own_key, network_.directory_key)};
}

void AdminClient::send_envelope(const Endpoint& destination, const proto::AdminEnvelope& envelope) {
  const directory::RequestHeader header{
      .nonce = random_(),
      .token = {
          .tag = directory::compute_admin_tag(admin_keys_.public_key, exchange_.keys.public_key)}};
  exchange_.nonces.insert(header.nonce);
  transport_.send(destination, directory::encode_request(suite_, exchange_.request_key, header,
                                                         wire::serialize_message(envelope),
                                                         network_.history.get_version())
                                   .pad_to(directory::envelope_size_max)
                                   .get_view());
}

void AdminClient::request_part(std::uint32_t index) {
  proto::AdminEnvelope envelope;
  envelope.set_response_id(exchange_.download->response_id);
  envelope.set_part_index(index);
  send_envelope(exchange_.download->source, envelope);
}

void AdminClient::handle_timeout(TimePoint now) {
  if (poll_timeout() > now) {
    return;
  }
  if (now >= std::min(deadline_, rejection_deadline_)) {
    outcome_ = describe_timeout();
    return;
  }
  exchange_.retransmit_time = now + retransmit_interval;
  auto& download = exchange_.download;
  if (download && ++download->stall_count <= stall_count_max) {
    for (std::uint32_t index = 0; index < download->next_index; ++index) {
      if (!download->parts.contains(index)) {
        request_part(index);
      }
    }
    return;
  }
  download.reset();
  replica_index_ += exchange_.transmission_count > 0 ? 1 : 0;
  const Address& replica = network_.replicas[replica_index_ % network_.replicas.size()];
  send_envelope({replica, Protocol::udp}, exchange_.envelope);
  if (exchange_.transmission_count++ > 0) {
    send_envelope({replica, Protocol::tcp}, exchange_.envelope);
  }
}

tl::unexpected<Error> AdminClient::describe_timeout() const {
  if (is_pending_) {
    return make_error(ErrorCode::outcome_unknown,
                      "the change is stored, but the user's session may still ring; repeat the "
                      "command to wait for its end");
  }
  if (!rejecting_replicas_.empty()) {
    return make_error(ErrorCode::unauthorized,
                      "no replica that answers has this key in the [admin_keys] of its "
                      "replica.toml");
  }
  if (directory::is_recorded(operation_) && !exchange_.is_position_read) {
    return make_error(ErrorCode::outcome_unknown,
                      "the command was not acknowledged; read-audit-log shows whether it was "
                      "applied");
  }
  return make_error(ErrorCode::unavailable,
                    is_network_key_rejected_
                        ? "the replicas do not accept the keys of this network file"
                        : "the directory did not answer before the timeout");
}

void AdminClient::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  if (const auto reply = directory::parse_network_datagram(DatagramType::network_reply, datagram)) {
    handle_network_reply(reply->body);
    return;
  }
  const auto answer = directory::parse_answer(datagram);
  if (outcome_ || !answer || !exchange_.nonces.contains(answer->request_nonce)) {
    return;
  }
  if (answer->type == DatagramType::unknown_key) {
    is_network_key_rejected_ = true;
    transport_.send(source,
                    directory::encode_network_datagram(DatagramType::network_request, {random_()})
                        .pad_to(datagram_size_max)
                        .get_view());
  } else if (answer->type == DatagramType::unknown_admin_key && !is_key_accepted_) {
    rejecting_replicas_.insert(source.address);
    const bool is_unanimous = rejecting_replicas_.size() >= network_.replicas.size();
    rejection_deadline_ = std::min(rejection_deadline_, is_unanimous ? now : now + rejection_wait);
  } else if (answer->type == DatagramType::reply) {
    directory::PlaintextBuffer buffer;
    const auto plaintext =
        directory::decrypt_reply(suite_, exchange_.request_key.key, *answer, buffer);
    wire::Reader reader(plaintext.value_or(ByteView()));
    if (!plaintext || directory::read_reply_status(reader)) {
      return;
    }
    is_key_accepted_ = true;
    rejecting_replicas_.clear();
    rejection_deadline_ = no_deadline;
    if (auto part = wire::parse_message<proto::ResponsePart>(reader.read_remaining())) {
      handle_part(now, source, std::move(*part));
    }
  }
}

// A key rotation does not rewrite the operator's copy of the network file.
void AdminClient::handle_network_reply(ByteView signed_form) {
  if (const auto newer = network::verify_config(suite_, network_, signed_form);
      newer && newer->serial > network_.serial) {
    network_.serial = newer->serial;
    network_.directory_key = newer->directory_key;
    derive_request_key();
  }
}

void AdminClient::handle_part(TimePoint now, const Endpoint& source, proto::ResponsePart part) {
  auto& download = exchange_.download;
  if (!download && part.index() == 0) {
    download = Download{source, part.response_id(), part.count(), 1};
  }
  if (!download || download->response_id != part.response_id() ||
      !download->parts.emplace(part.index(), std::move(*part.mutable_data())).second) {
    return;
  }
  download->stall_count = 0;
  exchange_.retransmit_time = now + retransmit_interval;
  while (download->next_index < download->part_count &&
         download->next_index < download->parts.size() + outstanding_part_count_max) {
    request_part(download->next_index++);
  }
  if (download->parts.size() < download->part_count) {
    return;
  }
  std::string encoded;
  for (const auto& [index, data] : download->parts) {
    encoded += data;
  }
  download.reset();
  if (auto response = wire::parse_message<proto::AdminResponse>(as_byte_view(encoded))) {
    handle_response(now, std::move(*response));
  }
}

void AdminClient::handle_response(TimePoint now, proto::AdminResponse response) {
  if (response.has_error()) {
    const std::uint32_t code = response.error().code();
    outcome_ = make_error(
        code < enum_names<ErrorCode>.size() ? static_cast<ErrorCode>(code) : ErrorCode::unavailable,
        response.error().message());
  } else if (exchange_.is_position_read) {
    proto::AdminRequest request;
    *request.mutable_operation() = operation_;
    *request.mutable_position() = response.position();
    start_exchange(now, request);
  } else if (response.is_pending()) {
    is_pending_ = true;
    exchange_.transmission_count = 0;
    exchange_.retransmit_time = now + poll_interval;
  } else {
    outcome_ = std::move(response);
  }
}

}  // namespace cedarline::admin
