#include "directory/core/device_revocation.hpp"

#include "protocol/directory/revocation_proof.hpp"

namespace cedarline::directory {
namespace {

constexpr int token_nonces_max = 2;

/// Returns the owner ids of the device that `request` has proved to hold.
std::vector<std::uint64_t> derive_owner_ids(const ServiceContext& context,
                                            const proto::DeviceRevocation& request,
                                            const crypto::PublicKey& device_key,
                                            bool has_device_key) {
  const Authority& authority = context.authority;
  const CredentialId device{UserId{request.user()}, request.device_id()};
  const bool has_legacy_secret = crypto::are_secrets_equal(
      derive_revocation_proof(context.suite, authority.derive_legacy_device_secret(device)),
      as_byte_view(request.secret_proof()));
  std::vector<std::uint64_t> owner_ids;
  for (const std::uint64_t nonce : request.token_nonces()) {
    // A nonce is a secret that outlasts key rotations, except the first one of version 0.3. The
    // device's id and public key are visible on the path.
    if (has_device_key || nonce != 0) {
      owner_ids.push_back(authority.derive_owner_id(
          device.id, derive_resume_token(context.suite, device.user, device_key, nonce)));
    }
    if (has_legacy_secret) {
      owner_ids.push_back(authority.derive_owner_id(device.id, nonce));
    }
  }
  return owner_ids;
}

std::optional<SessionRow> find_owned_row(const ReplicatedState& state, UserId user,
                                         const std::vector<std::uint64_t>& owner_ids) {
  const auto lock = state.lock_for_reading();
  const SessionRow* row = state.get_sessions().find_row(user);
  return row != nullptr && std::ranges::count(owner_ids, row->owner_id) > 0 ? std::optional(*row)
                                                                            : std::nullopt;
}

}  // namespace

bool propose_device_revocation(TimePoint now, const ServiceContext& context,
                               const Requester& requester, const crypto::PublicKey& request_key,
                               const proto::DeviceRevocation& request) {
  const auto device_key = wire::parse_fixed_field<crypto::PublicKey>(request.device_key());
  if (!device_key || request.token_nonces_size() > token_nonces_max ||
      request.chosen_presence() > to_underlying(Presence::invisible)) {
    return false;
  }
  const UserId user{request.user()};
  const std::vector<std::uint64_t> owner_ids =
      derive_owner_ids(context, request, *device_key, *device_key == request_key);
  // If this replica was behind, or a copy has resumed meanwhile, the client retransmits.
  PendingAnswer answer = [&context, requester, user, owner_ids](TimePoint /*now*/) {
    if (!find_owned_row(context.state, user, owner_ids)) {
      context.sender.send_response(requester, {});
    }
  };
  const auto row = find_owned_row(context.state, user, owner_ids);
  if (!row) {
    context.propose_read(now, std::move(answer));
    return true;
  }
  proto::Command command;
  command.set_user(request.user());
  command.set_session_id(row->session_id);
  command.mutable_sign_out();
  command.set_epoch(request.epoch() != 0 ? request.epoch() : to_underlying(row->get_epoch()));
  command.set_sequence(request.sequence());
  command.set_chosen_presence(request.chosen_presence());
  command.set_invisibility_version(request.invisibility_version());
  context.propose_command(now, command, std::move(answer));
  return true;
}

}  // namespace cedarline::directory
