// A complete Peer on the TestNetwork of a DirectoryCluster, which records its output.
#pragma once

#include <map>

#include "peer/peer.hpp"
#include "peer/session/timer_queue.hpp"
#include "support/directory_cluster.hpp"

namespace cedarline::test {

/// A full disk can still erase a record.
enum class DiskFault : std::uint8_t { none, full, read_only };

class WholePeer final : public Node,
                        private Transport,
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
    timers_ = {};
    latest_writes_.clear();
    peer_.reset();
  }

  void start_process() {
    peer_.emplace(config,
                  overlay::Environment{*this, random_, cluster_.suite, *this, *this, *this});
    host.node = this;
    peer_->start(cluster_.network.now);
  }

  void request_shutdown() { peer_->request_shutdown(cluster_.network.now); }

  void restore_route() {
    has_route = true;
    peer_->handle_route_change(cluster_.network.now);
  }

  CommandId submit_command(const Command& command) {
    const CommandId id{random_()};
    peer_->handle_command(cluster_.network.now, id, command);
    return id;
  }

  Reply run_command(const Command& command) {
    const CommandId id = submit_command(command);
    cluster_.network.run_until([&] { return replies.contains(id); }, reply_deadline);
    return replies.at(id);
  }

  Status get_status() const { return peer_->get_status(); }
  bool wait_until_attached(Duration timeout) {
    return cluster_.network.run_until([&] { return !get_status().supernodes.empty(); }, timeout);
  }
  std::ptrdiff_t count_events(EventKind kind) const {
    return std::ranges::count(events, kind, &Event::kind);
  }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    if (has_route) {
      peer_->handle_datagram(now, source, datagram);
    }
  }
  void handle_timeout(TimePoint now) override {
    timers_.handle_timeout(now);
    peer_->handle_timeout(now);
  }
  TimePoint poll_timeout() const override {
    return std::min(timers_.poll_timeout(), peer_->poll_timeout());
  }

  TestNetwork::Host& host;
  /// Stands for the network file and the options.
  overlay::PeerConfig config;
  std::map<overlay::StateKey, Bytes> records;
  overlay::StateIdentity identity;
  std::vector<Event> events;
  std::map<CommandId, Reply> replies;
  std::map<CommandId, TimePoint> reply_times;
  int reattach_attempt_count = 0;
  bool has_route = true;
  Duration hashing_duration = 1ms;
  DiskFault disk_fault = DiskFault::none;
  Duration write_duration{};
  Duration wall_clock_offset{};

 private:
  struct Write {
    Bytes record;
    TimePoint end_time;
  };

  void send(const Endpoint& destination, ByteView datagram) override {
    if (has_route) {
      ++routed_send_count_;
      host.send(destination, datagram);
    }
  }
  std::optional<std::uint64_t> count_routed_sends() override { return routed_send_count_; }

  Duration read_wall_clock_offset() override { return wall_clock_offset; }

  bool can_write(ByteView record) const {
    return disk_fault == DiskFault::none || (disk_fault == DiskFault::full && record.empty());
  }

  /// Returns when the record is durable. A key's writes end in order, and a repetition is free.
  TimePoint start_write(overlay::StateKey key, ByteView record) {
    const TimePoint now = cluster_.network.now;
    const auto latest = latest_writes_.find(key);
    const bool is_first = latest == latest_writes_.end();
    if (!is_first && std::ranges::equal(latest->second.record, record)) {
      return std::max(now, latest->second.end_time);
    }
    const Write write{to_bytes(record),
                      std::max(now + write_duration, is_first ? now : latest->second.end_time)};
    latest_writes_[key] = write;
    if (write.end_time == now) {
      records[key] = write.record;
    } else {
      timers_.schedule_callback(write.end_time,
                                [=, this](TimePoint) { records[key] = write.record; });
    }
    return write.end_time;
  }

  void commit_record(TimePoint now, overlay::StateKey key, ByteView record, TimePoint deadline,
                     const CommitCallback& callback) override {
    if (!can_write(record)) {
      callback(now, to_commit_result(false));
      return;
    }
    const bool is_withdrawn = key == overlay::StateKey::presence && now + write_duration > deadline;
    const TimePoint end_time = is_withdrawn ? no_deadline : start_write(key, record);
    if (end_time == now) {
      callback(now, {});
      return;
    }
    timers_.schedule_callback(std::min(end_time, deadline), [=](TimePoint now) {
      callback(now, to_commit_result(end_time <= deadline));
    });
  }
  void commit_shared_record(TimePoint now, overlay::StateKey key,
                            const std::shared_ptr<const overlay::EncodableRecord>& record,
                            TimePoint deadline, const CommitCallback& callback) override {
    commit_record(now, key, record->encode_record(), deadline, callback);
  }
  void queue_record(overlay::StateKey key, ByteView record) override {
    if (can_write(record)) {
      start_write(key, record);
    }
  }

  overlay::StateIdentity get_identity() const override { return identity; }
  std::optional<Bytes> load_record(overlay::StateKey key) override {
    return records.contains(key) ? std::optional(records.at(key)) : std::nullopt;
  }
  bool store_record(overlay::StateKey key, ByteView record) override {
    queue_record(key, record);
    return can_write(record) && write_duration < command_timeout;
  }
  void hash_password(std::string password, const crypto::Salt& salt,
                     const crypto::PasswordCost& cost, Callback callback) override {
    timers_.schedule_callback(cluster_.network.now + hashing_duration, [=, this](TimePoint now) {
      callback(now, cluster_.suite.hash_password(password, salt, cost));
    });
  }
  void handle_reply(CommandId id, const Reply& reply) override {
    CEDARLINE_CHECK(replies.emplace(id, reply).second);
    reply_times[id] = cluster_.network.now;
  }
  void handle_event(const Event& event) override { events.push_back(event); }
  void handle_audio(CallId /*call_id*/, std::uint32_t /*sequence*/, ByteView /*frame*/) override {}
  void handle_trace(const overlay::Trace& trace) override {
    const auto* attempt = std::get_if<overlay::DirectoryAttemptStarted>(&trace);
    reattach_attempt_count +=
        attempt != nullptr && attempt->kind == overlay::AttemptKind::reattach ? 1 : 0;
  }

  DirectoryCluster& cluster_;
  SeededRandom random_;
  std::uint64_t routed_send_count_ = 0;
  std::map<overlay::StateKey, Write> latest_writes_;
  std::optional<peer::Peer> peer_;
  peer::TimerQueue timers_;
};

}  // namespace cedarline::test
