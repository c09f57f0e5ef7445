// Witnesses, supernodes and clients with only their witness components, and a scripted directory.
#pragma once

#include <deque>
#include <map>
#include <ranges>

#include "base/epoch.hpp"
#include "harness/engine/model_suite.hpp"
#include "link/link_table.hpp"
#include "peer/witness/witness_client.hpp"
#include "supernode/roster/witness_host.hpp"
#include "support/test_network.hpp"
#include "support/tickets.hpp"

namespace cedarline::test {

struct WitnessNetwork;

class WitnessNode final : public Node,
                          private overlay::AttachmentService,
                          private overlay::StateStore,
                          private overlay::PasswordHasher,
                          private overlay::Observer,
                          private overlay::Listener {
 public:
  WitnessNode(WitnessNetwork& world, const Address& address, const link::SessionId& session);

  /// Only the records survive.
  void start_process();

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    if (supernode::WitnessHost::is_own_datagram(datagram)) {
      witness_host->handle_datagram(now, source, datagram);
    } else {
      links->handle_datagram(now, source, datagram);
    }
  }
  void handle_timeout(TimePoint now) override {
    links->handle_timeout(now);
    client->handle_timeout(now);
    if (now >= tick_time_) {
      tick_time_ = now + 1s;
      witness_host->set_serving(is_serving);
      witness_host->handle_tick(now, true, host.address);
    }
  }
  TimePoint poll_timeout() const override {
    return std::min({tick_time_, links->poll_timeout(), client->poll_timeout()});
  }

  TestNetwork::Host& host;
  link::SessionId session;
  bool is_serving = false;
  overlay::AddressList attachments;
  std::map<overlay::StateKey, Bytes> records;
  crypto::SessionKeys keys;
  crypto::Ticket ticket;
  DropCounters drops;
  std::optional<link::LinkTable> links;
  std::optional<overlay::Context> context;
  std::optional<supernode::WitnessHost> witness_host;
  std::optional<peer::WitnessClient> client;

 private:
  const overlay::AddressList& get_attachments() const override { return attachments; }
  std::vector<Address> sample_supernodes(std::size_t /*count*/) override { return {}; }
  void report_unresponsive(TimePoint /*now*/, const Address& /*supernode*/) override {}
  void report_missing_relay(TimePoint /*now*/) override {}
  void report_own_service(TimePoint /*now*/, const Address& /*address*/) override {}
  std::optional<Bytes> load_record(overlay::StateKey key) override {
    return records.contains(key) ? std::optional(records.at(key)) : std::nullopt;
  }
  bool store_record(overlay::StateKey key, ByteView record) override {
    records[key] = to_bytes(record);
    return true;
  }
  void hash_password(std::string /*password*/, const crypto::Salt& /*salt*/,
                     const crypto::PasswordCost& /*cost*/, Callback /*callback*/) override {}
  void handle_reply(CommandId /*id*/, const Reply& /*reply*/) override {}
  void handle_event(const Event& /*event*/) override {}
  void handle_audio(CallId /*call_id*/, std::uint32_t /*sequence*/, ByteView /*frame*/) override {}
  void handle_trace(const overlay::Trace& /*trace*/) override {}

  WitnessNetwork& world_;
  TimePoint tick_time_;
};

/// Four supernodes that gossip in a ring, and the members for two shards.
struct WitnessNetwork : private Node {
  static constexpr UserId lower_user{100};
  static constexpr UserId upper_user{UINT64_MAX - 100};
  static constexpr std::array<witness::UserRange, 2> shards{
      {{.last = UserId{UINT64_MAX / 2}}, {.first = UserId{UINT64_MAX / 2 + 1}}}};

  /// With fewer members for each shard than a roster has, it repeats them.
  explicit WitnessNetwork(std::size_t member_count = witness::roster_size) {
    config.network = {.replicas = {replica.address}, .ticket_keys = {directory_keys.public_key}};
    connect_replica();
    for (int index = 0; index < 4; ++index) {
      supernodes.push_back(&add_node());
      supernodes.back()->is_serving = true;
    }
    for (std::size_t index = 0; index < supernodes.size(); ++index) {
      supernodes[index]->attachments = {supernodes[(index + 1) % 4]->host.address};
    }
    for (std::size_t index = 0; index < shards.size() * member_count; ++index) {
      members.at(index / member_count).push_back(&add_client(UserId{1000 + index}));
    }
    network.run_for(1s);
  }

  void connect_replica() { replica.node = this; }

  WitnessNode& add_node(UserId user = UserId{1}, Epoch epoch = make_epoch(1)) {
    const auto index = static_cast<std::uint32_t>(nodes.size());
    return nodes.emplace_back(*this, Address{0x14000001 + (index << 16), 5000},
                              link::SessionId{user, epoch});
  }

  WitnessNode& add_client(UserId user, Epoch epoch = make_epoch(1)) {
    WitnessNode& node = add_node(user, epoch);
    for (std::size_t index = 0; index < attachments_max; ++index) {
      node.attachments.push_back(supernodes[index]->host.address);
    }
    return node;
  }

