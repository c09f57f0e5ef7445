// A peer reduced to its Session, and optionally a DirectoryTunnel, that records its output.
#pragma once

#include <map>
#include <optional>

#include "link/link_table.hpp"
#include "peer/session/session.hpp"
#include "supernode/tunnel/directory_tunnel.hpp"
#include "support/directory_cluster.hpp"

namespace cedarline::test {

class SessionDevice final : public Node,
                            private overlay::StateStore,
                            private overlay::PasswordHasher,
                            private overlay::Observer,
                            private overlay::Listener {
 public:
  SessionDevice(DirectoryCluster& cluster, const Address& address)
      : host(cluster.network.add_host(address)), cluster_(cluster), random_(cluster.random()) {
    host.node = this;
    restart_process();
  }

  /// As after SIGKILL: only the records survive.
  void restart_process() {
    process_ = std::make_unique<Process>(*this);
    get_session().handle_change(get_time(), overlay::Change::started);
  }

  void start_tunnel() { process_->tunnel.emplace(process_->context).set_forwarding(true); }
  supernode::DirectoryTunnel& get_tunnel() { return process_->tunnel.value(); }
  peer::Session& get_session() { return process_->session; }
  overlay::Context& get_context() { return process_->context; }
  bool is_signed_in() { return get_session().is_session_reported(); }
  link::SessionId get_session_id() {
    const crypto::TicketClaims& claims = get_session().get_session()->ticket.claims;
    return {claims.user, claims.epoch};
  }
  std::ptrdiff_t count_events(EventKind kind) const {
    return std::ranges::count(events, kind, &Event::kind);
  }

  CommandId start_command(const Command& command) {
    const CommandId id{++command_count_};
    get_session().handle_command(get_time(), id, command);
    return id;
  }

  Reply run_command(const Command& command) {
    const CommandId id = start_command(command);
    cluster_.network.run_until([&] { return replies.contains(id); }, reply_deadline);
    return replies.at(id);
  }

  /// Calls a function of DirectoryService and waits for its callback.
  template <typename Value, typename Function, typename... Arguments>
  Result<Value> run_request(Function function, const Arguments&... arguments) {
    std::optional<Result<Value>> result;
    (get_session().*function)(get_time(), arguments..., [&](TimePoint, Result<Value> value) {
      result.emplace(std::move(value));
    });
    CEDARLINE_CHECK(!result.has_value());
    cluster_.network.run_until([&] { return result.has_value(); }, reply_deadline);
    return std::move(result.value());
  }

  bool wait_until_signed_in(Duration timeout) {
    return cluster_.network.run_until([&] { return is_signed_in(); }, timeout);
  }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    const auto header = wire::parse_header(datagram);
    if (header && header->family == wire::Family::link) {
      process_->links.handle_datagram(now, source, datagram);
    } else if (header && header->family == wire::Family::tunnel && process_->tunnel) {
      process_->tunnel->handle_datagram(now, source, datagram);
    } else {
      get_session().handle_datagram(now, source, datagram);
    }
  }
  void handle_timeout(TimePoint now) override {
    process_->hashes.handle_timeout(now);
    process_->links.handle_timeout(now);
    get_session().handle_timeout(now);
  }
  TimePoint poll_timeout() const override {
    return std::min({process_->hashes.poll_timeout(), process_->links.poll_timeout(),
                     process_->session.poll_timeout()});
  }

  TestNetwork::Host& host;
  std::optional<Bytes> session_record;
  std::optional<Bytes> supernode_cache_record;
  std::optional<Bytes> installation_record;
  overlay::StateIdentity identity;
  bool is_disk_full = false;
  Duration hashing_duration = 1ms;
  std::vector<Address> cached_supernodes;

  std::map<CommandId, Reply> replies;
  std::vector<Event> events;
  std::vector<overlay::Change> changes;
  std::vector<Address> granted_supernodes;
  std::size_t attempt_count = 0;
  std::size_t traced_datagram_count = 0;
  DropCounters drops;

 private:
  struct Process {
    explicit Process(SessionDevice& device)
        : keys(crypto::generate_session_keys(device.cluster_.suite, device.random_)),
          links({device.host, device.random_, device.cluster_.suite, keys.exchange,
                 device.cluster_.config.network.ticket_keys, device.drops}),
          context{{device.host, device.random_, device.cluster_.suite, device, device, device},
                  device.cluster_.config,
                  keys,
                  links,
                  device,
                  device.drops},
          session(context, [&device](std::size_t) { return device.cached_supernodes; }) {}

    crypto::SessionKeys keys;
    link::LinkTable links;
    overlay::Context context;
    peer::Session session;
    std::optional<supernode::DirectoryTunnel> tunnel;
    peer::TimerQueue hashes;
  };

  TimePoint get_time() const { return cluster_.network.now; }

  std::optional<Bytes> load_record(overlay::StateKey key) override { return select_record(key); }
  std::optional<Bytes>& select_record(overlay::StateKey key) {
    if (key == overlay::StateKey::installation) {
      return installation_record;
    }
    return key == overlay::StateKey::session ? session_record : supernode_cache_record;
  }
  overlay::StateIdentity get_identity() const override { return identity; }
  bool store_record(overlay::StateKey key, ByteView record) override {
    if (!is_disk_full) {
      select_record(key) = to_bytes(record);
    }
    return !is_disk_full;
  }

  void hash_password(std::string password, const crypto::Salt& salt,
                     const crypto::PasswordCost& cost, Callback callback) override {
    const crypto::Key hash = cluster_.suite.hash_password(password, salt, cost);
    process_->hashes.schedule_callback(get_time() + hashing_duration,
                                       [=](TimePoint now) { callback(now, hash); });
  }

  void handle_reply(CommandId id, const Reply& reply) override {
    CEDARLINE_CHECK(replies.emplace(id, reply).second);
  }
  void handle_event(const Event& event) override { events.push_back(event); }
  void handle_audio(CallId /*call_id*/, std::uint32_t /*sequence*/, ByteView /*frame*/) override {}
  void handle_trace(const overlay::Trace& trace) override {
    attempt_count += std::holds_alternative<overlay::DirectoryAttemptStarted>(trace) ? 1 : 0;
    traced_datagram_count += std::holds_alternative<overlay::DirectoryDatagramSent>(trace) ? 1 : 0;
  }
  void handle_change(TimePoint /*now*/, overlay::Change change) override {
    changes.push_back(change);
    if (change == overlay::Change::signed_in || change == overlay::Change::session_resumed) {
      granted_supernodes = get_session().get_session()->supernodes;
    }
  }

  DirectoryCluster& cluster_;
  SeededRandom random_;
  std::uint64_t command_count_ = 0;
  std::unique_ptr<Process> process_;
};

}  // namespace cedarline::test
