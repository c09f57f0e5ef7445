#include "runtime/udp_socket.hpp"

#include <linux/filter.h>
#include <linux/sock_diag.h>

#include <cstring>

#include "base/constants.hpp"
#include "runtime/nat64_socket.hpp"

namespace cedarline::runtime {
namespace {

/// Amortizes a system call, and bounds how long one socket keeps the loop.
constexpr unsigned batch_size_max = 64;
constexpr int priority_batch_count = 16;
/// Above this rate of datagrams, wake-ups take a large share of the CPU time.
constexpr Rate uncoalesced_rate{.units_per_second = 3000, .burst_units = 2 * batch_size_max};
constexpr Duration coalescing_interval = 1ms;
/// Coalescing lasts this long after the rate was last exceeded, so that epoll_ctl calls are rare.
constexpr Duration coalescing_duration = 4 * coalescing_interval;
/// Per generation; about 1.7 MB.
constexpr std::size_t local_ip_entries_max = 100'000;
constexpr std::size_t former_source_ips_max = 16;
/// Covers preemption between a system call and the reads of the two clocks.
constexpr Duration timestamp_tolerance = 100ms;

/// The memory that one msghdr points to, except for the payload.
struct MessageBuffers {
  sockaddr_in address;
  iovec segment;
  alignas(cmsghdr) ByteArray<CMSG_SPACE(sizeof(in_pktinfo)) + CMSG_SPACE(sizeof(timespec))> control;

  ByteView get_payload(std::size_t size) const {
    return {static_cast<const std::uint8_t*>(segment.iov_base), size};
  }

  msghdr make_header(ByteView payload, std::size_t control_size) {
    // The kernel writes only to the payload of prepare_receive.
    segment = {const_cast<std::uint8_t*>(payload.data()), payload.size()};
    return {.msg_name = &address,
            .msg_namelen = sizeof(address),
            .msg_iov = &segment,
            .msg_iovlen = 1,
            .msg_control = control.data(),
            .msg_controllen = control_size};
  }

  msghdr prepare_receive(std::span<std::uint8_t> payload) {
    return make_header(payload, control.size());
  }

  /// With a `source_ip` of 0 the kernel chooses.
  msghdr prepare_send(const Address& destination, std::uint32_t source_ip, ByteView datagram) {
    address = to_socket_address(destination);
    if (source_ip == 0) {
      return make_header(datagram, 0);
    }
    const in_pktinfo information{.ipi_spec_dst = {htonl(source_ip)}};
    const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof(information)),
                         .cmsg_level = IPPROTO_IP,
                         .cmsg_type = IP_PKTINFO};
    std::memcpy(control.data(), &header, sizeof(header));
    std::memcpy(control.data() + CMSG_LEN(0), &information, sizeof(information));
    return make_header(datagram, header.cmsg_len);
  }
};

template <typename Value>
std::optional<Value> find_control_message(msghdr& header, int level, int type) {
  for (cmsghdr* entry = CMSG_FIRSTHDR(&header); entry != nullptr;
       entry = CMSG_NXTHDR(&header, entry)) {
    if (entry->cmsg_level == level && entry->cmsg_type == type) {
      Value value{};
      std::memcpy(&value, CMSG_DATA(entry), sizeof(value));
      return value;
    }
  }
  return std::nullopt;
}

/// The kernel stamps datagrams with the wall clock. A step of that clock distorts the delay of the
/// datagrams that are queued at that instant, so it may guide load shedding but nothing else. A
/// delay above `backlog_age`, the time since the socket was last empty, is such a step and gives 0.
Duration measure_queue_delay(msghdr& header, Duration wall_time, Duration backlog_age) {
  const auto stamp = find_control_message<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!stamp) {
    return {};
  }
  const Duration delay = wall_time - to_duration(*stamp);
  return delay < 0s || delay > backlog_age + timestamp_tolerance ? Duration{} : delay;
}

bool send_unbatched(const Descriptor& socket, const Address& destination, std::uint32_t source_ip,
                    ByteView datagram) {
  if (source_ip == 0) {
    const sockaddr_in address = to_socket_address(destination);
    return sendto(socket.get(), datagram.data(), datagram.size(), 0,
                  reinterpret_cast<const sockaddr*>(&address), sizeof(address)) >= 0;
  }
  MessageBuffers buffers;
  const msghdr header = buffers.prepare_send(destination, source_ip, datagram);
  return sendmsg(socket.get(), &header, 0) >= 0;
}

/// Returns the result of `try_send`. If the datagram exceeds the path's MTU, it is called again
/// with fragmentation allowed.
template <typename Function>
bool send_or_fragment(const Descriptor& socket, const Function& try_send) {
  if (try_send()) {
    return true;
  }
  if (errno != EMSGSIZE) {
    return false;
  }
  set_socket_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT);
  const bool is_sent = try_send();
  set_socket_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  return is_sent;
}

