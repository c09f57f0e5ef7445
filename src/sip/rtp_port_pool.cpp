#include "sip/rtp_port_pool.hpp"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>

#include "crypto/secure_random.hpp"
#include "runtime/sockets.hpp"

namespace cedarline::sip {
namespace {

constexpr int datagrams_per_read_max = 64;

runtime::Descriptor open_position_file(const GatewayConfig& config) {
  // No account's files have this name, because a user name has no "@".
  const std::filesystem::path path = config.state_directory / "@rtp-port";
  runtime::Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    runtime::throw_system_error(path.string());
  }
  return file;
}

off_t get_flag_offset(std::int64_t port) { return off_t{sizeof(std::uint16_t)} + port; }

}  // namespace

RtpPortPool::RtpPortPool(const GatewayConfig& config, TimePoint now)
    : config_(config), position_file_(open_position_file(config)) {
  std::uint16_t port = 0;
  const bool is_stored = pread(position_file_.get(), &port, sizeof(port), 0) == sizeof(port);
  const auto [min, max] = config.rtp_ports;
  last_port_ = is_stored && min <= port && port <= max
                   ? port
                   : min + static_cast<int>(crypto::SecureRandom().draw_below(max - min + 1));
  // A long call may have held the next port of the rotation when the previous process ended.
  bind_spare_ports(now, [this](std::int64_t candidate) { return !load_taken_flag(candidate); });
  bind_spare_ports(now, [](std::int64_t /*candidate*/) { return true; });
}

bool RtpPortPool::load_taken_flag(std::int64_t port) const {
  std::uint8_t flag = 0;
  return pread(position_file_.get(), &flag, 1, get_flag_offset(port)) == 1 && flag != 0;
}

void RtpPortPool::store_taken_flag(std::int64_t port, bool is_taken) const {
  const std::uint8_t flag = is_taken ? 1 : 0;
  std::ignore = pwrite(position_file_.get(), &flag, 1, get_flag_offset(port));
}

void RtpPortPool::SparePort::read_datagrams(TimePoint now) {
  std::erase_if(read_times_by_ip,
                [&](const auto& entry) { return entry.second + silence_duration_min <= now; });
  for (int count = 0; count < datagrams_per_read_max; ++count) {
    sockaddr_in source{};
    socklen_t source_size = sizeof(source);
    if (recvfrom(socket.get(), nullptr, 0, 0, reinterpret_cast<sockaddr*>(&source), &source_size) <
        0) {
      return;
    }
    read_times_by_ip[runtime::to_address(source).ip] = now;
  }
  observation_start_time = now;
}

void RtpPortPool::handle_tick(TimePoint now) {
  std::vector<pollfd> entries;
  for (const SparePort& port : spare_ports_) {
    entries.push_back({.fd = port.socket.get(), .events = POLLIN});
  }
  poll(entries.data(), entries.size(), 0);
  auto entry = entries.begin();
  for (SparePort& port : spare_ports_) {
    if ((entry++)->revents != 0) {
      port.read_datagrams(now);
    }
  }
  const auto earlier_count = std::ssize(spare_ports_);
  bind_spare_ports(now, [](std::int64_t /*candidate*/) { return true; });
  for (auto port = std::next(spare_ports_.begin(), earlier_count); port != spare_ports_.end();
       ++port) {
    store_taken_flag(runtime::get_socket_address(port->socket).port, false);
  }
}

runtime::Descriptor RtpPortPool::take_socket(TimePoint now, const SourceFilter& is_call_source) {
  for (auto port = spare_ports_.begin(); port != spare_ports_.end(); ++port) {
    port->read_datagrams(now);
    if (port->observation_start_time + silence_duration_min <= now &&
        std::ranges::none_of(port->read_times_by_ip,
                             [&](const auto& entry) { return is_call_source(entry.first); })) {
      runtime::Descriptor socket = std::move(port->socket);
      spare_ports_.erase(port);
      const std::uint16_t number = runtime::get_socket_address(socket).port;
      // If the disk is full, the next start only lacks the second precaution.
      std::ignore = pwrite(position_file_.get(), &number, sizeof(number), 0);
      store_taken_flag(number, true);
      return socket;
    }
  }
  return {};
}

void RtpPortPool::bind_spare_ports(TimePoint now, const PortFilter& is_eligible) {
  const auto [min, max] = config_.rtp_ports;
  const std::int64_t first_port = min + min % 2;
  runtime::Descriptor socket;
  for (std::int64_t attempt_count = (max - first_port) / 2 + 1;
       attempt_count > 0 && spare_ports_.size() < std::max(spare_port_count_min, config_.calls_max);
       --attempt_count) {
    if (!socket.is_open()) {
      socket = runtime::open_socket(SOCK_DGRAM);
    }
    const std::int64_t next_port = last_port_ - last_port_ % 2 + 2;
    last_port_ = next_port <= max ? next_port : first_port;
    if (is_eligible(last_port_) &&
        runtime::bind_socket(socket,
                             {config_.listen_address.ip, static_cast<std::uint16_t>(last_port_)})) {
      spare_ports_.push_back({std::exchange(socket, {}), now});
    }
  }
}

}  // namespace cedarline::sip
