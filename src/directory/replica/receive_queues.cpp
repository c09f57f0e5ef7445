#include "directory/replica/receive_queues.hpp"

#include <netinet/ip.h>

#include <algorithm>

#include "protocol/directory/tunnel.hpp"

namespace cedarline::directory {
namespace {

/// Bounds the descriptors of a replica with many threads.
constexpr std::uint32_t socket_count_max = 1024;

constexpr std::uint32_t family_offset = 1;
constexpr std::uint32_t type_offset = family_offset + 1;
constexpr std::uint32_t cookie_offset = wire::header_size + offsetof(RequestHeader, cookie);
constexpr std::uint32_t tag_offset = wire::header_size + offsetof(RequestHeader, token.tag);
constexpr auto ip_header_offset = static_cast<std::uint32_t>(SKF_NET_OFF);
constexpr auto random_offset = static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM);
/// 2^32 over the golden ratio, for multiplicative hashing.
constexpr std::uint32_t hash_multiplier = 0x9e3779b1;

}  // namespace

QueueLayout plan_queues(std::uint32_t front_end_count, int granted_buffer_size) {
  const std::uint32_t needed_count = QueueLayout::buffer_size / std::max(granted_buffer_size, 1);
  const std::uint32_t available_count =
      socket_count_max / (front_end_count * QueueLayout::class_count);
  return {front_end_count, std::max(std::min(needed_count, available_count), 1U)};
}

// Offsets count from the UDP payload. A load beyond its end selects socket 0. A jump names how many
// instructions it skips if its condition is true, and if it is false.
std::vector<sock_filter> build_steering_program(const QueueLayout& layout) {
  const auto load_class = [&](QueueClass queue_class) {
    return sock_filter{BPF_LDX | BPF_IMM, 0, 0, to_underlying(queue_class) * layout.shard_count};
  };
  return {
      // X = the size of the tunnel prefix.
      {BPF_LDX | BPF_IMM, 0, 0, 0},
      {BPF_LD | BPF_B | BPF_ABS, 0, 0, family_offset},
      {BPF_JMP | BPF_JEQ, 0, 1, to_underlying(wire::Family::tunnel)},
      {BPF_LDX | BPF_IMM, 0, 0, wire::header_size + sizeof(TunnelRoute)},
      // X = the class's first socket. Four bytes of a cookie or tag stand for all eight.
      {BPF_LD | BPF_B | BPF_IND, 0, 0, type_offset},
      {BPF_JMP | BPF_JEQ, 13, 0, to_underlying(DatagramType::session_request)},
      {BPF_JMP | BPF_JGT, 12, 0, to_underlying(DatagramType::probe_request)},
      {BPF_LD | BPF_IND, 0, 0, cookie_offset},
      {BPF_JMP | BPF_JEQ, 0, 8, 0},
      {BPF_LD | BPF_IND, 0, 0, tag_offset},
      {BPF_JMP | BPF_JEQ, 0, 6, 0},
      {BPF_LD | BPF_B | BPF_IND, 0, 0, type_offset},
      {BPF_JMP | BPF_JEQ, 0, 2, to_underlying(DatagramType::probe_request)},
      load_class(QueueClass::probe),
      {BPF_JMP | BPF_JA, 0, 0, 5},
      load_class(QueueClass::new_sign_in),
      {BPF_JMP | BPF_JA, 0, 0, 3},
      load_class(QueueClass::booked_sign_in),
      {BPF_JMP | BPF_JA, 0, 0, 1},
      load_class(QueueClass::session),
      // M[0] = X + the shard.
      {BPF_LD | BPF_ABS, 0, 0, random_offset},
      {BPF_ALU | BPF_MOD, 0, 0, layout.shard_count},
      {BPF_ALU | BPF_ADD | BPF_X, 0, 0, 0},
      {BPF_ST, 0, 0, 0},
      // A = a hash of the source IP and of the port, which follows an IP header without options.
      {BPF_LD | BPF_H | BPF_ABS, 0, 0, ip_header_offset + sizeof(iphdr)},
      {BPF_MISC | BPF_TAX, 0, 0, 0},
      {BPF_LD | BPF_ABS, 0, 0, ip_header_offset + offsetof(iphdr, saddr)},
      {BPF_ALU | BPF_ADD | BPF_X, 0, 0, 0},
      {BPF_ALU | BPF_MUL, 0, 0, hash_multiplier},
      {BPF_ALU | BPF_RSH, 0, 0, 16},
      // A = the front end's first socket + M[0].
      {BPF_ALU | BPF_MOD, 0, 0, layout.front_end_count},
      {BPF_ALU | BPF_MUL, 0, 0, layout.count_sockets_per_front_end()},
      {BPF_LDX | BPF_MEM, 0, 0, 0},
      {BPF_ALU | BPF_ADD | BPF_X, 0, 0, 0},
      {BPF_RET | BPF_A, 0, 0, 0}};
}

}  // namespace cedarline::directory
