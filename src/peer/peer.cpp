#include "peer/peer.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "crypto/memoizing_suite.hpp"
#include "link/link_table.hpp"
#include "link/uplink_scheduler.hpp"
#include "peer/attachment/attachments.hpp"
#include "peer/call/call.hpp"
#include "peer/call/call_manager.hpp"
#include "peer/command_queue.hpp"
#include "peer/forwarding_observer.hpp"
#include "peer/hairpin_transport.hpp"
#include "peer/inbox/inbox_client.hpp"
#include "peer/network/network_updater.hpp"
#include "peer/output_buffer.hpp"
#include "peer/presence/presence_client.hpp"
#include "peer/session/session.hpp"
#include "peer/session/ticket_confirmer.hpp"
#include "peer/takeover/takeover_monitor.hpp"
#include "peer/telemetry/telemetry_reporter.hpp"
#include "peer/witness/witness_client.hpp"
#include "supernode/supernode.hpp"
#include "wire/datagram.hpp"

namespace cedarline::peer {
namespace {

/// 128 KiB at a supernode or witness. A client rarely sees one signature twice.
constexpr std::size_t memoized_signatures_max = 4096;
/// The new session is live meanwhile, and its rings wait too.
constexpr Duration revocation_wait_max = 1s;

std::unique_ptr<HairpinTransport> create_hairpin(const overlay::PeerConfig& config,
                                                 Transport& transport) {
  if (config.supernode.mode == overlay::SupernodeMode::never) {
    return nullptr;
  }
  return std::make_unique<HairpinTransport>(transport);
}

}  // namespace

struct Peer::Components final : overlay::Listener,
                                TelemetryReporter::Source,
                                ForwardingObserver,
                                CommandQueue::Owner {
  Components(const overlay::PeerConfig& initial_config, const overlay::Environment& environment)
      : ForwardingObserver(environment.observer),
        own_config(load_updatable_config(initial_config, environment)),
        config(own_config ? *own_config : initial_config),
        hairpin(create_hairpin(config, environment.transport)),
        uplink(hairpin
                   ? std::make_unique<link::UplinkScheduler>(*hairpin, config.supernode.uplink_kbps)
                   : nullptr),
        suite(environment.suite),
        keys(crypto::generate_session_keys(environment.suite, environment.random)),
        links({.transport = uplink ? *uplink : environment.transport,
               .random = environment.random,
               .suite = suite,
               .exchange_keys = keys.exchange,
               .ticket_keys = config.network.ticket_keys,
               .drops = drops,
               .accepts_links = config.supernode.mode != overlay::SupernodeMode::never}),
        context{
            environment.replace_services(uplink ? *uplink : environment.transport, suite, *this),
            config,
            keys,
            links,
            *this,
            drops,
            uplink.get()},
        session(context, [this](std::size_t count) { return attachments.sample_tunnels(count); }),
        attachments(context, session),
        witnesses(context, attachments),
        presence(context, session, attachments),
        confirmer(context.random, session, witnesses, presence),
        calls(context, session, attachments, presence, presence, witnesses),
        takeovers(context, session, attachments, presence,
                  [this](UserId user) { return supernode->find_client(user); }),
        inbox(context, session),
        telemetry(context, session, *this),
        commands(context, session, *this) {
    session.use_attachments(attachments);
    calls.set_revocation_check([this] { return session.may_be_revoked(); });
    session.set_invisibility_loader(&presence::ChosenPresence::load_invisibility);
    session.require_lists(
        [this](const directory::SignInGrant& grant) {
          return presence.has_lists(grant.certificate.claims.user, grant.list_version,
                                    grant.epoch_floor);
        },
        std::bind_front(&PresenceClient::adopt_own_key, &presence));
    if (own_config) {
      network_updater = std::make_unique<NetworkUpdater>(
          context, session, attachments, own_config->network, initial_config.network.signing_key);
    }
    if (config.supernode.mode != overlay::SupernodeMode::never) {
      supernode = std::make_unique<supernode::Supernode>(context, session, attachments);
    }
  }

  /// Visits each component after those that it depends on.
  template <typename Visitor>
  void visit_components(const Visitor& visitor) {
    visitor(session);
    visitor(attachments);
    visitor(witnesses);
    visitor(presence);
    visitor(confirmer);
    visitor(calls);
    visitor(takeovers);
    if (network_updater) {
      visitor(*network_updater);
    }
    if (supernode) {
      visitor(*supernode);
    }
    visitor(inbox);
    visitor(telemetry);
  }

  void start_command(TimePoint now, CommandId id, Command command, Duration queue_delay) override;
  void cancel_dial(TimePoint now) override { calls.cancel_dial(now); }

  // The process may be killed as soon as it has reported a password sign-in. The next one must find
  // what it needs to call without the directory.
  void store_granted_state(TimePoint now) {
    const auto end_list_write = output.add_write();
    const auto end_supernode_write = output.add_write();
    const auto end_revocation = output.add_write();
    const TimePoint deadline = session.get_grant_deadline();
    // Until then, the `session` record holds the id of a previous user.
    session.await_revocations(now, std::min(deadline, now + revocation_wait_max), end_revocation);
    presence.commit_lists(now, deadline, end_list_write);
    attachments.commit_supernodes(now, deadline, end_supernode_write);
  }

  void handle_reply(CommandId id, const Reply& reply) override {
    if (running_control == id) {
      deliver_reply(id, reply);
      return;
    }
    // A command that has waited for a retry of the sign-in may be due before that attempt is. That
    // includes a later sign_in: only its success has writes of its own.
    if (!open_sign_in || (open_sign_in == id && reply.error)) {
      output.flush_output();
    }
    if (output.is_buffering()) {
      output.add_delivery([this, id, reply] { deliver_reply(id, reply); });
    } else {
      deliver_reply(id, reply);
    }
  }

  void handle_event(const Event& event) override {
    if (event.kind == EventKind::signed_in && !session.get_session()->is_resumed) {
      output.start_buffering();
    } else if (event.kind == EventKind::ringing) {
      // The caller does not wait for this device's disk, and the ring must follow `signed_in`.
      output.flush_output();
    }
    if (output.is_buffering()) {
      output.add_delivery([this, event] { deliver_event(event); });
    } else {
      deliver_event(event);
    }
  }

  void deliver_reply(CommandId id, const Reply& reply) {
    if (open_deletion && open_deletion->id == id) {
      if (!reply.error) {
        presence.erase_chosen_presence(open_deletion->start_time);
        inbox.erase_reports();
      }
      open_deletion.reset();
    }
    if (open_sign_in == id) {
      open_sign_in.reset();
    }
    commands.handle_reply(id);
    ForwardingObserver::handle_reply(id, reply);
  }

  void deliver_event(const Event& event) {
    if (event.kind == EventKind::role_changed) {
      suite.set_slot_count(event.role == Role::client ? 0 : memoized_signatures_max);
    }
    commands.handle_event(event);
    ForwardingObserver::handle_event(event);
  }

  void handle_change(TimePoint now, overlay::Change change) override {
    if (change == overlay::Change::attachments_changed) {
      session.set_attachments(attachments.get_attachments());
    }
    visit_components([&](overlay::Component& component) { component.handle_change(now, change); });
    using enum overlay::Change;
    if ((change == signed_in || change == session_resumed) && output.is_buffering() &&
        !output.has_open_writes()) {
      store_granted_state(now);
    }
    // A device that cannot resume would never hear that the account has been deleted.
    if ((change == signed_out || change == superseded || change == started) &&
        session.get_user_name().empty()) {
      presence.erase_lists();
    }
  }

  void handle_call_party_changed(TimePoint now, std::optional<UserId> user) override {
    visit_components(
        [&](overlay::Component& component) { component.handle_call_party_changed(now, user); });
  }

  void handle_presence_key_missing(TimePoint now, UserId contact) override {
    calls.handle_presence_key_missing(now, contact);
  }

  void handle_call_outcome(TimePoint now, CallOutcome outcome, Duration duration) override {
    telemetry.handle_call_outcome(now, outcome, duration);
  }

  void handle_missed_dial(TimePoint now, const overlay::MissedDial& dial) override {
    inbox.handle_missed_dial(now, dial);
  }
  void handle_inbox_changed(TimePoint read_time) override { inbox.handle_inbox_changed(read_time); }
  void handle_inbox_written(TimePoint now, UserId user) override {
    calls.handle_inbox_written(now, user);
  }

  bool is_callable() const override {
    return session.is_session_reported() && attachments.has_responsive_attachment();
  }

  std::uint32_t get_serving_uplink_kbps() const override {
    return supernode && supernode->get_role() == Role::supernode ? context.get_uplink_kbps() : 0;
  }

  void handle_epoch_floor_claimed(TimePoint now, std::uint32_t epoch_floor,
                                  const LossCut& cut) override {
    presence.handle_epoch_floor_claimed(now, epoch_floor, cut);
  }

  void handle_takeover_claimed(TimePoint now) override { takeovers.handle_takeover_claimed(now); }

  void handle_notice_holders_lost(TimePoint now, bool is_hint_update_pending) override {
    takeovers.handle_notice_holders_lost(now, is_hint_update_pending);
  }

  void handle_notice_route_changed(TimePoint now, const overlay::NoticeRoute& route) override {
    session.handle_notice_route_changed(now, route);
    confirmer.handle_notice_route_changed(now, route);
    calls.handle_notice_route_changed(now, route);
    takeovers.handle_notice_route_changed(now, route);
  }

  void handle_session_seen(TimePoint now, const overlay::SeenSession& seen_session) override {
    visit_components(
        [&](overlay::Component& component) { component.handle_session_seen(now, seen_session); });
  }

  /// A supernode that knows few others measures its uplink toward its clients.
  void answer_uplink_probe(TimePoint now, const Endpoint& source, ByteView datagram) {
    const auto probe = uplink::parse_datagram(source, datagram);
    if (probe && std::ranges::count(attachments.get_attachments(), source.address) > 0) {
      uplink::answer_probe(context.transport, now - std::exchange(socket_delay, {}), source.address,
                           *probe);
    } else {
      ++(probe ? drops.unauthenticated : drops.malformed);
    }
  }

  void handle_network_serial(TimePoint now, std::uint32_t serial,
                             std::optional<Address> source) override {
    session.handle_network_serial(now, serial, source);
    if (network_updater) {
      network_updater->handle_network_serial(now, serial, source);
    }
  }

  void handle_history_version(TimePoint now, std::optional<Address> source) override {
    if (network_updater) {
      network_updater->handle_history_version(now, source);
    }
  }

  void advance_uplink(TimePoint now) const {
    if (uplink) {
      hairpin->advance_time(now, supernode->get_primary_client_count() > 0
                                     ? supernode->get_own_address()
                                     : Address{});
      uplink->advance_time(now);
    }
  }

  /// Null, as `network_updater` is, in a network that has no signing key.
  std::unique_ptr<overlay::PeerConfig> own_config;
  const overlay::PeerConfig& config;
  /// Both are null when the owner refuses the supernode role.
  std::unique_ptr<HairpinTransport> hairpin;
  std::unique_ptr<link::UplinkScheduler> uplink;
  crypto::MemoizingSuite suite;
  crypto::SessionKeys keys;
  DropCounters drops;
  /// Of the current UDP datagram.
  Duration socket_delay{};
  link::LinkTable links;
  overlay::Context context;
  Session session;
  Attachments attachments;
  WitnessClient witnesses;
  PresenceClient presence;
  TicketConfirmer confirmer;
  CallManager calls;
  TakeoverMonitor takeovers;
  std::unique_ptr<NetworkUpdater> network_updater;
  /// Null when the owner refuses the role.
  std::unique_ptr<supernode::Supernode> supernode;
  InboxClient inbox;
  TelemetryReporter telemetry;
  CommandQueue commands;
  OutputBuffer output;
  std::optional<CommandId> open_sign_in;
  /// The call control that start_command is running. Its reply waits for no earlier one.
  std::optional<CommandId> running_control;
  struct OpenDeletion {
    CommandId id;
    TimePoint start_time;
  };
  /// A delete_account runs alone.
  std::optional<OpenDeletion> open_deletion;
};

Peer::Peer(const overlay::PeerConfig& config, const overlay::Environment& environment)
    : components_(std::make_unique<Components>(config, environment)) {}

Peer::~Peer() = default;

void Peer::start(TimePoint now) {
  components_->advance_uplink(now);
  components_->handle_change(now, overlay::Change::started);
}

void Peer::Components::start_command(TimePoint now, CommandId id, Command command,
                                     Duration queue_delay) {
  context.command_queue_delay = queue_delay;
  const absl::Cleanup reset_delay = [this] { context.command_queue_delay = {}; };
  if (command.kind == CommandKind::sign_in && !session.is_session_reported()) {
    telemetry.handle_sign_in_command(now - queue_delay);
  }
  if (command.kind == CommandKind::sign_in) {
    open_sign_in = id;
    presence.set_initial_presence(command.initial_presence);
  } else if (command.kind == CommandKind::delete_account) {
    open_deletion = {id, now};
  } else if (command.kind == CommandKind::list_contacts) {
    command.user = session.get_user_name();
  }
  switch (api::get_description(command.kind).handler) {
    case api::Handler::session:
      session.handle_command(now, id, command);
      break;
    case api::Handler::presence:
      presence.handle_command(now, id, command);
      break;
    case api::Handler::inbox:
      inbox.handle_command(now, id, command);
      break;
    case api::Handler::calls:
      running_control = command.kind != CommandKind::call ? std::optional(id) : std::nullopt;
      calls.handle_command(now, id, command);
      running_control.reset();
      break;
    case api::Handler::status:
      break;
  }
}

void Peer::handle_command(TimePoint now, CommandId id, Command command, Duration queue_delay) {
  components_->advance_uplink(now);
  if (command.kind == CommandKind::get_status) {
    components_->context.observer.handle_reply(id, Reply{.status = get_status()});
  } else {
    components_->commands.add_command(now, id, std::move(command), now - queue_delay);
  }
}

void Peer::backdate_sign_ins(TimePoint time) { components_->context.sign_in_time_max = time; }

bool Peer::send_audio(TimePoint now, CallId call_id, ByteView frame) {
  components_->advance_uplink(now);
  return components_->calls.send_audio(now, call_id, frame);
}

void Peer::request_shutdown(TimePoint now) {
  components_->advance_uplink(now);
  components_->handle_change(now, overlay::Change::shutdown_requested);
  if (components_->session.get_session() != nullptr) {
    components_->handle_change(now, overlay::Change::session_ending);
  }
}

bool Peer::is_ready_to_exit() const {
  bool is_ready = !components_->output.is_buffering();
  components_->visit_components([&](const overlay::Component& component) {
    is_ready = is_ready && component.is_ready_to_exit();
  });
  return is_ready;
}

bool Peer::is_user_name_reused() const {
  const overlay::SessionInfo* session = components_->session.get_session();
  return session != nullptr && session->ticket.certificate.claims.is_name_reused;
}

Status Peer::get_status() const {
  Status status{.user = std::string(components_->session.get_user_name()),
                .malformed_datagram_count = components_->drops.malformed,
                .unauthenticated_datagram_count = components_->drops.unauthenticated,
                .is_callable = components_->is_callable(),
                .call_quality = components_->calls.get_call_quality()};
  if (components_->session.is_session_reported()) {
    status.is_signed_in = true;
    status.epoch = components_->session.get_session()->ticket.claims.epoch;
    status.presence = components_->presence.get_presence();
  }
  if (const Call* call = components_->calls.get_active_call()) {
    status.is_call_muted = call->is_muted();
    status.is_call_held = call->is_held();
  }
  for (const Address& address : components_->attachments.get_attachments()) {
    status.supernodes.push_back(to_string(address));
  }
  if (components_->supernode) {
    status.role = components_->supernode->get_role();
    status.primary_client_count = components_->supernode->get_primary_client_count();
    status.uplink_kbps = components_->context.get_uplink_kbps();
  }
  return status;
}

overlay::ServiceMetrics Peer::read_service_metrics(TimePoint now) {
  return components_->supernode ? components_->supernode->read_metrics(now)
                                : overlay::ServiceMetrics{};
}

const overlay::NetworkConfig& Peer::get_network() const { return components_->config.network; }

void Peer::set_replica_ip(std::size_t replica_index, std::uint32_t ip) {
  CEDARLINE_CHECK(!get_network().get_replica_host(replica_index).empty());
  components_->own_config->network.replicas[replica_index].ip = ip;
}

void Peer::handle_route_change(TimePoint now) {
  components_->advance_uplink(now);
  components_->links.handle_route_change(now);
  components_->handle_change(now, overlay::Change::route_changed);
}

void Peer::prefetch_state(int depth, ByteView datagram, PrefetchBatch& batch) const {
  if (depth == 0) {
    batch.add_object(components_.get());
    return;
  }
  const auto sender = components_->links.prefetch_state(depth - 1, datagram, batch);
  if (depth == 1) {
    components_->attachments.prefetch_entries(batch);
    batch.add_object(components_->uplink.get());
  }
  if (components_->supernode) {
    components_->supernode->prefetch_state(depth - 1, sender, batch);
  }
}

void Peer::set_queue_delay(TimePoint now, Duration delay) {
  components_->socket_delay = delay;
  if (components_->supernode) {
    components_->supernode->set_queue_delay(now, delay);
  }
}

void Peer::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  components_->advance_uplink(now);
  if (components_->hairpin) {
    components_->hairpin->record_arrival(source.address);
  }
  const auto header = wire::parse_header(datagram);
  if (directory::is_version_notice(datagram)) {
    components_->session.handle_datagram(now, source, datagram);
  } else if (!header) {
    ++components_->drops.malformed;
  } else if (header->family == wire::Family::link) {
    components_->takeovers.handle_link_datagram(now);
    if (!components_->supernode || components_->supernode->admit_link_datagram(now, header->type)) {
      components_->links.handle_datagram(now, source, datagram);
    }
    components_->session.handle_link_datagram(now);
  } else if (const auto notice = directory::parse_notice_datagram(datagram)) {
    components_->takeovers.handle_notice_datagram(now, source, *notice);
  } else if (header->family == wire::Family::directory &&
             !(components_->supernode && supernode::WitnessHost::is_own_datagram(datagram))) {
    if (!components_->telemetry.try_handle_reply(now, datagram) &&
        (!components_->network_updater ||
         !components_->network_updater->try_handle_reply(now, datagram))) {
      components_->session.handle_datagram(now, source, datagram);
    }
  } else if (header->family == wire::Family::media) {
    if (!components_->supernode ||
        !components_->supernode->try_handle_proxied_reply(now, source, datagram)) {
      components_->calls.handle_datagram(now, source, datagram);
    }
  } else if (components_->supernode) {
    components_->supernode->handle_datagram(now, source, datagram);
  } else if (header->family == wire::Family::uplink) {
    components_->answer_uplink_probe(now, source, datagram);
  } else {
    ++components_->drops.unauthenticated;
  }
}

void Peer::handle_timeout(TimePoint now) {
  components_->advance_uplink(now);
  if (components_->hairpin) {
    for (const auto& [source, datagram] : components_->hairpin->take_datagrams()) {
      handle_datagram(now, source, datagram);
    }
  }
  components_->links.handle_timeout(now);
  components_->visit_components([&](auto& component) {
    if (component.poll_timeout() <= now) {
      component.handle_timeout(now);
    }
  });
  if (components_->commands.poll_timeout() <= now) {
    components_->commands.handle_timeout(now);
  }
  components_->telemetry.update_reachability(now);
}

TimePoint Peer::poll_timeout() const {
  TimePoint timeout =
      std::min({components_->links.poll_timeout(), components_->commands.poll_timeout(),
                components_->uplink ? components_->uplink->poll_timeout() : no_deadline,
                components_->hairpin ? components_->hairpin->poll_timeout() : no_deadline});
  components_->visit_components(
      [&](const auto& component) { timeout = std::min(timeout, component.poll_timeout()); });
  return timeout;
}

}  // namespace cedarline::peer
