// Tickets for tests that have no directory and no device store.
#pragma once

#include "crypto/ticket.hpp"

namespace cedarline::crypto {

/// Returns one ticket for each element of `claims`, each under a certificate of its own for
/// `device_keys`.
inline std::vector<Ticket> issue_tickets(const Suite& suite, const SigningKeyPair& directory_keys,
                                         Random& random, std::span<const TicketClaims> claims,
                                         const SigningKeyPair& device_keys) {
  std::vector<CertificateClaims> logins;
  for (const TicketClaims& process : claims) {
    logins.push_back({process.user, get_login_epoch(process.epoch), device_keys.public_key});
  }
  std::vector<Ticket> tickets;
  for (const Certificate& certificate : issue_certificates(suite, directory_keys, random, logins)) {
    tickets.push_back(sign_ticket(suite, certificate, device_keys.seed, claims[tickets.size()]));
  }
  return tickets;
}

inline std::vector<Ticket> issue_tickets(const Suite& suite, const SigningKeyPair& directory_keys,
                                         Random& random, std::span<const TicketClaims> claims) {
  return issue_tickets(suite, directory_keys, random, claims, suite.derive_signing_keys({0xde}));
}

}  // namespace cedarline::crypto
