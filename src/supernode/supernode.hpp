#pragma once

#include <memory>

#include "base/prefetch.hpp"
#include "overlay/services.hpp"
#include "overlay/supernode_services.hpp"
#include "supernode/election/address_observer.hpp"
#include "supernode/election/election.hpp"
#include "supernode/election/reachability.hpp"
#include "supernode/election/role_reporter.hpp"
#include "supernode/election/stall_detector.hpp"
#include "supernode/fallback_policy.hpp"
#include "supernode/host/cold_client_table.hpp"
#include "supernode/host/waiting_meter.hpp"
#include "supernode/pool/auditor.hpp"
#include "supernode/pool/pool_gossip.hpp"
#include "supernode/roster/witness_host.hpp"
#include "supernode/service.hpp"
#include "supernode/tunnel/directory_tunnel.hpp"
#include "supernode/uplink/estimator.hpp"

namespace cedarline::supernode {

/// The supernode side of an eligible peer. It moves between the roles client, candidate, supernode
/// and draining, and owns the Service while it holds one of the last two.
class Supernode final : public overlay::Component, private link::Handler {
 public:
  Supernode(overlay::Context& context, overlay::DirectoryService& directory,
            overlay::AttachmentService& attachments);
  ~Supernode() override;

  Role get_role() const { return role_; }
  std::uint32_t get_primary_client_count() const;
  const Address& get_own_address() const { return gossip_.get_own_address(); }
  overlay::ServiceMetrics read_metrics(TimePoint now);
  /// Returns the user's attached session, or null.
  const overlay::AttachedClient* find_client(UserId user) const;

  /// See Peer::prefetch_state. `sender` is known from depth 3.
  void prefetch_state(int depth, std::optional<UserId> sender, PrefetchBatch& batch) const;
  void set_queue_delay(TimePoint now, Duration delay);
  /// Returns false for a handshake that must be dropped for lack of CPU time.
  bool admit_link_datagram(TimePoint now, std::uint8_t type) const;

  /// Takes the datagrams of the families reachability, relay, tunnel, uplink and witness, and
  /// directives.
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);
  /// Returns whether a datagram of wire::Family::media was for a path that the relay proxies.
  bool try_handle_proxied_reply(TimePoint now, const Endpoint& source, ByteView datagram) {
    return service_ && service_->try_handle_proxied_reply(now, source, datagram);
  }

  void handle_change(TimePoint now, overlay::Change change) override;
  void handle_session_seen(TimePoint now, const overlay::SeenSession& session) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override;
  bool is_ready_to_exit() const override { return service_ == nullptr; }

 private:
  /// Takes Channel::attachment_server in every role, so that a former supernode refers clients on.
  void handle_message(TimePoint now, const link::Message& message) override;
  Bytes handle_preview(TimePoint now, ByteView preview) override;
  attachment::AttachResponse build_idle_refusal(TimePoint now, const PoolView& view,
                                                const attachment::AttachRequest& request);
  void handle_reachability_datagram(TimePoint now, const Endpoint& source, ByteView bytes);
  void refuse_request(TimePoint now, const link::Message& message,
                      const attachment::ServerMessage& body);
  void handle_sample(TimePoint now);
  void handle_gossip_answer(TimePoint now, const GossipAnswer& answer);
  /// Takes from the stored state and from other peers what a role report would bring.
  void replace_sample(TimePoint now);
  void adopt_address(TimePoint now, const Address& address);
  void handle_address_change(TimePoint now, const Address& address);
  Reachability::Partners list_dial_back_partners(TimePoint now);
  void handle_observation(TimePoint now, const PoolObservation& observation);

  // In mass_failure.cpp.
  /// Returns whether this peer accepts registrations, because it would replace a failed pool.
  bool is_cold_standby(TimePoint now);
  Candidacy evaluate_candidacy(TimePoint now);
  void register_cold_client(TimePoint now, const link::Message& message);
  void handle_attachments_silent(TimePoint now);
  /// Call whenever another peer or the directory has been heard.
  void handle_first_datagram(TimePoint now);
  /// Another peer has been heard, so this peer's own network works.
  void handle_contact(TimePoint now);
  void evaluate_mass_failure(TimePoint now);
  void update_candidate_count();
  /// Returns whether the directory is silent, or has not answered since a recent mass failure.
  bool lacks_sample(TimePoint now) const;
  bool is_replacing_pool(TimePoint now) const;
  bool is_bootstrapping_pool(TimePoint now) const;
  /// Call at each promotion. It acts on one that follows a mass failure.
  void start_replacement(TimePoint now);

