// Real presence clients, indexes and links, with scripted attachment and a model directory.
#pragma once

#include <deque>

#include "harness/engine/model_suite.hpp"
#include "link/link_table.hpp"
#include "peer/presence/presence_client.hpp"
#include "supernode/index/presence_index.hpp"
#include "support/presence_directory.hpp"
#include "support/test_network.hpp"
#include "support/tickets.hpp"

namespace cedarline::test {

struct PresenceWorld {
  const crypto::Suite* suite = &harness::get_model_suite();
  SeededRandom random{1};
  TestNetwork network;
  overlay::PeerConfig config;
  PresenceAccounts accounts;
  /// The serving supernodes.
  std::vector<Address> pool;

  crypto::Ticket issue_ticket(const std::string& name, const crypto::SessionKeys& keys) {
    const crypto::SigningKeyPair directory_keys = suite->derive_signing_keys({1});
    config.network.ticket_keys.assign(1, directory_keys.public_key);
    const crypto::TicketClaims claims{crypto::derive_user_id(name), Epoch{++accounts[name].epoch},
                                      keys.exchange.public_key, keys.signing.public_key};
    return crypto::issue_tickets(*suite, directory_keys, random, {&claims, 1}, keys.signing)
        .front();
  }
};

/// A signed-in peer without components, which records its output.
struct PresenceNode : Node,
                      overlay::StateStore,
                      overlay::PasswordHasher,
                      overlay::Observer,
                      overlay::Listener {
  PresenceNode(PresenceWorld& world, const Address& address, const std::string& name)
      : world(world),
        name(name),
        host(world.network.add_host(address)),
        keys(crypto::generate_session_keys(*world.suite, world.random)),
        ticket(world.issue_ticket(name, keys)),
        config(world.config),
        links({host, world.random, *world.suite, keys.exchange, world.config.network.ticket_keys,
               drops}),
        context{{host, world.random, *world.suite, *this, *this, *this},
                config,
                keys,
                links,
                *this,
                drops} {
    links.set_ticket(&ticket);
    host.node = this;
  }

  bool is_running() const { return host.node != nullptr; }
  link::SessionId get_session_id() const { return {ticket.claims.user, ticket.claims.epoch}; }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    links.handle_datagram(now, source, datagram);
  }
  void handle_timeout(TimePoint now) override { links.handle_timeout(now); }
  TimePoint poll_timeout() const override { return links.poll_timeout(); }

  std::optional<Bytes> load_record(overlay::StateKey key) override {
    return state.contains(key) ? std::optional(state[key]) : std::nullopt;
  }
  bool store_record(overlay::StateKey key, ByteView record) override {
    if (is_disk_full && !record.empty()) {
      return false;
    }
    state[key] = to_bytes(record);
    ++store_counts[key];
    return true;
  }
  void hash_password(std::string, const crypto::Salt&, const crypto::PasswordCost&,
                     Callback) override {}
  void handle_reply(CommandId, const Reply& reply) override { replies.push_back(reply); }
  void handle_event(const Event& event) override {
    shown_presence[event.user] = event.presence;
    ++event_counts[event.user];
  }
  void handle_audio(CallId, std::uint32_t, ByteView) override {}
  void handle_trace(const overlay::Trace&) override {}
  void handle_session_seen(TimePoint, const overlay::SeenSession& session) override {
    seen_sessions.insert(session);
  }

  PresenceWorld& world;
  std::string name;
  TestNetwork::Host& host;
  crypto::SessionKeys keys;
  crypto::Ticket ticket;
  overlay::PeerConfig config;
  DropCounters drops;
  link::LinkTable links;
  overlay::Context context;
  std::map<overlay::StateKey, Bytes> state;
  std::map<overlay::StateKey, int> store_counts;
  bool is_disk_full = false;
  std::vector<Reply> replies;
  std::map<std::string, Presence> shown_presence;
  std::map<std::string, int> event_counts;
  std::set<link::SessionId> seen_sessions;
};

