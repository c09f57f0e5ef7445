// Directory replicas on a TestNetwork, with in-memory stores and a log that can misbehave.
#pragma once

#include <deque>
#include <memory>

#include "base/ids.hpp"
#include "directory/core/account_import.hpp"
#include "directory/core/directory.hpp"
#include "directory/core/epoch_floor.hpp"
#include "overlay/config.hpp"
#include "support/memory_key_value_store.hpp"
#include "support/test_network.hpp"

namespace cedarline::test {

struct LogFaults {
  double loss_probability = 0;
  double duplicate_probability = 0;
  /// Entries are delayed independently, so they are reordered too.
  Duration delay_max = 3ms;
  bool loses_scheduled_entries = false;
  Duration delay_min = 1ms;
};

class DirectoryCluster final : private Node {
 public:
  struct Replica final : directory::ReplicatedLog {
    Replica(DirectoryCluster& cluster, TestNetwork::Host& host) : cluster(cluster), host(host) {}
    void append_entry(Bytes entry) override {
      if (!is_isolated) {
        cluster.propose_entry(entry);
      }
    }
    void append_scheduled_entry(Bytes entry, const directory::Tick& tick) override {
      if (!is_isolated && !cluster.log_faults.loses_scheduled_entries) {
        cluster.combine_entry(entry, tick.time, *this);
      }
    }

    DirectoryCluster& cluster;
    TestNetwork::Host& host;
    MemoryKeyValueStore store;
    std::shared_ptr<directory::HistoryFence> history_fence =
        std::make_shared<directory::HistoryFence>(cluster.suite);
    std::unique_ptr<directory::Directory> directory;
    /// Cut off from the log, but not from clients.
    bool is_isolated = false;
    Duration last_tick{};
    std::uint64_t boot_count = 0;
    std::optional<directory::proto::RosterRecord> roster_record;
  };

  explicit DirectoryCluster(TestNetwork& network, std::uint32_t replica_count = 3,
                            const crypto::Suite& suite = crypto::get_sodium_suite(),
                            std::uint64_t seed = 1)
      : network(network),
        suite(suite),
        random(seed),
        keys(directory::derive_directory_keys(suite, crypto::Key{1})) {
    network.add_host({}).node = this;
    config.network = {.directory_key = keys.generations[0].exchange_keys.public_key,
                      .ticket_keys = {keys.generations[0].ticket_keys.public_key},
                      .password_cost = {.pass_count = 1, .memory_kib = 8}};
    for (std::uint32_t index = 0; index < replica_count; ++index) {
      config.network.replicas.push_back({0x0a000001 + index, 7000});
      replicas.emplace_back(*this, network.add_host(config.network.replicas.back()));
    }
    restart_replicas();
  }

