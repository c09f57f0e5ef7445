// Peers that run attachment and election only, around a directory that is a plain table.
#pragma once

#include <algorithm>
#include <list>
#include <map>
#include <memory>
#include <set>

#include "harness/engine/model_suite.hpp"
#include "link/link_table.hpp"
#include "peer/attachment/attachments.hpp"
#include "supernode/supernode.hpp"
#include "support/test_network.hpp"
#include "support/tickets.hpp"
#include "wire/datagram.hpp"

namespace cedarline::test {

/// The state that the peers of one test share.
struct PoolRegistry {
  overlay::PoolSample sample_pool() {
    overlay::PoolSample sample;
    for (const auto& [address, report] : reports) {
      if (network.now - report.time > 90s || evicted_addresses.contains(address)) {
        continue;
      }
      if (report.role != Role::supernode) {
        sample.partners.push_back(address);
        sample.candidate_count += report.role == Role::candidate ? 1 : 0;
      } else if (network.now - report.time < 15s) {
        sample.supernodes.push_back(address);
      }
    }
    sample.supernode_count = sample.supernodes.size();
    sample.fetch_delay_max = sample.supernodes.empty() ? fetch_delay_max : std::nullopt;
    for (std::vector<Address>* addresses : {&sample.supernodes, &sample.partners}) {
      std::shuffle(addresses->begin(), addresses->end(), random);
      addresses->resize(std::min<std::size_t>(addresses->size(), 8));
    }
    return sample;
  }

