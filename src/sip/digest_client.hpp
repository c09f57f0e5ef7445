#pragma once

#include <sofia-sip/auth_client.h>

#include "sip/sip_stack.hpp"

namespace cedarline::sip {

/// Answers the challenges to one request. Each proxy on its path, and then the server, may add one
/// for its own realm (RFC 3261, section 22.3).
class DigestClient {
 public:
  static constexpr int response_count_max = 4;

  explicit DigestClient(const UserAgentConfig& user_agent);

  /// Takes a 401 or 407. Returns whether it has a new or stale MD5 challenge, which justifies
  /// another attempt.
  bool add_challenges(const sip_t& response);
  /// Returns the lists of Proxy-Authorization and Authorization headers, which this object owns.
  std::array<msg_header_t*, 2> create_headers(const char* method, const char* request_uri,
                                              std::string_view body);

 private:
  const UserAgentConfig& user_agent_;
  std::unique_ptr<su_home_t, Deleter<su_home_unref>> home_;
  /// Sofia gives all headers of a list the name of its first, so each name has its own.
  std::array<auth_client_t*, 2> clients_{};
  int response_count_ = 0;
};

}  // namespace cedarline::sip
