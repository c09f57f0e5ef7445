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
/// For each retry_interval. It leaves the rest of lookup_rate to new notices.
constexpr int deferred_lookups_max = 8;
constexpr std::uint8_t lookups_max = 3;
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
  if (accept_notice(now, is_replica ? replica_limiter_ : other_limiter_, datagram.signed_notice,
                    datagram.lookup_mask)) {
    context_.transport.send(source,
                            directory::encode_notice_acknowledgement(datagram.nonce).get_view());
  }
}

void NoticeRelay::handle_request(TimePoint now, const link::Message& message) {
  if (message.payload.empty()) {
    if (other_limiter_.try_consume(now, notice_rate)) {
      send_proof(now, *message.request, *message.session);
    }
  } else if (accept_notice(now, other_limiter_, message.payload, 0)) {
    port_.send_response(now, *message.request, {});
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

bool NoticeRelay::accept_notice(TimePoint now, RateLimiter& limiter, ByteView signed_notice,
                                std::uint64_t lookup_mask) {
  if (!limiter.try_consume(now, notice_rate)) {
    return false;
  }
  const auto notice =
      directory::verify_notice(context_.suite, context_.config.network.ticket_keys, signed_notice);
  if (!notice) {
    ++context_.drops.unauthenticated;
    return false;
  }
  const auto bytes = std::make_shared<const Bytes>(to_bytes(signed_notice));
  for (const directory::NewSession& session : notice->sessions) {
    const Key key{notice->recipient.value_or(session.user), session};
    Entry new_entry{bytes, now + directory::notice_lifetime};
    const bool is_kept = entries_.size() < entries_max || find_client_(key.first) != nullptr;
    Entry& entry = is_kept ? entries_.try_emplace(key, new_entry).first->second : new_entry;
    if ((std::exchange(lookup_mask, lookup_mask >> 1) & 1) != 0) {
      entry.is_batched = !notice->recipient;
      entry.remaining_lookup_count = lookups_max;
      look_up_recipient(now, key, entry);
    }
    deliver_notice(now, key, entry);
    context_.broadcast.handle_session_seen(now,
                                           {session.user, Epoch{session.epoch}, session.login_tag});
  }
  return true;
}

void NoticeRelay::deliver_notice(TimePoint now, const Key& key, Entry& entry) {
  const overlay::SeenSession session{key.second.user, Epoch{key.second.epoch},
                                     key.second.login_tag};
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
  locations_.find_user(
      now, key.first,
      [this, key, retry_count, notice = entry.signed_notice](
          TimePoint now, const Result<overlay::Location>& location) {
        if (!location) {
          if (const auto match = entries_.find(key); match != entries_.end()) {
            match->second.remaining_lookup_count = retry_count;
          }
        } else if (key.first != key.second.user || location->epoch < Epoch{key.second.epoch}) {
          for (const Address& supernode : location->supernodes) {
            port_.send_request(now, port_.connect(now, supernode), link::Channel::takeover, *notice,
                               request_timeout, {});
          }
        }
      });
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