  /// Adds what only the reply to a role report has.
  void add_evidence(const Address& reporter, const overlay::RoleReport& report,
                    overlay::PoolSample& sample) {
    sample.is_evicted = evicted_addresses.contains(reporter);
    if (const auto target = audit_targets.extract(reporter)) {
      sample.audit_order = {target.mapped()};
    }
    if (report.dial_back_nonce != 0 && accepts_tcp(reporter)) {
      const wire::Writer dial_back = directory::encode_reachability_datagram(
          {directory::ReachabilityType::dial_back, report.dial_back_nonce});
      network.send_packet(
          {Address{0x7f00'0001, 1}, {reporter, Protocol::tcp}, to_bytes(dial_back.get_view())});
    }
    if (report.audit_result) {
      audit_outcomes.push_back(report.audit_result->outcome);
    }
    for (const Address& address : report.listing_queries) {
      using enum directory::Listing;
      const auto listing = former_supernodes.contains(address) ? listed : unknown;
      sample.listings.push_back(evicted_addresses.contains(address) ? evicted : listing);
    }
  }

  struct Report {
    Role role{};
    TimePoint time;
  };

  TestNetwork network;
  SeededRandom random{1};
  const crypto::Suite& suite = harness::get_model_suite();
  crypto::SigningKeyPair directory_keys = suite.derive_signing_keys({1});
  std::map<Address, Report> reports;
  /// The present ones too.
  std::set<Address> former_supernodes;
  std::set<Address> evicted_addresses;
  /// By auditor. Each is ordered once.
  std::map<Address, Address> audit_targets;
  std::vector<directory::AuditOutcome> audit_outcomes;
  std::map<UserId, std::uint64_t> epochs;
  /// Peers whose directory requests fail.
  std::function<bool(const Address&)> is_cut_off = [](const Address&) { return false; };
  /// Peers that a replica's dial-back can reach, unless the network's filter drops it.
  std::function<bool(const Address&)> accepts_tcp = [](const Address&) { return true; };
  /// Eligible peers then run the estimator. Nothing else passes their scheduler.
  bool measures_uplinks = false;
  /// Absent, as from a directory of version 0.3. A large network's has the same effect.
  std::optional<Duration> fetch_delay_max;
  int sign_in_count = 0;
  int fetch_count = 0;
  int partner_fetch_count = 0;
  overlay::AddressList last_fetch_attachments;
};

struct RecordMap final : overlay::StateStore {
  std::optional<Bytes> load_record(overlay::StateKey key) override {
    return records.contains(key) ? std::optional(records[key]) : std::nullopt;
  }
  bool store_record(overlay::StateKey key, ByteView record) override {
    records[key] = to_bytes(record);
    return true;
  }

  std::map<overlay::StateKey, Bytes> records;
};

/// One run of a peer, and its view of the directory.
struct AttachmentPeer final : Node,
                              overlay::Listener,
                              overlay::Observer,
                              overlay::PasswordHasher,
                              overlay::DirectoryService {
  AttachmentPeer(PoolRegistry& registry, TestNetwork::Host& host, const overlay::PeerConfig& config,
                 RecordMap& store, UserId user)
      : registry(registry),
        host(host),
        user(user),
        keys(crypto::generate_session_keys(registry.suite, registry.random)),
        links({host, registry.random, registry.suite, keys.exchange,
               std::span(&registry.directory_keys.public_key, 1), drops}),
        context{{host, registry.random, registry.suite, store, *this, *this},
                config,
                keys,
                links,
                *this,
                drops},
        attachments(context, *this) {
    if (config.supernode.mode != overlay::SupernodeMode::never) {
      context.uplink =
          registry.measures_uplinks ? &uplink.emplace(host, config.supernode.uplink_kbps) : nullptr;
      supernode.emplace(context, *this, attachments);
    }
    host.node = this;
    handle_change(registry.network.now, overlay::Change::started);
    restart_session(registry.network.now);
  }
  ~AttachmentPeer() override { host.node = nullptr; }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    if (wire::parse_header(datagram)->family == wire::Family::link) {
      links.handle_datagram(now, source, datagram);
    } else if (supernode) {
      supernode->handle_datagram(now, source, datagram);
    }
  }
  void handle_timeout(TimePoint now) override {
    links.handle_timeout(now);
    while (!replies.empty() && replies.begin()->first <= now) {
      replies.extract(replies.begin()).mapped()(now);
    }
    if (attachments.poll_timeout() <= now) {
      attachments.handle_timeout(now);
    }
    if (supernode && supernode->poll_timeout() <= now) {
      supernode->handle_timeout(now);
    }
  }
  TimePoint poll_timeout() const override {
    return std::min({links.poll_timeout(), attachments.poll_timeout(),
                     supernode ? supernode->poll_timeout() : no_deadline,
                     replies.empty() ? no_deadline : replies.begin()->first});
  }

  void handle_change(TimePoint now, overlay::Change change) override {
    attachments.handle_change(now, change);
    if (supernode) {
      supernode->handle_change(now, change);
    }
  }
  void handle_event(const Event& event) override { roles.push_back(event.role); }
  void handle_trace(const overlay::Trace& trace) override {
    if (const auto* change = std::get_if<overlay::AttachmentsChanged>(&trace)) {
      ++attachment_change_count;
      detachment_count += change->supernodes.empty() ? 1 : 0;
    }
    overload_exit_count += std::holds_alternative<overlay::OverloadExit>(trace) ? 1 : 0;
  }

  const overlay::SessionInfo* get_session() const override { return session ? &*session : nullptr; }
  bool is_signing_in() const override { return !session && !is_signed_out; }
  void sign_out(TimePoint now) {
    handle_change(now, overlay::Change::session_ending);
    links.set_ticket(nullptr);
    session.reset();
    is_signed_out = true;
    handle_change(now, overlay::Change::signed_out);
  }
  void restart_session(TimePoint now) override {
    is_signed_out = false;
    links.set_ticket(nullptr);
    session.reset();
    ++registry.sign_in_count;
    replies.emplace(now + directory_rtt, [this](TimePoint now) {
      const crypto::TicketClaims claims{user, Epoch{++registry.epochs[user]},
                                        keys.exchange.public_key, keys.signing.public_key};
      session = {.ticket = crypto::issue_tickets(registry.suite, registry.directory_keys,
                                                 registry.random, {&claims, 1})[0],
                 .supernodes = registry.is_cut_off(host.address)
                                   ? std::vector<Address>()
                                   : registry.sample_pool().supernodes};
      links.set_ticket(&session->ticket);
      handle_change(now, overlay::Change::signed_in);
    });
  }
  void fetch_supernodes(TimePoint now, const overlay::AddressList& held, bool needs_partners,
                        overlay::Callback<overlay::PoolSample> callback) override {
    ++registry.fetch_count;
    registry.last_fetch_attachments = held;
    registry.partner_fetch_count += needs_partners ? 1 : 0;
    reply_with_sample(now, needs_partners, std::move(callback));
  }
  void report_role(TimePoint now, const overlay::RoleReport& report,
                   overlay::Callback<overlay::PoolSample> callback) override {
    if (!registry.is_cut_off(host.address)) {
      registry.reports[host.address] = {report.role, now};
      if (report.role == Role::supernode) {
        registry.former_supernodes.insert(host.address);
      }
    }
    reply_with_sample(now, true,
                      [this, report, callback = std::move(callback)](
                          TimePoint now, Result<overlay::PoolSample> sample) {
                        if (sample) {
                          registry.add_evidence(host.address, report, *sample);
                        }
                        callback(now, std::move(sample));
                      });
  }
  void reply_with_sample(TimePoint now, bool has_partners,
                         overlay::Callback<overlay::PoolSample> callback) {
    replies.emplace(
        now + directory_rtt, [this, has_partners, callback = std::move(callback)](TimePoint now) {
          Result<overlay::PoolSample> sample = registry.sample_pool();
          if (!has_partners) {
            sample->partners.clear();
          }
          sample->observed_address = host.address;
          callback(now, registry.is_cut_off(host.address) ? make_error(ErrorCode::unavailable, "")
                                                          : sample);
        });
  }

  // Attachment and election use none of these.
  void handle_reply(CommandId, const Reply&) override {}
  void handle_audio(CallId, std::uint32_t, ByteView) override {}
  void hash_password(std::string, const crypto::Salt&, const crypto::PasswordCost&,
                     PasswordHasher::Callback) override {}
  void request_permit(TimePoint, const link::SessionId&,
                      overlay::Callback<overlay::RingPermit>) override {}
  void fetch_location_hint(TimePoint, UserId, overlay::Callback<overlay::Location>) override {}
  void fetch_contact_list(TimePoint, overlay::Callback<overlay::ContactList>) override {}
  void fetch_contact_access(TimePoint, UserId, std::uint32_t,
                            overlay::Callback<overlay::ContactAccess>) override {}
  void replace_presence_key(TimePoint, overlay::Callback<>) override {}
  void change_list(TimePoint, CommandKind, const std::string&,
                   overlay::Callback<overlay::ListChangeResult>) override {}

  static constexpr Duration directory_rtt = 50ms;

  PoolRegistry& registry;
  TestNetwork::Host& host;
  UserId user;
  crypto::SessionKeys keys;
  DropCounters drops;
  link::LinkTable links;
  overlay::Context context;
  peer::Attachments attachments;
  std::optional<link::UplinkScheduler> uplink;
  std::optional<supernode::Supernode> supernode;
  std::optional<overlay::SessionInfo> session;
  bool is_signed_out = false;
  std::multimap<TimePoint, std::function<void(TimePoint)>> replies;
  std::vector<Role> roles;
  int attachment_change_count = 0;
  /// How often the peer was left without any attachment.
  int detachment_count = 0;
  int overload_exit_count = 0;
};

/// What survives a peer's restart.
struct Machine {
  void start_peer() {
    peer.reset();
    peer = std::make_unique<AttachmentPeer>(registry, host, config, store, user);
  }
  Role get_role() const {
    return peer && peer->supernode ? peer->supernode->get_role() : Role::client;
  }
  const overlay::AddressList& get_attachments() const {
    return peer->attachments.get_attachments();
  }
  std::uint32_t get_primary_client_count() const {
    return peer->supernode->get_primary_client_count();
  }
  bool is_attached_to(const Machine& supernode) const {
    return peer && std::ranges::count(get_attachments(), supernode.host.address) > 0;
  }

  PoolRegistry& registry;
  TestNetwork::Host& host;
  overlay::PeerConfig config;
  UserId user{};
  RecordMap store;
  std::unique_ptr<AttachmentPeer> peer;
};

struct AttachmentNetwork : PoolRegistry {
  using Machines = std::vector<Machine*>;

  /// Starts `count` peers with the current `config`, each in its own failure domain.
  Machines add_machines(int count, overlay::SupernodeMode mode,
                        const std::vector<supernode::PastRun>& runs = {}) {
    Machines added;
    for (int index = 0; index < count; ++index) {
      const auto number = static_cast<std::uint32_t>(machines.size() + 1);
      Machine& machine = machines.emplace_back(
          Machine{*this, network.add_host({number << 16, 1}), config, UserId{number}});
      machine.config.supernode.mode = mode;
      machine.store.store_record(overlay::StateKey::uptime_history,
                                 supernode::encode_uptime_history({runs}));
      machine.start_peer();
      added.push_back(&machine);
    }
    return added;
  }

  /// Starts operator-run supernodes and lets them find each other.
  Machines add_supernodes(int count) {
    Machines added = add_machines(count, overlay::SupernodeMode::always);
    network.run_for(20s);
    fetch_count = sign_in_count = 0;
    return added;
  }
  Machines add_clients(int count) { return add_machines(count, overlay::SupernodeMode::never); }
  Machines add_stable_peers(int count) {
    return add_machines(count, overlay::SupernodeMode::automatic, {8, {5h, true}});
  }
  Machines add_flaky_peers(int count) {
    return add_machines(count, overlay::SupernodeMode::automatic, {8, {3min, true}});
  }

  Machine& get_machine(const Address& address) {
    return *std::next(machines.begin(), (address.ip >> 16) - 1);
  }

  template <typename Predicate>
  Machines select_machines(Predicate predicate) {
    Machines selected;
    for (Machine& machine : machines) {
      if (machine.peer && predicate(machine)) {
        selected.push_back(&machine);
      }
    }
    return selected;
  }
  Machines get_supernodes() {
    return select_machines([](Machine& machine) { return machine.get_role() == Role::supernode; });
  }
  Machines get_clients_of(const Machine& supernode) {
    return select_machines([&](Machine& machine) {
      return &machine != &supernode && machine.is_attached_to(supernode);
    });
  }
  std::size_t count_peers_without_primary() {
    return select_machines(
               [](Machine& machine) { return !machine.peer->attachments.has_primary(); })
        .size();
  }

  overlay::PeerConfig config;
  std::list<Machine> machines;
};

}  // namespace cedarline::test
