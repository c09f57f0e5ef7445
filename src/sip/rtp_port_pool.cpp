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

off_t get_record_offset(std::int64_t port, off_t record_size) {
  return get_flag_offset(UINT16_MAX + 1) + port * record_size;
}

}  // namespace

RtpPortPool::RtpPortPool(const GatewayConfig& config, TimePoint now)
    : config_(config),
      position_file_(std::make_shared<runtime::Descriptor>(open_position_file(config))) {
  std::uint16_t port = 0;
  const bool is_stored = pread(position_file_->get(), &port, sizeof(port), 0) == sizeof(port);
  const auto [min, max] = config.rtp_ports;
  last_port_ = is_stored && min <= port && port <= max
                   ? port
                   : min + static_cast<int>(crypto::SecureRandom().draw_below(max - min + 1));
  load_records();
  bind_spare_ports(now);
}

void RtpPortPool::load_records() {
  const auto [min, max] = config_.rtp_ports;
  for (std::int64_t port = min + min % 2; port <= max; port += 2) {
    CallRecord& record = ports_[static_cast<std::uint16_t>(port)].record;
    if (pread(position_file_->get(), &record, sizeof(record),
              get_record_offset(port, sizeof(record))) != sizeof(record)) {
      record = {};
    }
    std::uint8_t flag = 0;
    if (record.serial == 0 && pread(position_file_->get(), &flag, 1, get_flag_offset(port)) == 1) {
      record.serial = flag;
    }
    last_serial_ = std::max(last_serial_, record.serial);
  }
}

// If the disk is full or hangs, only the next start lacks the value.
void RtpPortPool::post_write(auto value, off_t offset) {
  writer_.post_operation([file = position_file_, value, offset] {
    std::ignore = pwrite(file->get(), &value, sizeof(value), offset);
  });
}

void RtpPortPool::store_record(std::uint16_t port, const CallRecord& record) {
  ports_.at(port).record = record;
  post_write(record, get_record_offset(port, sizeof(record)));
}

RtpPortPool::Lease RtpPortPool::get_lease(std::uint16_t port, std::uint32_t phone_id) const {
  const CallRecord& record = ports_.at(port).record;
  Lease lease{.port = port, .serial = record.serial, .phone_id = phone_id};
  if (record.source_port != 0 && (phone_id == 0 || phone_id != record.phone_id)) {
    lease.earlier_source = {
        {record.source_ip, record.source_port}, record.source_id, record.sequence};
  }
  return lease;
}

void RtpPortPool::store_source(const Lease& lease, const RtpSource& source) {
  if (get_serial(lease.port) == lease.serial) {
    store_record(lease.port, {lease.serial, source.address.ip, source.source_id,
                              source.address.port, source.sequence, lease.phone_id});
  }
}

void RtpPortPool::confirm_end(const Lease& lease) {
  if (get_serial(lease.port) == lease.serial) {
    store_record(lease.port, ports_.at(lease.port).previous_record);
  }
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
  bind_spare_ports(now);
}

runtime::Descriptor RtpPortPool::take_socket(TimePoint now, const SourceFilter& is_call_source) {
  spare_ports_.sort([this](const SparePort& left, const SparePort& right) {
    return get_serial(left.number) < get_serial(right.number);
  });
  for (auto port = spare_ports_.begin(); port != spare_ports_.end(); ++port) {
    port->read_datagrams(now);
    if (port->observation_start_time + silence_duration_min <= now &&
        std::ranges::none_of(port->read_times_by_ip,
                             [&](const auto& entry) { return is_call_source(entry.first); })) {
      runtime::Descriptor socket = std::move(port->socket);
      const std::uint16_t number = port->number;
      spare_ports_.erase(port);
      post_write(number, 0);
      PortState& state = ports_.at(number);
      state.previous_record = state.record;
      state.record.serial = ++last_serial_;
      store_record(number, state.record);
      return socket;
    }
  }
  return {};
}

void RtpPortPool::bind_spare_ports(TimePoint now) {
  const std::size_t spare_count =
      std::min(std::max(spare_port_count_min, config_.calls_max), ports_.size());
  if (spare_ports_.size() >= spare_count) {
    return;
  }
  // By the quarantine, and then by the rotation.
  std::vector<std::tuple<std::uint64_t, bool, std::uint16_t>> candidates;
  candidates.reserve(ports_.size());
  for (const auto& [port, state] : ports_) {
    candidates.emplace_back(state.record.serial, port <= last_port_, port);
  }
  std::ranges::sort(candidates);
  runtime::Descriptor socket;
  for (const auto& [serial, is_wrapped, port] : candidates) {
    if (!socket.is_open()) {
      socket = runtime::open_socket(SOCK_DGRAM);
    }
    // It fails for a port that is spare, or in a call.
    if (runtime::bind_socket(socket, {config_.listen_address.ip, port})) {
      last_port_ = port;
      spare_ports_.push_back({std::exchange(socket, {}), port, now});
    }
    if (spare_ports_.size() == spare_count) {
      return;
    }
  }
}

}  // namespace cedarline::sip
