#include "harness/swarm/clock_sync.hpp"

#include <poll.h>

#include "runtime/sockets.hpp"
#include "wire/codec.hpp"

namespace cedarline::harness {
namespace {

using runtime::read_boot_clock;

/// 1,000 machines then send the server 5,000 requests a second.
constexpr Duration request_interval = 200ms;
constexpr int sample_count_max = 20;
/// Further samples could improve on this one by less than the clocks drift during a run.
constexpr Duration sufficient_round_trip = 4ms;
constexpr Duration stop_poll_interval = 200ms;

/// A reply is its request with `time_since_start` filled in.
struct ClockMessage {
  std::uint64_t run_id = 0;
  TimePoint request_time;
  Duration time_since_start{};
};
static_assert(wire::FixedLayout<ClockMessage>);

void send_message(const runtime::Descriptor& socket, const Address& destination,
                  const ClockMessage& message) {
  const sockaddr_in address = runtime::to_socket_address(destination);
  sendto(socket.get(), &message, sizeof(message), 0, reinterpret_cast<const sockaddr*>(&address),
         sizeof(address));
}

std::optional<std::pair<Address, ClockMessage>> receive_message(const runtime::Descriptor& socket,
                                                                std::uint64_t run_id,
                                                                Duration timeout) {
  pollfd descriptor{.fd = socket.get(), .events = POLLIN};
  const timespec poll_timeout = runtime::to_timespec(timeout);
  ppoll(&descriptor, 1, &poll_timeout, nullptr);
  ClockMessage message;
  sockaddr_in source{};
  socklen_t source_size = sizeof(source);
  const ssize_t size = recvfrom(socket.get(), &message, sizeof(message), MSG_TRUNC,
                                reinterpret_cast<sockaddr*>(&source), &source_size);
  if (size != sizeof(message) || message.run_id != run_id) {
    return std::nullopt;
  }
  return std::pair(runtime::to_address(source), message);
}

}  // namespace

ClockServer::ClockServer(const Address& address, std::uint64_t run_id, TimePoint start_time)
    : socket_(runtime::open_socket(SOCK_DGRAM)) {
  if (!socket_.is_open() || !runtime::bind_socket(socket_, address)) {
    runtime::throw_system_error("cannot bind the clock server to UDP port " +
                                std::to_string(address.port));
  }
  thread_ = std::jthread([=, this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      if (auto request = receive_message(socket_, run_id, stop_poll_interval)) {
        auto& [source, message] = *request;
        message.time_since_start = read_boot_clock() - start_time;
        send_message(socket_, source, message);
      }
    }
  });
}

Address ClockServer::get_address() const { return runtime::get_socket_address(socket_); }

std::optional<StartTimeSample> query_start_time(const Address& server, std::uint64_t run_id,
                                                TimePoint deadline) {
  const runtime::Descriptor socket = runtime::open_socket(SOCK_DGRAM);
  if (!socket.is_open()) {
    runtime::throw_system_error("cannot open a UDP socket for the clock server's replies");
  }
  std::optional<StartTimeSample> best_sample;
  int sample_count = 0;
  TimePoint now = read_boot_clock();
  TimePoint next_request_time = now;
  while (now < deadline && sample_count < sample_count_max &&
         (!best_sample || best_sample->round_trip > sufficient_round_trip)) {
    if (now >= next_request_time) {
      send_message(socket, server, {run_id, now});
      next_request_time = now + request_interval;
    }
    const auto reply = receive_message(socket, run_id, std::min(next_request_time, deadline) - now);
    now = read_boot_clock();
    if (!reply) {
      continue;
    }
    ++sample_count;
    const Duration round_trip = now - reply->second.request_time;
    if (!best_sample || round_trip < best_sample->round_trip) {
      best_sample = {now - round_trip / 2 - reply->second.time_since_start, round_trip};
    }
  }
  return best_sample;
}

}  // namespace cedarline::harness
