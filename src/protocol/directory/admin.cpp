#include "protocol/directory/admin.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "crypto/user_name.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

constexpr std::uint32_t ipv4_family = 4;
constexpr std::uint32_t ipv4_bit_count = 32;

std::string build_signed_message(const crypto::PublicKey& ephemeral_key, std::string_view request) {
  return fmt::format("cedarline admin request{}{}", as_string_view(ephemeral_key), request);
}

std::uint32_t get_host_mask(std::uint32_t prefix_length) {
  return prefix_length < ipv4_bit_count ? UINT32_MAX >> prefix_length : 0;
}

std::string format_range(std::uint32_t ip, std::uint32_t prefix_length) {
  const std::string address = to_string(Address{ip, 0});
  return fmt::format("{}/{}", address.substr(0, address.find(':')), prefix_length);
}

}  // namespace

std::uint64_t compute_admin_tag(const crypto::PublicKey& admin_key,
                                const crypto::PublicKey& ephemeral_key) {
  return crypto::compute_short_tag(wire::Reader(admin_key).read<crypto::ShortKey>(),
                                   ephemeral_key) |
         1;
}

proto::AdminEnvelope sign_admin_request(const crypto::Suite& suite,
                                        const crypto::SigningKeyPair& admin_keys,
                                        const crypto::PublicKey& ephemeral_key,
                                        const proto::AdminRequest& request) {
  proto::AdminEnvelope envelope;
  envelope.set_request(request.SerializeAsString());
  *envelope.mutable_signature() = as_string_view(suite.sign_message(
      admin_keys, as_byte_view(build_signed_message(ephemeral_key, envelope.request()))));
  return envelope;
}

std::optional<proto::AdminRequest> verify_admin_request(const crypto::Suite& suite,
                                                        const crypto::PublicKey& admin_key,
                                                        const crypto::PublicKey& ephemeral_key,
                                                        const proto::AdminEnvelope& envelope) {
  const auto signature = wire::parse_fixed_field<crypto::Signature>(envelope.signature());
  if (!signature ||
      !suite.verify_signature(admin_key,
                              as_byte_view(build_signed_message(ephemeral_key, envelope.request())),
                              *signature)) {
    return std::nullopt;
  }
  return wire::parse_message<proto::AdminRequest>(as_byte_view(envelope.request()));
}

proto::AdminError make_admin_error(ErrorCode code, std::string_view message) {
  proto::AdminError error;
  error.set_code(to_underlying(code));
  *error.mutable_message() = message;
  return error;
}

std::uint64_t compute_identity_key_id(const proto::IdentityKey& key) {
  const crypto::Digest digest =
      crypto::get_sodium_suite().compute_hash(wire::serialize_message(key));
  return wire::Reader(digest).read<std::uint64_t>();
}

Result<proto::Ban> parse_ban(std::string_view text) {
  const std::string trimmed(absl::StripAsciiWhitespace(std::string(text)));
  const std::size_t slash = trimmed.find('/');
  const auto address = parse_address(trimmed.substr(0, slash) + ":1");
  proto::Ban ban;
  // A mistyped address or range is also a valid user name, whose ban would have no effect. So
  // such a name needs an @, which makes it contain a character that no address has.
  if (!address && slash == std::string::npos &&
      (std::ranges::count(trimmed, '.') < 2 ||
       trimmed.find_first_not_of("0123456789.-") != std::string::npos)) {
    return crypto::normalize_user_name(trimmed.substr(trimmed.starts_with('@') ? 1 : 0))
        .map([&](const std::string& name) {
          ban.set_user_name(name);
          return ban;
        });
  }
  std::uint32_t length = ipv4_bit_count;
  if (!address ||
      (slash != std::string::npos &&
       (!absl::SimpleAtoi(trimmed.substr(slash + 1), &length) || length > ipv4_bit_count))) {
    return make_error(ErrorCode::invalid_argument,
                      "expected a user, an IPv4 address, or a range such as 192.0.2.0/24");
  }
  if ((address->ip & get_host_mask(length)) != 0) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the address has bits after its prefix; its range is {}",
                                  format_range(address->ip & ~get_host_mask(length), length)));
  }
  const std::uint32_t prefix = __builtin_bswap32(address->ip);
  ban.mutable_range()->set_family(ipv4_family);
  ban.mutable_range()->set_prefix(&prefix, sizeof(prefix));
  ban.mutable_range()->set_prefix_length(length);
  return ban;
}

std::string format_ban(const proto::Ban& ban) {
  return ban.has_range()
             ? format_range(get_range_bounds(ban.range()).first, ban.range().prefix_length())
             : ban.user_name();
}

std::pair<std::uint32_t, std::uint32_t> get_range_bounds(const proto::AddressRange& range) {
  const std::uint32_t first =
      __builtin_bswap32(wire::Reader(as_byte_view(range.prefix())).read<std::uint32_t>());
  return {first, first | get_host_mask(range.prefix_length())};
}

}  // namespace cedarline::directory
