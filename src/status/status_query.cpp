#include "status/status_query.hpp"

#include <bit>
#include <map>
#include <set>

#include "base/address_scope.hpp"
#include "crypto/secure_random.hpp"
#include "runtime/host_resolver.hpp"
#include "runtime/socket_transport.hpp"

namespace cedarline::status {
namespace {

constexpr Duration retransmit_interval = 250ms;

void mark_outdated_replicas(std::uint32_t newest_serial, std::span<ReplicaReport> reports) {
  for (const ReplicaReport& report : reports) {
    if (report.status) {
      newest_serial = std::max(newest_serial, report.status->network_serial.value_or(0));
    }
  }
  for (ReplicaReport& report : reports) {
    report.needs_files =
        report.status && (report.status->is_network_file_damaged ||
                          report.status->network_serial.value_or(newest_serial) < newest_serial);
  }
}

NetworkStatus summarize_reports(std::vector<ReplicaReport> reports) {
  NetworkStatus summary{.replicas = std::move(reports)};
  std::vector<directory::ReplicaStatus> statuses;
  for (const ReplicaReport& report : summary.replicas) {
    if (!report.status) {
      continue;
    }
    directory::ReplicaStatus& status = statuses.emplace_back(*report.status);
    // No client that reaches the replica as this query does can reach its loopback addresses.
    if (!is_loopback(report.address)) {
      const std::uint32_t count = std::min(status.loopback_supernode_count, status.supernode_count);
      status.supernode_count -= count;
      status.unreachable_supernode_count += count;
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
  // A replica that is cut off from the witnesses, or has just started, has heard from fewer.
  totals.witnesses =
      std::ranges::max(statuses, {}, [](const auto& status) {
        return std::tuple(status.is_serving, status.witnesses.coverage_ppm, status.revision);
      }).witnesses;
  if (totals.recovery_advice) {
    totals.recovery_advice->is_lease_ending = totals.witnesses.is_lease_ending();
  }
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
  if (std::ranges::any_of(statuses, [](const auto& status) {
        return status.is_serving && status.admission_rate == 0;
      })) {
    totals.admission_rate = 0;
  }
  return summary;
}

/// For reports whose positions mean nothing, because replicas share a name. Each is shown by its
/// IP. The silent ones get the indexes that no answer has, in an arbitrary order.
void assign_replica_indexes(std::vector<ReplicaReport>& reports) {
  std::uint32_t free_index = 0;
  for (ReplicaReport& report : reports) {
    while (std::ranges::any_of(reports, [&](const ReplicaReport& other) {
      return other.status && other.status->replica_index == free_index;
    })) {
      ++free_index;
    }
    report.index = report.status ? report.status->replica_index : free_index++;
    if (report.address.ip != 0) {
      report.host.clear();
    }
  }
  std::ranges::stable_sort(reports, {}, &ReplicaReport::index);
}

/// Each replica is asked as soon as it has an address and a route, so DNS delays no other one.
class StatusQuery {
 public:
  StatusQuery(const overlay::NetworkConfig& network, const std::optional<crypto::Key>& root_secret)
      : root_secret_(root_secret) {
    std::vector<std::string> hosts;
    for (const Address& address : network.replicas) {
      hosts.emplace_back(network.get_replica_host(hosts.size()));
      reports_.push_back({.address = address, .host = hosts.back()});
    }
    resolver_.set_hosts(hosts);
    transport_.set_receiver(
        [this](TimePoint, const runtime::ReceivedDatagram& datagram) { handle_reply(datagram); });
  }

  std::vector<ReplicaReport> collect_reports(Duration timeout) {
    send_requests(Protocol::udp);
    retransmit_timer_.set_deadline(runtime::read_boot_clock() + retransmit_interval);
    loop_.run_for(timeout);
    for (ReplicaReport& report : reports_) {
      if (report.address.ip == 0) {
        report.local_error = resolver_.describe_failure(report.host);
      } else if (!report.status && !transport_.has_route(report.address)) {
        report.local_error = "this machine has no route to it, by IPv4 or by NAT64";
      }
    }
    return add_further_replicas();
  }

 private:
  /// Returns how many replicas the answers state beyond those that have answered. A replica that
  /// does not serve may state no count, and then the result is nothing.
  std::optional<std::size_t> count_missing_replicas() const {
    std::set<std::uint32_t> indexes;
    std::size_t replica_count = 0;
    for (const auto& [address, status] : statuses_) {
      indexes.insert(status.replica_index);
      replica_count = std::max<std::size_t>(
          {replica_count, status.replica_count,
           status.recovery_advice.value_or(directory::RecoveryAdvice()).replica_count});
    }
    return replica_count == 0
               ? std::nullopt
               : std::optional(replica_count - std::min(replica_count, indexes.size()));
  }

  bool is_complete(const ReplicaReport& report) const {
    return report.status &&
           (count_missing_replicas() == 0U ||
            std::ranges::all_of(list_addresses(report), [&](const Address& address) {
              return statuses_.contains(address);
            }));
  }

  /// One name may have an address for each replica. Its silent addresses stand for the replicas
  /// that no other report accounts for.
  std::vector<ReplicaReport> add_further_replicas() const {
    std::vector<ReplicaReport> reports = reports_;
    auto missing_count = static_cast<std::ptrdiff_t>(count_missing_replicas().value_or(0)) -
                         std::ranges::count(reports, false, [](const ReplicaReport& report) {
                           return report.status.has_value();
                         });
    for (const ReplicaReport& entry : reports_) {
      for (const Address& address : list_addresses(entry)) {
        const auto answer = statuses_.find(address);
        const bool has_answer = answer != statuses_.end();
        if (std::ranges::none_of(reports,
                                 [&](const ReplicaReport& report) {
                                   return report.address == address ||
                                          (has_answer && report.status &&
                                           report.status->replica_index ==
                                               answer->second.replica_index);
                                 }) &&
            (has_answer || missing_count-- > 0)) {
          reports.push_back(
              {address, has_answer ? std::optional(answer->second) : std::nullopt, entry.host});
        }
      }
    }
    if (reports.size() > reports_.size()) {
      assign_replica_indexes(reports);
    }
    return reports;
  }

  void send_requests(Protocol protocol) {
    for (ReplicaReport& report : reports_) {
      if (is_complete(report)) {
        continue;
      }
      if (!report.host.empty() && !report.status) {
        report.address.ip = resolver_.get_ip(report.host);
      }
      if (report.address.ip == 0) {
        continue;
      }
      for (const Address& address : list_addresses(report)) {
        if (!transport_.has_route(address)) {
          nat64_resolver_.set_hosts(std::array{std::string(runtime::nat64_discovery_host)});
        }
        transport_.send({address, protocol}, directory::encode_status_request(nonce_));
      }
    }
  }

  std::vector<Address> list_addresses(const ReplicaReport& report) const {
    if (report.host.empty()) {
      return {report.address};
    }
    std::vector<Address> addresses;
    for (const std::uint32_t ip : resolver_.get_ips(report.host)) {
      addresses.push_back({ip, report.address.port});
    }
    return addresses;
  }

  void handle_reply(const runtime::ReceivedDatagram& datagram) {
    const auto report = std::ranges::find_if(reports_, [&](const ReplicaReport& entry) {
      return std::ranges::count(list_addresses(entry), datagram.source.address) > 0;
    });
    const auto status = directory::parse_status_reply(datagram.bytes, nonce_);
    if (report != reports_.end() && status &&
        (!root_secret_ || directory::has_valid_status_tag(crypto::get_sodium_suite(), *root_secret_,
                                                          datagram.bytes))) {
      statuses_.emplace(datagram.source.address, *status);
      if (!report->status) {
        report->address = datagram.source.address;
        report->status = status;
      }
    }
    if (std::ranges::all_of(reports_, std::bind_front(&StatusQuery::is_complete, this))) {
      loop_.stop();
    }
  }

  void apply_nat64_prefix() {
    transport_.set_nat64_prefix(runtime::Nat64Prefix::find_prefix(
        nat64_resolver_.get_addresses(runtime::nat64_discovery_host)));
    send_requests(Protocol::udp);
  }

  void repeat_requests(TimePoint now) {
    send_requests(Protocol::udp);
    send_requests(Protocol::tcp);
    retransmit_timer_.set_deadline(now + retransmit_interval);
  }

  const std::optional<crypto::Key> root_secret_;
  const std::uint64_t nonce_ = crypto::SecureRandom()();
  /// One for each entry of the network's `replicas`.
  std::vector<ReplicaReport> reports_;
  std::map<Address, directory::ReplicaStatus> statuses_;
  runtime::EventLoop loop_;
  runtime::SocketTransport transport_{loop_, {.accepts_tcp = false}};
  runtime::HostResolver resolver_{loop_, AF_INET, [this] { send_requests(Protocol::udp); }};
  runtime::HostResolver nat64_resolver_{loop_, AF_INET6, [this] { apply_nat64_prefix(); }};
  runtime::Timer retransmit_timer_{loop_, [this](TimePoint now) { repeat_requests(now); }};
};

}  // namespace

NetworkStatus query_network_status(const overlay::NetworkConfig& network, Duration timeout,
                                   const std::optional<crypto::Key>& root_secret) {
  std::vector<ReplicaReport> reports = StatusQuery(network, root_secret).collect_reports(timeout);
  mark_outdated_replicas(network.serial, reports);
  return summarize_reports(std::move(reports));
}

}  // namespace cedarline::status
