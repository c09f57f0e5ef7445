// The exchange of attach requests and responses with one supernode.
#include "link/link_table.hpp"
#include "peer/attachment/attachments.hpp"
#include "protocol/attachment/protocol.hpp"

namespace cedarline::peer {
namespace {

/// A supernode's own queues may delay an answer by this much, however near it is.
constexpr Duration liveness_timeout_min = 170ms;
/// A request fails only after this many timeouts.
constexpr int failure_timeout_count = 6;
/// The same if a second source has found the supernode unresponsive. It must exceed the three that
/// make an entry overdue, because handle_result() takes an earlier failure for a suspend.
constexpr int suspected_failure_timeout_count = 4;
constexpr Duration unanswered_retry_delay = 5s;
constexpr Duration retry_after_min = 1s;
/// Keeps the cache younger than the first minutes of a storm.
constexpr Duration referral_interval = 60s;
/// A client that has been detached for longer completes every handshake, so that a peer that does
/// not serve can tell that it is starved.
constexpr Duration preview_duration_max = 10s;

/// Has only what decides a refusal, because it is not encrypted.
Bytes encode_preview(const attachment::AttachRequest& request) {
  attachment::AttachRequest preview;
  preview.set_is_primary(request.is_primary());
  preview.set_is_callable(request.is_callable());
  // An empty preview would be none.
  preview.set_waiting_ms(std::max(request.waiting_ms(), request.is_callable() ? 0U : 1U));
  return wire::serialize_message(preview);
}

}  // namespace

Duration Attachments::get_liveness_timeout(TimePoint now, const Attachment& entry) {
  return std::max(
      port_.get_rtt_estimator(port_.connect(now, entry.address)).get_retransmit_timeout(),
      liveness_timeout_min);
}

void Attachments::send_attach(TimePoint now, Attachment& entry) {
  attachment::ServerMessage message;
  fill_request(now, entry, *message.mutable_attach());
  const link::LinkId link = port_.connect(now, entry.address);
  const Duration liveness_timeout = get_liveness_timeout(now, entry);
  const Duration timeout =
      entry.is_suspected
          ? std::max(attachment::request_timeout / 2,
                     suspected_failure_timeout_count * liveness_timeout)
          : std::max(attachment::request_timeout, failure_timeout_count * liveness_timeout);
  // After a total loss the peer that is asked may serve a moment later, and must hear of the loss.
  const bool has_preview =
      !entry.is_confirmed() && !is_silent_ && now < attached_time_ + preview_duration_max;
  entry.request_number = ++request_count_;
  entry.keepalive_time = no_deadline;
  entry.timeout_count = 0;
  entry.overdue_time = now + liveness_timeout;
  port_.send_request(
      now, link, link::Channel::attachment_server, wire::serialize_message(message), timeout,
      [this, address = entry.address, request_number = entry.request_number](
          TimePoint now, std::optional<ByteView> payload) {
        handle_result(now, address, request_number, payload);
        if (payload && is_disconnected()) {
          handle_reconnection(now);
        }
        silent_request_count_ = payload ? 0 : silent_request_count_;
        update_attachments(now);
      },
      has_preview ? encode_preview(message.attach()) : Bytes());
  if (!entry.is_confirmed()) {
    entry.is_awaiting_cookie = context_.links.is_awaiting_cookie(entry.address);
    entry.attach_time = now;
  }
}

// The supernode is alive, and both ends now do their public-key work. Its response may take as long
// as its cookie did, and an attempt elsewhere would meanwhile only repeat that work.
void Attachments::handle_handshake(TimePoint now) {
  for (Attachment& entry : entries_) {
    if (entry.is_awaiting_cookie && !context_.links.is_awaiting_cookie(entry.address)) {
      entry.is_awaiting_cookie = entry.is_overdue = false;
      entry.timeout_count = 0;
      entry.overdue_time =
          now + std::max(get_liveness_timeout(now, entry), now - entry.attach_time);
      deadline_ = std::min(deadline_, entry.overdue_time);
    }
  }
  abandon_surplus_attempts(now);
}

// The attachments fell silent together, and one was only slow, so the others probably are too.
// Returning to them needs no handshake, and callers still know them.
void Attachments::handle_late_response(TimePoint now, const Address& address) {
  const Attachment* responder = entries_.find_entry(address);
  if (std::ranges::count(silent_attachments_, address) == 0 ||
      (responder != nullptr && responder->is_confirmed())) {
    return;
  }
  silent_request_count_ = 0;  // The client's own network was not the cause.
  const overlay::AddressList previous = std::exchange(silent_attachments_, {});
  for (const Address& supernode : previous) {
    const Attachment* entry = entries_.find_entry(supernode);
    if (entry != nullptr && !entry->is_confirmed() && entry->is_overdue) {
      entries_.erase_entry(supernode);
    } else if (entry != nullptr) {
      continue;
    }
    if (entries_.count_entries(&Attachment::is_responding) < get_target_count() &&
        try_free_entry(now)) {
      entries_.add_entry(
          {.address = supernode,
           .is_primary_requested = supernode == previous.front() && entries_.needs_primary(),
           .keepalive_time = now});
    }
  }
  abandon_surplus_attempts(now);
  update_attachments(now);
}

// A pool that was paused answers all attempts at once.
void Attachments::abandon_surplus_attempts(TimePoint now) {
  if (entries_.needs_primary() && entries_.count_entries(&Attachment::is_healthy) > 0) {
    return;
  }
  if (entries_.count_entries(&Attachment::is_responding) < get_target_count()) {
    return;
  }
  for (Attachment& entry : entries_) {
    // An attachment of the location hint spares the directory an update.
    const bool is_needed =
        !is_silent_ && std::ranges::count(entries_.location_hint, entry.address) > 0;
    if (entry.is_overdue && !is_needed && std::exchange(entry.is_awaiting_cookie, false)) {
      context_.links.expire_queued_transmissions(now, entry.address,
                                                 link::Channel::attachment_client);
    }
  }
}

void Attachments::fill_request(TimePoint now, const Attachment& entry,
                               attachment::AttachRequest& request) {
  request.set_is_primary(entry.is_primary_requested);
  request.set_is_invisible(is_invisible_);
  request.set_needs_heartbeats(entry.is_primary_requested && keepalives_.is_mapping_verified() &&
                               !has_fast_detection_ && context_.config.policy.liveness_pings);
  request.set_is_callable(!entry.is_confirmed() &&
                          entries_.count_entries(&Attachment::is_healthy) > 0);
  if (entry.is_healthy() && !entry.is_primary_requested) {
    request.set_mapping_test_delay_ms(
        keepalives_.start_mapping_test(now, entry.address, get_next_keepalive_time(now, entry),
                                       get_liveness_timeout(now, entry)) /
        1ms);
  }
  for (const Attachment& other : entries_) {
    if (&other != &entry && other.is_confirmed()) {
      request.add_other_attachments(other.address.to_integer());
      if (other.is_overdue) {
        request.set_suspect(other.address.to_integer());
      }
    }
  }
  // Referrals nearly double a response, and the first replacements of a mass failure are many.
  const bool is_searching = !has_primary_ || !cache_.is_full() ||
                            entries_.count_entries(&Attachment::is_healthy) < get_target_count();
  if (!entries_.are_all_silent() && (now >= next_referral_time_ || is_searching)) {
    request.set_needs_referrals(true);
    next_referral_time_ = now + referral_interval;
  }
  if (entry.is_healthy() && has_primary_ &&
      (cold_standby_.try_request_offer(now) || now >= next_candidate_time_)) {
    request.set_needs_candidates(true);
    next_candidate_time_ = now + (cache_.get_candidates().size() < SupernodeCache::candidates_max
                                      ? 2 * attachment::primary_keepalive_interval
                                      : referral_interval);
  }
  if (is_silent_ && !entry.is_confirmed()) {
    request.set_total_loss_age_ms(
        std::clamp<Duration>(now - silence_time_, 1ms, attachment::retry_after_max) / 1ms);
  }
  if (!has_primary_) {
    const Duration waiting_time = now - std::exchange(waiting_report_time_, now);
    request.set_waiting_ms(std::min(waiting_time, attachment::waiting_time_max) / 1ms);
  }
}

void Attachments::send_detach(TimePoint now, const Address& address, bool is_signing_out) {
  attachment::ServerMessage message;
  message.mutable_detach()->set_is_signing_out(is_signing_out);
  port_.send_request(now, port_.connect(now, address), link::Channel::attachment_server,
                     wire::serialize_message(message), attachment::notice_timeout, {});
}

void Attachments::handle_result(TimePoint now, const Address& address, std::uint32_t request_number,
                                std::optional<ByteView> payload) {
  const auto response =
      payload ? wire::parse_message<attachment::AttachResponse>(*payload) : std::nullopt;
  context_.drops.malformed += payload && !response ? 1 : 0;
  Attachment* entry = entries_.find_entry(address);
  if (entry == nullptr && is_active_ && response && response->attachment_id() != 0) {
    send_detach(now, address, false);  // A retransmission has overtaken the detach.
  }
  if (entry == nullptr || entry->request_number != request_number) {
    return;
  }
  entry->request_number = 0;
  entry->is_awaiting_cookie = false;
  entry->timeout_count = 0;
  entry->overdue_time = no_deadline;
  if (!payload && !entry->is_overdue) {
    entry->keepalive_time = now;  // Both timers fired together: the client was suspended.
    return;
  }
  if (entry->holds_notices && response && entry->id == response->attachment_id()) {
    entries_.add_notice_holders(now);
  } else if (std::exchange(entry->holds_notices, false) && payload) {
    probe_attachments(now);  // The other holders may have lost their state too.
  }
  if (!response) {
    handle_loss(now, *entry, payload ? unanswered_retry_delay : Duration{});
    cache_.deprioritize_supernode(address, now + unanswered_retry_delay);
    return;
  }
  if (response->network_serial() > context_.config.network.serial) {
    context_.broadcast.handle_network_serial(now, response->network_serial(), address);
  }
  if (response->history_version() > context_.config.network.history.get_version()) {
    context_.broadcast.handle_history_version(now, address);
  }
  if (response->epoch_floor() != 0) {
    context_.broadcast.handle_epoch_floor_claimed(
        now, response->epoch_floor(),
        {response->previous_floor(), response->first_lost_position()});
  }
  add_referrals(now, *response);
  directory_fallback_.handle_overlay_response(now, address);
  if (response->attachment_id() == 0) {
    // These referrals have served since the loss, unlike the rest of the cache.
    if (is_silent_ && response->referrals_size() > 0 &&
        std::ranges::count(cache_.get_candidates(), address) > 0) {
      next_search_time_ = now;
      is_candidate_next_ = false;
    }
    handle_loss(now, *entry,
                std::clamp<Duration>(response->retry_after_ms() * 1ms, retry_after_min,
                                     attachment::retry_after_max));
    return;
  }
  if (entry->is_confirmed() && entry->id != response->attachment_id()) {
    // The supernode lost the client's state. A removal makes the other components restore it.
    entry->id = 0;
    entry->is_primary = false;
    publish_attachments(now);
    entry = entries_.find_entry(address);
  }
  if (entry == nullptr) {
    return;
  }
  const bool is_first_replacement =
      !entry->is_confirmed() && entries_.count_entries(&Attachment::is_healthy) == 0;
  handle_admission(now, *entry, *response);
  if (is_first_replacement) {
    remove_overdue_attachments(now);
  }
}

// The client's own network works, and callers are sent to these until they are given up.
void Attachments::remove_overdue_attachments(TimePoint now) {
  for (const Address& address : entries_.get_addresses()) {
    if (const Attachment* entry = entries_.find_entry(address);
        entry->is_confirmed() && entry->is_overdue) {
      send_detach(now, address, false);
      remove_entry(now, address, unanswered_retry_delay);
      search_attempt_count_ = 0;
      next_search_time_ = now;
    }
  }
}

void Attachments::handle_admission(TimePoint now, Attachment& entry,
                                   const attachment::AttachResponse& response) {
  const bool is_new = !entry.is_confirmed();
  const bool is_primary = entry.is_primary_requested && response.is_primary();
  const bool is_new_primary = is_primary && !entry.is_primary;
  // A refused upgrade is not repeated at once, whatever else the response claims.
  entry.has_primary_slot = response.has_primary_slot() && is_primary == entry.is_primary_requested;
  entry.id = response.attachment_id();
  entry.is_primary = entry.is_primary_requested = is_primary;
  entry.is_overdue = entry.is_suspected = entry.is_candidate = false;
  if (response.should_leave() && !entry.is_asked_to_leave) {
    directory_fallback_.count_failed_attachment();
  }
  entry.is_asked_to_leave =
      response.should_leave() || (response.is_surplus_standby() && entries_.can_spare(entry));
  entry.is_directory_silent = response.is_directory_silent();
  entry.primary_client_count =
      std::min(response.primary_client_count(), attachment::typical_primary_client_count);
  if (response.supernode_count() != 0) {
    supernode_count_ = response.supernode_count();
    directory_fallback_.record_supernode_count(supernode_count_);
  }
  entry.load_permille = std::min<std::uint32_t>(response.load_permille(), UINT16_MAX);
  if (!is_new) {
    keepalives_.handle_response(now, entry.address);
  }
  keepalives_.update_heartbeat_source(entry.address, is_primary && response.sends_heartbeats());
  if (response.has_address_changed()) {
    keepalives_.handle_address_change();
    probe_attachments(now);  // The others still send invites to the old address.
  }
  entry.keepalive_time = get_next_keepalive_time(now, entry);
  if (is_new) {
    entry.attach_time = now;
    cache_.erase_deferral(entry.address);
  }
  if (is_new || is_new_primary) {
    forwarding_check_.schedule_check(now, entry);
  }
  if (!entry.is_leaving() && (is_new_primary || published_.empty())) {
    search_attempt_count_ = 0;
    next_search_time_ = now;
  }
  for (Attachment& other : entries_) {
    if (is_new_primary && &other != &entry && other.is_primary_requested) {
      other.is_primary = other.is_primary_requested = false;
      other.keepalive_time = now;
    }
  }
  const Address target = wire::to_address(response.rebalance_target());
  if (is_primary && !is_new_primary && target != Address{} && !entries_.is_full()) {
    cache_.add_supernodes(now, {&target, 1});
    if (cache_.select_supernode(now, entries_.get_addresses(), false) == target) {
      entries_.add_entry({.address = target, .is_primary_requested = true, .keepalive_time = now});
    }
  }
}

void Attachments::handle_loss(TimePoint now, const Attachment& entry, Duration retry_delay) {
  const bool was_primary = entry.is_primary;
  if (entry.is_confirmed()) {
    search_attempt_count_ = 0;
    next_search_time_ = now;
  }
  remove_entry(now, entry.address, retry_delay);
  if (was_primary && !context_.config.policy.ticket_reattach) {
    end_session(now, false);
    directory_.restart_session(now);
  }
}

void Attachments::add_referrals(TimePoint now, const attachment::AttachResponse& response) {
  absl::InlinedVector<Address, attachment::referrals_max> referrals;
  for (int index = 0; index < std::min(response.referrals_size(), attachment::referrals_max);
       ++index) {
    referrals.push_back(wire::to_address(response.referrals(index)));
  }
  cache_.add_supernodes(now, referrals);
  for (const Address& address : referrals) {
    cache_.erase_candidate(address);
  }
  if (response.has_cold_standby() && response.candidates_size() > 0) {
    cold_standby_.handle_offer(now, wire::to_address(response.candidates(0)));
  }
  for (int index = std::min(response.candidates_size(), attachment::candidates_max); index-- > 0;) {
    cache_.add_candidate(wire::to_address(response.candidates(index)));
  }
}

TimePoint Attachments::get_next_keepalive_time(TimePoint now, const Attachment& entry) const {
  const std::size_t standby_index = entries_.count_entries([&](const Attachment& other) {
    return other.is_confirmed() && !other.is_primary && other.address < entry.address;
  });
  return entry.is_primary ? keepalives_.get_primary_time(now)
                          : keepalives_.get_standby_time(now, static_cast<int>(standby_index));
}

}  // namespace cedarline::peer
