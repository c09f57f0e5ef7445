#include "supernode/index/revocation_table.hpp"

#include "protocol/directory/takeover_notice.hpp"

namespace cedarline::presence {
namespace {

/// A group's share of 30 million users, in about 6 MiB. Past it, the oldest entry is dropped.
constexpr std::size_t entries_max = 32'768;
/// For all senders together. Each notice costs one signature verification.
constexpr Rate verification_rate{.units_per_second = 200, .burst_units = 200};
constexpr Rate refusal_rate{.units_per_second = 10, .burst_units = 20};
/// By then an honest server has detached the record, unless the new session has replaced it.
constexpr Duration record_grace = 2 * handover_duration;
/// A load takes about 10 kbit/s, and an hour for entries_max.
constexpr int page_notice_count = batch_size_max / (directory::single_notice_size + 3);
constexpr Duration page_interval = 1s;

/// In datagrams: about 25 kbit/s. Each replica announces a notice through another member.
Rate compute_broadcast_rate(std::size_t group_size) {
  return {.units_per_second = 20,
          .burst_units = std::max(400.0, 4.0 * static_cast<double>(group_size))};
}

}  // namespace

void RevocationTable::announce_notice(TimePoint now, UserId user, ByteView signed_notice) {
  const Group group = membership_.find_host_group(now, membership_.get_group(get_position(user)));
  if (const std::vector<Lease> members = membership_.list_holders(now, group); !members.empty()) {
    send_notice(now, get_address(members.front()), std::string(as_string_view(signed_notice)),
                pb::Revocation::ANNOUNCEMENT);
  }
}

std::optional<link::SessionId> RevocationTable::handle_notice(TimePoint now, const Sender& sender,
                                                              const pb::Revocation& revocation) {
  if (!sender.try_charge(now, verification_limiter_, verification_rate)) {
    return std::nullopt;
  }
  const auto session = verify_notice(revocation.signed_notice());
  if (session && try_store_notice(now, *session, revocation.signed_notice()) &&
      revocation.purpose() == pb::Revocation::ANNOUNCEMENT) {
    broadcast_notice(now, revocation.signed_notice());
  }
  return session;
}

std::optional<link::SessionId> RevocationTable::handle_queried_notice(
    TimePoint now, const std::string& signed_notice) {
  const auto session = signed_notice.empty() ? std::nullopt : verify_notice(signed_notice);
  if (!session || !try_store_notice(now, *session, signed_notice)) {
    return std::nullopt;
  }
  broadcast_notice(now, signed_notice);
  return session;
}

std::optional<link::SessionId> RevocationTable::verify_notice(const std::string& signed_notice) {
  const auto notice = directory::verify_notice(context_.suite, context_.config.network.ticket_keys,
                                               as_byte_view(signed_notice));
  if (!notice || notice->sessions.size() != 1) {
    ++context_.drops.unauthenticated;
    return std::nullopt;
  }
  return link::SessionId{notice->sessions[0].user, notice->sessions[0].epoch};
}

bool RevocationTable::try_store_notice(TimePoint now, const link::SessionId& session,
                                       const std::string& signed_notice) {
  if (!membership_.get_hosted_range().contains(get_position(session.user))) {
    return false;
  }
  const auto [entry, is_inserted] = entries_.try_emplace(session.user);
  if (entry->second.epoch >= session.epoch) {
    return false;
  }
  entry->second = {session.epoch, now, signed_notice};
  if (is_inserted) {
    users_.push_back(session.user);
  }
  if (users_.size() > entries_max) {
    entries_.erase(users_.front());
    users_.pop_front();
  }
  return true;
}

pb::Response RevocationTable::list_notices(UserId first_user) const {
  pb::Response response;
  auto entry = entries_.lower_bound(first_user);
  for (; entry != entries_.end() && response.signed_notices_size() < page_notice_count; ++entry) {
    response.add_signed_notices(entry->second.signed_notice);
  }
  response.set_last(entry == entries_.end() ? UINT64_MAX : get_position(entry->first) - 1);
  return response;
}

// The records load first, and a member with a backlog spares its partner too.
void RevocationTable::run_maintenance(TimePoint now) {
  if (!load_position_ || now < load_time_ || !membership_.is_holding() ||
      membership_.get_own_delay_ms() * 1ms > service_delay_max) {
    return;
  }
  load_time_ = now + page_interval;
  if (const auto partner = membership_.select_partner(now); partner.delay <= service_delay_max) {
    load_time_ = no_deadline;
    pb::Request request;
    request.set_delay_ms(membership_.get_own_delay_ms());
    request.set_first_revoked_user(*load_position_);
    messenger_.send_to_supernode(now, get_address(partner.lease), std::move(request),
                                 [this](TimePoint time, const pb::Response* response) {
                                   load_time_ = time + page_interval;
                                   if (response != nullptr && !response->is_refused()) {
                                     handle_page(time, *response);
                                   }
                                 });
  }
}

void RevocationTable::handle_page(TimePoint now, const pb::Response& response) {
  for (const std::string& signed_notice : response.signed_notices()) {
    if (const auto session = verify_notice(signed_notice)) {
      try_store_notice(now, *session, signed_notice);
    }
  }
  const bool has_next_page = response.last() >= load_position_ && response.last() < UINT64_MAX;
  load_position_ = has_next_page ? std::optional(response.last() + 1) : std::nullopt;
}

const RevocationTable::Entry* RevocationTable::find_revocation(
    const link::SessionId& session) const {
  const auto match = entries_.find(session.user);
  // `restore` and `recover` may have lost a login of an earlier history.
  const Epoch history_start = make_epoch(context_.config.network.history.number);
  return match != entries_.end() && match->second.epoch > std::max(session.epoch, history_start)
             ? &match->second
             : nullptr;
}

bool RevocationTable::refuse_publication(TimePoint now, const link::SessionId& session,
                                         const Address& server) {
  const Entry* entry = find_revocation(session);
  if (entry != nullptr && membership_.is_member(server) &&
      refusal_limiter_.try_consume(now, refusal_rate)) {
    send_notice(now, server, entry->signed_notice, pb::Revocation::REFUSAL);
  }
  return entry != nullptr;
}

bool RevocationTable::check_record(TimePoint now, const Record& record) {
  const link::SessionId session{record.get_user(), record.version.epoch};
  const Entry* entry = find_revocation(session);
  if (entry == nullptr || now < entry->arrival_time + record_grace) {
    return false;
  }
  // Sweeps are not synchronized, so the first member's detachment spares most others this.
  refuse_publication(now, session, get_address(record.body.leases.front()));
  broadcast_notice(now, entry->signed_notice);
  return true;
}

void RevocationTable::send_notice(TimePoint now, const Address& supernode,
                                  const std::string& signed_notice,
                                  pb::Revocation::Purpose purpose) {
  pb::Request request;
  request.mutable_revocation()->set_signed_notice(signed_notice);
  request.mutable_revocation()->set_purpose(purpose);
  messenger_.send_to_supernode(now, supernode, std::move(request), Messenger::ignore_response);
}

void RevocationTable::broadcast_notice(TimePoint now, const std::string& signed_notice) {
  const Rate rate = compute_broadcast_rate(membership_.get_own_group_size());
  for (const Lease member : membership_.list_holders(now, membership_.get_own_group())) {
    if (member != membership_.get_own_lease() && broadcast_limiter_.try_consume(now, rate)) {
      send_notice(now, get_address(member), signed_notice, pb::Revocation::BROADCAST);
    }
  }
}

}  // namespace cedarline::presence
