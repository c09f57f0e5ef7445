// A ticket is the directory's statement that two public keys belong to one session. Anyone verifies
// it offline. It has no expiry time: a ticket with a higher epoch replaces it.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "base/random.hpp"
#include "crypto/suite.hpp"
#include "wire/codec.hpp"

namespace cedarline::crypto {

/// A peer draws these at each process start and never stores them.
struct SessionKeys {
  ExchangeKeyPair exchange;
  SigningKeyPair signing;
};

SessionKeys generate_session_keys(const Suite& suite, Random& random);

/// Says what began a session. A password sign-in has its own value, which its device learns from
/// the challenge. A resume has `resume` plus the generation of the login that it continues, if that
/// is known.
enum class LoginTag : std::uint32_t { unknown, resume, first_password_sign_in = 1U << 31 };

constexpr LoginTag make_resume_tag(std::uint32_t generation) {
  return LoginTag{std::min(generation, to_underlying(LoginTag::first_password_sign_in) - 2) +
                  to_underlying(LoginTag::resume)};
}

constexpr bool is_resume(LoginTag tag) {
  return tag >= LoginTag::resume && tag < LoginTag::first_password_sign_in;
}

struct TicketClaims {
  UserId user{};
  Epoch epoch{};
  PublicKey exchange_key{};
  PublicKey signing_key{};
  LoginTag login_tag{};
  bool operator==(const TicketClaims&) const = default;
};

using MerkleNode = ByteArray<16>;
inline constexpr std::size_t ticket_depth_max = 6;

/// One signature covers the Merkle root of up to 2^ticket_depth_max claims. The directory draws
/// `salt` after the claims are fixed, so a forgery needs a second preimage, not a collision.
struct Ticket {
  TicketClaims claims;
  Salt salt{};
  std::uint8_t leaf_index = 0;
  std::uint8_t depth = 0;
  std::array<MerkleNode, ticket_depth_max> path{};
  Signature signature{};
  bool operator==(const Ticket&) const = default;
};

inline constexpr std::size_t ticket_claims_size =
    sizeof(UserId) + sizeof(Epoch) + 2 * sizeof(PublicKey) + sizeof(LoginTag);
inline constexpr std::size_t ticket_size_max = ticket_claims_size + sizeof(Salt) + 2 +
                                               ticket_depth_max * sizeof(MerkleNode) +
                                               sizeof(Signature);

/// Returns one ticket for each element of `claims`, in order.
std::vector<Ticket> issue_tickets(const Suite& suite, const SigningKeyPair& directory_keys,
                                  Random& random, std::span<const TicketClaims> claims);

/// Returns the root that the claims and the path lead to.
MerkleNode compute_ticket_root(const Suite& suite, const Ticket& ticket);

/// Returns whether one of `trusted_keys` signed the ticket.
bool verify_ticket(const Suite& suite, std::span<const PublicKey> trusted_keys,
                   const Ticket& ticket);

void write_ticket(wire::Writer& writer, const Ticket& ticket);
std::optional<Ticket> read_ticket(wire::Reader& reader);

}  // namespace cedarline::crypto
