// The datagrams between a supernode and a witness. They need no link, so a witness that has just
// restarted answers in one round trip. No answer is larger than its request.
#pragma once

#include <algorithm>

#include "crypto/ticket.hpp"
#include "protocol/witness/permit.hpp"

namespace cedarline::witness {

/// Shows that the holder of a ticket has asked a question, whose list version is thus its own.
struct TicketProof {
  crypto::Ticket ticket;
  crypto::Signature signature{};
};

TicketProof sign_ticket_proof(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                              const crypto::Ticket& ticket, const Question& question);
bool verify_ticket_proof(const crypto::Suite& suite, std::span<const crypto::PublicKey> ticket_keys,
                         const TicketProof& proof, const Question& question);

struct Inquiry {
  Question question;
  /// Set exactly for Purpose::confirmation.
  std::optional<TicketProof> proof;
};

/// The nonce of a confirmation that nothing waits for starts with these bytes. An overloaded
/// witness drops the highest nonces first, and a supernode may defer the request.
inline constexpr ByteArray<4> deferrable_nonce_prefix{UINT8_MAX, UINT8_MAX, UINT8_MAX, UINT8_MAX};

inline bool is_deferrable(const Inquiry& inquiry) {
  return inquiry.proof && std::equal(deferrable_nonce_prefix.begin(), deferrable_nonce_prefix.end(),
                                     inquiry.question.nonce.begin());
}

/// The nonce of a confirmation ends with these bytes if its invisibility version stands for an
/// `invisible` that the directory has not stored. The device's signature covers the nonce.
inline constexpr ByteArray<6> unstored_choice_nonce_suffix{'h', 'i', 'd', 'd', 'e', 'n'};

inline bool has_unstored_choice(const Question& question) {
  return std::equal(unstored_choice_nonce_suffix.rbegin(), unstored_choice_nonce_suffix.rend(),
                    question.nonce.rbegin());
}

void write_inquiry(wire::Writer& writer, const Inquiry& inquiry);
std::optional<Inquiry> read_inquiry(wire::Reader& reader);

struct WitnessRequest {
  /// The answer repeats it.
  std::uint64_t token = 0;
  RosterId roster;
  Inquiry inquiry;
};

struct WitnessAnswer {
  std::uint64_t token = 0;
  Attestation attestation;
};

wire::Writer encode_witness_request(const WitnessRequest& request);
std::optional<WitnessRequest> parse_witness_request(ByteView datagram);
wire::Writer encode_witness_answer(const WitnessAnswer& answer);
std::optional<WitnessAnswer> parse_witness_answer(ByteView datagram);

}  // namespace cedarline::witness