Descriptor bind_udp_socket(const TransportOptions& options) {
  Descriptor socket = open_socket(SOCK_DGRAM);
  if (!socket.is_open()) {
    throw_system_error("cannot open a UDP socket");
  }
  if (options.reuses_port || options.extra_socket_count > 0) {
    set_socket_option(socket, SOL_SOCKET, SO_REUSEPORT);
  }
  if (options.uses_kernel_timestamps) {
    set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMPNS);
  }
  // The kernel then draws no IP identification, which takes a hash and a shared counter.
  set_socket_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  if (options.address.ip == INADDR_ANY) {
    set_socket_option(socket, IPPROTO_IP, IP_PKTINFO);
  }
  if (options.socket_buffer_size > 0) {
    // The kernel caps these at net.core.rmem_max and net.core.wmem_max.
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, options.socket_buffer_size);
    set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, options.socket_buffer_size);
  }
  if (!bind_socket(socket, options.address)) {
    const bool is_range_full = options.address.port == 0 && errno == EADDRINUSE;
    throw_system_error("cannot bind UDP address " + to_string(options.address) +
                       (is_range_full ? ": no port of net.ipv4.ip_local_port_range is free" : ""));
  }
  return socket;
}

}  // namespace

// Other processes evict a batch from the cache between its uses. So the small fields are adjacent,
// and so are the payloads that are sent.
struct UdpSocket::Batch {
  Batch() { prepare_receive(batch_size_max); }

  void prepare_receive(unsigned count) {
    for (unsigned index = 0; index < count; ++index) {
      headers[index].msg_hdr = buffers[index].prepare_receive(
          std::span(payloads).subspan(index * datagram_size_max, datagram_size_max));
    }
  }

  void add_datagram(const Address& destination, std::uint32_t source_ip, ByteView datagram) {
    const std::size_t offset = size == 0 ? 0 : payload_size;
    const auto payload = std::span(payloads).subspan(offset, datagram.size());
    std::ranges::copy(datagram, payload.begin());
    payload_size = offset + datagram.size();
    headers[size].msg_hdr = buffers[size].prepare_send(destination, source_ip, payload);
    ++size;
  }

  std::array<mmsghdr, batch_size_max> headers{};
  std::array<MessageBuffers, batch_size_max> buffers{};
  unsigned size = 0;
  /// Of the datagrams to send.
  std::size_t payload_size = 0;
  ByteArray<batch_size_max * datagram_size_max> payloads{};
};

UdpSocket::UdpSocket(SocketTransport& transport, std::uint32_t index)
    : transport_(transport),
      index_(index),
      socket_(bind_udp_socket(transport.options_)),
      watcher_(transport.loop_, socket_.get()),
      receive_timer_(transport.loop_, [this](TimePoint) { receive_datagrams(); }),
      send_batch_(transport.options_.batches_sends && index == 0 ? std::make_shared<Batch>()
                                                                 : nullptr) {
  watcher_.wait_until_readable([this] { receive_datagrams(); });
}

UdpSocket::~UdpSocket() { flush_sends(); }

void UdpSocket::receive_datagrams() {
  const bool has_priority = index_ < transport_.options_.priority_socket_count;
  if (index_ > 0 && !has_priority) {
    // The sockets of a queue share one batch, so that their number does not lengthen a turn.
    const unsigned shard_count = std::max(transport_.options_.priority_socket_count, 1U);
    receive_batch((batch_size_max + shard_count - 1) / shard_count, count_new_drops());
    return;
  }
  receive_batch(batch_size_max, 0);
  for (int count = 1; has_priority && was_batch_full_ && count < priority_batch_count; ++count) {
    receive_batch(batch_size_max, 0);
  }
}

// SO_RXQ_OVFL would report a drop only with a datagram that arrives after it, however much later.
std::uint32_t UdpSocket::count_new_drops() {
  std::array<std::uint32_t, SK_MEMINFO_VARS> counters{};
  socklen_t size = sizeof(counters);
  getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, counters.data(), &size);
  const std::uint32_t drop_count = counters[SK_MEMINFO_DROPS];
  return drop_count - std::exchange(reported_drop_count_, drop_count);
}

void UdpSocket::receive_batch(unsigned count_max, std::uint32_t drop_count) {
  thread_local const auto batch = std::make_unique<Batch>();
  // The kernel has overwritten the lengths in the headers that the previous call filled.
  batch->prepare_receive(batch->size);
  batch->size = std::max(recvmmsg(socket_.get(), batch->headers.data(), count_max, 0, nullptr), 0);
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  const TimePoint receive_time = read_boot_clock();
  schedule_receive(receive_time, batch->size);
  is_flush_pending_ = true;
  for (unsigned index = 0; index < batch->size; ++index) {
    auto& [header, size] = batch->headers[index];
    if ((header.msg_flags & MSG_TRUNC) != 0) {
      ++transport_.counters_.oversized_datagram_count;
      continue;
    }
    const MessageBuffers& buffers = batch->buffers[index];
    const Address source = to_address(buffers.address);
    if (const auto information = find_control_message<in_pktinfo>(header, IPPROTO_IP, IP_PKTINFO)) {
      transport_.udp_socket_->remember_local_ip(source, ntohl(information->ipi_spec_dst.s_addr));
    }
    const Duration delay = measure_queue_delay(header, wall_time, receive_time - last_empty_time_);
    // Read per datagram: the process may be frozen inside a batch, and permits expire meanwhile.
    const TimePoint now = read_boot_clock();
    transport_.deliver_datagram(now, {{source, Protocol::udp},
                                      buffers.get_payload(size),
                                      delay > 0s ? receive_time - delay : now,
                                      std::exchange(drop_count, 0)});
  }
  was_batch_full_ = batch->size == count_max;
  if (!was_batch_full_) {
    last_empty_time_ = receive_time;
  }
  flush_sends();
}

