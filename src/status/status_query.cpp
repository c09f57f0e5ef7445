#include "status/status_query.hpp"

#include <bit>
#include <future>

#include "crypto/secure_random.hpp"
#include "runtime/host_resolver.hpp"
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
    // The best advice is that of a member, and excludes the fewest replicas.
    const auto advice = status.recovery_advice.value_or(directory::RecoveryAdvice());
    return std::tuple(status.is_serving, status.recovery_advice.has_value(),
                      status.replica_index < advice.replica_count,
                      -std::popcount(advice.unreachable_replicas), status.supernode_count,
                      status.revision);
  });
  totals.admission_rate = 0;
  totals.telemetry = {};
  for (const directory::ReplicaStatus& status : statuses) {
    totals.telemetry += status.telemetry;
    if (status.is_serving) {
      ++summary.serving_replica_count;
      totals.admission_rate += status.admission_rate;
      totals.is_shedding = totals.is_shedding || status.is_shedding;
      totals.backlog_ms = std::max(totals.backlog_ms, status.backlog_ms);
    }
  }
  return summary;
}

ReplicaReport resolve_replica(ReplicaReport report) {
  if (report.host.empty()) {
    return report;
  }
  if (const auto ip = runtime::look_up_ip(report.host)) {
    report.address.ip = *ip;
  } else {
    report.local_error = ip.error().message;
  }
  return report;
}

std::vector<ReplicaReport> resolve_replicas(const overlay::NetworkConfig& network) {
  std::vector<std::future<ReplicaReport>> lookups(network.replicas.size());
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    lookups[index] =
        std::async(std::launch::async, resolve_replica,
                   ReplicaReport{.address = network.replicas[index],
                                 .host = std::string(network.get_replica_host(index))});
  }
  std::vector<ReplicaReport> reports(lookups.size());
  std::ranges::transform(lookups, reports.begin(), [](auto& lookup) { return lookup.get(); });
  return reports;
}

}  // namespace

NetworkStatus query_network_status(const overlay::NetworkConfig& network, Duration timeout) {
  std::vector<ReplicaReport> reports = resolve_replicas(network);
  const std::uint64_t nonce = crypto::SecureRandom()();
  runtime::EventLoop loop;
  runtime::SocketTransport transport(loop, {.accepts_tcp = false});
  const auto lacks_route = [&](const ReplicaReport& report) {
    return report.address.ip != 0 && !transport.has_route(report.address);
  };
  if (std::ranges::any_of(reports, lacks_route)) {
    if (const auto addresses = runtime::look_up_host(runtime::nat64_discovery_host, AF_INET6)) {
      transport.set_nat64_prefix(runtime::Nat64Prefix::find_prefix(*addresses));
    }
    for (ReplicaReport& report : reports) {
      if (lacks_route(report)) {
        report.local_error = "this machine has no route to it, by IPv4 or by NAT64";
      }
    }
  }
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