struct PresenceSupernode final : PresenceNode, overlay::SupernodeHost, link::Handler {
  PresenceSupernode(PresenceWorld& world, const Address& address)
      : PresenceNode(world, address, "supernode" + std::to_string(address.ip)) {
    world.pool.push_back(address);
    index.handle_change(world.network.now, overlay::Change::started);
  }

  void crash_process() {
    host.node = nullptr;
    std::erase(world.pool, host.address);
  }

  void detach_client(UserId user, overlay::DetachReason reason) {
    if (const auto entry = clients.extract(user); entry && is_running()) {
      index.handle_client_detached(world.network.now, entry.mapped(), reason);
    }
  }

  /// Any request attaches its sender.
  void handle_message(TimePoint now, const link::Message& message) override {
    port.send_response(now, *message.request, {});
    index.handle_client_attached(now,
                                 clients[message.session->user] = {*message.session, message.link});
  }
  void handle_timeout(TimePoint now) override {
    links.handle_timeout(now);
    if (index.poll_timeout() <= now) {
      index.handle_timeout(now);
    }
  }
  TimePoint poll_timeout() const override {
    return std::min(links.poll_timeout(), index.poll_timeout());
  }

  Address get_public_address() const override { return host.address; }
  bool is_draining() const override { return false; }
  const overlay::AttachedClient* find_client(UserId user) const override {
    return clients.contains(user) ? &clients.at(user) : nullptr;
  }
  void detach_superseded(TimePoint, const link::SessionId& current) override {
    detach_client(current.user, overlay::DetachReason::superseded);
  }
  std::vector<Address> sample_supernodes(std::size_t count) override {
    std::vector<Address> sample;
    std::ranges::sample(world.pool, std::back_inserter(sample), static_cast<std::ptrdiff_t>(count),
                        world.random);
    std::erase(sample, host.address);
    return sample;
  }
  std::uint32_t get_supernode_count() const override { return world.pool.size(); }
  TimePoint get_supernode_count_time() const override { return world.network.now; }
  void set_relay_utilization(double) override {}
  bool should_defer_presence(TimePoint) const override { return is_deferring_presence; }

  bool is_deferring_presence = false;
  link::Port port{links, link::Channel::attachment_server, *this};
  std::map<UserId, overlay::AttachedClient> clients;
  supernode::PresenceIndex index{context, *this};
};

struct PresenceDevice final : PresenceNode, overlay::AttachmentService, link::Handler {
  using PresenceNode::PresenceNode;

  void start_session() {
    directory.session = {.user_name = name,
                         .ticket = ticket,
                         .device_seed = keys.signing.seed,
                         .list_version = world.accounts[name].get_granted_list_version()};
    client.handle_change(world.network.now, overlay::Change::signed_in);
  }

  void attach_to(const Address& address) {
    const TimePoint now = world.network.now;
    port.send_request(now, port.connect(now, address), link::Channel::attachment_server, {}, 3s,
                      [this, address](TimePoint time, std::optional<ByteView> response) {
                        if (response && attachments.size() < attachments_max &&
                            std::ranges::count(attachments, address) == 0) {
                          attachments.push_back(address);
                          client.handle_change(time, overlay::Change::attachments_changed);
                        }
                      });
  }

  /// Replaces the attachments that have left the pool.
  void repair_attachments() {
    const auto lost = std::ranges::remove_if(attachments, [this](const Address& address) {
      return std::ranges::count(world.pool, address) == 0;
    });
    attachments.erase(lost.begin(), lost.end());
    client.handle_change(world.network.now, overlay::Change::attachments_changed);
    std::vector<Address> candidates = world.pool;
    for (const Address& address : attachments) {
      std::erase(candidates, address);
    }
    std::ranges::shuffle(candidates, world.random);
    candidates.resize(std::min(candidates.size(), attachments_max - attachments.size()));
    for (const Address& address : candidates) {
      attach_to(address);
    }
  }

  Reply run_command(const Command& command) {
    replies.clear();
    client.handle_command(world.network.now, {}, command);
    CEDARLINE_CHECK(world.network.run_until([this] { return !replies.empty(); }, reply_deadline));
    return replies.front();
  }

