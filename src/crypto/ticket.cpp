#include "crypto/ticket.hpp"

namespace cedarline::crypto {
namespace {

wire::Writer encode_signed_claims(const TicketClaims& claims) {
  wire::Writer message;
  message.write_bytes(as_byte_view("cedarline ticket"))
      .write(claims.user, claims.epoch, claims.exchange_key, claims.signing_key, claims.login_tag);
  return message;
}

}  // namespace

SessionKeys generate_session_keys(const Suite& suite, Random& random) {
  return {suite.derive_exchange_keys(random.draw_bytes<sizeof(Key)>()),
          suite.derive_signing_keys(random.draw_bytes<sizeof(Key)>())};
}

Ticket sign_ticket(const Suite& suite, const Certificate& certificate, const Key& device_seed,
                   const TicketClaims& claims) {
  return {claims, certificate,
          suite.sign_message({certificate.claims.device_key, device_seed},
                             encode_signed_claims(claims).get_view())};
}

bool verify_ticket(const Suite& suite, std::span<const PublicKey> trusted_keys,
                   const Ticket& ticket) {
  const CertificateClaims& login = ticket.certificate.claims;
  return ticket.claims.user == login.user &&
         ticket.claims.epoch == make_epoch(login.login_epoch, to_underlying(ticket.claims.epoch)) &&
         verify_certificate(suite, trusted_keys, ticket.certificate) &&
         suite.verify_signature(login.device_key, encode_signed_claims(ticket.claims).get_view(),
                                ticket.signature);
}

void write_ticket(wire::Writer& writer, const Ticket& ticket) {
  const TicketClaims& claims = ticket.claims;
  write_certificate(writer, ticket.certificate);
  writer.write(get_process_counter(claims.epoch), claims.exchange_key, claims.signing_key,
               claims.login_tag, ticket.signature);
}

std::optional<Ticket> read_ticket(wire::Reader& reader) {
  const auto certificate = read_certificate(reader);
  const auto counter = reader.read<std::uint32_t>();
  if (!certificate || counter >= process_counter_max) {
    return std::nullopt;
  }
  const Ticket ticket{
      {certificate->claims.user, make_epoch(certificate->claims.login_epoch, counter),
       reader.read<PublicKey>(), reader.read<PublicKey>(), reader.read<LoginTag>()},
      *certificate,
      reader.read<Signature>()};
  return reader.is_valid() ? std::optional(ticket) : std::nullopt;
}

}  // namespace cedarline::crypto