// A socket in an epoll set runs a callback under a lock for each datagram, received or sent. A busy
// one therefore leaves the set, and is read on a timer.
void UdpSocket::schedule_receive(TimePoint now, unsigned received_count) {
  const bool is_busy = transport_.options_.coalesces_receives && received_count > 0 &&
                       !uncoalesced_limiter_.try_consume(now, uncoalesced_rate, received_count);
  if (is_busy) {
    coalescing_end_time_ = now + coalescing_duration;
  }
  if (now < coalescing_end_time_) {
    watcher_.cancel_waits();
    receive_timer_.set_deadline(received_count == batch_size_max ? now : now + coalescing_interval);
  } else {
    watcher_.wait_until_readable([this] { receive_datagrams(); });
  }
}

void UdpSocket::send_datagram(const Address& destination, ByteView datagram) {
  const std::uint32_t source_ip = find_local_ip(destination);
  if (!send_batch_) {
    const auto try_send = [&] { return send_unbatched(socket_, destination, source_ip, datagram); };
    if (!send_or_fragment(socket_, try_send)) {
      handle_failed_send(destination, datagram);
    }
    return;
  }
  send_batch_->add_datagram(destination, source_ip, datagram);
  if (send_batch_->size == batch_size_max) {
    flush_sends();
  } else if (!std::exchange(is_flush_pending_, true)) {
    transport_.loop_.post([this, liveness = std::weak_ptr(send_batch_)] {
      if (!liveness.expired()) {
        flush_sends();
      }
    });
  }
}

void UdpSocket::flush_sends() {
  is_flush_pending_ = false;
  const unsigned size = send_batch_ ? std::exchange(send_batch_->size, 0) : 0;
  unsigned index = 0;
  const auto try_send = [&] {
    const int sent_count = sendmmsg(socket_.get(), &send_batch_->headers[index], size - index, 0);
    index += std::max(sent_count, 0);
    return sent_count > 0;
  };
  while (index < size) {
    if (!send_or_fragment(socket_, try_send)) {
      // The error belongs to the first datagram alone.
      const MessageBuffers& buffers = send_batch_->buffers[index++];
      handle_failed_send(to_address(buffers.address), buffers.get_payload(buffers.segment.iov_len));
    }
  }
}

void UdpSocket::handle_failed_send(const Address& destination, ByteView datagram) {
  if (!is_route_missing() || !transport_.nat64_socket_ ||
      !transport_.nat64_socket_->try_send(destination, datagram)) {
    transport_.count_failed_send();
  }
  forget_local_ip(destination);
}

void UdpSocket::handle_route_change(std::uint32_t source_ip) {
  local_ips_ = {};
  if (source_ip_ != 0) {
    former_source_ips_.push_back(source_ip_);
  }
  source_ip_ = source_ip;
  std::erase(former_source_ips_, source_ip);
  if (former_source_ips_.size() > former_source_ips_max) {
    former_source_ips_.erase(former_source_ips_.begin());
  }
}

bool UdpSocket::steer_datagrams(std::span<sock_filter> program) {
  const sock_fprog filter{static_cast<std::uint16_t>(program.size()), program.data()};
  return setsockopt(socket_.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &filter, sizeof(filter)) ==
         0;
}

void UdpSocket::remember_local_ip(const Address& remote, std::uint32_t local_ip) {
  if (std::ranges::count(former_source_ips_, local_ip) > 0) {
    return;
  }
  if (local_ips_[0].size() >= local_ip_entries_max) {
    local_ips_[1] = std::exchange(local_ips_[0], {});
  }
  local_ips_[0][remote] = local_ip;
}

// After a failed send: the machine may have moved to another network and lost that address.
void UdpSocket::forget_local_ip(const Address& remote) {
  for (LocalIpMap& generation : local_ips_) {
    generation.erase(remote);
  }
}

std::uint32_t UdpSocket::find_local_ip(const Address& remote) const {
  for (const LocalIpMap& generation : local_ips_) {
    if (const auto entry = generation.find(remote); entry != generation.end()) {
      return entry->second;
    }
  }
  return 0;
}

}  // namespace cedarline::runtime
