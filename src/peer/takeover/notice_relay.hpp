#pragma once

#include <map>
#include <memory>

#include "base/rate_limiter.hpp"
#include "overlay/services.hpp"
#include "overlay/supernode_services.hpp"
#include "protocol/directory/takeover_notice.hpp"

namespace cedarline::peer {

/// A request on link::Channel::takeover is a signed notice, or this, or empty. An empty one from a
/// supernode claims that the client has been replaced, and one from the client asks for the proof.
inline constexpr ByteArray<1> ticket_request{};
/// A supernode's response to a notice that its recipient has acknowledged. Others are empty.
inline constexpr ByteArray<1> delivered_response{1};
/// Precedes a notice with one session that a client has polled, and whose recipient is to be looked
/// up. No notice has the size of such a request.
inline constexpr ByteArray<1> lookup_prefix{2};

/// Returns the user's session if it is attached to this peer, and otherwise null.
using ClientFinder = std::function<const overlay::AttachedClient*(UserId user)>;

/// A supernode's part in takeover notices. It passes each to its recipient if that client is
/// attached or attaches later, or finds the recipient's supernodes and passes it to them.
class NoticeRelay {
 public:
  NoticeRelay(overlay::Context& context, link::Port& port, overlay::LocationService& locations,
              ClientFinder find_client)
      : context_(context),
        port_(port),
        locations_(locations),
        find_client_(std::move(find_client)) {}

  /// Takes a notice from a replica.
  void handle_datagram(TimePoint now, const Endpoint& source,
                       const directory::NoticeDatagram& datagram);
  /// Takes a notice from a supernode that has looked up its recipient or from a client that has
  /// polled it, or a request for proof.
  void handle_request(TimePoint now, const link::Message& message);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return entries_.empty() ? no_deadline : retry_time_; }

 private:
  /// The recipient, and what it must learn.
  using Key = std::pair<UserId, directory::NewSession>;

  struct Entry {
    /// Null once it has been delivered.
    std::shared_ptr<const Bytes> signed_notice;
    TimePoint expiry;
    /// Outlasts the attachment, which the notice itself ends.
    link::LinkId link{};
    std::uint8_t remaining_request_count = 0;
    std::uint8_t remaining_lookup_count = 0;
    bool is_request_open = false;
    bool is_batched = false;
    /// To the presence index.
    bool is_announced = false;
    /// The lookup, and then its forwards, that have no result yet.
    std::uint8_t open_count = 0;
    /// The lookups that have found no record.
    std::uint8_t absence_count = 0;
    bool has_failed_forward = false;
    /// No replica need repeat it: see directory::NoticeAcknowledgement.
    bool is_stored = false;
    /// Every lookup has failed.
    bool has_failed = false;
  };

  struct Acceptance {
    std::uint64_t unstored_mask = 0;
    bool is_delivered = true;
    bool has_failed_lookup = false;
  };

  /// Returns nothing if the notice is invalid or over the rate limit.
  std::optional<Acceptance> accept_notice(TimePoint now, RateLimiter& limiter,
                                          ByteView signed_notice, std::uint64_t lookup_mask);
  void send_proof(TimePoint now, const link::RequestHandle& request,
                  const link::SessionId& session);
  void deliver_notice(TimePoint now, const Key& key, Entry& entry);
  void look_up_recipient(TimePoint now, const Key& key, Entry& entry);
  void handle_location(const Key& key, const std::shared_ptr<const Bytes>& notice,
                       std::uint8_t retry_count, TimePoint now,
                       const Result<overlay::Location>& location);
  void handle_forward_result(const Key& key, TimePoint now, std::optional<ByteView> response);

  overlay::Context& context_;
  link::Port& port_;
  overlay::LocationService& locations_;
  ClientFinder find_client_;
  std::map<Key, Entry> entries_;
  TimePoint retry_time_;
  /// Other senders cannot exhaust the replicas' limit without forging a source address.
  RateLimiter replica_limiter_;
  RateLimiter other_limiter_;
  RateLimiter polled_limiter_;
  RateLimiter lookup_limiter_;
  RateLimiter batched_lookup_limiter_;
};

}  // namespace cedarline::peer
