// Real call managers, call routers, relays and links on a TestNetwork, with fakes of the directory,
// the attachments and the presence index.
#pragma once

#include <map>
#include <set>

#include "crypto/user_name.hpp"
#include "link/link_table.hpp"
#include "peer/call/call_manager.hpp"
#include "protocol/witness/constants.hpp"
#include "supernode/relay/call_router.hpp"
#include "supernode/relay/relay.hpp"
#include "support/test_network.hpp"
#include "support/tickets.hpp"

namespace cedarline::test {

/// The network, and the state of the fake directory and index. As a node it runs their callbacks.
struct CallWorld final : Node {
  explicit CallWorld(const crypto::Suite& suite = crypto::get_sodium_suite()) : suite(suite) {
    config.network.ticket_keys = {directory_keys.public_key};
    network.add_host({}).node = this;
  }

  template <typename Value>
  void complete_later(const overlay::Callback<Value>& callback,
                      const std::type_identity_t<Result<Value>>& result,
                      std::optional<Duration> rtt = {}) {
    tasks.emplace(network.now + rtt.value_or(2 * network.one_way_delay),
                  [this, callback, result] { callback(network.now, result); });
  }

  void handle_datagram(TimePoint, const Endpoint&, ByteView) override {}
  void handle_timeout(TimePoint) override { tasks.extract(tasks.begin()).mapped()(); }
  TimePoint poll_timeout() const override {
    return tasks.empty() ? no_deadline : tasks.begin()->first;
  }

  const crypto::Suite& suite;
  SeededRandom random{1};
  crypto::SigningKeyPair directory_keys = suite.derive_signing_keys({1});
  overlay::PeerConfig config;
  TestNetwork network;
  /// Each sample of the directory has the next one.
  std::vector<Address> sampled_addresses;
  std::size_t sample_request_count = 0;
  std::multimap<TimePoint, std::function<void()>> tasks;
  std::map<UserId, overlay::Location> directory_locations;
  std::map<UserId, overlay::Location> index_locations;
  std::set<UserId> blocked_callers;
  std::set<UserId> signed_out_users;
  std::vector<Address> supernode_addresses;
  bool is_directory_up = true;
  bool has_hints = true;
  bool are_witnesses_up = false;
  int hint_request_count = 0;
  int permit_request_count = 0;
  int witness_request_count = 0;
};

/// Drops one traffic class, as a full uplink does with a class that overflows.
struct ClassFilter final : Transport {
  explicit ClassFilter(Transport& transport) : transport(transport) {}

  void send(const Endpoint& destination, ByteView datagram) override {
    transport.send(destination, datagram);
  }
  void send_in_class(const Endpoint& destination, ByteView datagram,
                     TrafficClass traffic_class) override {
    if (traffic_class != dropped_class) {
      send(destination, datagram);
    }
  }