  /// Makes a tick due. Call instead of assigning `now` to tick_time_, which would hide a stall.
  void expedite_tick(TimePoint now) { tick_time_ = std::min(tick_time_, now); }
  bool is_recovering_from_stall(TimePoint now);
  void handle_tick(TimePoint now);
  /// Passes the estimate of the uplink on to what depends on it.
  void update_uplink(TimePoint now);
  std::vector<Address> sample_reflectors();
  void update_candidacy(TimePoint now, Duration elapsed);
  void update_service(TimePoint now);
  bool evaluate_surplus(TimePoint now);
  bool is_gossip_due(TimePoint now) const;
  void exchange_gossip(TimePoint now);
  std::optional<Address> sample_roster_partner(TimePoint now);
  void report_role(TimePoint now);
  /// Both require a session.
  void describe_ordinary_clients(overlay::RoleReport& report) const;
  overlay::RoleReport build_report(TimePoint now) const;

  void start_serving(TimePoint now);
  void start_draining(TimePoint now, Duration timeout);
  void stop_serving(TimePoint now);
  void update_role(TimePoint now);

  bool is_operator_run() const;
  bool may_serve() const;
  /// Returns whether the directory has yet to accept PeerConfig::advertised_address.
  bool is_address_pending() const;
  /// Call only while this peer serves and has a session.
  bool is_untested_and_unused(TimePoint now) const;
  bool is_isolated() const;
  /// Returns whether the uplink cannot carry the clients, and the rest of the pool can.
  bool evaluate_uplink_shortage(TimePoint now, const PoolLoad& others_load);
  bool is_attachment_queue_long() const;
  /// Returns whether this peer knows of no supernode that answers.
  bool is_pool_empty(TimePoint now) const;
  /// Returns the number of supernodes known to serve, this one included.
  std::size_t get_pool_size(TimePoint now) const;

  overlay::Context& context_;
  overlay::DirectoryService& directory_;
  overlay::AttachmentService& attachments_;
  link::Port attachment_port_;
  DirectoryTunnel tunnel_;
  Election election_;
  Reachability reachability_;
  PoolGossip gossip_;
  Auditor auditor_{context_, attachment_port_};
  RoleReporter reporter_;
  FallbackPolicy fallback_;
  StallDetector stall_detector_;
  /// Absent without Context::uplink.
  std::optional<uplink::Estimator> estimator_;
  /// Present from Change::started.
  std::unique_ptr<WitnessHost> witness_host_;
  /// The witness key of the last role report.
  std::optional<crypto::PublicKey> reported_witness_key_;
  /// Of the clients that ask while this peer does not serve.
  WaitingMeter waiting_meter_;
  ColdClientTable cold_clients_;
  std::unique_ptr<Service> service_;
  TimePoint start_time_;
  TimePoint previous_tick_time_;
  TimePoint tick_time_ = no_deadline;
  /// When an operator-run peer that knows no other supernode attaches to itself.
  TimePoint self_attachment_time_ = no_deadline;
  TimePoint gossip_time_ = TimePoint::min();
  /// When a supernode last answered, or the search for one began.
  TimePoint observation_time_;
  /// When the attachments last fell silent. A contact before the deadline shows that they are dead.
  TimePoint mass_failure_time_ = TimePoint::min();
  TimePoint mass_failure_deadline_ = TimePoint::min();
  /// When another peer last answered the gossip, or asked to attach while this one did not serve.
  TimePoint contact_time_ = TimePoint::min();
  /// When a client's total loss last made this peer check its own attachments.
  TimePoint probe_time_ = TimePoint::min();
  AddressObserver address_observer_;
  TimePoint drain_deadline_ = no_deadline;
  TimePoint sufficient_uplink_time_;
  /// Set from the directory's last answer. It ends by itself, in case no other arrives.
  std::optional<TimePoint> eviction_end_time_;
  std::uint64_t address_token_ = 0;
  /// An operator-run supernode serves untested. Without clients, it asks for a dial-back until one
  /// arrives.
  bool has_operator_dial_back_ = false;
  /// The directory's successive replies that have not accepted the advertised address.
  std::uint32_t unproven_report_count_ = 0;
  Role role_ = Role::client;
  bool has_heard_network_ = false;
  bool is_shutting_down_ = false;
};

}  // namespace cedarline::supernode
