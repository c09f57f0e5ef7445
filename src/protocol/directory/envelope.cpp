#include "protocol/directory/envelope.hpp"

namespace cedarline::directory {
namespace {

std::optional<DatagramType> parse_type(ByteView datagram) {
  const auto header = wire::parse_header(datagram);
  if (!header || header->family != wire::Family::directory || datagram.size() > envelope_size_max) {
    return std::nullopt;
  }
  return static_cast<DatagramType>(header->type);
}

/// Authenticates what `writer` holds from `offset` on.
void write_ciphertext(wire::Writer& writer, std::size_t offset, const crypto::Suite& suite,
                      const crypto::Key& key, std::uint64_t nonce, ByteView plaintext) {
  const ByteView associated_data = writer.get_view().subspan(offset);
  suite.encrypt_message(key, nonce, associated_data, plaintext,
                        writer.extend(plaintext.size() + crypto::aead_tag_size));
}

template <typename Envelope>
std::optional<ByteView> decrypt_envelope(const crypto::Suite& suite, const crypto::Key& key,
                                         std::uint64_t nonce, const Envelope& envelope,
                                         PlaintextBuffer& buffer) {
  if (envelope.ciphertext.size() < crypto::aead_tag_size) {
    return std::nullopt;
  }
  const MutableByteView plaintext(buffer.data(),
                                  envelope.ciphertext.size() - crypto::aead_tag_size);
  if (!suite.decrypt_message(key, nonce, envelope.associated_data, envelope.ciphertext,
                             plaintext)) {
    return std::nullopt;
  }
  return plaintext;
}

}  // namespace

std::uint32_t get_key_prefix(const crypto::PublicKey& key) {
  return wire::Reader(key).read<std::uint32_t>();
}

crypto::Key derive_password_request_key(const crypto::Suite& suite,
                                        const crypto::Key& shared_secret,
                                        const crypto::PublicKey& ephemeral_key,
                                        const crypto::PublicKey& directory_key) {
  wire::Writer context;
  context.write(ephemeral_key, directory_key);
  return suite.derive_key(shared_secret, "directory password request", context.get_view());
}

wire::Writer encode_request(const crypto::Suite& suite, const RequestKey& key,
                            const RequestHeader& header, ByteView plaintext,
                            std::uint32_t history_version) {
  wire::Writer writer;
  wire::write_header(writer, wire::Family::directory, key.type);
  writer.write(header);
  if (key.type != DatagramType::probe_request) {
    std::visit([&](const auto& id) { writer.write(id); }, key.id);
    if (key.type == DatagramType::session_request) {
      writer.write(static_cast<std::uint8_t>(key.is_restored));
    }
    writer.write(history_version, static_cast<std::uint16_t>(plaintext.size()));
    write_ciphertext(writer, 0, suite, key.key, header.nonce, plaintext);
  }
  return writer;
}

std::optional<RequestEnvelope> parse_request(ByteView datagram) {
  const auto type = parse_type(datagram);
  if (!type || (*type > DatagramType::probe_request && *type != DatagramType::admin_request)) {
    return std::nullopt;
  }
  wire::Reader reader(datagram.subspan(wire::header_size));
  RequestEnvelope request{.type = *type, .header = reader.read<RequestHeader>()};
  if (*type != DatagramType::probe_request) {
    const bool has_exchange =
        *type == DatagramType::password_request || *type == DatagramType::admin_request;
    request.key_id =
        has_exchange ? KeyId(reader.read<ExchangeId>()) : KeyId(reader.read<CredentialId>());
    request.is_restored =
        *type == DatagramType::session_request && reader.read<std::uint8_t>() != 0;
    request.history_version = reader.read<std::uint32_t>();
    const std::size_t plaintext_size = reader.read<std::uint16_t>();
    request.associated_data = datagram.first(datagram.size() - reader.get_remaining_size());
    request.ciphertext = reader.read_bytes(plaintext_size + crypto::aead_tag_size);
  }
  return reader.is_valid() ? std::optional(request) : std::nullopt;
}

std::optional<ByteView> decrypt_request(const crypto::Suite& suite, const crypto::Key& key,
                                        const RequestEnvelope& request, PlaintextBuffer& buffer) {
  return decrypt_envelope(suite, key, request.header.nonce, request, buffer);
}

void write_reply(wire::Writer& writer, const crypto::Suite& suite, const crypto::Key& key,
                 std::uint64_t request_nonce, std::uint64_t nonce, ByteView plaintext,
                 std::uint32_t history_version) {
  const std::size_t offset = writer.size();
  wire::write_header(writer, wire::Family::directory, DatagramType::reply);
  writer.write(request_nonce, nonce, history_version);
  write_ciphertext(writer, offset, suite, key, nonce, plaintext);
}

void write_cookie(wire::Writer& writer, std::uint64_t request_nonce, std::uint64_t cookie) {
  wire::write_header(writer, wire::Family::directory, DatagramType::cookie);
  writer.write(request_nonce, cookie);
}

void write_refusal(wire::Writer& writer, std::uint64_t request_nonce, Duration retry_after,
                   const AdmissionToken& token) {
  wire::write_header(writer, wire::Family::directory, DatagramType::refusal);
  writer.write(request_nonce, static_cast<std::uint32_t>(to_milliseconds(retry_after).count()),
               token);
}

void write_proposal_notice(wire::Writer& writer, std::uint64_t request_nonce) {
  wire::write_header(writer, wire::Family::directory, DatagramType::proposal_notice);
  writer.write(request_nonce);
}

void write_redirect(wire::Writer& writer, std::uint64_t request_nonce, std::uint8_t replica_index) {
  wire::write_header(writer, wire::Family::directory, DatagramType::redirect);
  writer.write(request_nonce, replica_index);
}

void write_rejection(wire::Writer& writer, DatagramType type, std::uint64_t request_nonce,
                     std::uint32_t network_serial) {
  wire::write_header(writer, wire::Family::directory, type);
  writer.write(request_nonce, network_serial);
}

bool write_version_notice(wire::Writer& writer, ByteView datagram) {
  wire::Reader reader(datagram);
  const auto version = reader.read<std::uint8_t>();
  const auto header = reader.read<wire::Header>();
  const auto nonce = reader.read<std::uint64_t>();
  if (!reader.is_valid() || version == 0 || version == wire_version ||
      header.family != wire::Family::directory) {
    return false;
  }
  writer.write(std::uint8_t{0}, wire_version, nonce);
  return true;
}

bool is_version_notice(ByteView datagram) {
  return datagram.size() == 2 + sizeof(std::uint64_t) && datagram[0] == 0;
}

std::optional<AnswerEnvelope> parse_answer(ByteView datagram) {
  if (is_version_notice(datagram)) {
    return AnswerEnvelope{.type = DatagramType::version_notice,
                          .request_nonce = wire::Reader(datagram.subspan(2)).read<std::uint64_t>(),
                          .replica_wire_version = datagram[1]};
  }
  const auto type = parse_type(datagram);
  if (!type) {
    return std::nullopt;
  }
  wire::Reader reader(datagram.subspan(wire::header_size));
  AnswerEnvelope answer{.type = *type, .request_nonce = reader.read<std::uint64_t>()};
  switch (*type) {
    case DatagramType::reply:
      answer.nonce = reader.read<std::uint64_t>();
      answer.history_version = reader.read<std::uint32_t>();
      answer.associated_data = datagram.first(datagram.size() - reader.get_remaining_size());
      answer.ciphertext = reader.read_remaining();
      break;
    case DatagramType::cookie:
      answer.cookie = reader.read<std::uint64_t>();
      break;
    case DatagramType::refusal:
      answer.retry_after = std::chrono::milliseconds(reader.read<std::uint32_t>());
      answer.token = reader.read<AdmissionToken>();
      break;
    case DatagramType::proposal_notice:
      break;
    case DatagramType::redirect:
      answer.replica_index = reader.read<std::uint8_t>();
      break;
    case DatagramType::unknown_key:
    case DatagramType::unknown_admin_key:
    case DatagramType::history_demand:
      answer.network_serial = reader.read<std::uint32_t>();
      break;
    default:
      return std::nullopt;
  }
  return reader.is_complete() ? std::optional(answer) : std::nullopt;
}

std::optional<ByteView> decrypt_reply(const crypto::Suite& suite, const crypto::Key& key,
                                      const AnswerEnvelope& reply, PlaintextBuffer& buffer) {
  return decrypt_envelope(suite, key, reply.nonce, reply, buffer);
}

}  // namespace cedarline::directory