  Transport& transport;
  std::optional<TrafficClass> dropped_class;
};

/// Owns an overlay::Context, and records the output of its components.
struct CallNode : Node,
                  overlay::Observer,
                  overlay::Listener,
                  overlay::StateStore,
                  overlay::PasswordHasher,
                  link::Handler {
  CallNode(CallWorld& world, const Address& address, bool is_client = false)
      : world(world),
        config(is_client ? client_config : world.config),
        host(world.network.add_host(address)) {
    host.node = this;
  }
  ~CallNode() override { host.node = nullptr; }

  std::optional<Bytes> load_record(overlay::StateKey) override { return {}; }
  bool store_record(overlay::StateKey, ByteView) override { return true; }
  void hash_password(std::string, const crypto::Salt&, const crypto::PasswordCost&,
                     PasswordHasher::Callback) override {}
  void handle_message(TimePoint, const link::Message&) override {}
  void handle_reply(CommandId id, const Reply& reply) override {
    CEDARLINE_CHECK(replies.emplace(id, reply).second);
  }
  void handle_event(const Event& event) override { events.push_back(event); }
  void handle_trace(const overlay::Trace& trace) override {
    if (const auto* rate = std::get_if<overlay::AudioRateChanged>(&trace)) {
      frame_size_max = rate->frame_size_max;
    } else if (const auto* change = std::get_if<overlay::MediaPathChanged>(&trace)) {
      path = *change;
    }
  }
  void handle_audio(CallId, std::uint32_t sequence, ByteView frame) override {
    CEDARLINE_CHECK(audio_frames.emplace(sequence, to_bytes(frame)).second);
    audio_gap_max = get_audio_gap_max();
    audio_time = world.network.now;
  }

  crypto::Ticket issue_ticket(const link::SessionId& session) {
    const crypto::TicketClaims claims{session.user, session.epoch, keys.exchange.public_key,
                                      keys.signing.public_key};
    return crypto::issue_tickets(world.suite, world.directory_keys, world.random, {&claims, 1})
        .front();
  }

  /// Includes the current silence.
  Duration get_audio_gap_max() const {
    return std::max(audio_gap_max, world.network.now - audio_time.value_or(world.network.now));
  }

  const Event* find_event(EventKind kind) const {
    const auto event = std::ranges::find(events, kind, &Event::kind);
    return event == events.end() ? nullptr : &*event;
  }

  CallWorld& world;
  /// A client copies the world's at each sign-in.
  overlay::PeerConfig client_config = world.config;
  const overlay::PeerConfig& config;
  TestNetwork::Host& host;
  ClassFilter transport{host};
  crypto::SessionKeys keys = crypto::generate_session_keys(world.suite, world.random);
  DropCounters drops;
  link::LinkTable links{{transport, world.random, world.suite, keys.exchange,
                         world.config.network.ticket_keys, drops}};
  overlay::Context context{{transport, world.random, world.suite, *this, *this, *this},
                           config,
                           keys,
                           links,
                           *this,
                           drops};

  std::map<CommandId, Reply> replies;
  std::vector<Event> events;
  overlay::MediaPathChanged path;
  std::size_t frame_size_max = audio_frame_size_max;
  std::map<std::uint32_t, Bytes> audio_frames;
  std::optional<TimePoint> audio_time;
  Duration audio_gap_max{};
};

/// Attaches every session that sends to Channel::attachment_server.
struct CallSupernode final : CallNode, overlay::SupernodeHost {
  CallSupernode(CallWorld& world, const Address& address) : CallNode(world, address) {
    links.set_ticket(&ticket);
  }

  void handle_message(TimePoint now, const link::Message& message) override {
    clients[message.session->user] = {*message.session, message.link, false,
                                      message.source.address};
    port.send_response(now, *message.request, {});
    router.handle_client_attached(now, clients.at(message.session->user));
  }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    if (wire::parse_header(datagram).value_or(wire::Header{}).family == wire::Family::link) {
      links.handle_datagram(now, source, datagram);
    } else if (const auto header = wire::parse_header(datagram);
               header && header->family == wire::Family::media) {
      relay.try_handle_proxied_reply(now, source, datagram);
    } else if (supernode::CallRouter::is_signal(datagram)) {
      router.handle_datagram(now, source, datagram);
    } else {
      relay.handle_datagram(now, source, datagram);
    }
  }
  void handle_timeout(TimePoint now) override {
    links.handle_timeout(now);
    if (relay.poll_timeout() <= now) {
      relay.handle_timeout(now);
    }
  }
  TimePoint poll_timeout() const override {
    return std::min(links.poll_timeout(), relay.poll_timeout());
  }

  Address get_public_address() const override { return host.address; }
  bool is_draining() const override { return has_started_drain; }
  const overlay::AttachedClient* find_client(UserId user) const override {
    return clients.contains(user) ? &clients.at(user) : nullptr;
  }
  void detach_superseded(TimePoint, const link::SessionId&) override {}
  std::vector<Address> sample_supernodes(std::size_t) override { return {}; }
  std::uint32_t get_supernode_count() const override { return 1; }
  std::optional<Address> select_other_relay() override {
    ++refusal_count;
    return other_relay;
  }
  void set_relay_utilization(double value) override { utilization = value; }

  link::Port port{links, link::Channel::attachment_server, *this};
  crypto::Ticket ticket = issue_ticket({UserId{host.address.to_integer()}, Epoch{1}});
  supernode::Relay relay{context, *this};
  supernode::CallRouter router{context, *this, relay};
  std::map<UserId, overlay::AttachedClient> clients;
  bool has_started_drain = false;
  double utilization = 0;
  /// The alternative that a refusal of a reservation names.
  std::optional<Address> other_relay;
  int refusal_count = 0;
};

