#include "supernode/index/group_replica.hpp"

namespace cedarline::presence {
namespace {

/// Four times a group's share of 8 million users, in about 30 MiB.
constexpr std::size_t records_max = 65'536;
constexpr std::size_t stream_users_max = 100'000;
constexpr std::size_t requested_records_max = 10'000;
constexpr Duration requested_record_timeout = request_timeout;
/// At two signatures a record, about a quarter of a core.
constexpr Rate verification_rate{.units_per_second = 2000, .burst_units = 1000};
/// Long enough for every member and subscriber to have seen the record's final state.
constexpr Duration unused_record_timeout = 2 * presence_lag_max;

bool names_supernode(const Record& record, const Address& address) {
  return std::ranges::any_of(record.body.leases,
                             [&](Lease lease) { return get_address(lease) == address; });
}

}  // namespace

GroupReplica::GroupReplica(overlay::Context& context, Messenger& messenger, Membership& membership)
    : context_(context),
      messenger_(messenger),
      membership_(membership),
      records_(context.record_pool),
      gossip_(context.random, messenger, membership, records_),
      feed_(messenger, *this,
            {.destination = link::Channel::presence_index,
             .is_polled = true,
             .stream_users_max = stream_users_max}) {}

pb::Response GroupReplica::handle_offer(TimePoint now, const Address& sender,
                                        const pb::VersionList& offer) {
  gossip_.handle_offer_received(now, sender);
  if (requested_records_.size() > requested_records_max) {
    requested_records_.clear();
  }
  // The response is smaller than the offer, because a held epoch is at most the offered one.
  pb::Response response;
  const std::vector<UserVersion> offered = read_versions(offer);
  std::vector<UserId> users(offered.size());
  std::ranges::transform(offered, users.begin(), &UserVersion::user);
  records_.prefetch_records(users);
  for (std::uint32_t index = 0; index < offered.size(); ++index) {
    const auto& [user, version] = offered[index];
    const Version held = get_version(find_record(user));
    if (version <= held) {
      continue;
    }
    RequestedRecord& request = requested_records_[user];
    // The same sender asks again if the response was lost.
    if (request.version >= version && request.expiry > now && request.sender != sender) {
      response.add_deferred(index);
      continue;
    }
    request = {version, sender, now + requested_record_timeout};
    response.add_requested(index);
    response.add_held_epochs(to_underlying(held.epoch));
    response.add_held_revisions(held.revision);
  }
  return response;
}

bool GroupReplica::handle_batch(TimePoint now, const Address& sender, ByteView batch,
                                bool is_publication) {
  auto updates = parse_updates(batch);
  if (!updates) {
    ++context_.drops.malformed;
    return false;
  }
  for (Update& update : *updates) {
    const Record* held = find_record(update.user);
    if (update.record.version <= get_version(held) || !is_applicable(update, get_version(held)) ||
        (held == nullptr && get_record_count() >= records_max)) {
      continue;
    }
    // The detached bit is unsigned, so it is taken only from a member of the group.
    if (update.record.version.is_detached() &&
        (is_publication || !membership_.is_in_own_group(sender))) {
      ++context_.drops.unauthenticated;
      return false;
    }
    const bool is_new_epoch = update.record.version.epoch != get_version(held).epoch;
    if (!is_new_epoch) {
      update.kind = std::min(update.kind, UpdateKind::body);  // The held ticket is verified.
    }
    if (update.kind != UpdateKind::status &&
        !verification_limiter_.try_consume(now, verification_rate)) {
      return false;
    }
    const Record record = apply_update(update, held);
    if (!verify_update(context_, update, record.ticket.claims.signing_key)) {
      ++context_.drops.unauthenticated;
      continue;
    }
    if (is_publication && is_new_epoch && held != nullptr && !held->version.is_detached()) {
      notify_replaced_session(now, *held, record.ticket);
    }
    // A publisher that is also a neighbor does not yet have the record in its replica.
    store_record(now, record, is_publication ? Address{} : sender);
  }
  return true;
}

void GroupReplica::handle_detachments(TimePoint now, const Address& sender,
                                      const pb::VersionList& sessions) {
  for (const auto& [user, version] : read_versions(sessions)) {
    const Record* held = find_record(user);
    if (held != nullptr && !held->version.is_detached() && held->version.epoch <= version.epoch &&
        names_supernode(*held, sender)) {
      Record record = *held;
      record.version = record.version.to_detached();
      store_record(now, record, {});
    }
  }
}

pb::Response GroupReplica::handle_lookup(UserId user) const {
  pb::Response response;
  if (const Record* record = find_record(user)) {
    response.set_epoch(to_underlying(record->version.epoch));
    for (const Lease lease : record->body.leases) {
      if (lease != Lease{} && !record->version.is_detached()) {
        response.add_supernodes(get_address(lease).to_integer());
      }
    }
  }
  return response;
}

void GroupReplica::store_record(TimePoint now, const Record& record, const Address& source) {
  const UserId user = record.get_user();
  feed_.mark_changed(user, get_version(find_record(user)));
  records_.store_record(now, record);
  requested_records_.erase(user);
  gossip_.spread_record(user, source);
}

void GroupReplica::notify_replaced_session(TimePoint now, const Record& replaced,
                                           const crypto::Ticket& ticket) {
  wire::Writer encoded_ticket;
  crypto::write_ticket(encoded_ticket, ticket);
  pb::Request request;
  request.set_newer_ticket(encoded_ticket.get_view().data(), encoded_ticket.size());
  for (const Lease lease : replaced.body.leases) {
    if (membership_.is_live(lease)) {
      messenger_.send_to_supernode(now, get_address(lease), request, {});
    }
  }
}

void GroupReplica::collect_garbage(TimePoint now) {
  feed_.collect_garbage(now);
  requested_records_ = {};
  const std::vector<UserId> users(records_.get_users().begin(), records_.get_users().end());
  records_.prefetch_records(users);
  for (const UserId user : users) {
    auto& [record, use_time] = records_.get_entry(user);
    if (!record->version.is_detached() && membership_.is_hosted(now, user) &&
        membership_.find_live_lease(*record)) {
      use_time = now;
    }
    if (now - use_time >= unused_record_timeout) {
      feed_.mark_changed(user, record->version);
      records_.erase_record(user);
    }
  }
}

}  // namespace cedarline::presence
