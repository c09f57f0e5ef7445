#include "directory/core/role_reports.hpp"

#include "base/address_scope.hpp"
#include "directory/core/call_party.hpp"
#include "protocol/directory/dial_back.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

/// A subnet gets one random choice of targets in each period, however often it reports.
constexpr Duration audit_period = 4s;
/// Covers the longest audit and the wait for the next report.
constexpr std::int64_t token_period_count = 6;
/// Of one front end. Each holds a descriptor until its connection fails or is idle. Only small
/// networks need them: in a large one, peers test each other.
constexpr Rate dial_back_rate{.units_per_second = 2, .burst_units = 20};

}  // namespace

RoleReportService::RoleReportService(const ServiceContext& context)
    : context_(context), key_(context.authority.derive_evidence_key()) {}

template <typename... Fields>
std::uint64_t RoleReportService::compute_tag(Purpose purpose, const Fields&... fields) const {
  wire::Writer message;
  return crypto::compute_short_tag(key_,
                                   message.write(to_underlying(purpose), fields...).get_view());
}

std::int64_t RoleReportService::get_audit_period(TimePoint now) const {
  return context_.state.get_log_time(now) / audit_period;
}

// Other peers will send to the address, so a stranger must prove that it receives there. A private
// source is in the operator's own network, from which the public address often has no route.
Address RoleReportService::select_address(UserId user, const Address& source,
                                          const proto::RoleReport& report) const {
  const Address advertised = wire::to_address(report.advertised_address());
  const bool is_accepted =
      advertised != Address{} &&
      (is_private(source) ||
       report.address_token() == compute_tag(Purpose::address_proof, user, advertised));
  return is_accepted ? advertised : source;
}

proto::PoolMember RoleReportService::build_member(TimePoint now, UserId user, const Address& source,
                                                  const proto::RoleReport& report) const {
  proto::PoolMember member;
  const Address address = select_address(user, source, report);
  member.set_address(address.to_integer());
  proto::RoleReport& copy = *member.mutable_report();
  copy.set_role(report.role());
  copy.set_primary_client_count(report.primary_client_count());
  copy.set_free_slot_count(report.free_slot_count());
  copy.set_client_count(report.client_count());
  copy.set_client_distance(report.client_distance());
  copy.set_dial_back_nonce(report.dial_back_nonce() != 0 ? 1 : 0);
  if (report.witness_key().size() == sizeof(crypto::PublicKey)) {
    copy.set_witness_key(report.witness_key());
    copy.set_uplink_kbps(report.uplink_kbps());
    copy.set_state_location(report.state_location());
    // The report takes effect only if its session is the row's.
    const auto lock = context_.state.lock_for_reading();
    const SessionRow* row = context_.state.get_sessions().find_row(user);
    member.set_login_epoch(row != nullptr ? row->epoch : 0);
  }
  const Address target = wire::to_address(report.audit().target());
  const std::int64_t period = get_audit_period(now);
  // Another replica's log time may be in the next period.
  for (std::int64_t age = -1; report.has_audit() && age < token_period_count; ++age) {
    if (report.audit().token() ==
        compute_tag(Purpose::audit_token, address, target, period - age)) {
      copy.mutable_audit()->set_target(target.to_integer());
      copy.mutable_audit()->set_outcome(report.audit().outcome());
    }
  }
  return member;
}

// Any account can name any user, so this shows no more than a validation with that party does.
Bytes RoleReportService::sign_first_notice(UserId reporter, const proto::RoleReport& report) const {
  for (int index = 0; index < report.queried_users_size(); ++index) {
    const SessionRow* row =
        context_.state.get_sessions().find_row(UserId{report.queried_users(index)});
    if (row != nullptr && get_login_epoch(row->get_epoch()) > report.queried_login_epochs(index) &&
        !is_invisible_to(context_.state.get_accounts(), *row, reporter)) {
      return sign_notice(context_.suite,
                         context_.authority.get_keys().generations.front().ticket_keys,
                         {row->user, {{row->user, row->get_epoch(), row->get_login_tag()}}});
    }
  }
  return {};
}

void RoleReportService::complete_reply(TimePoint now, UserId user, const Address& source,
                                       const proto::RoleReport& report, proto::Pool& reply) {
  const SupernodePool& pool = context_.state.get_pool();
  const Address address = select_address(user, source, report);
  if (const Address advertised = wire::to_address(report.advertised_address());
      advertised != Address{} && advertised != address) {
    context_.sender.send_reachability_datagram(
        {advertised}, {ReachabilityType::address_challenge,
                       compute_tag(Purpose::address_proof, user, advertised)});
  }
  // A new connection comes from a port that the peer has never contacted, so no NAT admits it.
  if (report.dial_back_nonce() != 0 && dial_back_limiter_.try_consume(now, dial_back_rate)) {
    context_.sender.send_reachability_datagram(
        {address, Protocol::tcp}, {ReachabilityType::dial_back, report.dial_back_nonce()});
    if (report.dial_back_nonce() == operator_dial_back_nonce) {
      context_.host.send_from_new_port(
          address,
          encode_reachability_datagram({ReachabilityType::dial_back, operator_dial_back_nonce})
              .get_view());
    }
  }
  reply.set_observed_address(address.to_integer());
  *reply.mutable_signed_notice() = as_string_view(sign_first_notice(user, report));
  reply.set_roster_digest(context_.rosters.get_roster_digest());
  reply.set_is_evicted(pool.get_listing(address) == Listing::evicted);
  if (pool.has_admitted_all_clients()) {
    reply.set_primary_client_count(pool.get_primary_client_count());
  }
  // Otherwise a restart would make every supernode distrust its honest introducers.
  if (pool.is_complete()) {
    for (const std::uint64_t query : report.listing_queries()) {
      reply.mutable_listings()->push_back(
          static_cast<char>(pool.get_listing(wire::to_address(query))));
    }
  }
  // Each subnet has one vote, and a private source could advertise any number of them.
  if (get_subnet(address) != get_subnet(source)) {
    return;
  }
  const std::int64_t period = get_audit_period(now);
  if (const auto target = pool.select_audit_target(
          user, compute_tag(Purpose::audit_choice, get_subnet(address), period))) {
    reply.mutable_audit()->set_target(target->to_integer());
    reply.mutable_audit()->set_token(compute_tag(Purpose::audit_token, address, *target, period));
  }
}

}  // namespace cedarline::directory
