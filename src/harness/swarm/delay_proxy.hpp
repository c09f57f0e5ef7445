#pragma once

#include <memory>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"

namespace cedarline::harness {

/// Forwards TCP connections with the delay of a distant path, on a thread of its own. Connecting
/// takes one round trip; data and the end of a stream take half of one.
class DelayProxy {
 public:
  struct Route {
    Address listen_address;
    Address target_address;
    Duration rtt{};
  };

  /// Throws std::system_error if it cannot bind a listen address.
  explicit DelayProxy(const std::vector<Route>& routes);
  ~DelayProxy();

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

}  // namespace cedarline::harness
