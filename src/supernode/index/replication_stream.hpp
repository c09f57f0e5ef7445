#pragma once

#include <vector>

#include "protocol/presence/messages.hpp"
#include "supernode/index/record_table.hpp"

namespace cedarline::presence {

/// Copies records to a group member whose versions are unknown: it offers versions, which cost a
/// thirtieth of a record, and sends the records that the member requests.
class ReplicationStream {
 public:
  /// A shorter queue waits for offer_interval, so that offers are batched.
  static constexpr std::size_t full_offer_size = 100;

  void queue_offer(UserId user) { unoffered_users_.push_back(user); }
  /// Queues a record that is known to be new to the member, without an offer.
  void queue_record(UserId user) { updates_.mark_changed(user, {}); }
  std::size_t get_unoffered_count() const { return unoffered_users_.size(); }

  bool is_idle() const {
    return unoffered_users_.empty() && offered_users_.empty() && updates_.is_idle();
  }

  /// Returns when take_request has work to do, or no_deadline.
  TimePoint get_ready_time() const;
  /// Returns an offer, or a batch in the field `gossip`, or nothing if the work was obsolete.
  std::optional<pb::Request> take_request(TimePoint now, const RecordTable& source);
  void handle_response(bool is_offer, const pb::Response& response);

 private:
  std::vector<UserId> unoffered_users_;
  /// The users of the offer in flight.
  std::vector<UserId> offered_users_;
  TimePoint offer_time_ = TimePoint::min();
  /// If so, the next offer would repeat the last, so it waits even when it is full.
  bool is_mostly_deferred_ = false;
  UpdateStream updates_;
};

}  // namespace cedarline::presence
