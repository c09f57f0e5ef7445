#pragma once

#include <vector>

#include "supernode/index/membership.hpp"
#include "supernode/index/record_table.hpp"
#include "supernode/index/replication_stream.hpp"

namespace cedarline::presence {

/// Spreads records over a mesh of a few neighbors in the own group. The ring successor is always
/// one of them, which keeps the mesh connected. A neighbor is offered every change and, for
/// anti-entropy, one pass over the whole table; any failure replaces it and so starts a new pass.
class Gossip {
 public:
  Gossip(Random& random, Messenger& messenger, Membership& membership, const RecordTable& records)
      : random_(random), messenger_(messenger), membership_(membership), records_(records) {}

  void update_neighbors(TimePoint now);
  /// Makes the mesh symmetric where there is room, and lets a new member load from several others.
  void handle_offer_received(TimePoint now, const Address& sender, std::size_t sender_record_count);
  /// Offers the record of `user` to every neighbor but `source`.
  void spread_record(UserId user, const Address& source);
  /// The same for a record of a table transfer, which has the low priority of a pass.
  void spread_transferred_record(UserId user, const Address& source);
  /// Returns the number of records of the own group, as of the last update_neighbors.
  std::size_t get_record_count() const { return record_count_; }

  /// Offers the whole table to every neighbor again.
  void restart_passes();
  /// Queues the next part of each unfinished pass. Returns false if there was nothing to queue.
  bool continue_passes(TimePoint now);

  /// Serves the next neighbor in turn with one request. Returns false if none is ready.
  bool send_next(TimePoint now, bool includes_background_transfers);
  void prefetch_neighbors(PrefetchBatch& batch) const { batch.add_elements(neighbors_); }

 private:
  struct Neighbor {
    std::uint64_t id = 0;
    Lease lease{};
    /// The pass starts at a random position, so that several senders offer different records.
    Position pass_start = 0;
    /// The distance from pass_start that the pass has covered; nothing once it is complete.
    std::optional<Position> pass_offset = 0;
    /// Transferred records that arrived after the pass had covered their positions.
    std::vector<UserId> transferred_users;
    bool is_pass_urgent = false;
    bool is_background_transfer = false;
    /// It gets one pass and no changes, and does not count toward neighbors_max.
    bool is_temporary = false;
    ReplicationStream stream;
  };

  bool has_neighbor(const Address& address) const;
  std::size_t count_permanent_neighbors() const;
  void add_neighbor(Lease lease, bool is_temporary = false);
  bool continue_pass(TimePoint now, Neighbor& neighbor);
  void handle_response(TimePoint now, std::uint64_t id, bool is_offer,
                       const pb::Response* response);

  Random& random_;
  Messenger& messenger_;
  Membership& membership_;
  const RecordTable& records_;
  std::vector<Neighbor> neighbors_;
  std::uint32_t depth_ = 0;
  std::uint32_t hosted_group_count_ = 0;
  std::uint64_t last_neighbor_id_ = 0;
  std::size_t record_count_ = 0;
  std::size_t turn_ = 0;
};

}  // namespace cedarline::presence