  /// Loads an empty table, grants leases, and publishes the roster.
  void create_roster(std::size_t shard_index) {
    witness::Roster& roster = rosters.at(shard_index);
    roster = {.id = {0, ++position}, .range = shards.at(shard_index)};
    for (std::size_t index = 0; index < witness::roster_size; ++index) {
      const WitnessNode& member = *members.at(shard_index)[index % members[0].size()];
      roster.members.at(index) = {
          witness::compute_member_id(suite, member.witness_host->get_offered_key().value()),
          member.host.address};
    }
    directory::proto::Directive directive;
    directive.mutable_page()->set_last_user(UINT64_MAX);
    directive.mutable_page()->set_position(position);
    for (int round = 0; round < 2; ++round) {
      send_directives(shard_index, directive);
    }
    published.add_roster(witness::sign_roster(suite, directory_keys, roster));
  }

  /// Tells only the first supernode, and waits for the gossip.
  void create_rosters() {
    create_roster(0);
    create_roster(1);
    announce_rosters();
  }

  void announce_rosters() {
    supernodes[0]->witness_host->handle_sample(network.now,
                                               {.roster_digest = published.get_digest()});
    network.run_for(70s);
  }

  /// Each also returns the lease nonce of its member's last report.
  void send_directives(std::size_t shard_index, directory::proto::Directive directive,
                       std::size_t member_count = witness::roster_size) {
    const witness::Roster& roster = rosters.at(shard_index);
    directive.set_roster_position(roster.id.position);
    directive.set_first_user(to_underlying(roster.range.first));
    directive.set_last_user(to_underlying(roster.range.last));
    for (const WitnessNode* member : members.at(shard_index) | std::views::take(member_count)) {
      directive.set_lease_nonce(lease_nonces[member->host.address]);
      replica.send(
          {member->host.address},
          directory::encode_directive(suite, directory_keys,
                                      member->witness_host->get_offered_key().value(), directive)
              .get_view());
    }
    network.run_for(100ms);
  }

  void send_fence(UserId user, std::uint32_t login_epoch, std::size_t member_count) {
    directory::proto::Directive directive;
    directive.mutable_fences()->add_users(to_underlying(user));
    directive.mutable_fences()->add_login_epochs(login_epoch);
    send_directives(shards[0].contains(user) ? 0 : 1, directive, member_count);
  }

  template <typename Value>
  Result<Value> run_request(const auto& start_request) {
    std::optional<Result<Value>> result;
    start_request([&](TimePoint /*now*/, Result<Value> value) {
      CEDARLINE_CHECK(!result);
      result = std::move(value);
    });
    CEDARLINE_CHECK(!result);
    network.run_until([&] { return result.has_value(); }, command_timeout);
    return result.value();
  }

  Result<overlay::WitnessPermit> request_permit(WitnessNode& callee,
                                                const link::SessionId& caller = {upper_user,
                                                                                 make_epoch(1)},
                                                std::uint32_t list_version = 0) {
    return run_request<overlay::WitnessPermit>([&](auto callback) {
      callee.client->request_permit(network.now, caller, callee.session, list_version, callback);
    });
  }

  Result<> confirm_ticket(WitnessNode& device, std::uint32_t list_version = 0) {
    return run_request<void>([&](auto callback) {
      device.client->confirm_ticket(network.now, device.ticket, {list_version}, callback);
    });
  }

  TestNetwork network;
  const crypto::Suite& suite = harness::get_model_suite();
  SeededRandom random{1};
  crypto::SigningKeyPair directory_keys = suite.derive_signing_keys({1});
  overlay::PeerConfig config;
  TestNetwork::Host& replica = network.add_host({0x0a000001, 7000});
  std::deque<WitnessNode> nodes;
  std::vector<WitnessNode*> supernodes;
  std::array<std::vector<WitnessNode*>, 2> members;
  std::array<witness::Roster, 2> rosters;
  witness::RosterMap published;
  std::uint64_t position = 0;
  std::map<Address, std::uint64_t> lease_nonces;

 private:
  void handle_datagram(TimePoint /*now*/, const Endpoint& source, ByteView datagram) override {
    if (const auto reply = published.answer_query(datagram)) {
      replica.send(source, reply->get_view());
    } else if (const auto report = directory::parse_witness_report(datagram)) {
      lease_nonces[source.address] = report->lease_nonce();
    }
  }
  void handle_timeout(TimePoint /*now*/) override {}
  TimePoint poll_timeout() const override { return no_deadline; }
};

inline WitnessNode::WitnessNode(WitnessNetwork& world, const Address& address,
                                const link::SessionId& session)
    : host(world.network.add_host(address)), session(session), world_(world) {
  start_process();
}

inline void WitnessNode::start_process() {
  client.reset();
  witness_host.reset();
  keys = crypto::generate_session_keys(world_.suite, world_.random);
  const crypto::TicketClaims claims{session.user, session.epoch, keys.exchange.public_key,
                                    keys.signing.public_key};
  ticket =
      crypto::issue_tickets(world_.suite, world_.directory_keys, world_.random, {&claims, 1})[0];
  links.emplace(link::Dependencies{host, world_.random, world_.suite, keys.exchange,
                                   world_.config.network.ticket_keys, drops});
  links->set_ticket(&ticket);
  context.emplace(overlay::Context{{host, world_.random, world_.suite, *this, *this, *this},
                                   world_.config,
                                   keys,
                                   *links,
                                   *this,
                                   drops});
  witness_host.emplace(world_.network.now, *context, [this](TimePoint /*now*/) {
    return attachments.empty()
               ? std::nullopt
               : std::optional(attachments[world_.random.draw_below(attachments.size())]);
  });
  client.emplace(*context, static_cast<overlay::AttachmentService&>(*this));
  tick_time_ = world_.network.now;
  host.node = this;
}

}  // namespace cedarline::test
