#include "sip/authenticator.hpp"

#include <sodium.h>
#include <sofia-sip/auth_digest.h>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "config/values.hpp"

namespace cedarline::sip {
namespace {

/// The time and a serial number, in hexadecimal.
constexpr std::size_t nonce_prefix_size = 24;

bool is_equal_in_constant_time(std::string_view left, std::string_view right) {
  return left.size() == right.size() && sodium_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace

std::string compute_digest_response(const DigestCredentials& credentials, const std::string& realm,
                                    const std::string& password, const std::string& method) {
  auth_response_t fields{.ar_size = sizeof(fields),
                         .ar_nonce = credentials.nonce.c_str(),
                         .ar_uri = credentials.uri.c_str(),
                         .ar_cnonce = credentials.client_nonce.c_str(),
                         .ar_nc = credentials.nonce_count.c_str(),
                         .ar_auth = !credentials.nonce_count.empty()};
  auth_hexmd5_t secret_hash;
  auth_hexmd5_t response;
  auth_digest_ha1(secret_hash, credentials.user.c_str(), realm.c_str(), password.c_str());
  auth_digest_response(&fields, response, secret_hash, method.c_str(), nullptr, 0);
  return response;
}

Authenticator::Authenticator(const GatewayConfig& config, TimePoint now,
                             const ByteArray<32>& nonce_key)
    : config_(config),
      start_time_(now),
      nonce_key_(nonce_key),
      request_limiters_(config.user_agents.size()) {
  for (std::size_t index = 0; index < config.user_agents.size(); ++index) {
    if (config.user_agents[index].trunk_address) {
      trunk_indices_.push_back(index);
    }
    if (!config.user_agents[index].sip_user.empty()) {
      indices_by_sip_user_[absl::AsciiStrToLower(config.user_agents[index].sip_user)] = index;
    }
  }
}

std::string Authenticator::create_nonce(TimePoint now, std::uint32_t source_ip) {
  return sign_nonce(fmt::format("{}{:012x}", format_nonce_time(now), ++nonce_count_), source_ip);
}

std::string Authenticator::sign_nonce(std::string_view prefix, std::uint32_t source_ip) const {
  const std::string message = fmt::format("{} {}", prefix, source_ip);
  ByteArray<16> tag{};
  crypto_generichash(tag.data(), tag.size(), as_byte_view(message).data(), message.size(),
                     nonce_key_.data(), nonce_key_.size());
  return fmt::format("{}{}", prefix, config::format_hex(tag));
}

std::string Authenticator::format_nonce_time(TimePoint time) const {
  return fmt::format("{:012x}", (std::max(time, start_time_) - start_time_) / 1ms);
}

// A trunk's `address` outranks its IP, and that outranks a range, which phones and other trunks may
// share. Any doubt leads to a challenge.
std::optional<std::size_t> Authenticator::find_address_trunk(const Address& source,
                                                             const std::string& method,
                                                             const std::string& from_user) const {
  enum class Match : std::uint8_t { none, range, ip, address };
  Match best_match = Match::none;
  std::optional<std::size_t> best_index;
  for (const std::size_t index : trunk_indices_) {
    const UserAgentConfig& trunk = config_.user_agents[index];
    Match match = trunk.is_in_allowed_range(source.ip) ? Match::range : Match::none;
    if (trunk.trunk_address->ip == source.ip) {
      match = trunk.trunk_address == source ? Match::address : Match::ip;
    }
    if (match >= best_match) {
      best_index = match > best_match ? std::optional(index) : std::nullopt;
      best_match = match;
    }
  }
  if (!best_index || !config_.user_agents[*best_index].sip_user.empty()) {
    return std::nullopt;
  }
  const auto sender = indices_by_sip_user_.find(from_user);
  const bool may_be_phone =
      method == "REGISTER" ||
      (sender != indices_by_sip_user_.end() && !config_.user_agents[sender->second].trunk_address);
  return best_match == Match::address ||
                 (config_.user_agents[*best_index].is_in_allowed_range(source.ip) && !may_be_phone)
             ? best_index
             : std::nullopt;
}

Authenticator::Decision Authenticator::authenticate_request(
    TimePoint now, const Address& source, const std::string& method,
    const std::optional<DigestCredentials>& credentials, const std::string& from_user) {
  if (const auto index = find_address_trunk(source, method, from_user)) {
    return admit_request(now, *index);
  }
  if (!credentials) {
    return {Verdict::needs_credentials};
  }
  const std::string oldest_nonce = format_nonce_time(now - nonce_lifetime);
  counts_by_nonce_.erase(counts_by_nonce_.begin(), counts_by_nonce_.lower_bound(oldest_nonce));
  const std::string& nonce = credentials->nonce;
  // Without qop, a nonce is valid once.
  std::uint32_t count = 1;
  const auto previous_use = counts_by_nonce_.find(nonce);
  if (!is_equal_in_constant_time(nonce,
                                 sign_nonce(nonce.substr(0, nonce_prefix_size), source.ip)) ||
      nonce < oldest_nonce ||
      (!credentials->nonce_count.empty() &&
       !absl::SimpleHexAtoi(credentials->nonce_count, &count)) ||
      (previous_use != counts_by_nonce_.end() && count <= previous_use->second)) {
    return {Verdict::stale_nonce};
  }
  if (const auto failures = failure_limiters_.find(source.ip);
      failures != failure_limiters_.end() &&
      !RateLimiter(failures->second).try_consume(now, failure_rate)) {
    return {Verdict::too_many_failures};
  }
  const std::optional<std::size_t> index = verify_credentials(source, method, *credentials);
  if (!index) {
    record_failure(now, source.ip);
    return {Verdict::wrong_credentials};
  }
  const Decision decision = admit_request(now, *index);
  if (decision.verdict == Verdict::accepted) {
    counts_by_nonce_[nonce] = count;
  }
  return decision;
}

std::optional<std::size_t> Authenticator::verify_credentials(
    const Address& source, const std::string& method, const DigestCredentials& credentials) const {
  const auto entry = indices_by_sip_user_.find(absl::AsciiStrToLower(credentials.user));
  if (entry == indices_by_sip_user_.end()) {
    return std::nullopt;
  }
  const UserAgentConfig& user_agent = config_.user_agents[entry->second];
  const bool is_source_allowed = !user_agent.trunk_address || user_agent.is_trunk_source(source.ip);
  const bool is_response_correct = is_equal_in_constant_time(
      credentials.response,
      compute_digest_response(credentials, config_.realm, user_agent.sip_password, method));
  return is_source_allowed && is_response_correct ? std::optional(entry->second) : std::nullopt;
}

Authenticator::Decision Authenticator::admit_request(TimePoint now, std::size_t user_agent_index) {
  const double cost = 1.0 / static_cast<double>(config_.user_agents[user_agent_index].lines.size());
  return {request_limiters_[user_agent_index].try_consume(now, request_rate, cost)
              ? Verdict::accepted
              : Verdict::too_many_requests,
          user_agent_index};
}

void Authenticator::record_failure(TimePoint now, std::uint32_t source_ip) {
  if (failure_limiters_.size() == failing_source_count_max &&
      !failure_limiters_.contains(source_ip)) {
    const auto successor = failure_limiters_.upper_bound(source_ip);
    failure_limiters_.erase(successor == failure_limiters_.end() ? failure_limiters_.begin()
                                                                 : successor);
  }
  failure_limiters_[source_ip].try_consume(now, failure_rate);
}

}  // namespace cedarline::sip
