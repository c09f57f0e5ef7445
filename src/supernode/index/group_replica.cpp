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
/// Detects a flood of forged records that nobody watches.
constexpr double spot_check_probability = 1.0 / 64;
constexpr Duration alert_duration = 10min;
/// An alert goes to every member. The repair pass covers the forgeries beyond this rate.
constexpr Rate alert_rate{.units_per_second = 0.5, .burst_units = 4};

/// Long enough for every member and subscriber to have seen the record's final state.
constexpr Duration unused_record_timeout = 2 * presence_lag_max;
static_assert(unused_record_timeout / garbage_collection_interval < 1 << unused_count_bit_count);
/// A sweep reads every record, so a large table is swept less often.
constexpr Duration sweep_interval_per_record = 8ms;

/// By then every supernode has followed a split, and publishes to the new groups.
constexpr Duration split_settling_duration = 10s;
/// Fewer records of other groups cost little memory, and wait for unused_record_timeout.
constexpr std::size_t foreign_records_min = 2048;

/// Fewer pollers reach a loading member by chance, and soon leave it.
constexpr std::size_t urgent_poller_count_min = 4;

/// Not shorter, because in a cold start the next member is loading too.
constexpr Duration loading_session_duration_mean = 2 * poll_cycle_max;
/// A poller that has waited this long for a member with a small uplink draws another.
constexpr Duration backlog_duration_max = 4s;

bool names_supernode(const Record& record, const Address& address) {
  return std::ranges::any_of(record.body.leases,
                             [&](Lease lease) { return get_address(lease) == address; });
}

}  // namespace

GroupReplica::GroupReplica(TimePoint now, overlay::Context& context, Messenger& messenger,
                           Membership& membership)
    : context_(context),
      messenger_(messenger),
      membership_(membership),
      store_(context),
      gossip_(context.random, messenger, membership, store_.get_records()),
      feed_(messenger, *this,
            {.destination = link::Channel::presence_index,
             .is_polled = true,
             .stream_users_max = stream_users_max}),
      load_(now),
      sweep_time_(now) {}

pb::Response GroupReplica::handle_poll(TimePoint now, link::LinkId link,
                                       const pb::Subscribe& request) {
  last_poll_time_ = now;
  if (request.replaced_stream_id() != 0) {
    feed_.close_stream(StreamId{request.replaced_stream_id()});
  }
  pb::Response response;
  if (load_.is_loading(now) && request.requires_loaded_member()) {
    response.set_is_loading(true);
  } else {
    response = feed_.handle_subscribe(now, link, request);
    const bool is_backlogged =
        link != loopback_link &&
        feed_.get_backlog_duration(StreamId{request.stream_id()}) >= backlog_duration_max &&
        membership_.is_uplink_limited(membership_.get_own_group());
    response.set_is_overloaded(should_shed_poller(now) || is_backlogged);
    if (response.is_overloaded()) {
      feed_.mark_leaving(StreamId{request.stream_id()});
    }
  }
  membership_.write_summary(request.roster_digest(), response);
  return response;
}

bool GroupReplica::should_shed_poller(TimePoint now) {
  // Counting the streams of pollers that have left would make every member shed without end.
  if (now >= poller_count_time_) {
    const Duration cycle = get_poll_cycle(membership_.get_depth());
    poller_count_time_ = now + cycle / 2;
    const std::size_t poller_count = feed_.count_streams_active_since(now - cycle);
    if (poller_count >= urgent_poller_count_min) {
      urgency_end_time_ = now + missing_record_timeout;
    }
    shedding_probability_ = load_.is_loading_slowly(now)
                                ? to_seconds(cycle) / to_seconds(loading_session_duration_mean)
                                : membership_.compute_shedding_probability(poller_count);
  }
  return shedding_probability_ > 0 && context_.random.draw_bernoulli(shedding_probability_);
}

