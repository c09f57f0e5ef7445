#include "client/proxy_url.hpp"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "config/values.hpp"

namespace cedarline::client {
namespace {

constexpr std::size_t url_size_max = 2048;
constexpr std::string_view scheme = "http://";

std::string decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    ByteArray<1> byte{static_cast<std::uint8_t>(text[index])};
    if (text[index] == '%') {
      if (!config::parse_hex(text.substr(index + 1, 2), byte)) {
        throw InputError("the proxy's credentials have a % without two hexadecimal digits");
      }
      index += 2;
    }
    decoded.push_back(static_cast<char>(byte.front()));
  }
  return decoded;
}

}  // namespace

ProxyUrl parse_proxy_url(std::string_view url) {
  if (url.size() > url_size_max) {
    throw InputError(fmt::format("the proxy's URL exceeds {} bytes", url_size_max));
  }
  std::string rest = config::trim_text(url);
  if (absl::StartsWithIgnoreCase(rest, std::string(scheme))) {
    rest.erase(0, scheme.size());
  } else if (rest.find("://") != std::string::npos) {
    throw InputError("the scheme of the proxy's URL must be http");
  }
  ProxyUrl proxy;
  if (const std::size_t end = rest.rfind('@'); end != std::string::npos) {
    const std::string credentials = rest.substr(0, end);
    proxy.credentials =
        decode_percent_escapes(credentials) + (absl::StrContains(credentials, ':') ? "" : ":");
    rest.erase(0, end + 1);
  }
  if (rest.ends_with('/')) {
    rest.pop_back();
  }
  const auto address =
      config::parse_named_address(absl::StrContains(rest, ':') ? rest : rest + ":80");
  if (!address || address->port == 0 || (address->ip == 0 && address->host.empty())) {
    throw InputError("the proxy's URL must have the form http://[USER:PASSWORD@]HOST[:PORT]");
  }
  proxy.address = *address;
  return proxy;
}

}  // namespace cedarline::client
