#include "protocol/network/signed_history.hpp"

#include "base/check.hpp"
#include "protocol/network/signature_chain.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::network {
namespace {

constexpr const char* history_label = "cedarline history";

}  // namespace

void sign_history(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                  const overlay::NetworkConfig& config, overlay::History& history) {
  CEDARLINE_CHECK(keys.public_key == config.signing_key);
  auto message = wire::parse_message<SignedNetwork>(config.signed_form).value_or(SignedNetwork());
  HistoryDescription description;
  description.set_number(history.number);
  description.set_resize_count(history.resize_count);
  description.set_replica_count(history.replica_count);
  message.set_description(description.SerializeAsString());
  sign_document(suite, keys, history_label, message);
  history.signed_form = wire::serialize_message(message);
  CEDARLINE_CHECK(history.signed_form.size() <= signed_history_size_max);
}

std::optional<overlay::History> verify_history(const crypto::Suite& suite,
                                               const crypto::PublicKey& trusted_key,
                                               ByteView signed_form) {
  auto history = parse_history(signed_form);
  return history && verify_document(suite, trusted_key, history_label,
                                    *wire::parse_message<SignedNetwork>(signed_form))
             ? history
             : std::nullopt;
}

std::optional<overlay::History> parse_history(ByteView signed_form) {
  const auto message = signed_form.size() <= signed_history_size_max
                           ? wire::parse_message<SignedNetwork>(signed_form)
                           : std::nullopt;
  const auto description =
      message ? wire::parse_message<HistoryDescription>(as_byte_view(message->description()))
              : std::nullopt;
  if (!description || description->number() == 0) {
    return std::nullopt;
  }
  return overlay::History{description->number(), description->resize_count(),
                          description->replica_count(), to_bytes(signed_form)};
}

}  // namespace cedarline::network
