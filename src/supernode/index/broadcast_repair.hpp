#pragma once

#include <deque>

#include "supernode/index/replica_store.hpp"

namespace cedarline::presence {

/// Makes broadcasts reliable by negative acknowledgement. A member numbers its nonempty broadcasts,
/// and its heartbeats repeat the last number. A receiver requests each number that it lacks until
/// it is answered, so a broadcast arrives within a heartbeat and a round trip once the path works.
class BroadcastRepair {
 public:
  BroadcastRepair(Messenger& messenger, const Membership& membership, ReplicaStore& store)
      : messenger_(messenger), membership_(membership), store_(store) {}

  /// Logs the users of `batch`. Returns the `broadcast_count` to send it with.
  std::uint32_t record_sent(TimePoint now, ByteView batch);
  /// Answers with the present records, because a later broadcast may have depended on this one.
  pb::Response handle_request(TimePoint now, const pb::MissedBroadcast& request);

  /// `sender` is in the view. A heartbeat has no updates.
  void record_received(TimePoint now, const Address& sender, std::uint32_t broadcast_count,
                       bool has_updates);
  void run_maintenance(TimePoint now);
  /// Requests a part of one missed broadcast. Returns false if none is due.
  bool send_request(TimePoint now);

 private:
  struct SentBroadcast {
    TimePoint time;
    /// In ascending order.
    std::vector<UserId> users;
  };

  struct Source {
    std::uint32_t broadcast_count = 0;
    TimePoint receive_time;
  };

  struct Gap {
    Lease source{};
    std::uint32_t number = 0;
    /// Users below it have been received.
    Position first = 0;
    TimePoint due_time;
    TimePoint expiry_time;
  };

  void handle_response(TimePoint now, Gap gap, const pb::Response* response);

  Messenger& messenger_;
  const Membership& membership_;
  ReplicaStore& store_;
  /// Oldest first. The last has the number sent_count_.
  std::deque<SentBroadcast> sent_broadcasts_;
  std::uint32_t sent_count_ = 0;
  RateLimiter response_limiter_;
  /// An entry outlasts its lease's absence from the view.
  absl::flat_hash_map<Lease, Source> sources_;
  /// These wait at least for a maintenance, in which time a reordered broadcast may arrive.
  std::vector<Gap> waiting_gaps_;
  std::deque<Gap> due_gaps_;
  std::size_t in_flight_count_ = 0;
};

}  // namespace cedarline::presence
