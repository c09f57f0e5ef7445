// The session's life cycle, and the steps that bring the attachments to their target.
#include "peer/attachment/attachments.hpp"

#include "base/backoff.hpp"
#include "link/link_table.hpp"
#include "protocol/attachment/protocol.hpp"

namespace cedarline::peer {
namespace {

/// How long the first admission waits for a second, to compare their loads.
constexpr Duration upgrade_delay = 150ms;
/// Attempts that are not paced: the first set, and one replacement for each member.
constexpr int immediate_attempts_max = 2 * attachments_max;
constexpr Duration search_delay_min = 250ms;
/// It doubles with each pass over the cached candidates.
constexpr Backoff candidate_backoff{300ms, 16s};
constexpr Duration fixed_search_delay = 1s;
/// The limits of the back-off for a client that cannot be called, one with only standbys, and one
/// that lacks only a standby.
constexpr Duration detached_search_delay_max = 4s;
constexpr Duration no_primary_search_delay_max = 8s;
constexpr Duration search_delay_max = 32s;
/// A standby normally replaces a lost primary within a round trip, so a longer wait means that the
/// pool is short. The broadcast repeats once the supernodes that it promoted have had time to fill.
constexpr Duration shortage_delay = 2s;
constexpr Duration shortage_interval = 4s;
/// The same after the last attachment has asked the client to leave: a handshake and an attach
/// request. It leaves most of a handover for the promotions.
constexpr Duration drain_shortage_delay = 500ms;
/// After this many unanswered attempts in a row, the client's own network is the likely cause. Its
/// attempts then load nobody, and the back-off stops early.
constexpr std::uint8_t disconnected_attempt_count = 12;
constexpr Duration disconnected_search_delay_max = 2s;
/// A handshake and the attach request with one retransmission, or three keepalives.
constexpr int overdue_timeout_count = 3;
/// Bounds how long a client that has lost every supernode is unaware of it.
constexpr Duration ping_interval = 1500ms;
/// The same for a cold standby, whose clients wait for it.
constexpr Duration fast_ping_interval = 200ms;
/// Probes load the other supernodes, which may make their answers overdue in turn.
constexpr Rate probe_rate{.units_per_second = 0.25, .burst_units = 3};
/// For this long, a supernode that the client has left is used only if it has no other.
constexpr Duration leaving_retry_delay = 30s;
constexpr Duration dropping_retry_delay = 30min;
/// Paces a client that alternates between supernodes that all forward nothing.
constexpr Duration dropping_retry_delay_min = 3s;

}  // namespace

Attachments::Attachments(overlay::Context& context, overlay::DirectoryService& directory)
    : context_(context),
      directory_(directory),
      port_(context.links, link::Channel::attachment_client, *this),
      cache_(context.state_store),
      forwarding_check_(context, port_, entries_),
      directory_fallback_(context, directory, entries_,
                          [this](TimePoint now, std::span<const Address> supernodes) {
                            cache_.add_supernodes(now, supernodes);
                            if (!supernodes.empty()) {
                              search_attempt_count_ = 0;
                              is_candidate_next_ = false;
                              next_search_time_ = now;
                            }
                            update_attachments(now);
                          }) {}

void Attachments::handle_change(TimePoint now, overlay::Change change) {
  using enum overlay::Change;
  if (change == signed_in) {
    start_session(now);
  } else if (change == session_resumed && is_active_) {
    const std::vector<Address>& supernodes = directory_.get_session()->supernodes;
    cache_.add_supernodes(now, supernodes);
    directory_fallback_.start_session(now, supernodes);
    next_search_time_ = now;
    update_attachments(now);
  } else if (change == session_ending || change == signed_out || change == superseded) {
    // A supernode that has had no notice of the takeover would keep the presence until its timeout.
    end_session(now, change != signed_out);
  } else if (change == route_changed && is_active_) {
    if (entries_.count_entries(&Attachment::is_healthy) == 0) {
      handle_reconnection(now);
    }
    probe_attachments(now);
    update_attachments(now);
  }
}

void Attachments::set_invisible(TimePoint now, bool is_invisible) {
  if (std::exchange(is_invisible_, is_invisible) == is_invisible || !is_active_) {
    return;
  }
  for (Attachment& entry : entries_) {
    if (entry.is_confirmed() || entry.request_number != 0) {
      send_attach(now, entry);
    }
  }
  update_attachments(now);
}

void Attachments::set_fast_detection(TimePoint now, bool is_enabled) {
  if (std::exchange(has_fast_detection_, is_enabled) != is_enabled && is_active_) {
    deadline_ = now;
  }
}

// The candidate is trusted with nothing, so the client only checks its own attachments at once.
void Attachments::handle_activation(TimePoint now, const Address& supernode) {
  cold_standby_.clear_registration(now);
  cache_.erase_candidate(supernode);
  cache_.erase_deferral(supernode);  // It may have refused the client a moment ago.
  cache_.add_supernodes(now, {&supernode, 1});
  is_candidate_next_ = false;
  search_attempt_count_ = 0;
  next_search_time_ = now;
  probe_attachments(now);
  update_attachments(now);
  context_.broadcast.handle_change(now, overlay::Change::attachments_changed);
}

void Attachments::start_session(TimePoint now) {
  const overlay::AddressList previous = published_;
  end_session(now, false);
  const overlay::SessionInfo* session = directory_.get_session();
  if (session == nullptr) {
    return;
  }
  is_active_ = true;
  search_attempt_count_ = 0;
  attached_time_ = next_search_time_ = next_referral_time_ = waiting_report_time_ = now;
  keepalives_.start_session(now, context_.random);
  if (context_.config.policy.ticket_reattach) {
    cache_.cancel_short_deferrals(now);  // A refusal may have concerned only the previous session.
  }
  cache_.add_supernodes(now, previous);
  cache_.add_supernodes(now, session->supernodes);
  directory_fallback_.start_session(now, session->supernodes);
  // If the link comes up late, the client returns to these, and its hint needs no update.
  if (session->confirmation == overlay::Confirmation::none) {
    entries_.location_hint = cache_.get_first_supernodes();
    entries_.is_hint_proposed = true;
  }
  update_attachments(now);
}

void Attachments::end_session(TimePoint now, bool is_signing_out) {
  for (const Address& address : entries_.get_addresses()) {
    if (is_signing_out) {
      send_detach(now, address, true);
    }
    entries_.erase_entry(address);
  }
  cold_standby_.clear_registration(now);
  silent_attachments_.clear();
  is_active_ = false;
  deadline_ = no_deadline;
  publish_attachments(now);
  publish_notice_route(now);
  shortage_time_ = no_deadline;
}

std::vector<Address> Attachments::sample_supernodes(std::size_t count) {
  return cache_.sample_supernodes(context_.random, count);
}

std::vector<Address> Attachments::sample_tunnels(std::size_t count) {
  if (entries_.count_entries(&Attachment::is_directory_silent) == 0) {
    return sample_supernodes(count);
  }
  std::vector<Address> sample = sample_supernodes(SIZE_MAX);
  if (entries_.count_entries([](const Attachment& entry) {
        return entry.is_confirmed() && !entry.is_overdue && !entry.is_directory_silent;
      }) > 0) {
    std::erase_if(sample, [this](const Address& address) {
      const Attachment* entry = entries_.find_entry(address);
      return entry != nullptr && entry->is_directory_silent;
    });
  } else {
    // Every entry gets the same probability: a deferred one may have ignored only a retired ticket,
    // and is_directory_silent may be outdated.
    std::shuffle(sample.begin(), sample.end(), context_.random);
  }
  sample.resize(std::min(count, sample.size()));
  return sample;
}

void Attachments::report_unresponsive(TimePoint now, const Address& supernode) {
  Attachment* entry = entries_.find_entry(supernode);
  if (entry == nullptr) {
    cache_.defer_supernode(supernode, now + attachment::request_timeout);
  } else if (entry->request_number == 0) {
    deadline_ = entry->keepalive_time = now;
  }
}

// The new link would answer pings, although the supernode has forgotten the attachment too.
void Attachments::handle_unknown_link(TimePoint now, const Address& address) {
  if (entries_.find_entry(address) != nullptr) {
    report_unresponsive(now, address);
  }
}

void Attachments::report_missing_relay(TimePoint now) {
  if (is_active_) {
    directory_fallback_.expedite_fetch(now);
    deadline_ = std::min(deadline_, directory_fallback_.poll_timeout());
  }
}

void Attachments::report_own_service(TimePoint now, const Address& address) {
  if (is_active_ && entries_.count_entries(&Attachment::is_healthy) == 0) {
    cache_.erase_deferral(address);  // It has refused itself while it did not serve.
    cache_.add_supernodes(now, {&address, 1});
    deadline_ = next_search_time_ = now;
  }
}

void Attachments::handle_message(TimePoint now, const link::Message& message) {
  const auto body = wire::parse_message<attachment::ClientMessage>(message.payload);
  if (!body) {
    ++context_.drops.malformed;
    return;
  }
  const TimePoint previous_send_time = port_.get_send_time(message.link);
  if (message.request) {
    port_.send_response(now, *message.request, {});
  }
  if (body->has_activation() && cold_standby_.get_address() == message.source.address) {
    handle_activation(now, message.source.address);
    return;
  }
  if (entries_.find_entry(message.source.address) == nullptr) {
    return;
  }
  if (body->has_probe_nonce()) {
    forwarding_check_.handle_probe(now, body->probe_nonce());
  } else if (body->has_mapping_test()) {
    keepalives_.handle_mapping_test(now, message.source.address, previous_send_time);
  } else if (Attachment* target = entries_.find_entry(wire::to_address(body->keepalive_target()));
             target != nullptr && !target->is_suspected) {
    target->is_suspected = true;
    target->keepalive_time = now;
  }
  update_attachments(now);
}

std::size_t Attachments::get_target_count() const {
  return 1 + std::min<std::size_t>(context_.config.policy.standby_count, attachments_max - 1);
}

void Attachments::prefetch_entries(PrefetchBatch& batch) const {
  for (const Attachment& entry : entries_) {
    batch.add_object(&entry);
  }
}

void Attachments::update_attachments(TimePoint now) {
  if (!is_active_) {
    return;
  }
  count_timeouts(now);
  update_silence(now);
  forwarding_check_.handle_timeout(now);
  deadline_ = upgrade_standby(now);
  while (const Attachment* surplus = entries_.select_surplus(now, get_target_count(), published_)) {
    leave_supernode(now, *surplus);
  }
  // The two searches take turns at the SendBudget.
  if (is_candidate_next_) {
    search_candidates(now);
  }
  deadline_ =
      std::min({deadline_, search_supernodes(now), search_candidates(now), ping_attachments(now)});
  for (Attachment& entry : entries_) {
    if (entry.keepalive_time <= now) {
      send_attach(now, entry);
    }
    deadline_ = std::min({deadline_, entry.keepalive_time, entry.overdue_time});
  }
  directory_fallback_.update_requests(now);
  deadline_ =
      std::min({deadline_, forwarding_check_.poll_timeout(), directory_fallback_.poll_timeout(),
                cold_standby_.renew_registration(now, keepalives_.get_standby_time(now, 0))});
  publish_attachments(now);
  update_silence(now);
  publish_shortage(now);
  publish_notice_route(now);
}

// A supernode tells only its primary clients at once that the directory is silent.
void Attachments::publish_notice_route(TimePoint now) {
  using enum overlay::NoticeRoute::State;
  overlay::NoticeRoute route{detached, supernode_count_};
  for (const Address& address : published_) {
    if (const Attachment* entry = entries_.find_entry(address);
        entry != nullptr && !entry->is_overdue) {
      route.state = entry->is_directory_silent ? directory_silent : intact;
      route.primary_client_count = entry->primary_client_count;
      break;
    }
  }
  if (std::exchange(notice_route_, route) != route) {
    context_.broadcast.handle_notice_route_changed(now, route);
  }
}

void Attachments::leave_supernode(TimePoint now, Attachment entry) {
  send_detach(now, entry.address, false);
  remove_entry(now, entry.address,
               entry.is_dropping_traffic ? dropping_retry_delay_min : Duration{});
  if (entry.is_leaving()) {
    cache_.deprioritize_supernode(
        entry.address,
        now + (entry.is_dropping_traffic ? dropping_retry_delay : leaving_retry_delay));
  }
}

void Attachments::update_silence(TimePoint now) {
  const auto is_silent = [](const Attachment& entry) {
    return entry.is_confirmed() && entry.is_overdue;
  };
  if (entries_.count_entries(&Attachment::is_healthy) > 0) {
    attached_time_ = now;
    unanswered_attempt_count_ = 0;
    is_silent_ = false;
    shortage_time_ = has_primary_ ? no_deadline : shortage_time_;
  } else if (entries_.count_entries(is_silent) > 1 && !std::exchange(is_silent_, true)) {
    shortage_time_ = silence_time_ = now;
    silent_attachments_ = published_;
  } else if (shortage_time_ == no_deadline &&
             entries_.count_entries(&Attachment::is_asked_to_leave) > 0) {
    shortage_time_ = now + drain_shortage_delay;
  }
}

void Attachments::publish_shortage(TimePoint now) {
  if (shortage_time_ <= now) {
    shortage_time_ = now + shortage_interval;
    context_.broadcast.handle_change(now, overlay::Change::attachments_silent);
  }
  deadline_ = std::min(deadline_, shortage_time_);
}

// Any datagram of any attachment shows that the client can be called, and postpones the ping.
TimePoint Attachments::ping_attachments(TimePoint now) {
  Attachment* target = nullptr;
  TimePoint receive_time = TimePoint::min();
  for (const Address& address : published_) {
    receive_time = std::max(receive_time, port_.get_receive_time(port_.connect(now, address)));
    if (Attachment* entry = entries_.find_entry(address);
        target == nullptr && entry != nullptr && !entry->is_overdue) {
      target = entry;
    }
  }
  if (target == nullptr || target->request_number != 0 || !context_.config.policy.liveness_pings) {
    return no_deadline;
  }
  const bool awaits_heartbeat =
      !has_fast_detection_ && keepalives_.sends_heartbeats(target->address);
  if (!awaits_heartbeat && ping_time_ <= receive_time) {
    const Duration interval = has_fast_detection_ ? fast_ping_interval : ping_interval;
    if (now < receive_time + interval) {
      return receive_time + interval;
    }
    ping_time_ = now;
    // With the short interval, single losses would use up probe_rate.
    for (const Address& address : published_) {
      if (has_fast_detection_ || address == target->address) {
        port_.send_ping(port_.connect(now, address));
      }
    }
  }
  // A heartbeat is overdue when the answer to a ping would be.
  if (const TimePoint deadline = (awaits_heartbeat ? receive_time + ping_interval : ping_time_) +
                                 get_liveness_timeout(now, *target);
      now < deadline) {
    return deadline;
  }
  if (probe_limiter_.try_consume(now, probe_rate)) {
    probe_attachments(now);
  }
  target->keepalive_time = now;  // No other timer would notice the failure of the last attachment.
  return no_deadline;
}

void Attachments::count_timeouts(TimePoint now) {
  for (Attachment& entry : entries_) {
    if (entry.overdue_time > now) {
      continue;
    }
    if (now - entry.overdue_time > attachment::request_timeout / 2) {
      entry.keepalive_time = now;  // The client was suspended, so the silence proves nothing.
      continue;
    }
    const Duration timeout = get_liveness_timeout(now, entry);
    entry.overdue_time = now + timeout;
    ++entry.timeout_count;
    // The first timeout asks whether the others live. The last reports the suspect to them.
    if (entry.is_confirmed() &&
        (entry.timeout_count == 1 || entry.timeout_count == overdue_timeout_count) &&
        probe_limiter_.try_consume(now, probe_rate)) {
      probe_attachments(now);
    }
    // A failure that took every attachment has taken most of the cache too.
    const bool is_likely_dead =
        is_silent_ && !entry.is_confirmed() &&
        port_.get_receive_time(port_.connect(now, entry.address)) <= now - timeout;
    if (entry.timeout_count >= overdue_timeout_count || is_likely_dead) {
      mark_overdue(now, entry);
    }
  }
  // Losses on different paths are independent, so one on each is as strong evidence as a series.
  if (entries_.are_all_silent()) {
    for (Attachment& entry : entries_) {
      if (entry.is_confirmed() && !entry.is_overdue) {
        mark_overdue(now, entry);
      }
    }
  }
}

void Attachments::mark_overdue(TimePoint now, Attachment& entry) {
  entry.overdue_time = no_deadline;
  entry.is_overdue = true;
  silent_request_count_ += is_disconnected() ? 0 : 1;
  // An attempt at a dead supernode loads nobody, so the first pass over the cache is not paced.
  if (!entry.is_confirmed() && context_.config.policy.jittered_backoff &&
      entries_.count_entries(&Attachment::is_healthy) == 0 &&
      unanswered_attempt_count_ < SupernodeCache::entries_max) {
    ++unanswered_attempt_count_;
    search_attempt_count_ -= search_attempt_count_ > 0 ? 1 : 0;
    next_search_time_ = now;
  }
}

bool Attachments::is_disconnected() const {
  return silent_request_count_ >= disconnected_attempt_count;
}

// The silence said nothing of the supernodes. Callers are still sent to those of the location hint,
// so returning to them needs no request to the directory.
void Attachments::handle_reconnection(TimePoint now) {
  cache_.cancel_short_deferrals(now);
  cache_.add_supernodes(now, entries_.location_hint);
  // Open attempts would take the hinted supernodes' entries, or wait for a late retransmission.
  for (const Address& address : entries_.get_addresses()) {
    if (!entries_.find_entry(address)->is_confirmed()) {
      context_.links.expire_queued_transmissions(now, address, link::Channel::attachment_client);
      entries_.erase_entry(address);
    }
  }
  directory_fallback_.handle_reconnection();
  search_attempt_count_ = 0;
  next_search_time_ = now;
}

// Supernodes often fail together. The probes also report the suspect and fetch current loads.
void Attachments::probe_attachments(TimePoint now) {
  for (Attachment& entry : entries_) {
    if (entry.request_number == 0) {
      entry.keepalive_time = now;
    }
  }
}

TimePoint Attachments::upgrade_standby(TimePoint now) {
  Attachment* standby = entries_.needs_primary() ? entries_.select_upgrade() : nullptr;
  if (standby == nullptr) {
    return no_deadline;
  }
  if (now < standby->attach_time + upgrade_delay &&
      entries_.count_entries(&Attachment::is_healthy) == 1 &&
      entries_.count_entries(&Attachment::is_connecting) > 0) {
    return standby->attach_time + upgrade_delay;
  }
  standby->is_primary_requested = true;
  standby->keepalive_time = now;
  return no_deadline;
}

TimePoint Attachments::search_supernodes(TimePoint now) {
  const auto is_failing_primary = [](const Attachment& entry) {
    return entry.is_primary && entry.is_overdue;
  };
  if (!context_.config.policy.ticket_reattach && entries_.count_entries(is_failing_primary) > 0) {
    return no_deadline;  // Its replacement needs a sign-in.
  }
  cache_.set_fallback_allowed(entries_.count_entries(&Attachment::is_healthy) == 0);
  while (true) {
    // The first set attaches as standbys, so that the primary is chosen among those that answer.
    const bool is_for_primary =
        entries_.needs_primary() && entries_.count_entries(&Attachment::is_connecting) == 0 &&
        (get_target_count() == 1 || entries_.count_entries(&Attachment::is_healthy) > 0);
    if (!is_for_primary && entries_.count_usable_entries() >= get_target_count()) {
      break;
    }
    const AttachmentSet::Addresses held = entries_.get_addresses();
    const TimePoint search_time =
        std::max({next_search_time_, cache_.get_next_retry_time(held), get_budget_time()});
    if (search_time > now) {
      return search_time;
    }
    // After a sign-in the cache starts with the location hint, which the directory has spread.
    const std::optional<Address> first = cache_.select_supernode(now, held, false);
    const bool is_hinted = first &&
                           (published_.empty() || entries_.count_locatable_entries(now) == 0) &&
                           std::ranges::count(entries_.location_hint, *first) > 0;
    // The selection comes first, because a freed entry can evict the only due one from the cache.
    const std::optional<Address> address =
        is_hinted ? first : cache_.select_supernode(now, held, true);
    if (!address || !try_free_entry(now)) {
      break;
    }
    entries_.add_entry(
        {.address = *address, .is_primary_requested = is_for_primary, .keepalive_time = now});
    next_search_time_ = now + draw_search_delay();
    is_candidate_next_ = true;
  }
  return no_deadline;
}

// After a total loss, attempts at dead supernodes would otherwise block those at their
// replacements.
bool Attachments::try_free_entry(TimePoint now) {
  if (!entries_.is_full()) {
    return true;
  }
  const auto attempt = std::ranges::find_if(
      entries_, [](const Attachment& entry) { return !entry.is_confirmed() && entry.is_overdue; });
  if (attempt == entries_.end() || !is_silent_) {
    return false;
  }
  context_.links.expire_queued_transmissions(now, attempt->address,
                                             link::Channel::attachment_client);
  remove_entry(now, attempt->address, attachment::request_timeout);
  return true;
}

// If the whole pool has failed, only candidates answer. They have their own pace, because the first
// to serve are flooded, and the back-off of the search would then delay the next attempts.
TimePoint Attachments::search_candidates(TimePoint now) {
  if (entries_.count_entries(&Attachment::is_healthy) > 0) {
    candidate_attempt_count_ = 0;
    return no_deadline;
  }
  if ((!is_silent_ && unanswered_attempt_count_ < attachments_max) ||
      cache_.get_candidates().empty() || !context_.config.policy.ticket_reattach) {
    return no_deadline;
  }
  if (now >= std::max(candidate_attempt_time_, get_budget_time())) {
    const AttachmentSet::Addresses held = entries_.get_addresses();
    const std::optional<Address> standby = cold_standby_.get_address();
    if (const auto candidate =
            candidate_attempt_count_ == 0 && standby && std::ranges::count(held, *standby) == 0
                ? standby
                : cache_.select_candidate(held)) {
      entries_.add_entry({.address = *candidate, .is_candidate = true, .keepalive_time = now});
      is_candidate_next_ = false;
    }
    // The first may have failed with the pool, or be unaware of the failure.
    candidate_attempt_time_ =
        candidate_attempt_count_ == 0
            ? now
            : now + candidate_backoff.draw_delay(
                        context_.random,
                        candidate_attempt_count_ / int{SupernodeCache::candidates_max}, 0.5);
    candidate_attempt_count_ += candidate_attempt_count_ < UINT8_MAX ? 1 : 0;
  }
  return std::max(candidate_attempt_time_, get_budget_time());
}

// An attempt whose hello the budget withholds would become overdue without having been made.
TimePoint Attachments::get_budget_time() const {
  const std::size_t unsent_count = entries_.count_entries(
      [](const Attachment& entry) { return !entry.is_confirmed() && entry.request_number == 0; });
  return context_.links.get_send_budget().get_available_time(static_cast<int>(unsent_count));
}

Duration Attachments::draw_search_delay() {
  search_attempt_count_ += search_attempt_count_ < UINT8_MAX ? 1 : 0;
  if (search_attempt_count_ < immediate_attempts_max) {
    return {};
  }
  if (!context_.config.policy.jittered_backoff) {
    return fixed_search_delay;
  }
  Backoff backoff{search_delay_min, search_delay_max};
  if (is_disconnected()) {
    backoff.maximum = disconnected_search_delay_max;
  } else if (entries_.count_entries(&Attachment::is_healthy) == 0) {
    backoff.maximum = detached_search_delay_max;
  } else if (!has_primary_) {
    backoff.maximum = no_primary_search_delay_max;
  }
  return backoff.draw_delay(context_.random, search_attempt_count_ - immediate_attempts_max);
}

void Attachments::remove_entry(TimePoint now, Address address, Duration retry_delay) {
  const Attachment* entry = entries_.find_entry(address);
  const bool has_served = entry != nullptr && entry->is_confirmed();
  if (has_served && entry->is_overdue) {
    directory_fallback_.count_failed_attachment();
  }
  entries_.erase_entry(address);
  if (has_served || std::ranges::count(cache_.get_candidates(), address) == 0) {
    cache_.add_supernodes(now, {&address, 1});
  }
  cache_.defer_supernode(address, now + retry_delay);
}

// The next resume proposes the nearest attachment first. This session's proposal, which leads its
// hint, is left out: a supernode that is near to everyone would otherwise gain clients with each
// restart.
std::optional<Address> Attachments::select_resume_supernode(TimePoint now) {
  overlay::AddressList addresses = entries_.get_confirmed_addresses();
  if (!entries_.location_hint.empty()) {
    addresses.erase(std::ranges::remove(addresses, entries_.location_hint.front()).begin(),
                    addresses.end());
  }
  const auto* nearest = std::ranges::min_element(addresses, {}, [&](const Address& address) {
    return port_.get_rtt(port_.connect(now, address));
  });
  return nearest == addresses.end() ? std::nullopt : std::optional(*nearest);
}

void Attachments::publish_attachments(TimePoint now) {
  overlay::AddressList addresses = entries_.get_confirmed_addresses();
  const bool has_primary = entries_.count_entries(&Attachment::is_primary) > 0;
  if (has_primary) {
    cache_.store_if_due(now, [&] { return select_resume_supernode(now); });
  }
  if (has_primary_) {
    waiting_report_time_ = now;
  }
  if (addresses == published_ && has_primary == has_primary_) {
    return;
  }
  if (has_primary_ && !has_primary && shortage_time_ == no_deadline) {
    shortage_time_ = now + shortage_delay;
  }
  published_ = std::move(addresses);
  has_primary_ = has_primary;
  context_.observer.handle_trace(
      overlay::AttachmentsChanged{.supernodes = published_, .has_primary = has_primary});
  context_.broadcast.handle_change(now, overlay::Change::attachments_changed);
}

}  // namespace cedarline::peer
