// An operator's `cedarline admin` on the network of a DirectoryCluster.
#pragma once

#include "admin/admin_client.hpp"
#include "support/directory_cluster.hpp"

namespace cedarline::test {

class AdminDevice {
 public:
  using Operation = directory::proto::AdminOperation;
  using Outcome = admin::AdminClient::Outcome;
  using KindSelector = directory::proto::Empty* (Operation::*)();

  /// With `is_trusted`, it adds its key to the replicas.
  explicit AdminDevice(DirectoryCluster& cluster, std::uint8_t seed = 1, bool is_trusted = true)
      : keys(cluster.suite.derive_signing_keys(crypto::Key{seed, 0xad})),
        host(cluster.network.add_host({0x0c000000U + seed, 4000})),
        client(cluster.suite, cluster.random, host, cluster.config.network, keys),
        network_(cluster.network) {
    host.node = &client;
    if (is_trusted) {
      cluster.keys.admin_keys.push_back({"operator" + std::to_string(seed), keys.public_key});
      for (DirectoryCluster::Replica& replica : cluster.replicas) {
        replica.directory->set_keys(cluster.keys);
      }
    }
  }
  ~AdminDevice() { host.node = nullptr; }

  static Operation make_operation(KindSelector select_kind, const std::string& user = {}) {
    Operation operation;
    operation.set_user_name(user);
    (operation.*select_kind)();
    return operation;
  }

  Outcome run_operation(const Operation& operation, Duration timeout = 30s) {
    client.start_operation(network_.now, operation, network_.now + timeout);
    return wait_for_outcome(timeout);
  }
  Outcome run_operation(KindSelector select_kind, const std::string& user = {}) {
    return run_operation(make_operation(select_kind, user));
  }
  Outcome wait_for_outcome(Duration timeout = 30s) {
    network_.run_until([&] { return client.get_outcome().has_value(); }, timeout + 1s);
    return client.get_outcome().value();
  }

  crypto::SigningKeyPair keys;
  TestNetwork::Host& host;
  admin::AdminClient client;

 private:
  TestNetwork& network_;
};

}  // namespace cedarline::test
