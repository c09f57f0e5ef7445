#pragma once

#include <deque>
#include <mutex>

#include <absl/container/btree_map.h>

#include "base/node.hpp"
#include "base/rate_limiter.hpp"
#include "directory/core/authority.hpp"
#include "directory/core/replicated_state.hpp"

namespace cedarline::directory {

/// Sends takeover notices to supernodes until they are stored. Each goes to the supernodes of
/// its recipient's hint, which name a young session's attachments, and to a random supernode,
/// which looks the recipient up in the presence index. A lookup that no supernode takes is also
/// offered to clients that poll. Thread-safe.
class TakeoverNotifier {
 public:
  /// `seed` is secret.
  TakeoverNotifier(const crypto::Suite& suite, const Authority& authority,
                   const ReplicatedState& state, std::uint32_t replica_index, std::uint64_t seed);

  /// Takes what the store held at the start, oldest first. Call before any entry is applied.
  void repeat_stored_takeovers(TimePoint now, std::span<const Takeover> takeovers);

  /// Takes the results of one log entry. Returns whether poll_timeout has become earlier.
  bool handle_entry(TimePoint now, std::span<const BatchHeader> headers,
                    std::span<const Takeover> takeovers);
  void handle_acknowledgement(const NoticeAcknowledgement& acknowledgement);
  /// Returns whether `session` may have replaced one in a call, and some end's lookup has not been
  /// accepted by a supernode.
  bool has_unacknowledged_lookup(const NewSession& session) const;

  /// Returns at most polled_notices_max signed notices, for a client to pass to its supernode. Each
  /// is offered again after its next transmission, because that client may drop it.
  std::vector<Bytes> take_offered_notices();

  /// Returns the number of datagrams sent.
  std::size_t send_due_notices(TimePoint now, Transport& transport, Random& random);
  TimePoint poll_timeout() const { return timeout_; }

 private:
  struct Delivery {
    std::uint64_t nonce = 0;
    /// Without one, each transmission goes to a random supernode, for a lookup.
    std::optional<Address> supernode;
    TakeoverNotice notice;
    TimePoint expiry;
    std::uint64_t lookup_mask = 0;
    /// Since the last acknowledgement.
    int transmission_count = 0;
    /// The acknowledgements after which a lookup was still open.
    int check_count = 0;
    /// Of the latest transmission.
    Address destination;
    TimePoint send_time;
    /// It counts in `unacknowledged_lookup_counts_`.
    bool is_awaited = false;
    /// This transmission also goes to an eligible peer that does not serve.
    bool uses_partner = false;
    /// Of a batch: it holds more than the notices of resumes.
    bool has_login = false;
  };

  /// The highest is taken first: whether it is of a login or a call, its expiry, and its nonce.
  using Offer = std::tuple<bool, TimePoint, std::uint64_t>;
  static Offer make_offer(const Delivery& delivery) {
    return {delivery.notice.recipient.has_value(), delivery.expiry, delivery.nonce};
  }

  /// The takeovers that another replica may not have sent yet, with their times, oldest first.
  struct OtherSender {
    TimePoint last_batch_time;
    std::deque<std::pair<TimePoint, Takeover>> takeovers;
  };

  /// Returns null at the limit.
  Delivery* add_delivery(TimePoint send_time, std::optional<Address> supernode,
                         TakeoverNotice notice);
  void erase_delivery(std::uint64_t nonce);
  void release_grant(Delivery& delivery);
  /// Moves the lookups of a batch whose supernode is silent to deliveries of their own.
  void reassign_lookups(TimePoint now, const Delivery& batch);
  /// Returns the next free time for a retransmission of resumes' notices, or `expiry` if earlier.
  TimePoint reserve_resume_retry(TimePoint now, TimePoint expiry);
  void prepare_transmission(TimePoint now, Delivery& delivery);
  Bytes sign_notice(const TakeoverNotice& notice) const;
  void add_takeover(TimePoint now, const Takeover& takeover);
  /// For a login without a recent call, in a wave of them.
  void add_shared_login(TimePoint now, Takeover takeover, std::uint8_t sender_index);
  void add_old_takeover(TimePoint now, const Takeover& takeover);
  void add_to_batches(TimePoint send_time, const Takeover& takeover);
  void add_to_batch(TimePoint send_time, const Address& supernode, const Takeover& takeover,
                    bool needs_lookup);
  void replace_silent_senders(TimePoint now);
  std::vector<Delivery> collect_due_deliveries(TimePoint now);
  std::optional<Address> select_destination(const Delivery& delivery, Random& random) const;
  std::optional<Address> select_partner(Random& random) const;
  void publish_timeout();

  const crypto::Suite& suite_;
  const Authority& authority_;
  const ReplicatedState& state_;
  const std::uint32_t replica_index_;
  const crypto::ShortKey nonce_key_;
  std::atomic<TimePoint> timeout_ = no_deadline;

  mutable std::mutex mutex_;
  RateLimiter partner_limiter_;
  RateLimiter login_limiter_;
  std::uint64_t delivery_count_ = 0;
  /// The keys of the first, and the values of the other two, are nonces.
  absl::flat_hash_map<std::uint64_t, Delivery> deliveries_;
  absl::btree_multimap<TimePoint, std::uint64_t> schedule_;
  /// The batches that have not been due yet, by Address::to_integer.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> open_batches_;
  absl::btree_set<Offer> offers_;
  absl::btree_map<std::uint8_t, OtherSender> other_senders_;
  absl::btree_map<NewSession, std::size_t> unacknowledged_lookup_counts_;
  /// From the store, from a replay of the log or from a wave of logins, oldest first.
  std::deque<Takeover> old_takeovers_;
  TimePoint old_takeover_time_ = TimePoint::min();
  Duration old_takeover_interval_{};
  /// The latest time that a retransmission of the notices of resumes has reserved.
  TimePoint resume_retry_time_ = TimePoint::min();
  Duration resume_retry_interval_{};
};

}  // namespace cedarline::directory