struct CallClient final : CallNode,
                          overlay::DirectoryService,
                          overlay::AttachmentService,
                          overlay::LocationService,
                          overlay::ContactService,
                          overlay::WitnessService {
  CallClient(CallWorld& world, const Address& address, const std::string& name)
      : CallNode(world, address, true), name(name), user(crypto::derive_user_id(name)) {}

  /// Starts a new session and attaches it. The index is not told.
  void sign_in(const overlay::AddressList& supernodes) {
    client_config = world.config;
    client_config.allows_direct_media &= !is_relay_only;
    overlay::Location& location = world.directory_locations[user];
    location.epoch = Epoch{to_underlying(location.epoch) + 1};
    session = {name, issue_ticket({user, location.epoch})};
    links.set_ticket(&session->ticket);
    attach_to(supernodes);
    manager.handle_change(world.network.now, overlay::Change::signed_in);
  }

  void attach_to(const overlay::AddressList& supernodes) {
    attachments = world.directory_locations[user].supernodes = supernodes;
    const TimePoint now = world.network.now;
    for (const Address& supernode : supernodes) {
      port.send_request(now, port.connect(now, supernode), link::Channel::attachment_server, {}, 5s,
                        {});
    }
  }

  bool is_relay_only = false;

  void publish_location() { world.index_locations[user] = world.directory_locations[user]; }

  CommandId send_command(const Command& command) {
    const CommandId id{++command_count};
    manager.handle_command(world.network.now - clock_lag, id, command);
    return id;
  }

  /// Runs the network while this machine and its clocks stand still. No callback may be pending.
  void pause_clocks(Duration duration) {
    host.node = nullptr;
    world.network.run_for(duration);
    host.node = this;
    clock_lag += duration;
  }

  template <typename Value>
  void complete_later(const overlay::Callback<Value>& callback,
                      const std::type_identity_t<Result<Value>>& result, int round_trip_count = 1) {
    world.complete_later<Value>(
        [callback, lag = clock_lag](TimePoint now, Result<Value> value) {
          callback(now - lag, std::move(value));
        },
        result, round_trip_count * service_rtt.value_or(2 * world.network.one_way_delay));
  }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    now -= clock_lag;
    if (wire::parse_header(datagram).value_or(wire::Header{}).family == wire::Family::link) {
      links.handle_datagram(now, source, datagram);
    } else {
      manager.handle_datagram(now, source, datagram);
    }
  }
  void handle_timeout(TimePoint now) override {
    links.handle_timeout(now - clock_lag);
    manager.handle_timeout(now - clock_lag);
  }
  TimePoint poll_timeout() const override {
    return std::min({links.poll_timeout(), manager.poll_timeout(), no_deadline - clock_lag}) +
           clock_lag;
  }
  void handle_session_seen(TimePoint now, const overlay::SeenSession& seen) override {
    manager.handle_session_seen(now, seen);
  }

  const overlay::SessionInfo* get_session() const override { return session ? &*session : nullptr; }
  bool is_signing_in() const override { return has_started_sign_in; }

  void request_permit(TimePoint now, const link::SessionId& caller,
                      overlay::Callback<overlay::RingPermit> callback) override {
    ++world.permit_request_count;
    Result<overlay::RingPermit> result =
        overlay::RingPermit{now + permit_lifetime, now.time_since_epoch()};
    if (!world.is_directory_up) {
      result = make_error(ErrorCode::unavailable, {});
    } else if (world.directory_locations[user].epoch != session->ticket.claims.epoch ||
               world.directory_locations[caller.user].epoch != caller.epoch) {
      result = make_error(ErrorCode::superseded, {});
    } else if (world.signed_out_users.contains(caller.user)) {
      result = make_error(ErrorCode::cancelled, {});
    } else if (world.blocked_callers.contains(caller.user)) {
      result = make_error(ErrorCode::blocked, {});
    }
    complete_later(callback, result);
  }

  void request_permit(TimePoint now, const link::SessionId& caller, const link::SessionId& callee,
                      std::uint32_t, overlay::Callback<overlay::WitnessPermit> callback) override {
    ++world.witness_request_count;
    Result<overlay::WitnessPermit> result = overlay::WitnessPermit{now + witness::permit_lifetime};
    if (!world.are_witnesses_up) {
      result = make_error(ErrorCode::unavailable, {});
    } else if (world.directory_locations[user].epoch != callee.epoch) {
      result = make_error(ErrorCode::superseded, {});
    } else if (world.directory_locations[caller.user].epoch != caller.epoch) {
      result = make_error(ErrorCode::cancelled, {});
    }
    complete_later(callback, result, 2);
  }
  void confirm_ticket(TimePoint, const crypto::Ticket&, const overlay::DeviceState&,
                      overlay::Callback<>) override {}

  void fetch_location_hint(TimePoint, UserId target,
                           overlay::Callback<overlay::Location> callback) override {
    ++world.hint_request_count;
    Result<overlay::Location> result = make_error(ErrorCode::unknown_user, {});
    if (!world.has_hints) {
      result = make_error(ErrorCode::unavailable, {});
    } else if (world.blocked_callers.contains(user)) {
      result = make_error(ErrorCode::blocked, {});
    } else if (world.directory_locations.contains(target)) {
      result = world.directory_locations[target];
      result->log_time = world.network.now.time_since_epoch();
    }
    complete_later(callback, result);
  }

  void fetch_supernodes(TimePoint, const overlay::AddressList&, bool,
                        overlay::Callback<overlay::PoolSample> callback) override {
    overlay::PoolSample sample;
    if (!world.sampled_addresses.empty()) {
      sample.supernodes.push_back(
          world.sampled_addresses[world.sample_request_count % world.sampled_addresses.size()]);
    }
    ++world.sample_request_count;
    complete_later(callback, sample);
  }

  void find_user(TimePoint, UserId target, overlay::Callback<overlay::Location> callback) override {
    complete_later(callback, world.index_locations[target]);
  }
  void set_call_party(TimePoint, std::optional<UserId> party) override { call_party = party; }

  bool may_be_blocked(UserId caller) const override {
    return !has_block_list || world.blocked_callers.contains(caller);
  }
  overlay::StoredBlock find_stored_block(UserId caller) const override {
    using enum overlay::StoredBlock::State;
    if (stored_blocks.contains(caller)) {
      return {present};
    }
    return {may_be_blocked(caller) ? unknown : absent};
  }
  Duration read_wall_clock_offset() override { return wall_clock_offset; }

  overlay::AddressList get_cached_attachments(UserId) const override { return cached_attachments; }

  const overlay::AddressList& get_attachments() const override { return attachments; }
  std::vector<Address> sample_supernodes(std::size_t) override { return world.supernode_addresses; }
  std::optional<Address> get_cold_standby() const override { return cold_standby; }
  void report_own_service(TimePoint, const Address&) override {}
  void report_unresponsive(TimePoint, const Address&) override {}
  void report_missing_relay(TimePoint) override {}

  // Calls use none of these.
  void restart_session(TimePoint) override {}
  overlay::KeyQuery build_key_query(UserId) const override { return {}; }
  std::optional<overlay::OwnerKey> answer_key_query(TimePoint, const link::SessionId&,
                                                    const overlay::KeyQuery&) override {
    ++key_query_count;
    return {};
  }
  void handle_contact_key(TimePoint, UserId, const overlay::OwnerKey&) override {}
  void report_role(TimePoint, const overlay::RoleReport&,
                   overlay::Callback<overlay::PoolSample>) override {}
  void fetch_contact_list(TimePoint, overlay::Callback<overlay::ContactList>) override {}
  void fetch_contact_access(TimePoint, UserId, std::uint32_t,
                            overlay::Callback<overlay::ContactAccess>) override {}
  void replace_presence_key(TimePoint, overlay::Callback<>) override {}
  void change_list(TimePoint, CommandKind, const std::string&,
                   overlay::Callback<overlay::ListChangeResult>) override {}

  std::string name;
  UserId user;
  int key_query_count = 0;
  std::optional<overlay::SessionInfo> session;
  bool has_started_sign_in = false;
  bool has_block_list = true;
  std::set<UserId> stored_blocks;
  /// To the directory and the index, if it differs from the network's.
  std::optional<Duration> service_rtt;
  Duration wall_clock_offset{};
  Duration clock_lag{};
  overlay::AddressList attachments;
  std::optional<Address> cold_standby;
  overlay::AddressList cached_attachments;
  std::optional<UserId> call_party;
  std::uint64_t command_count = 0;
  link::Port port{links, link::Channel::attachment_client, *this};
  peer::CallManager manager{context, *this, *this, *this, *this, *this};
};

}  // namespace cedarline::test
