#pragma once

#include "overlay/component.hpp"
#include "protocol/directory/envelope.hpp"
#include "protocol/directory/messages.pb.h"

namespace cedarline::peer {

/// Returns the key of password requests from the X25519 key of `seed` to the present directory key.
inline directory::RequestKey derive_request_key(const overlay::Context& context,
                                                const crypto::Key& seed) {
  const crypto::PublicKey& directory_key = context.config.network.directory_key;
  const crypto::ExchangeKeyPair keys = context.suite.derive_exchange_keys(seed);
  // With an invalid pinned key, nobody can decrypt the request and it times out.
  const crypto::Key secret =
      context.suite.compute_shared_secret(keys, directory_key).value_or(keys.secret_key);
  return {directory::DatagramType::password_request,
          directory::ExchangeId{keys.public_key, directory::get_key_prefix(directory_key)},
          directory::derive_password_request_key(context.suite, secret, keys.public_key,
                                                 directory_key)};
}

inline directory::proto::PasswordRequest start_password_request(const overlay::Context& context,
                                                                const std::string& user_name) {
  directory::proto::PasswordRequest request;
  request.set_user_name(user_name);
  request.set_application_version(to_underlying(context.config.application_version));
  return request;
}

}  // namespace cedarline::peer
