#include "protocol/network/signed_network.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "base/result.hpp"
#include "protocol/network/signature_chain.hpp"
#include "protocol/network/signed_history.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::network {
namespace {

constexpr const char* description_label = "cedarline network description";

Description build_description(const overlay::NetworkConfig& config) {
  Description description;
  description.set_serial(config.serial);
  for (std::size_t index = 0; index < config.replicas.size(); ++index) {
    Replica& replica = *description.add_replicas();
    replica.set_address(config.replicas[index].to_integer());
    replica.set_host(std::string(config.get_replica_host(index)));
  }
  description.set_directory_key(config.directory_key.data(), config.directory_key.size());
  for (const crypto::PublicKey& key : config.ticket_keys) {
    description.add_ticket_keys(key.data(), key.size());
  }
  description.set_password_salt(config.password_salt);
  return description;
}

Address select_address(const overlay::NetworkConfig& trusted, const Replica& replica) {
  Address address = wire::to_address(replica.address());
  for (std::size_t index = 0; index < trusted.replicas.size(); ++index) {
    if (!replica.host().empty() && trusted.get_replica_host(index) == replica.host() &&
        trusted.replicas[index].ip != 0) {
      address.ip = trusted.replicas[index].ip;
    }
  }
  return address;
}

crypto::PublicKey read_key(const std::string& field) {
  return wire::Reader(as_byte_view(field)).read<crypto::PublicKey>();
}

}  // namespace

void sign_config(const crypto::Suite& suite, const crypto::SigningKeyPair& previous_keys,
                 const crypto::SigningKeyPair& keys, overlay::NetworkConfig& config) {
  auto message = wire::parse_message<SignedNetwork>(config.signed_form).value_or(SignedNetwork());
  if (message.signers().empty()) {
    message.add_signers()->set_key(config.signing_key.data(), config.signing_key.size());
  }
  if (keys.public_key != config.signing_key) {
    CEDARLINE_CHECK(previous_keys.public_key == config.signing_key);
    add_signer(suite, previous_keys, keys, message);
  }
  if (message.signers_size() > signers_max) {
    message.mutable_signers()->DeleteSubrange(0, message.signers_size() - signers_max);
    message.mutable_signers(0)->clear_endorsement();
  }
  Description description = build_description(config);
  if (overlay::History history = config.history;
      history.number != 0 && message.signers_size() > 1) {
    sign_history(suite, keys,
                 {.signing_key = keys.public_key, .signed_form = wire::serialize_message(message)},
                 history);
    *description.mutable_history() =
        wire::parse_message<SignedNetwork>(history.signed_form).value();
    description.mutable_history()->clear_signers();
  }
  message.set_description(description.SerializeAsString());
  sign_document(suite, keys, description_label, message);
  if (message.ByteSizeLong() > signed_form_size_max) {
    throw InputError(fmt::format(
        "the signed configuration has {} bytes; the limit is {}: shorten the host names",
        message.ByteSizeLong(), signed_form_size_max));
  }
  config.signing_key = keys.public_key;
  config.signed_form = wire::serialize_message(message);
}

std::optional<overlay::NetworkConfig> verify_config(const crypto::Suite& suite,
                                                    const overlay::NetworkConfig& trusted,
                                                    ByteView signed_form) {
  const auto message = wire::parse_message<SignedNetwork>(signed_form);
  if (!message || signed_form.size() > signed_form_size_max) {
    return std::nullopt;
  }
  const auto key = verify_document(suite, trusted.signing_key, description_label, *message);
  const auto description = wire::parse_message<Description>(as_byte_view(message->description()));
  if (!key || !description || description->replicas().empty() ||
      std::cmp_greater(description->replicas_size(), overlay::replicas_max)) {
    return std::nullopt;
  }
  overlay::NetworkConfig config{.directory_key = read_key(description->directory_key()),
                                .password_cost = trusted.password_cost,
                                .password_salt = description->password_salt(),
                                .signing_key = *key,
                                .serial = description->serial(),
                                .signed_form = to_bytes(signed_form)};
  for (const Replica& replica : description->replicas()) {
    config.replicas.push_back(select_address(trusted, replica));
    config.replica_hosts.push_back(replica.host());
  }
  std::ranges::transform(description->ticket_keys(), std::back_inserter(config.ticket_keys),
                         read_key);
  // A replica cannot verify the history of a key that has been replaced.
  if (*key == trusted.signing_key || verify_history(suite, *key, trusted.history.signed_form)) {
    config.history = trusted.history;
  }
  if (description->has_history()) {
    SignedNetwork signed_history = description->history();
    *signed_history.mutable_signers() = message->signers();
    if (auto history = verify_history(suite, *key, wire::serialize_message(signed_history));
        history && history->get_version() >= config.history.get_version()) {
      config.history = std::move(*history);
    }
  }
  return config;
}

std::optional<overlay::NetworkConfig> verify_integrity(const crypto::Suite& suite,
                                                       ByteView signed_form) {
  const auto message = wire::parse_message<SignedNetwork>(signed_form);
  if (!message || message->signers().empty()) {
    return std::nullopt;
  }
  return verify_config(suite, {.signing_key = read_key(message->signers(0).key())}, signed_form);
}

}  // namespace cedarline::network
