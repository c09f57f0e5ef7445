#include "protocol/witness/witness_request.hpp"

#include "protocol/witness/datagram_type.hpp"

namespace cedarline::witness {
namespace {

constexpr std::size_t answer_size = wire::header_size + sizeof(std::uint64_t) + attestation_size;

wire::Writer encode_signed_content(const Question& question) {
  wire::Writer content;
  write_question(content.write_bytes(as_byte_view("cedarline ticket proof")), question);
  return content;
}

DatagramType get_request_type(const Inquiry& inquiry) {
  return inquiry.proof ? DatagramType::confirmation_request : DatagramType::permit_request;
}

}  // namespace

TicketProof sign_ticket_proof(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                              const crypto::Ticket& ticket, const Question& question) {
  return {ticket, suite.sign_message(keys, encode_signed_content(question).get_view())};
}

bool verify_ticket_proof(const crypto::Suite& suite, std::span<const crypto::PublicKey> ticket_keys,
                         const TicketProof& proof, const Question& question) {
  const crypto::TicketClaims& claims = proof.ticket.claims;
  return question.callee == link::SessionId{claims.user, claims.epoch} &&
         suite.verify_signature(claims.signing_key, encode_signed_content(question).get_view(),
                                proof.signature) &&
         crypto::verify_ticket(suite, ticket_keys, proof.ticket);
}

void write_inquiry(wire::Writer& writer, const Inquiry& inquiry) {
  write_question(writer, inquiry.question);
  if (inquiry.proof) {
    crypto::write_ticket(writer.write(inquiry.proof->signature), inquiry.proof->ticket);
  }
}

std::optional<Inquiry> read_inquiry(wire::Reader& reader) {
  const auto question = read_question(reader);
  if (!question) {
    return std::nullopt;
  }
  if (question->purpose == Purpose::ring) {
    return Inquiry{*question};
  }
  const auto signature = reader.read<crypto::Signature>();
  const auto ticket = crypto::read_ticket(reader);
  return ticket ? std::optional<Inquiry>({*question, TicketProof{*ticket, signature}})
                : std::nullopt;
}

wire::Writer encode_witness_request(const WitnessRequest& request) {
  wire::Writer datagram = start_datagram(get_request_type(request.inquiry));
  write_roster_id(datagram.write(request.token), request.roster);
  write_inquiry(datagram, request.inquiry);
  datagram.pad_to(answer_size);
  return datagram;
}

std::optional<WitnessRequest> parse_witness_request(ByteView datagram) {
  for (const auto type : {DatagramType::permit_request, DatagramType::confirmation_request}) {
    auto reader = open_datagram(datagram, type);
    if (!reader || datagram.size() < answer_size) {
      continue;
    }
    const auto token = reader->read<std::uint64_t>();
    const RosterId roster = read_roster_id(*reader);
    if (const auto inquiry = read_inquiry(*reader); inquiry && get_request_type(*inquiry) == type) {
      return WitnessRequest{token, roster, *inquiry};
    }
  }
  return std::nullopt;
}

wire::Writer encode_witness_answer(const WitnessAnswer& answer) {
  wire::Writer datagram = start_datagram(DatagramType::attestation);
  write_attestation(datagram.write(answer.token), answer.attestation);
  return datagram;
}

std::optional<WitnessAnswer> parse_witness_answer(ByteView datagram) {
  auto reader = open_datagram(datagram, DatagramType::attestation);
  if (!reader) {
    return std::nullopt;
  }
  const auto token = reader->read<std::uint64_t>();
  const auto attestation = read_attestation(*reader);
  return attestation && reader->is_complete() ? std::optional<WitnessAnswer>({token, *attestation})
                                              : std::nullopt;
}

}  // namespace cedarline::witness
