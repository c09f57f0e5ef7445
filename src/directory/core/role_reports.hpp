#pragma once

#include "directory/core/service_context.hpp"

namespace cedarline::directory {

/// Checks the evidence in role reports before it enters the log, and completes their replies. Its
/// tokens are keyed by the root secret, so any replica verifies those of another.
class RoleReportService {
 public:
  explicit RoleReportService(const ServiceContext& context);

  /// Returns what the log records of `report`, which came from the validated `source`.
  proto::PoolMember build_member(TimePoint now, UserId user, const Address& source,
                                 const proto::RoleReport& report) const;
  /// Call with the state's lock. It challenges an advertised address that has no proof, and dials
  /// back.
  void complete_reply(TimePoint now, UserId user, const Address& source,
                      const proto::RoleReport& report, proto::Pool& reply);

 private:
  enum class Purpose : std::uint8_t { address_proof, audit_choice, audit_token };

  template <typename... Fields>
  std::uint64_t compute_tag(Purpose purpose, const Fields&... fields) const;
  /// Returns the advertised address if it is acceptable, and otherwise `source`.
  Address select_address(UserId user, const Address& source, const proto::RoleReport& report) const;
  /// Returns the notice for the first queried session that a login has replaced, or nothing.
  Bytes sign_first_notice(UserId reporter, const proto::RoleReport& report) const;
  std::int64_t get_audit_period(TimePoint now) const;

  ServiceContext context_;
  crypto::ShortKey key_;
  RateLimiter dial_back_limiter_;
};

}  // namespace cedarline::directory