pb::Response GroupReplica::handle_offer(TimePoint now, const Address& sender,
                                        const pb::Request& message) {
  // A publisher's offer has no count.
  if (message.record_count() > 0) {
    gossip_.handle_offer_received(now, sender, message.record_count());
  }
  if (requested_records_.size() > requested_records_max) {
    requested_records_.clear();
  }
  // The response is smaller than the offer, because a held epoch is at most the offered one.
  pb::Response response;
  const std::vector<UserVersion> offered = read_versions(message.offer());
  std::vector<UserId> users(offered.size());
  std::ranges::transform(offered, users.begin(), &UserVersion::user);
  const std::vector<Version> held_versions = store_.get_records().list_versions(users);
  const std::size_t unknown_count = std::ranges::count(held_versions, Version{});
  if (membership_.is_in_own_group(sender)) {
    load_.handle_offer(now, unknown_count, message.record_count(), gossip_.get_record_count());
  }
  response.set_is_loading(load_.is_loading(now) && now < urgency_end_time_);
  const bool is_transfer =
      load_.is_loading(now) && unknown_count >= LoadTracker::transfer_offer_size_min;
  response.set_is_background_transfer(is_transfer && !response.is_loading());
  for (std::uint32_t index = 0; index < offered.size(); ++index) {
    const auto& [user, version] = offered[index];
    const Version held = resolve_conflict(now, offered[index], held_versions[index]);
    if (version <= held) {
      continue;
    }
    RequestedRecord& request = requested_records_[user];
    // The same sender asks again if the response was lost.
    if (request.version >= version && request.expiry > now && request.sender != sender) {
      response.add_deferred(index);
      continue;
    }
    request = {version, sender, now + requested_record_timeout, is_transfer};
    response.add_requested(index);
    response.add_held_epochs(to_underlying(held.epoch));
    response.add_held_revisions(held.revision);
  }
  return response;
}

Version GroupReplica::resolve_conflict(TimePoint now, const UserVersion& offered,
                                       const Version& held) {
  // Every neighbor offers the held version, so that is suspect only after an alert.
  const bool is_conflict =
      now < alert_end_time_ || (offered.version < held && !offered.version.has_same_body(held));
  return is_conflict ? get_version(find_verified_record(now, offered.user)) : held;
}

bool GroupReplica::handle_batch(TimePoint now, const Address& sender, ByteView batch,
                                bool is_publication) {
  const auto updates = parse_updates(batch);
  if (!updates) {
    ++context_.drops.malformed;
    return false;
  }
  const bool is_gossip = !is_publication && membership_.is_in_own_group(sender);
  for (const Update& update : *updates) {
    const Version& version = update.record.version;
    const Version held = is_gossip ? resolve_conflict(now, {update.user, version},
                                                      get_version(find_record(update.user)))
                                   : get_version(find_verified_record(now, update.user));
    if (version <= held || !is_applicable(update, held) ||
        (held == Version{} && get_record_count() >= records_max)) {
      continue;
    }
    // The detached bit is unsigned, so it is taken only from a member of the group.
    if (version.is_detached() && !is_gossip) {
      ++context_.drops.unauthenticated;
      return false;
    }
    const bool needs_verification = update.kind != UpdateKind::status &&
                                    !(is_gossip && may_defer_verification(now, update.user));
    if (needs_verification && !verification_limiter_.try_consume(now, verification_rate)) {
      return false;
    }
    RecordEntry entry = store_.build_entry(update);
    if (!needs_verification || store_.verify_entry(entry)) {
      if (is_publication) {
        notify_replaced_session(now, entry.record->ticket);
      }
      // A publisher that is also a neighbor does not yet have the record in its replica.
      store_entry(now, std::move(entry), is_publication ? Address{} : sender);
    } else if (is_gossip) {
      report_forgery(now, update.user);
    }
  }
  return true;
}

bool GroupReplica::may_defer_verification(TimePoint now, UserId user) {
  // Unverified records must not fill the table.
  return now >= alert_end_time_ && get_record_count() < records_max / 2 &&
         store_.can_defer_verification() && !feed_.has_subscriber(user) &&
         !context_.random.draw_bernoulli(spot_check_probability);
}

const Record* GroupReplica::find_verified_record(TimePoint now, UserId user) {
  RecordEntry* entry = store_.get_records().find_entry(user);
  if (entry == nullptr) {
    return nullptr;
  }
  if (store_.verify_entry(*entry)) {
    return entry->record.get();
  }
  feed_.mark_changed(user, entry->record->version);
  store_.restore_record(user);
  report_forgery(now, user);
  return find_record(user);
}

void GroupReplica::report_forgery(TimePoint now, UserId user) {
  alert_end_time_ = now + alert_duration;
  needs_repair_pass_ = true;
  if (!alert_limiter_.try_consume(now, alert_rate)) {
    return;
  }
  pb::Request request;
  request.set_forgery_alert(to_underlying(user));
  for (const Lease member : membership_.list_selectable(now, membership_.get_own_group())) {
    messenger_.send_to_supernode(now, get_address(member), request, {});
  }
}

void GroupReplica::handle_forgery_alert(TimePoint now, const Address& sender, UserId user) {
  if (!membership_.is_in_own_group(sender)) {
    ++context_.drops.unauthenticated;
    return;
  }
  alert_end_time_ = now + alert_duration;
  needs_repair_pass_ = true;
  if (find_verified_record(now, user) != nullptr) {
    gossip_.spread_record(user, {});
  }
}

