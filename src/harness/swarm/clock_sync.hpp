// Gives all machines of a run the start time of one, so that their wall clocks need not agree.
#pragma once

#include <optional>
#include <thread>

#include "base/address.hpp"
#include "runtime/clock.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::harness {

/// Tells each machine that asks how long ago `start_time` was.
class ClockServer {
 public:
  /// Throws std::system_error if it cannot bind `address`.
  ClockServer(const Address& address, std::uint64_t run_id, TimePoint start_time);

  Address get_address() const;

 private:
  runtime::Descriptor socket_;
  std::jthread thread_;
};

struct StartTimeSample {
  /// On this machine's boot clock, with an error of at most half of `round_trip`.
  TimePoint start_time;
  Duration round_trip{};
};

/// The fastest of several exchanges with a ClockServer, or nothing if none ended before `deadline`.
std::optional<StartTimeSample> query_start_time(const Address& server, std::uint64_t run_id,
                                                TimePoint deadline);

}  // namespace cedarline::harness
