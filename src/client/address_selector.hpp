#pragma once

#include <functional>
#include <map>

#include "overlay/config.hpp"
#include "runtime/host_resolver.hpp"
#include "runtime/socket_transport.hpp"

namespace cedarline::client {

/// Selects an address that answers for each replica whose host name has several. A round asks all
/// of them for their status at once, as in RFC 8305. The addresses may be of different replicas, so
/// one that serves is preferred. The address in use stays unless another's answer is better.
class AddressSelector {
 public:
  /// `on_change` is called when the resolver's first address of a host has been replaced.
  AddressSelector(runtime::EventLoop& loop, Transport& transport, runtime::HostResolver& resolver,
                  std::function<void()> on_change);

  /// Does nothing within round_interval of the last round, unless `is_urgent`.
  void start_round(TimePoint now, const overlay::NetworkConfig& network, bool is_urgent);
  /// Returns whether `datagram` was an answer.
  bool handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);

 private:
  struct Candidate {
    std::string host;
    Address address;
  };

  struct Answer {
    std::uint32_t ip = 0;
    /// Whether the replica serves, and whether `ip` is in use.
    std::pair<bool, bool> rank;
  };

  /// For the hosts that have not answered over UDP.
  void send_tcp_requests();
  void apply_answers();

  Transport& transport_;
  runtime::HostResolver& resolver_;
  std::function<void()> on_change_;
  runtime::Timer decision_timer_;
  runtime::Timer tcp_timer_;
  std::uint64_t nonce_;
  TimePoint round_time_ = TimePoint::min();
  std::vector<Candidate> candidates_;
  /// By host: the first answer of this round with the highest rank.
  std::map<std::string, Answer> best_answers_;
};

}  // namespace cedarline::client
