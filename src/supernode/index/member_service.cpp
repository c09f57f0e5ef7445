#include "supernode/index/member_service.hpp"

namespace cedarline::presence {
namespace {

/// Records that list_publications reads: about a tenth of a core.
constexpr Rate scan_rate{.units_per_second = 2e6, .burst_units = 4e6};
/// In even shares of the pollers: a member sheds those beyond it, and discourages new ones from
/// three quarters of it.
constexpr double poller_load_max = 2;
/// Keeps a whole backlog from going to a delegate before its first refusal arrives.
constexpr std::size_t open_delegations_max = 16;

SubscriberKey make_key(const Address& poller, std::uint32_t group_index) {
  return SubscriberKey{(poller.to_integer() << depth_max) | group_index};
}

// The standbys of a lapsed record may still reach the user.
overlay::AddressList list_attachments(const Record& record) {
  overlay::AddressList attachments;
  for (const Lease lease : record.body.leases) {
    if (lease != Lease{} && !record.version.is_detached()) {
      attachments.push_back(get_address(lease));
    }
  }
  return attachments;
}

}  // namespace

MemberService::MemberService(overlay::Context& context, Messenger& messenger,
                             Membership& membership)
    : context_(context),
      messenger_(messenger),
      membership_(membership),
      feed_(messenger, *this, link::Channel::presence_index, poller_subscriptions_max),
      // The member that took the new record from its server may not have held the old one.
      store_(context, membership, feed_,
             [this](TimePoint now, const crypto::Ticket& ticket) {
               send_newer_ticket(now, get_address(membership_.get_own_lease()), ticket);
             }),
      anti_entropy_(context.random, messenger, membership, store_),
      broadcast_repair_(messenger, membership, store_) {}

std::optional<pb::Response> MemberService::handle_request(TimePoint now, const Sender& sender,
                                                          const pb::Request& request) {
  switch (request.body_case()) {
    case pb::Request::kPing: {
      pb::Response response = membership_.handle_ping(now, sender.address, request);
      if (compute_poller_load() > 0.75 * poller_load_max) {
        response.set_delay_ms(
            std::max<std::uint32_t>(response.delay_ms(), service_delay_max / 1ms));
      }
      return response;
    }
    case pb::Request::kSubscribe:
      return feed_.handle_subscribe(
          now, make_key(sender.address, get_group_index(request.subscribe().stream_id())), sender,
          request.subscribe());
    case pb::Request::kClosedStreamId:
      if (const SubscriberKey key =
              make_key(sender.address, get_group_index(request.closed_stream_id()));
          feed_.get_stream(key) == StreamId{request.closed_stream_id()}) {
        feed_.close_stream(key);
      }
      return std::nullopt;
    case pb::Request::kPublication:
      return handle_publication(now, sender, as_byte_view(request.publication()));
    case pb::Request::kPublications:
      return list_publications(now, sender,
                               {request.publications().first(), request.publications().last()});
    case pb::Request::kConfirmedLease:
      membership_.handle_confirmation(now, sender.address, Lease{request.confirmed_lease()});
      return std::nullopt;
    case pb::Request::kLookup:
      return handle_lookup(UserId{request.lookup()});
    default:
      break;
  }
  // The rest is for members of the group: the detached bit is unsigned.
  if (!membership_.accept_member_message(now, sender.address, request)) {
    return make_refusal();
  }
  if (request.has_indirect_ping()) {
    membership_.handle_indirect_ping(now, sender.address,
                                     get_address(Lease{request.indirect_ping()}));
    return std::nullopt;
  }
  if (request.has_comparison()) {
    return anti_entropy_.handle_comparison(request.comparison());
  }
  if (request.has_repair()) {
    return anti_entropy_.handle_repair(now, request.repair(),
                                       request.delay_ms() * 1ms >= loading_delay);
  }
  if (request.has_first_revoked_user()) {
    return revocations_.list_notices(UserId{request.first_revoked_user()});
  }
  if (request.has_missed_broadcast()) {
    return broadcast_repair_.handle_request(now, request.missed_broadcast());
  }
  if (request.has_delegation()) {
    store_.apply_batch(now, sender, as_byte_view(request.delegation()), {});
    if (is_backlogged() || request.delegation().size() > batch_size_max) {
      return make_refusal();
    }
    queued_batches_.push_back(request.delegation());
    return pb::Response{};
  }
  store_.apply_batch(now, sender, as_byte_view(request.broadcast()), {});
  if (request.has_broadcast()) {
    broadcast_repair_.record_received(now, sender.address, request.broadcast_count(),
                                      !request.broadcast().empty());
  }
  return std::nullopt;
}

bool MemberService::is_absence_known(UserId user) const {
  return anti_entropy_.get_staleness(user) <= service_delay_max && is_settled(get_position(user));
}

bool MemberService::is_settled(Position position) const {
  return !anti_entropy_.is_cold_start() && store_.get_range().contains(position) &&
         std::ranges::all_of(recent_ranges_,
                             [position](Range range) { return range.contains(position); });
}

std::size_t MemberService::count_hosted_groups() const {
  const Range range = store_.get_range();
  return membership_.get_group(range.last).index - membership_.get_group(range.first).index + 1;
}

// Each stream costs Checks, which are sent before anything else. A poller may be a few splits
// ahead, or know of empty groups earlier.
std::size_t MemberService::get_account_streams_max() const {
  return 16 + 2 * count_hosted_groups();
}

// Eight accounts, and twice an even share of the pollers in case the whole pool has one address.
std::size_t MemberService::get_ip_streams_max() const {
  return 8 * get_account_streams_max() + (2 * count_hosted_groups() << membership_.get_depth()) *
                                             membership_.get_own_group_size() /
                                             membership_.count_own_holders();
}

double MemberService::compute_poller_load() const {
  const std::size_t even_share =
      count_hosted_groups() * membership_.get_member_count() / membership_.count_own_holders();
  return static_cast<double>(feed_.get_stream_count()) / static_cast<double>(even_share + 1);
}

Duration MemberService::complete_check(TimePoint now, SubscriberKey key, pb::Check& check) {
  membership_.write_summary(now, check);
  const Position position =
      Group{membership_.get_depth(), get_group_index(check.stream_id())}.get_first();
  check.set_is_foreign_group(!store_.get_range().contains(position));
  check.set_is_incomplete(check.is_incomplete() || !is_settled(position) ||
                          anti_entropy_.get_staleness() > service_delay_max);
  raise_age(check, is_settled(position) ? anti_entropy_.get_staleness() : Duration::max());
  if (const double load = compute_poller_load();
      load > poller_load_max && context_.random.draw_bernoulli(1 - poller_load_max / load)) {
    check.set_delay_ms(std::max<std::uint32_t>(check.delay_ms(), service_delay_max / 1ms + 1));
  }
  const auto digest = publication_digests_.find(key);
  check.set_lacks_publication_digest(digest == publication_digests_.end());
  check.set_publication_digest(digest != publication_digests_.end() ? digest->second : 0);
  return get_check_interval(membership_.get_depth());
}

std::optional<pb::Response> MemberService::handle_publication(TimePoint now, const Sender& sender,
                                                              ByteView batch) {
  const auto updates = parse_updates(batch);
  if (!updates) {
    ++context_.drops.malformed;
    return std::nullopt;
  }
  pb::Response response;
  response.set_delay_ms(static_cast<std::uint32_t>(get_broadcast_delay() / 1ms));
  VersionListWriter newer_versions(*response.mutable_versions());
  for (const Update& update : *updates) {
    const Version& version = update.record.version;
    if (version.is_live() &&
        revocations_.refuse_publication(now, {update.user, version.epoch}, sender.address)) {
      continue;
    }
    const RecordEntry* entry = store_.find_verified_entry(update.user);
    const SharedRecord held = entry != nullptr ? entry->record : SharedRecord();
    const Version held_version = get_version(held.get());
    const bool is_stored =
        update.kind == UpdateKind::complete && version.is_live()
            ? store_.store_record(now, sender, update, /*may_defer_verification=*/false)
            : held && version.is_detached() && may_detach(now, sender.address, *held) &&
                  store_.detach_record(update.user, version);
    if (is_stored) {
      queue_broadcast(now, update, held.get());
    }
    if (!held || !version.is_live()) {
      continue;
    }
    // Only a supernode that the user has chosen as its server learns of a later, invisible record.
    if (!is_stored && held->is_invisible() &&
        (update.kind != UpdateKind::complete ||
         get_address(update.record.body.leases.front()) != sender.address ||
         !store_.try_verify_update(now, sender, update))) {
      continue;
    }
    if (held_version > version) {
      newer_versions.try_append_version(update.user, held_version);
    }
    if (held_version.epoch > version.epoch) {
      send_newer_ticket(now, sender.address, held->ticket);
    } else if (is_stored && held_version.epoch < version.epoch && held_version.is_live()) {
      for (const Lease lease : held->body.leases) {
        send_newer_ticket(now, get_address(lease), update.record.ticket);
      }
    }
  }
  return response;
}

Duration MemberService::get_broadcast_delay() const {
  const Duration delay = messenger_.get_budget().get_delay();
  return delay > service_delay_max && membership_.count_own_holders() > 1 ? delay : Duration{};
}

void MemberService::handle_session_answer(TimePoint now, const std::string& signed_notice) {
  const auto session = revocations_.handle_queried_notice(now, signed_notice);
  auditor_.handle_answer(session ? session->user : UserId{});
  // The replaced session has had no notice, and need not wait for the sweep's.
  if (const RecordEntry* entry = session ? get_records().find_entry(session->user) : nullptr;
      entry != nullptr && entry->record->version.is_live()) {
    revocations_.refuse_publication(now, {session->user, entry->record->version.epoch},
                                    get_address(entry->record->body.leases.front()));
  }
}

void MemberService::queue_broadcast(TimePoint now, const Update& update, const Record* replaced) {
  const Version previous = get_version(replaced);
  broadcasts_.mark_changed(update.user, previous);
  // The record of a later process of a live session needs no query.
  if (const Version& version = update.record.version;
      version.is_live() &&
      (!previous.is_live() || get_login_epoch(previous.epoch) != get_login_epoch(version.epoch))) {
    auditor_.add_user(update.user);
  }
  if (membership_.is_joining(now)) {
    early_broadcasts_.try_emplace(update.user, membership_.get_own_group_size());
  }
  // Without this, the sender would find a difference until the next sweep.
  if (replaced != nullptr) {
    toggle_publication_digest(*replaced);
  }
  toggle_publication_digest(update.record);
}

void MemberService::toggle_publication_digest(const Record& record) {
  const UserId user = record.get_user();
  const auto digest = publication_digests_.find(make_key(
      get_address(record.body.leases.front()), membership_.get_group(get_position(user)).index));
  if (digest != publication_digests_.end()) {
    digest->second ^= compute_digest(user, record.version, Granularity::leases);
  }
}

bool MemberService::may_detach(TimePoint now, const Address& sender, const Record& record) const {
  const auto& leases = record.body.leases;
  return get_address(leases.front()) == sender ||
         (membership_.has_ended(now, leases.front()) &&
          std::ranges::count(leases, sender, get_address) > 0);
}

void MemberService::send_newer_ticket(TimePoint now, const Address& supernode,
                                      const crypto::Ticket& ticket) {
  if (membership_.is_member(supernode)) {
    wire::Writer encoded_ticket;
    crypto::write_ticket(encoded_ticket, ticket);
    pb::Request request;
    request.set_newer_ticket(encoded_ticket.get_view().data(), encoded_ticket.size());
    messenger_.send_to_supernode(now, supernode, std::move(request), Messenger::ignore_response);
  }
}

pb::Response MemberService::list_publications(TimePoint now, const Sender& sender, Range range) {
  if (!sender.try_charge(now, scan_limiter_, scan_rate,
                         static_cast<double>(get_records().size()))) {
    return make_refusal();
  }
  pb::Response response;
  VersionListWriter versions(*response.mutable_versions());
  response.set_last(get_records().visit_entries(range, [&](const RecordEntry& entry) {
    const Lease server = entry.record->body.leases.front();
    return server != make_lease(sender.address, get_incarnation(server)) ||
           !entry.get_state().is_live() ||
           versions.try_append_version(entry.record->get_user(), entry.record->version);
  }));
  return response;
}

pb::Response MemberService::handle_lookup(UserId user) {
  pb::Response response;
  response.set_is_incomplete(!is_absence_known(user));
  const RecordEntry* held = store_.find_verified_entry(user);
  if (const RecordEntry* entry = store_.find_visible_entry(user)) {
    response.set_epoch(to_underlying(entry->record->version.epoch));
  }
  if (held != nullptr && !held->record->is_invisible()) {
    for (const Address& address : list_attachments(*held->record)) {
      response.add_supernodes(address.to_integer());
    }
  }
  return response;
}

overlay::AddressList MemberService::find_invisible_attachments(UserId user) {
  const RecordEntry* entry = get_records().find_entry(user);
  entry = entry != nullptr && entry->record->is_invisible() ? store_.find_verified_entry(user)
                                                            : nullptr;
  return entry != nullptr ? list_attachments(*entry->record) : overlay::AddressList();
}

overlay::AddressList MemberService::find_former_attachments(UserId user) const {
  overlay::AddressList attachments;
  for (const Lease lease : store_.find_former_leases(user)) {
    if (lease != Lease{} && membership_.is_member(get_address(lease))) {
      attachments.push_back(get_address(lease));
    }
  }
  return attachments;
}

bool MemberService::send_broadcast(TimePoint now) {
  if (broadcast_repair_.send_request(now)) {
    return true;
  }
  if (!recipients_.empty()) {
    broadcast_.set_delay_ms(membership_.get_own_delay_ms());
    messenger_.send_to_supernode(now, get_address(recipients_.back()), broadcast_);
    recipients_.pop_back();
    return true;
  }
  if (!queued_batches_.empty()) {
    broadcast_.set_broadcast(std::move(queued_batches_.front()));
    queued_batches_.pop_front();
    broadcast_.set_broadcast_count(
        broadcast_repair_.record_sent(now, as_byte_view(broadcast_.broadcast())));
    heartbeat_time_ = now + ping_interval - 3 * maintenance_interval;
    recipients_ = membership_.list_holders(no_deadline, membership_.get_own_group());
    std::erase(recipients_, membership_.get_own_lease());
    return true;
  }
  if (!broadcasts_.can_send() || open_delegation_count_ >= open_delegations_max) {
    return false;
  }
  if (const Bytes batch = broadcasts_.take_batch(BroadcastSource(*this)); !batch.empty()) {
    broadcasts_.acknowledge_batch();
    queue_or_delegate_batch(now, std::string(as_string_view(batch)));
  }
  return true;
}

bool MemberService::is_backlogged() const {
  const UplinkBudget& budget = messenger_.get_budget();
  return budget.get_delay() > queue_deadline ||
         static_cast<double>(estimate_backlog()) >
             budget.get_rate_max() * to_seconds(queue_deadline);
}

void MemberService::queue_or_delegate_batch(TimePoint now, std::string batch) {
  const Lease delegate = is_backlogged() ? membership_.select_delegate(now) : Lease{};
  if (delegate == Lease{}) {
    queued_batches_.push_back(std::move(batch));
    return;
  }
  pb::Request request;
  request.set_delay_ms(membership_.get_own_delay_ms());
  request.set_delegation(batch);
  ++open_delegation_count_;
  messenger_.send_to_supernode(
      now, get_address(delegate), std::move(request),
      [this, delegate, batch = std::move(batch)](TimePoint, const pb::Response* response) {
        --open_delegation_count_;
        if (response == nullptr || response->is_refused()) {
          membership_.mark_backlogged(delegate);
          requeue_users(as_byte_view(batch));
        }
      });
}

// Queued batches would neither coalesce nor find another delegate, and fresh changes would wait.
void MemberService::requeue_users(ByteView batch) {
  for (const Update& update : parse_updates(batch).value_or(std::vector<Update>())) {
    if (get_records().find_entry(update.user) != nullptr) {
      broadcasts_.erase_user(update.user);
      broadcasts_.mark_changed(update.user, awaited_version);
    }
  }
}

std::size_t MemberService::estimate_backlog() const {
  const std::size_t queued_size =
      broadcasts_.get_pending_count() * update_size_mean + queued_batches_.size() * batch_size_max;
  return feed_.estimate_backlog() + recipients_.size() * broadcast_.broadcast().size() +
         queued_size * (membership_.count_own_holders() - 1);
}

void MemberService::run_maintenance(TimePoint now, bool is_sweep_due) {
  if (is_sweep_due || store_.get_range() != membership_.get_hosted_range()) {
    // A poller sends a request before its link would expire.
    feed_.close_idle_streams(now - index_link_idle_timeout - messenger_.get_request_timeout());
    feed_.erase_closed_subscriptions(now, {});
    publication_digests_ = {};
    publication_digests_.reserve(feed_.get_stream_count());
    for (const SubscriberKey key : feed_.list_subscribers()) {
      publication_digests_[key] = 0;
    }
    std::vector<std::pair<UserId, Version>> revoked_records;
    store_.sweep_records(now, is_sweep_due, [&](const Record& record) {
      if (revocations_.check_record(now, record)) {
        revoked_records.emplace_back(record.get_user(), record.version);
      } else {
        toggle_publication_digest(record);
      }
    });
    for (const auto& [user, version] : revoked_records) {
      store_.detach_record(user, version);
      broadcasts_.mark_changed(user, version);
    }
  }
  if (is_sweep_due) {
    std::shift_right(recent_ranges_.begin(), recent_ranges_.end(), 1);
    recent_ranges_.front() = store_.get_range();
  }
  // Comparisons would take several rounds to spread a record that few members hold.
  absl::erase_if(early_broadcasts_, [&](auto& broadcast) {
    if (membership_.get_own_group_size() >= 2 * broadcast.second) {
      broadcasts_.mark_changed(broadcast.first, {});
      broadcast.second = membership_.get_own_group_size();
    }
    return !membership_.is_joining(now);
  });
  // An empty broadcast costs half as much as the pings that silence would cause.
  if (now >= heartbeat_time_ && queued_batches_.empty() && !is_backlogged()) {
    queued_batches_.emplace_back();
  }
  broadcast_repair_.run_maintenance(now);
  anti_entropy_.run_maintenance(now);
  revocations_.run_maintenance(now);
}

}  // namespace cedarline::presence
