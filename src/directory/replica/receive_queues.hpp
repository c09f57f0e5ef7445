// Each class of datagrams has its own UDP sockets, in one SO_REUSEPORT group. A flood of new
// sign-ins therefore overflows only its own queue, and those drops cost the front end nothing.
#pragma once

#include <linux/filter.h>

#include <cstdint>
#include <vector>

namespace cedarline::directory {

enum class QueueClass : std::uint8_t {
  /// Permits, and everything else that is neither a sign-in nor a probe.
  session,
  /// Sign-ins and probes with a token or a cookie, unverified.
  booked_sign_in,
  new_sign_in,
  probe,
};

/// The order of the sockets in the group, which is the order in which they must be bound: by front
/// end, then by class, then by shard.
struct QueueLayout {
  static constexpr std::uint32_t class_count = 4;
  /// For each class of each front end. packaging/30-cedarline.conf has the same number.
  static constexpr int buffer_size = 4 << 20;

  std::uint32_t front_end_count = 1;
  /// Several sockets make up buffer_size if the kernel grants less to one.
  std::uint32_t shard_count = 1;

  std::uint32_t count_sockets_per_front_end() const { return class_count * shard_count; }
};

/// `granted_buffer_size` is what a socket gets if it asks for QueueLayout::buffer_size.
QueueLayout plan_queues(std::uint32_t front_end_count, int granted_buffer_size);

/// Returns a classic BPF program that selects a datagram's socket: the front end by its source
/// address, the class by its header, and the shard at random.
std::vector<sock_filter> build_steering_program(const QueueLayout& layout);

}  // namespace cedarline::directory