  Result<overlay::Location> find_user(const std::string& user_name) {
    std::optional<Result<overlay::Location>> result;
    client.find_user(
        world.network.now, crypto::derive_user_id(user_name),
        [&](TimePoint, Result<overlay::Location> value) { result = std::move(value); });
    CEDARLINE_CHECK(world.network.run_until([&] { return result.has_value(); }, command_timeout));
    return *result;
  }

  bool wait_until_shown(const std::string& contact, Presence expected, Duration timeout) {
    return world.network.run_until([&] { return shown_presence[contact] == expected; }, timeout);
  }

  void handle_message(TimePoint, const link::Message&) override {}
  void handle_timeout(TimePoint now) override {
    links.handle_timeout(now);
    directory.handle_timeout(now);
    if (client.poll_timeout() <= now) {
      client.handle_timeout(now);
    }
  }
  TimePoint poll_timeout() const override {
    return std::min({links.poll_timeout(), directory.poll_timeout(), client.poll_timeout()});
  }

  const overlay::AddressList& get_attachments() const override { return attachments; }
  std::vector<Address> sample_supernodes(std::size_t) override { return {}; }
  void report_unresponsive(TimePoint, const Address&) override {}
  void report_own_service(TimePoint, const Address&) override {}
  void report_missing_relay(TimePoint) override {}

  link::Port port{links, link::Channel::attachment_client, *this};
  overlay::AddressList attachments;
  PresenceDirectory directory{world.accounts};
  peer::PresenceClient client{context, directory, *this};
};

struct PresenceNetwork : PresenceWorld {
  Address allocate_address() { return {++last_ip, 4000}; }

  void add_supernodes(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      supernodes.emplace_back(*this, allocate_address());
    }
  }

  void link_accounts(const std::string& first, const std::string& second) {
    accounts[first].contacts.insert(second);
    accounts[second].contacts.insert(first);
  }

  /// Signs in, and attaches to the supernodes at `indexes`, or else to random ones.
  PresenceDevice& add_device(const std::string& name, const std::vector<std::size_t>& indexes = {},
                             const std::map<overlay::StateKey, Bytes>& state = {}) {
    PresenceDevice& device = devices.emplace_back(*this, allocate_address(), name);
    device.state = state;
    device.start_session();
    for (const std::size_t index : indexes) {
      device.attach_to(supernodes[index].host.address);
    }
    if (indexes.empty()) {
      device.repair_attachments();
    }
    return device;
  }

  /// Adds devices that each have the next three as mutual contacts.
  void add_users(int user_count) {
    for (int index = 0; index < 3 * user_count; ++index) {
      link_accounts("user" + std::to_string(index / 3),
                    "user" + std::to_string((index / 3 + 1 + index % 3) % user_count));
    }
    for (int index = 0; index < user_count; ++index) {
      add_device("user" + std::to_string(index));
    }
  }

  void repair_attachments() {
    for (PresenceDevice& device : devices) {
      if (device.is_running()) {
        device.repair_attachments();
      }
    }
  }

  void detach_everywhere(const PresenceDevice& device, overlay::DetachReason reason) {
    for (PresenceSupernode& supernode : supernodes) {
      supernode.detach_client(device.ticket.claims.user, reason);
    }
  }

  std::uint32_t last_ip = 0;
  std::deque<PresenceSupernode> supernodes;
  std::deque<PresenceDevice> devices;
};

/// A signed-in attacker that sends hand-built requests.
struct PresenceRequester final : PresenceNode, link::Handler {
  using PresenceNode::PresenceNode;

  void send_request(const Address& address, link::Channel channel, ByteView payload) {
    const TimePoint now = world.network.now;
    port.send_request(now, port.connect(now, address), channel, payload, 1s, {});
  }

  void handle_message(TimePoint, const link::Message&) override {}

  link::Port port{links, link::Channel::attachment_client, *this};
};

}  // namespace cedarline::test
