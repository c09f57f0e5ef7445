#include "directory/replica/history_grant.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/result.hpp"
#include "config/values.hpp"
#include "crypto/secure_random.hpp"
#include "protocol/network/signature_chain.hpp"
#include "protocol/network/signed_history.hpp"
#include "runtime/files.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

constexpr const char* nonce_file_name = "history-nonce";
constexpr const char* grant_label = "cedarline history grant";

/// Returns no bytes unless `text` is hexadecimal, apart from spaces around it.
Bytes parse_padded_hex(const std::string& text) {
  const absl::string_view digits = absl::StripAsciiWhitespace(text);
  Bytes bytes(digits.size() / 2);
  return config::parse_hex({digits.data(), digits.size()}, bytes) ? bytes : Bytes();
}

std::optional<std::uint64_t> parse_nonce(const std::string& text) {
  return wire::parse_fixed_field<std::uint64_t>(as_string_view(parse_padded_hex(text)));
}

}  // namespace

std::string create_history_nonce(const std::filesystem::path& runtime_directory) {
  std::string text = fmt::format("{:016x}", crypto::SecureRandom()());
  runtime::create_private_directory(runtime_directory);
  runtime::write_file_atomically(runtime_directory / nonce_file_name, text);
  return text;
}

void check_history_nonces(std::span<const std::string> nonces) {
  for (const std::string& text : nonces) {
    if (!parse_nonce(text)) {
      throw InputError(
          fmt::format("--nonce {:?}: expected the 16 hexadecimal digits that `cedarline "
                      "request-history` prints",
                      text));
    }
  }
}

std::string format_history_grant(const crypto::SigningKeyPair& keys,
                                 const overlay::NetworkConfig& network,
                                 const overlay::History& history,
                                 std::span<const std::string> nonces) {
  network::HistoryGrant grant;
  grant.set_signed_history(history.signed_form.data(), history.signed_form.size());
  for (const std::string& text : nonces) {
    grant.add_nonces(parse_nonce(text).value());
  }
  auto message = wire::parse_message<network::SignedNetwork>(network.signed_form)
                     .value_or(network::SignedNetwork());
  message.set_description(grant.SerializeAsString());
  network::sign_document(crypto::get_sodium_suite(), keys, grant_label, message);
  return config::format_hex(wire::serialize_message(message));
}

std::optional<overlay::History> verify_history_grant(
    const crypto::PublicKey& signing_key, const std::string& text,
    const std::filesystem::path& runtime_directory) {
  const crypto::Suite& suite = crypto::get_sodium_suite();
  const auto message = wire::parse_message<network::SignedNetwork>(parse_padded_hex(text));
  const auto grant =
      message && network::verify_document(suite, signing_key, grant_label, *message)
          ? wire::parse_message<network::HistoryGrant>(as_byte_view(message->description()))
          : std::nullopt;
  if (!grant) {
    return std::nullopt;
  }
  const auto nonce =
      parse_nonce(runtime::read_file(runtime_directory / nonce_file_name).value_or(""));
  if (!nonce || std::ranges::count(grant->nonces(), *nonce) == 0) {
    throw InputError(
        "--history was signed for other machines, which may have used it: run `cedarline "
        "request-history` here and on each other replica that needs it, and pass every output to "
        "one `cedarline sign-history --nonce`");
  }
  return network::verify_history(suite, signing_key, as_byte_view(grant->signed_history()));
}

}  // namespace cedarline::directory