  /// Also starts a replica that has been killed.
  void restart_replica(std::uint32_t index) {
    Replica& replica = replicas[index];
    replica.directory = std::make_unique<directory::Directory>(
        network.now,
        directory::DirectoryConfig{
            .policy = config.policy,
            .replica_index = index,
            .replica_count = static_cast<std::uint32_t>(replicas.size()),
            .keys = keys,
            .boot_clock_id = replica.boot_count,
            .history_fence = replica.history_fence,
            .host = {
                [this] { return get_unix_time(); },
                [this](const auto&... arguments) { return verify_identity_token(arguments...); },
                [this, &replica](const Address& target, ByteView data) {
                  network.send_packet(
                      {{replica.host.address.ip, 40'000}, {target}, to_bytes(data)});
                }},
            .roster_record = replica.roster_record},
        directory::DirectoryEnvironment{replica.host, random, suite, replica, replica.store});
    replica.host.node = replica.directory.get();
  }

  using Backup = std::map<std::string, Bytes>;

  Backup create_backup() const { return replicas[0].store.values; }

  void restore_backup(const Backup& backup, std::uint32_t loss_time = 1000) {
    for (Replica& replica : replicas) {
      replica.store.values = backup;
      directory::raise_epoch_floor(replica.store, loss_time);
      directory::raise_version_offset(replica.store);
      directory::record_history_start(replica.store, get_unix_time());
    }
    restart_replicas();
  }

  void restart_replicas() {
    for (std::uint32_t index = 0; index < replicas.size(); ++index) {
      restart_replica(index);
    }
  }

  void kill_replica(std::uint32_t index) {
    replicas[index].host.node = nullptr;
    replicas[index].directory.reset();
  }

  /// Its next process cannot tell how long it was down.
  void power_off_replica(std::uint32_t index) {
    kill_replica(index);
    ++replicas[index].boot_count;
  }

  void import_account(directory::ImportedAccount account, std::string_view password) {
    account.password_verifier = directory::derive_password_verifier(
        suite, account.name, password, config.network.password_cost, account.password_salt);
    const auto [key, value] = directory::encode_imported_account(account);
    for (Replica& replica : replicas) {
      replica.store.put_value(key, value);
    }
  }

  void set_sign_in_capacity(double sign_ins_per_second) {
    for (Replica& replica : replicas) {
      replica.directory->set_sign_in_capacity(sign_ins_per_second);
    }
  }

  std::int64_t get_unix_time() const {
    return 1'800'000'000 + (network.now.time_since_epoch() + wall_clock_error) / 1s;
  }
  Duration wall_clock_error{};

  /// Of all committed entries, in bytes.
  std::size_t get_log_size() const {
    std::size_t size = 0;
    for (const Bytes& entry : committed_) {
      size += entry.size();
    }
    return size;
  }

  bool is_replica(const Address& address) const {
    return std::ranges::count(config.network.replicas, address) > 0;
  }

  TestNetwork& network;
  const crypto::Suite& suite;
  SeededRandom random;
  directory::DirectoryKeys keys;
  /// Its policy is that of the replicas too.
  overlay::PeerConfig config;
  directory::IdentityVerifier verify_identity_token;
  LogFaults log_faults;
  std::size_t combined_batch_count = 0;
  std::deque<Replica> replicas;

 private:
  void combine_entry(const Bytes& entry, Duration tick, Replica& source) {
    const bool is_new_source = std::exchange(source.last_tick, tick) < tick;
    const auto pending = std::ranges::find_if(
        proposed_, [&](const auto& proposal) { return proposal.second == combined_entry_; });
    if (std::exchange(combined_tick_, tick) == tick && is_new_source &&
        pending != proposed_.end()) {
      combined_entry_.insert(combined_entry_.end(), entry.begin(), entry.end());
      pending->second = combined_entry_;
      ++combined_batch_count;
    } else {
      propose_entry(combined_entry_ = entry);
    }
  }

  void propose_entry(const Bytes& entry) {
    if (random.draw_bernoulli(log_faults.loss_probability)) {
      return;
    }
    do {
      proposed_.emplace(
          network.now + random.draw_duration(log_faults.delay_min, log_faults.delay_max), entry);
    } while (random.draw_bernoulli(log_faults.duplicate_probability));
  }

  void handle_datagram(TimePoint /*now*/, const Endpoint& /*source*/,
                       ByteView /*datagram*/) override {}
  TimePoint poll_timeout() const override {
    return proposed_.empty() ? no_deadline : proposed_.begin()->first;
  }

  void handle_timeout(TimePoint now) override {
    committed_.push_back(std::move(proposed_.extract(proposed_.begin()).mapped()));
    for (Replica& replica : replicas) {
      if (!replica.directory || replica.is_isolated) {
        continue;
      }
      for (auto index = to_underlying(replica.store.revision); index < committed_.size(); ++index) {
        replica.directory->handle_log_entry(now, directory::Revision{index + 1}, committed_[index]);
      }
    }
  }

  std::multimap<TimePoint, Bytes> proposed_;
  std::vector<Bytes> committed_;
  Bytes combined_entry_;
  Duration combined_tick_{};
};

}  // namespace cedarline::test
