// Lets the ends of a call meet again at any supernode that both know, when every relay and spare
// has failed. It needs no attachment, signal or lookup: each end derives, for each address, the
// token under which the other reserves there, and sends its state to that token.
#pragma once

#include <vector>

#include "peer/call/state_sender.hpp"

namespace cedarline::peer {

/// Returns the token by which the other end finds the reservation that the caller or the callee
/// holds at `supernode`. It is useless at any other.
call::Token derive_rendezvous_token(PathSet& paths, const Address& supernode, bool is_owner_caller);

class RendezvousSearch {
 public:
  RendezvousSearch(CallContext& context, PathSet& paths, StateSender& sender)
      : context_(context), paths_(paths), sender_(sender) {}

  /// Sends the datagrams that are due, once this end has been isolated for some time.
  void update_search(Schedule& schedule, bool is_isolated, bool has_slow_uplink);
  /// Returns whether `notice` answers this search, which shows that `source` serves.
  bool handle_notice(const Endpoint& source, const call::MediaDatagram& notice);

 private:
  struct Target {
    Address address;
    TimePoint send_time = never;
    bool has_answered = false;

    TimePoint get_due_time() const;
  };

  void update_targets();

  CallContext& context_;
  PathSet& paths_;
  StateSender& sender_;
  /// The newest last.
  std::vector<Target> targets_;
  TimePoint isolation_time_ = no_deadline;
  TimePoint round_time_ = never;
  std::size_t sent_count_ = 0;
};

}  // namespace cedarline::peer
