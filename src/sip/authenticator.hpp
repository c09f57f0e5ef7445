#pragma once

#include <map>
#include <span>

#include "base/bytes.hpp"
#include "base/rate_limiter.hpp"
#include "sip/gateway_config.hpp"

namespace cedarline::sip {

/// The parameters of an Authorization header (RFC 2617), without their quotation marks.
struct DigestCredentials {
  std::string user;
  std::string nonce;
  std::string uri;
  std::string response;
  /// Both are empty without qop=auth.
  std::string nonce_count;
  std::string client_nonce;
};

/// Returns the `response` that proves knowledge of `password`.
std::string compute_digest_response(const DigestCredentials& credentials, const std::string& realm,
                                    const std::string& password, const std::string& method);

/// Decides which phone or trunk has sent a request. A nonce proves its own age and the address that
/// it was sent to, so a request without a valid one leaves no state.
class Authenticator {
 public:
  static constexpr Duration nonce_lifetime = 60s;
  /// For each source IP.
  static constexpr Rate failure_rate{.units_per_second = 0.2, .burst_units = 20};
  static constexpr std::size_t failing_source_count_max = 10'000;
  /// For each line of the phone or trunk.
  static constexpr Rate request_rate{.units_per_second = 5, .burst_units = 30};

  enum class Verdict : std::uint8_t {
    accepted,
    needs_credentials,
    stale_nonce,  ///< Expired, used, or not sent to this source by this process.
    wrong_credentials,
    too_many_failures,
    too_many_requests,
  };
  struct Decision {
    Verdict verdict{};
    /// In GatewayConfig::user_agents, if the request is accepted.
    std::size_t user_agent_index = 0;
  };

  Authenticator(const GatewayConfig& config, TimePoint now, const ByteArray<32>& nonce_key);

  std::string create_nonce(TimePoint now, std::uint32_t source_ip);
  /// `from_user` is the user part of From, in lower case.
  Decision authenticate_request(TimePoint now, const Address& source, const std::string& method,
                                const std::optional<DigestCredentials>& credentials,
                                const std::string& from_user = "");

 private:
  /// Returns the trunk without credentials that alone can have sent the request.
  std::optional<std::size_t> find_address_trunk(const Address& source, const std::string& method,
                                                const std::string& from_user) const;
  std::string sign_nonce(std::string_view prefix, std::uint32_t source_ip) const;
  std::string format_nonce_time(TimePoint time) const;
  std::optional<std::size_t> verify_credentials(const Address& source, const std::string& method,
                                                const DigestCredentials& credentials) const;
  Decision admit_request(TimePoint now, std::size_t user_agent_index);
  void record_failure(TimePoint now, std::uint32_t source_ip);

  const GatewayConfig& config_;
  const TimePoint start_time_;
  const ByteArray<32> nonce_key_;
  std::uint64_t nonce_count_ = 0;
  std::map<std::string, std::size_t> indices_by_sip_user_;
  std::vector<std::size_t> trunk_indices_;
  /// The highest count that each nonce has been accepted with. Nonces sort by their time.
  std::map<std::string, std::uint32_t> counts_by_nonce_;
  std::map<std::uint32_t, RateLimiter> failure_limiters_;
  std::vector<RateLimiter> request_limiters_;
};

}  // namespace cedarline::sip
