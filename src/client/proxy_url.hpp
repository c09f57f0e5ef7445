#pragma once

#include "config/named_address.hpp"

namespace cedarline::client {

struct ProxyUrl {
  config::NamedAddress address;
  /// "user:password", decoded; or empty.
  std::string credentials;
};

/// Parses "[http://][user:password@]host[:port][/]", with percent-encoded credentials. Throws
/// InputError, which quotes no part of `url`, because any may be the password.
ProxyUrl parse_proxy_url(std::string_view url);

}  // namespace cedarline::client
