#include "directory/core/key_renewal.hpp"

#include "directory/core/certificate_release.hpp"
#include "directory/core/fence_gate.hpp"

namespace cedarline::directory {

struct PendingRenewal {
  CredentialId device;
  /// The device may resume if one of them is the row's.
  std::vector<std::uint64_t> owner_ids;
  std::uint64_t session_token = 0;
  std::optional<SessionPublicKeys> session_keys;
  std::optional<crypto::PublicKey> certified_key;
  std::uint32_t login_epoch = 0;
};

namespace {

constexpr int token_nonces_max = 2;

constexpr bool is_legacy_token(std::uint64_t token) { return token == 0 || token % 2 != 0; }

bool is_current_session(const Authority& authority, const PendingRenewal& renewal,
                        const SessionRow& row) {
  return renewal.session_keys &&
         row.session_id == authority.derive_session_id(
                               authority.derive_owner_id(renewal.device.id, renewal.session_token),
                               row.resume_counter, *renewal.session_keys);
}

}  // namespace

bool propose_renewal(TimePoint now, const ServiceContext& context, const Requester& requester,
                     UserId user, const crypto::PublicKey& device_key,
                     const proto::Renewal& request) {
  if (request.token_nonces_size() > token_nonces_max) {
    return false;
  }
  const Authority& authority = context.authority;
  const CredentialId device{user, request.device_id()};
  PendingRenewal renewal{
      .device = device,
      .session_token = request.session_token(),
      .session_keys = wire::parse_fixed_field<SessionPublicKeys>(request.public_keys()),
      .certified_key = wire::parse_fixed_field<crypto::PublicKey>(request.certified_key()),
      .login_epoch = request.login_epoch()};
  const bool has_legacy_secret = crypto::are_secrets_equal(
      as_byte_view(request.legacy_secret()), authority.derive_legacy_device_secret(device));
  proto::Command command;
  command.set_user(to_underlying(user));
  for (const std::uint64_t nonce : request.token_nonces()) {
    renewal.owner_ids.push_back(authority.derive_owner_id(
        device.id, derive_resume_token(context.suite, user, device_key, nonce)));
    // Any key file gives the legacy secret, so it must not replace a device key that is bound.
    if (has_legacy_secret && is_legacy_token(nonce)) {
      command.mutable_bind_device_key()->mutable_new_owner_ids()->insert(
          {authority.derive_owner_id(device.id, nonce), renewal.owner_ids.back()});
    }
  }
  PendingAccountRequest pending{.requester = requester,
                                .renewal = std::make_shared<PendingRenewal>(std::move(renewal))};
  if (command.has_bind_device_key()) {
    context.propose_command(now, command, std::move(pending));
  } else {
    context.propose_read(now, std::move(pending));
  }
  return true;
}

void answer_renewal(TimePoint now, const ServiceContext& context, const Requester& requester,
                    const PendingRenewal& renewal) {
  const auto lock = context.state.lock_for_reading();
  const SessionRow* stored = context.state.get_sessions().find_row(renewal.device.user);
  const SessionRow row = stored != nullptr ? *stored : SessionRow{};
  if (std::ranges::count(renewal.owner_ids, row.owner_id) == 0) {
    context.sender.send_failure(requester, context.state.get_ownership_error(row));
    return;
  }
  if (!context.rosters.request_fence(now, row.user).is_finished) {
    refuse_until_fenced(context, requester, witness::witness_wait);
    return;
  }
  const KeyGeneration& generation = *requester.generation;
  proto::Response response;
  proto::RenewedKeys& keys = *response.mutable_renewed_keys();
  *keys.mutable_device_secret() =
      as_string_view(context.authority.derive_device_secret(generation, renewal.device));
  if (is_current_session(context.authority, renewal, row)) {
    *keys.mutable_session_secret() = as_string_view(
        context.authority.derive_session_secret(generation, {row.user, row.session_id}));
  }
  if (const auto claims =
          renewal.certified_key && renewal.login_epoch == row.epoch
              ? release_certificate(now, context, row, row.owner_id, *renewal.certified_key)
              : std::nullopt) {
    wire::Writer certificate;
    crypto::write_certificate(certificate,
                              crypto::issue_certificates(context.suite, generation.ticket_keys,
                                                         context.secure_random, {&*claims, 1})[0]);
    *keys.mutable_certificate() = as_string_view(certificate.get_view());
  }
  ++context.statistics.renewal_count;
  context.sender.send_response(requester, response);
}

}  // namespace cedarline::directory
