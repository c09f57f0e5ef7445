#include "peer/takeover/notice_relay.hpp"

#include "protocol/attachment/protocol.hpp"

namespace cedarline::peer {
namespace {

/// Each notice costs one signature verification: about 3% of a core.
constexpr Rate notice_rate{.units_per_second = 500, .burst_units = 500};
/// Leaves a part of the index's limit for one client to this peer's own calls.
constexpr Rate lookup_rate{.units_per_second = 15, .burst_units = 30};
/// For the resumes of a storm, which nearly all replace dead processes.
constexpr Rate batched_lookup_rate{.units_per_second = 2, .burst_units = 5};
/// Any client can replay a notice, so these leave most of lookup_rate to the replicas.
constexpr Rate polled_notice_rate{.units_per_second = 5, .burst_units = 20};
/// For each retry_interval. It leaves the rest of lookup_rate to new notices.
constexpr int deferred_lookups_max = 8;
constexpr std::uint8_t lookups_max = 3;
/// Each follows a request of a replica, so they span about 3 s.
constexpr std::uint8_t absences_min = 3;
constexpr Duration retry_interval = 1s;
/// The requests on one link outlast every silence after which a client does not validate its
/// session itself.
constexpr Duration request_timeout = 4s;
constexpr std::uint8_t requests_max = attachment::primary_client_timeout / request_timeout + 1;
/// Past it, only notices for attached clients are kept. The others get one lookup.
constexpr std::size_t entries_max = 2048;

}  // namespace

void NoticeRelay::handle_datagram(TimePoint now, const Endpoint& source,
                                  const directory::NoticeDatagram& datagram) {
  const bool is_replica = std::ranges::count(context_.config.network.replicas, source.address) > 0;
  const auto acceptance = accept_notice(now, is_replica ? replica_limiter_ : other_limiter_,
                                        datagram.signed_notice, datagram.lookup_mask);
  // Silence makes the replica choose another supernode.
  if (acceptance && !acceptance->has_failed_lookup) {
    context_.transport.send(source, directory::encode_notice_acknowledgement(
                                        {datagram.nonce, acceptance->unstored_mask})
                                        .get_view());
  }
}

void NoticeRelay::handle_request(TimePoint now, const link::Message& message) {
  if (message.payload.empty()) {
    if (other_limiter_.try_consume(now, notice_rate)) {
      send_proof(now, *message.request, *message.session);
    }
    return;
  }
  const bool is_polled =
      message.payload.size() == lookup_prefix.size() + directory::single_notice_size;
  if (is_polled && !polled_limiter_.try_consume(now, polled_notice_rate)) {
    return;
  }
  if (const auto acceptance = accept_notice(
          now, other_limiter_, message.payload.subspan(is_polled ? lookup_prefix.size() : 0),
          is_polled ? 1 : 0)) {
    port_.send_response(now, *message.request,
                        acceptance->is_delivered ? ByteView(delivered_response) : ByteView());
  }
}

// The response is the ticket of the user's attached session, if that is newer.
void NoticeRelay::send_proof(TimePoint now, const link::RequestHandle& request,
                             const link::SessionId& session) {
  for (auto entry = entries_.lower_bound({session.user, {}});
       entry != entries_.end() && entry->first.first == session.user; ++entry) {
    if (entry->first.second.user == session.user) {
      entry->second.link = request.link;
      entry->second.remaining_request_count = 1;
      deliver_notice(now, entry->first, entry->second);
    }
  }
  const overlay::AttachedClient* client = find_client_(session.user);
  if (client == nullptr || client->session.epoch <= session.epoch) {
    port_.send_response(now, request, {});
    return;
  }
  port_.send_request(now, client->link, link::Channel::takeover, ticket_request, request_timeout,
                     [this, request](TimePoint now, std::optional<ByteView> ticket) {
                       port_.send_response(now, request,
                                           ticket && ticket->size() <= crypto::ticket_size_max
                                               ? *ticket
                                               : ByteView());
                     });
}

std::optional<NoticeRelay::Acceptance> NoticeRelay::accept_notice(TimePoint now,
                                                                  RateLimiter& limiter,
                                                                  ByteView signed_notice,
                                                                  std::uint64_t lookup_mask) {
  if (!limiter.try_consume(now, notice_rate)) {
    return std::nullopt;
  }
  const auto notice =
      directory::verify_notice(context_.suite, context_.config.network.ticket_keys, signed_notice);
  if (!notice) {
    ++context_.drops.unauthenticated;
    return std::nullopt;
  }
  const auto bytes = std::make_shared<const Bytes>(to_bytes(signed_notice));
  Acceptance acceptance;
  for (std::size_t index = 0; index < notice->sessions.size(); ++index) {
    const directory::NewSession& session = notice->sessions[index];
    const Key key{notice->recipient.value_or(session.user), session};
    overlay::SeenSession seen{session.user, session.epoch, session.login_tag};
    Entry new_entry{bytes, now + directory::notice_lifetime};
    const bool is_kept = entries_.size() < entries_max || find_client_(key.first) != nullptr;
    Entry& entry = is_kept ? entries_.try_emplace(key, new_entry).first->second : new_entry;
    if (const std::uint64_t bit = std::uint64_t{1} << index;
        (lookup_mask & bit) != 0 && !entry.is_stored) {
      acceptance.unstored_mask |= bit;
      acceptance.has_failed_lookup |= std::exchange(entry.has_failed, false);
      if (entry.open_count == 0 && entry.remaining_lookup_count == 0) {
        entry.is_batched = !notice->recipient;
        entry.remaining_lookup_count = lookups_max;
      }
      look_up_recipient(now, key, entry);
    }
    // A resume's predecessor has the device secret too, so refusing its records protects nothing.
    if (lookup_mask != 0 && notice->recipient == session.user &&
        session.login_tag != crypto::LoginTag::resume && !std::exchange(entry.is_announced, true)) {
      seen.signed_notice = signed_notice;
    }
    acceptance.is_delivered &= !entry.signed_notice;
    deliver_notice(now, key, entry);
    context_.broadcast.handle_session_seen(now, seen);
  }
  return acceptance;
}

void NoticeRelay::deliver_notice(TimePoint now, const Key& key, Entry& entry) {
  const overlay::SeenSession session{key.second.user, key.second.epoch, key.second.login_tag};
  if (const overlay::AttachedClient* client = find_client_(key.first);
      client != nullptr && (key.first != session.user || client->session.epoch < session.epoch)) {
    entry.link = client->link;
    entry.remaining_request_count = requests_max;
  }
  if (!entry.signed_notice || entry.is_request_open || entry.remaining_request_count == 0) {
    return;
  }
  --entry.remaining_request_count;
  entry.is_request_open = true;
  port_.send_request(now, entry.link, link::Channel::takeover, *entry.signed_notice,
                     request_timeout, [this, key](TimePoint, std::optional<ByteView> response) {
                       if (const auto match = entries_.find(key); match != entries_.end()) {
                         match->second.is_request_open = false;
                         if (response) {
                           match->second.signed_notice.reset();
                           match->second.is_stored = true;
                         }
                       }
                     });
  // Detaches a replaced session that has attached after the notice arrived.
  context_.broadcast.handle_session_seen(now, session);
}

void NoticeRelay::look_up_recipient(TimePoint now, const Key& key, Entry& entry) {
  if (!entry.signed_notice || entry.remaining_lookup_count == 0 ||
      !(entry.is_batched ? batched_lookup_limiter_.try_consume(now, batched_lookup_rate)
                         : lookup_limiter_.try_consume(now, lookup_rate))) {
    return;
  }
  const std::uint8_t retry_count = std::exchange(entry.remaining_lookup_count, 0) - 1;
  entry.open_count = 1;
  locations_.find_user(
      now, key.first,
      std::bind_front(&NoticeRelay::handle_location, this, key, entry.signed_notice, retry_count));
}

void NoticeRelay::handle_location(const Key& key, const std::shared_ptr<const Bytes>& notice,
                                  std::uint8_t retry_count, TimePoint now,
                                  const Result<overlay::Location>& location) {
  // The member that has replaced a record tells the old session's supernodes itself.
  const overlay::AddressList supernodes =
      location && (key.first != key.second.user || location->epoch < key.second.epoch)
          ? location->supernodes
          : overlay::AddressList();
  if (const auto match = entries_.find(key); match != entries_.end()) {
    Entry& entry = match->second;
    entry.open_count = static_cast<std::uint8_t>(supernodes.size());
    entry.has_failed_forward = false;
    // A member that is loading its records, or a session that has not published yet, shows none.
    const bool is_absence_doubtful = location && location->epoch == Epoch{} && !entry.is_batched &&
                                     ++entry.absence_count < absences_min;
    entry.is_stored |= location && supernodes.empty() && !is_absence_doubtful;
    entry.remaining_lookup_count = location ? 0 : retry_count;
    entry.has_failed = !location && retry_count == 0;
  }
  for (const Address& supernode : supernodes) {
    port_.send_request(now, port_.connect(now, supernode), link::Channel::takeover, *notice,
                       request_timeout,
                       std::bind_front(&NoticeRelay::handle_forward_result, this, key));
  }
}

// A client validates its session once all of its supernodes have lost their state, so each of
// them must have had the notice.
void NoticeRelay::handle_forward_result(const Key& key, TimePoint /*now*/,
                                        std::optional<ByteView> response) {
  const auto match = entries_.find(key);
  if (match == entries_.end() || match->second.open_count == 0) {
    return;
  }
  Entry& entry = match->second;
  --entry.open_count;
  entry.has_failed_forward |= !response;
  entry.is_stored |= (response && std::ranges::equal(*response, delivered_response)) ||
                     (entry.open_count == 0 && !entry.has_failed_forward);
}

void NoticeRelay::handle_timeout(TimePoint now) {
  if (now < poll_timeout()) {
    return;
  }
  retry_time_ = now + retry_interval;
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry <= now; });
  int deferred_count = 0;
  for (auto& [key, entry] : entries_) {
    if (entry.is_batched || (entry.signed_notice && entry.remaining_lookup_count > 0 &&
                             ++deferred_count <= deferred_lookups_max)) {
      look_up_recipient(now, key, entry);
    }
    deliver_notice(now, key, entry);
  }
}

}  // namespace cedarline::peer
