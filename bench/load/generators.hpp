// The load generators of `make bench`. Like `cedarline load --wait-for-start`, each prepares,
// prints an `enrolled` line, waits for input, generates its load and prints a `measured` line.
#pragma once

#include <string>

#include "base/address.hpp"
#include "harness/load/load_statistics.hpp"
#include "runtime/event_loop.hpp"

namespace cedarline::bench {

struct Options {
  std::string network_file;
  Address server;
  /// User `index` of this generator has the IP address `first_ip + index`.
  std::uint32_t first_ip = 0;
  std::uint32_t first_account = 0;
  std::uint32_t user_count = 2;
  /// Every load is a closed loop.
  std::uint32_t in_flight_count = 1;
  bool restarts_caller = false;
  bool is_relay_only = false;
  /// From a callee's `ringing` event to its answer.
  Duration ring_duration{};
  Duration duration = 8s;
};

/// A wrong answer is not counted: it throws std::runtime_error.
struct Totals {
  std::uint64_t offered_count = 0;
  std::uint64_t succeeded_count = 0;
  /// Sent to supernodes and to the directory, without pings. Only the call generator counts them.
  std::uint64_t server_datagram_count = 0;
  harness::LatencyHistogram latency;
};

/// Prints the `enrolled` line, and runs `loop` until standard input is readable.
void wait_for_start(runtime::EventLoop& loop);

/// Runs `loop` until `condition` holds, and returns false if `timeout` passes first.
bool wait_until(runtime::EventLoop& loop, Duration timeout, const std::function<bool()>& condition);

Totals generate_calls(const Options& options);
Totals generate_relayed_audio(const Options& options);
Totals generate_turn_packets(const Options& options);
Totals generate_echo_packets(const Options& options);
Totals generate_tls_registrations(const Options& options);

/// The roofline of a relay: returns each datagram to its sender, with no other work.
[[noreturn]] void run_echo_server(const Address& address);

}  // namespace cedarline::bench
