#include "directory/supervisor/peer_monitor.hpp"

#include "directory/supervisor/event_log.hpp"
#include "runtime/clock.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {
namespace {

/// After a partition, TCP's retransmission back-off can keep a connection silent for minutes.
constexpr int failures_per_connection_max = 3;
/// The handshakes of TCP, TLS and HTTP/2 take three round trips, each of up to one poll_timeout.
constexpr int handshake_failures_max = 3;

}  // namespace

PeerMonitor::PeerMonitor(std::uint32_t replica_index, rpc::TlsFiles tls_files,
                         RequestFactory make_request)
    : replica_index_(replica_index),
      tls_files_(std::move(tls_files)),
      make_request_(std::move(make_request)) {
  thread_ = std::jthread([this](const std::stop_token& stop_token) { poll_status(stop_token); });
}

void PeerMonitor::set_address(const Address& address) {
  if (address != address_.load()) {
    // The polling thread uses the client as soon as there is an address.
    address_.modify([&](Address& current) {
      connect_client(address);
      current = address;
    });
  }
}

void PeerMonitor::connect_client(const Address& address) {
  client_.store(std::make_shared<ControlClient>(address, tls_files_, replica_index_));
}

std::optional<recovery::ReplicaStatus> PeerMonitor::get_status() const {
  std::optional<Sample> sample = sample_.load();
  if (!sample || runtime::read_boot_clock() - sample->request_time > sample_lifetime) {
    return std::nullopt;
  }
  return std::move(sample->status);
}

void PeerMonitor::poll_status(const std::stop_token& stop_token) {
  int remaining_failure_count = failures_per_connection_max + handshake_failures_max;
  do {
    if (address_.load() == Address()) {
      sample_.store(std::nullopt);
      continue;
    }
    try {
      if (remaining_failure_count == 0) {
        remaining_failure_count = failures_per_connection_max + handshake_failures_max;
        address_.modify([this](const Address& address) { connect_client(address); });
      }
      // After a failure, the call also waits for the peer and for the handshakes.
      const bool is_connected = sample_.load().has_value();
      const TimePoint request_time = runtime::read_boot_clock();
      sample_.store(Sample{
          get_client()->call_method(&ControlClient::Stub::GetStatus, make_request_(), poll_timeout),
          request_time});
      if (const TimePoint now = runtime::read_boot_clock(); is_connected) {
        rtt_.modify([&](WindowedMinimum& rtt) { rtt.add_sample(now, now - request_time); });
        recent_rtts_.modify([&](auto& rtts) {
          std::shift_right(rtts.begin(), rtts.end(), 1);
          rtts.front() = now - request_time;
        });
      }
      remaining_failure_count = failures_per_connection_max;
    } catch (const std::exception& error) {
      if (sample_.load()) {
        log_event("replica_unreachable", {{"replica", replica_index_}, {"cause", error.what()}});
      }
      sample_.store(std::nullopt);
      --remaining_failure_count;
    }
  } while (
      runtime::sleep_unless_stopped(stop_token, is_urgent_ ? urgent_poll_interval : poll_interval));
}

}  // namespace cedarline::directory
