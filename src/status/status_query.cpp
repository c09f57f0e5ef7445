#include "status/status_query.hpp"

#include <bit>

#include "crypto/secure_random.hpp"
#include "runtime/socket_transport.hpp"

namespace cedarline::status {
namespace {

constexpr Duration retransmit_interval = 250ms;

NetworkStatus summarize_reports(std::vector<ReplicaReport> reports) {
  NetworkStatus summary{.replicas = std::move(reports)};
  std::vector<directory::ReplicaStatus> statuses;
  for (const ReplicaReport& report : summary.replicas) {
    if (report.status) {
      statuses.push_back(*report.status);
    }
  }
  if (statuses.empty()) {
    return summary;
  }
  // A replica that has just restarted has not yet heard from every supernode.
  directory::ReplicaStatus& totals = summary.totals;
  totals = std::ranges::max(statuses, {}, [](const auto& status) {
    // The replica that reaches the most others excludes the fewest.
    const auto& advice = status.recovery_advice;
    const int reachable_count =
        advice ? advice->replica_count - std::popcount(advice->unreachable_replicas) : 0;
    return std::tuple(status.is_serving, reachable_count, status.supernode_count, status.revision);
  });
  totals.admission_rate = 0;
  for (const directory::ReplicaStatus& status : statuses) {
    if (status.is_serving) {
      ++summary.serving_replica_count;
      totals.admission_rate += status.admission_rate;
      totals.is_shedding = totals.is_shedding || status.is_shedding;
      totals.backlog_ms = std::max(totals.backlog_ms, status.backlog_ms);
    }
  }
  return summary;
}

}  // namespace

NetworkStatus query_network_status(const overlay::NetworkConfig& network, Duration timeout) {
  std::vector<ReplicaReport> reports(network.replicas.size());
  std::ranges::transform(network.replicas, reports.begin(),
                         [](const Address& address) { return ReplicaReport{address}; });
  const std::uint64_t nonce = crypto::SecureRandom()();
  runtime::EventLoop loop;
  runtime::SocketTransport transport(loop, {.accepts_tcp = false});
  transport.set_receiver([&](TimePoint, const runtime::ReceivedDatagram& datagram) {
    const auto report =
        std::ranges::find(reports, datagram.source.address, &ReplicaReport::address);
    if (report != reports.end() && !report->status) {
      report->status = directory::parse_status_reply(datagram.bytes, nonce);
    }
    if (std::ranges::all_of(reports,
                            [](const ReplicaReport& entry) { return entry.status.has_value(); })) {
      loop.stop();
    }
  });
  const auto send_requests = [&](Protocol protocol) {
    for (const ReplicaReport& report : reports) {
      if (!report.status) {
        transport.send({report.address, protocol}, directory::encode_status_request(nonce));
      }
    }
  };
  runtime::Timer retransmit_timer(loop, [&](TimePoint now) {
    send_requests(Protocol::udp);
    send_requests(Protocol::tcp);
    retransmit_timer.set_deadline(now + retransmit_interval);
  });
  send_requests(Protocol::udp);
  retransmit_timer.set_deadline(runtime::read_boot_clock() + retransmit_interval);
  loop.run_for(timeout);
  return summarize_reports(reports);
}

}  // namespace cedarline::status
