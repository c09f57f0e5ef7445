// A complete Peer on the TestNetwork of a DirectoryCluster, which records its output.
#pragma once

#include <map>

#include "peer/peer.hpp"
#include "peer/session/timer_queue.hpp"
#include "support/directory_cluster.hpp"

namespace cedarline::test {

class WholePeer final : public Node,
                        private overlay::StateStore,
                        private overlay::PasswordHasher,
                        private overlay::Observer {
 public:
  WholePeer(DirectoryCluster& cluster, const Address& address, overlay::PeerConfig config)
      : host(cluster.network.add_host(address)),
        config(std::move(config)),
        cluster_(cluster),
        random_(cluster.random()) {
    start_process();
  }

  /// Only the records survive.
  void kill_process() {
    host.node = nullptr;
    hashes_ = {};
    peer_.reset();
  }

  void start_process() {
    peer_.emplace(config, overlay::Environment{host, random_, cluster_.suite, *this, *this, *this});
    host.node = this;
    peer_->start(cluster_.network.now);
  }

  Reply run_command(const Command& command) {
    const CommandId id{random_()};
    peer_->handle_command(cluster_.network.now, id, command);
    cluster_.network.run_until([&] { return replies_.contains(id); }, reply_deadline);
    return replies_.at(id);
  }

  Status get_status() const { return peer_->get_status(); }
  bool wait_until_attached(Duration timeout) {
    return cluster_.network.run_until([&] { return !get_status().supernodes.empty(); }, timeout);
  }
  std::ptrdiff_t count_events(EventKind kind) const {
    return std::ranges::count(events, kind, &Event::kind);
  }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    peer_->handle_datagram(now, source, datagram);
  }
  void handle_timeout(TimePoint now) override {
    hashes_.handle_timeout(now);
    peer_->handle_timeout(now);
  }
  TimePoint poll_timeout() const override {
    return std::min(hashes_.poll_timeout(), peer_->poll_timeout());
  }

  TestNetwork::Host& host;
  /// Stands for the network file and the options.
  overlay::PeerConfig config;
  std::map<overlay::StateKey, Bytes> records;
  std::vector<Event> events;

 private:
  std::optional<Bytes> load_record(overlay::StateKey key) override {
    return records.contains(key) ? std::optional(records.at(key)) : std::nullopt;
  }
  bool store_record(overlay::StateKey key, ByteView record) override {
    records[key] = to_bytes(record);
    return true;
  }
  void hash_password(std::string password, const crypto::Salt& salt,
                     const crypto::PasswordCost& cost, Callback callback) override {
    hashes_.schedule_callback(cluster_.network.now + 1ms, [=, this](TimePoint now) {
      callback(now, cluster_.suite.hash_password(password, salt, cost));
    });
  }
  void handle_reply(CommandId id, const Reply& reply) override { replies_.emplace(id, reply); }
  void handle_event(const Event& event) override { events.push_back(event); }
  void handle_audio(CallId /*call_id*/, std::uint32_t /*sequence*/, ByteView /*frame*/) override {}
  void handle_trace(const overlay::Trace& /*trace*/) override {}

  DirectoryCluster& cluster_;
  SeededRandom random_;
  std::map<CommandId, Reply> replies_;
  std::optional<peer::Peer> peer_;
  peer::TimerQueue hashes_;
};

}  // namespace cedarline::test