void GroupReplica::handle_detachments(TimePoint now, const Address& sender,
                                      const pb::VersionList& sessions) {
  for (const auto& [user, version] : read_versions(sessions)) {
    const Record* held = find_verified_record(now, user);
    if (held != nullptr && !held->version.is_detached() && held->version.epoch <= version.epoch &&
        names_supernode(*held, sender)) {
      store_entry(
          now, store_.build_entry({UpdateKind::status, user, {held->version.to_detached()}}), {});
    }
  }
}

pb::Response GroupReplica::handle_lookup(TimePoint now, UserId user) {
  pb::Response response;
  response.set_is_loading(load_.is_loading(now));
  if (const Record* record = find_verified_record(now, user)) {
    response.set_epoch(to_underlying(record->version.epoch));
    for (const Lease lease : record->body.leases) {
      if (lease != Lease{} && !record->version.is_detached()) {
        response.add_supernodes(get_address(lease).to_integer());
      }
    }
  }
  return response;
}

void GroupReplica::store_entry(TimePoint now, RecordEntry entry, const Address& source) {
  const UserId user = entry.record->get_user();
  feed_.mark_changed(user, get_version(find_record(user)));
  store_.store_entry(now, std::move(entry));
  const auto request = requested_records_.extract(user);
  if (request && request.mapped().is_transferred && request.mapped().sender == source) {
    gossip_.spread_transferred_record(user, source);
  } else {
    gossip_.spread_record(user, source);
  }
}

void GroupReplica::notify_replaced_session(TimePoint now, const crypto::Ticket& ticket) {
  const Record* replaced = find_record(ticket.claims.user);
  if (replaced == nullptr || replaced->version.epoch == ticket.claims.epoch ||
      replaced->version.is_detached()) {
    return;
  }
  wire::Writer encoded_ticket;
  crypto::write_ticket(encoded_ticket, ticket);
  pb::Request request;
  request.set_newer_ticket(encoded_ticket.get_view().data(), encoded_ticket.size());
  for (const Lease lease : replaced->body.leases) {
    if (membership_.is_live(lease)) {
      messenger_.send_to_supernode(now, get_address(lease), request, {});
    }
  }
}

void GroupReplica::expire_state(TimePoint now) {
  feed_.expire_streams(now);
  erase_foreign_records(now);
  // The repair in collect_garbage needs the replaced records.
  if (!needs_repair_pass_) {
    store_.expire_replaced_records(now);
  }
}

void GroupReplica::collect_garbage(TimePoint now) {
  feed_.collect_garbage(now);
  requested_records_ = {};
  if (std::exchange(needs_repair_pass_, false)) {
    for (const UserId user : store_.list_replaced_users()) {
      find_verified_record(now, user);
    }
    gossip_.restart_passes();
  }
  store_.expire_replaced_records(now);
  const Duration sweep_interval =
      std::clamp<Duration>(sweep_interval_per_record * get_record_count(),
                           garbage_collection_interval, unused_record_timeout);
  if (now - sweep_time_ >= sweep_interval) {
    sweep_time_ = now;
    erase_unused_records(now, sweep_interval);
  }
}

void GroupReplica::erase_foreign_records(TimePoint now) {
  if (get_record_count() < gossip_.get_record_count() + foreign_records_min ||
      now < membership_.get_depth_change_time() + split_settling_duration ||
      now < foreign_sweep_time_ + garbage_collection_interval) {
    return;
  }
  foreign_sweep_time_ = now;
  store_.get_records().erase_entries_if([&](const RecordEntry& entry) {
    const UserId user = entry.record->get_user();
    return !membership_.is_hosted(now, user) && !feed_.has_subscriber(user);
  });
}

void GroupReplica::erase_unused_records(TimePoint now, Duration sweep_interval) {
  store_.get_records().visit_entries({}, [](const RecordEntry& entry) {
    prefetch_object(&entry.record->body.leases);
    return true;
  });
  store_.get_records().erase_entries_if([&](RecordEntry& entry) {
    const Record& record = *entry.record;
    if (!record.version.is_detached() && membership_.is_hosted(now, record.get_user()) &&
        membership_.find_live_lease(record)) {
      entry.unused_count = 0;
      return false;
    }
    if (sweep_interval * entry.unused_count++ < unused_record_timeout) {
      return false;
    }
    feed_.mark_changed(record.get_user(), record.version);
    return true;
  });
}

}  // namespace cedarline::presence
