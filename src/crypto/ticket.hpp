// A ticket states that two public keys belong to one process of a device. The key of the device's
// certificate signs it, so a start needs no directory. A ticket with a higher epoch replaces it.
#pragma once

#include <algorithm>

#include "base/epoch.hpp"
#include "crypto/certificate.hpp"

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

struct Ticket {
  TicketClaims claims;
  Certificate certificate;
  Signature signature{};
  bool operator==(const Ticket&) const = default;
};

/// The certificate gives the user and the login epoch.
inline constexpr std::size_t ticket_size_max = certificate_size_max + sizeof(std::uint32_t) +
                                               2 * sizeof(PublicKey) + sizeof(LoginTag) +
                                               sizeof(Signature);

/// `device_seed` is that of the certificate's key.
Ticket sign_ticket(const Suite& suite, const Certificate& certificate, const Key& device_seed,
                   const TicketClaims& claims);

/// Returns whether one of `trusted_keys` signed the certificate, and its key the claims.
bool verify_ticket(const Suite& suite, std::span<const PublicKey> trusted_keys,
                   const Ticket& ticket);

void write_ticket(wire::Writer& writer, const Ticket& ticket);
std::optional<Ticket> read_ticket(wire::Reader& reader);

}  // namespace cedarline::crypto
