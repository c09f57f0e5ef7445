// A whole Peer on the network of a DirectoryCluster, which records its output.
#pragma once

#include <map>

#include "peer/peer.hpp"
#include "peer/session/timer_queue.hpp"
#include "support/directory_cluster.hpp"

namespace cedarline::test {

class PeerDevice final : public Node,
                         private overlay::StateStore,
                         private overlay::PasswordHasher,
                         private overlay::Observer {
 public:
  using Records = std::map<overlay::StateKey, std::optional<Bytes>>;

  PeerDevice(DirectoryCluster& cluster, const Address& address, SupernodeMode mode,
             Records stored_records = {})
      : host(cluster.network.add_host(address)),
        records(std::move(stored_records)),
        cluster_(cluster),
        config_{.network = cluster.config.network, .supernode = {.mode = mode}},
        random_(cluster.random()),
        peer_(config_, {host, random_, cluster.suite, *this, *this, *this}) {
    host.node = this;
    peer_.start(cluster.network.now);
  }

  void submit_command(const Command& command) {
    peer_.handle_command(cluster_.network.now, CommandId{1}, command);
  }

  Reply run_command(const Command& command) {
    reply_.reset();
    submit_command(command);
    cluster_.network.run_until([&] { return reply_.has_value(); }, reply_deadline);
    return reply_.value();
  }

  /// As after SIGTERM. Returns whether the peer was ready to exit within `timeout`.
  bool stop_gracefully(Duration timeout) {
    peer_.request_shutdown(cluster_.network.now);
    const bool is_ready =
        cluster_.network.run_until([&] { return peer_.is_ready_to_exit(); }, timeout);
    host.node = nullptr;
    return is_ready;
  }

  void send_audio(CallId call_id, ByteView frame) {
    peer_.send_audio(cluster_.network.now, call_id, frame);
  }
  void make_relay_only() { config_.allows_direct_media = false; }
  void set_advertised_address(const Address& address) { config_.advertised_address = address; }
  Status get_status() const { return peer_.get_status(); }
  bool has_event(EventKind kind) const {
    return std::ranges::count(events, kind, &Event::kind) > 0;
  }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    peer_.handle_datagram(now, source, datagram);
  }
  void handle_timeout(TimePoint now) override {
    hashes_.handle_timeout(now);
    peer_.handle_timeout(now);
  }
  TimePoint poll_timeout() const override {
    return std::min(hashes_.poll_timeout(), peer_.poll_timeout());
  }

  TestNetwork::Host& host;
  Records records;
  std::vector<Event> events;
  int service_refusal_count = 0;

 private:
  std::optional<Bytes> load_record(overlay::StateKey key) override { return records[key]; }
  bool store_record(overlay::StateKey key, ByteView record) override {
    records[key] = to_bytes(record);
    return true;
  }

  void hash_password(std::string password, const crypto::Salt& salt,
                     const crypto::PasswordCost& cost, Callback callback) override {
    hashes_.schedule_callback(cluster_.network.now, [=, this](TimePoint now) {
      callback(now, cluster_.suite.hash_password(password, salt, cost));
    });
  }

  void handle_reply(CommandId /*id*/, const Reply& reply) override { reply_ = reply; }
  void handle_event(const Event& event) override { events.push_back(event); }
  void handle_audio(CallId /*call_id*/, std::uint32_t /*sequence*/, ByteView /*frame*/) override {}
  void handle_trace(const overlay::Trace& trace) override {
    service_refusal_count += std::holds_alternative<overlay::ServiceRefused>(trace) ? 1 : 0;
  }

  DirectoryCluster& cluster_;
  overlay::PeerConfig config_;
  SeededRandom random_;
  peer::TimerQueue hashes_;
  std::optional<Reply> reply_;
  peer::Peer peer_;
};

}  // namespace cedarline::test
