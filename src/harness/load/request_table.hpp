#pragma once

#include <deque>
#include <functional>

#include <absl/container/node_hash_map.h>

#include "base/random.hpp"
#include "harness/load/load_sockets.hpp"
#include "harness/load/load_statistics.hpp"
#include "protocol/directory/plaintext.hpp"

namespace cedarline::harness {

struct LoadRequest {
  directory::RequestKey key;
  Bytes plaintext;
  std::size_t reply_size_max = directory::short_reply_size_max;
  directory::AdmissionToken token;
  /// Selects the socket and the first replica.
  std::uint32_t route = 0;
  /// If set, it replaces the socket of `route`. Its owner calls RequestTable::handle_datagram.
  Transport* socket = nullptr;
  /// If set, it keeps the sender's latest cookie between requests.
  std::uint64_t* cookie = nullptr;
  TimePoint deadline;
  /// `plaintext` is set only if the outcome is `succeeded`.
  std::function<void(OperationOutcome outcome, ByteView plaintext)> handle_answer;
};

/// The outstanding requests of one thread. It retransmits them to successive replicas on the
/// schedule of a real client and returns cookies, but takes a refusal as the final answer.
class RequestTable {
 public:
  RequestTable(runtime::EventLoop& loop, std::vector<Address> replicas, Random& random);

  /// Consecutive routes go to different replicas, mostly from the same socket.
  std::uint32_t allocate_route() { return next_route_++; }
  void send_request(LoadRequest request);
  /// During LoadRequest::handle_answer: the route for the operation's next request. Like a client,
  /// it keeps its socket and goes to the replica that answered.
  std::uint32_t get_answered_route() const { return answered_route_; }
  /// To be called about once a millisecond.
  void retransmit_requests(TimePoint now);
  void handle_datagram(TimePoint now, ByteView datagram);
  std::size_t size() const { return entries_.size(); }

 private:
  /// The time from each transmission to the next.
  static constexpr std::array<Duration, 7> retransmission_gaps{250ms, 250ms, 250ms, 400ms,
                                                               700ms, 900ms, 1000ms};
  static constexpr Duration expiry_check_interval = 50ms;

  struct Entry {
    LoadRequest request;
    std::uint64_t cookie = 0;
    std::uint8_t step = 0;
    std::uint8_t last_replica_index = 0;
    bool is_redirected = false;
    std::uint8_t transmission_count = 0;
  };

  void transmit_request(std::uint64_t id, Entry& entry, std::size_t replica_number);
  void finish_request(std::uint64_t id, OperationOutcome outcome, ByteView plaintext = {});

  const crypto::Suite& suite_ = crypto::get_sodium_suite();
  std::vector<Address> replicas_;
  LoadSockets sockets_;
  /// A nonce is the id of its request plus the number of the transmission.
  std::uint64_t next_id_;
  std::uint32_t next_route_ = 0;
  std::uint32_t answered_route_ = 0;
  absl::node_hash_map<std::uint64_t, Entry> entries_;
  /// The due times and ids of each step, in order.
  std::array<std::deque<std::pair<TimePoint, std::uint64_t>>, retransmission_gaps.size() + 1>
      timers_;
};

}  // namespace cedarline::harness
