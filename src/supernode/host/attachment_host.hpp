#pragma once

#include <memory>

#include <absl/container/btree_map.h>

#include "base/rate_limiter.hpp"
#include "protocol/attachment/protocol.hpp"
#include "supernode/host/client_table.hpp"
#include "supernode/host/heartbeat_sender.hpp"
#include "supernode/host/queue_delay_meter.hpp"
#include "supernode/host/waiting_meter.hpp"
#include "supernode/pool/pool_gossip.hpp"

namespace cedarline::supernode {

/// Returns a refusal with a retry time for this client alone, and referrals from `view`.
attachment::AttachResponse build_refusal(Random& random, const PoolView& view,
                                         const attachment::AttachRequest& request);

/// Drops the referrals for which an early response has no room.
Bytes encode_early_refusal(attachment::AttachResponse refusal);

/// The serving end of the attachment protocol: admission, keepalives, probes and rebalancing.
class AttachmentHost final : public overlay::SupernodeHost {
 public:
  class Listener : public ClientTable::Listener {
   public:
    virtual void handle_supernode_suspected(TimePoint now, const Address& supernode) = 0;
  };

  struct Parameters {
    Address public_address;
    TimePoint start_time;
    std::uint32_t supernode_count = 1;
    std::uint32_t epoch_floor = 0;
    LossCut loss_cut;
    TimePoint replacement_end_time = TimePoint::min();
  };

  /// `port` is bound to Channel::attachment_server; its owner passes on the messages.
  AttachmentHost(overlay::Context& context, link::Port& port, PoolGossip& gossip,
                 Listener& listener, const Parameters& parameters);

  /// `message` has a session and is a request.
  void handle_request(TimePoint now, const link::Message& message,
                      const attachment::ServerMessage& body);

  /// Returns the refusal of a client that is not attached, or nothing if it may be admitted.
  Bytes handle_preview(TimePoint now, const attachment::AttachRequest& request);

  /// Call about once a second.
  void handle_tick(TimePoint now);

  /// Refuses new clients and asks clients to leave at their next keepalive.
  void start_draining();
  void prefetch_client(int depth, UserId user, PrefetchBatch& batch) const {
    clients_.prefetch_entry(depth, user, batch);
  }
  /// Asks every client, or every primary one, for a keepalive now.
  void request_keepalives(TimePoint now, bool includes_standbys = true);
  void set_directory_silent(TimePoint now, bool is_silent);
  /// Moving clients costs uplink, so it waits while that is short.
  void pause_rebalancing(TimePoint now);
  void set_isolated(bool is_isolated) { is_isolated_ = is_isolated; }
  void set_supernode_count(std::uint32_t count) {
    parameters_.supernode_count = count;
    supernode_count_time_ = tick_time_;
  }
  void set_epoch_floor(std::uint32_t floor, const LossCut& cut) {
    parameters_.epoch_floor = floor;
    parameters_.loss_cut = cut;
  }
  bool is_pool_polled() const {
    return attachment::estimate_client_count(get_supernode_count(), clients_.get_primary_count()) <=
           attachment::polled_client_count_max;
  }
  std::uint32_t get_free_slot_count() const;
  QueueDelayMeter& get_queue_delay_meter() { return queue_delay_meter_; }
  const ClientTable& get_clients() const { return clients_; }
  void send_heartbeats(TimePoint now) { heartbeats_.handle_timeout(now); }
  TimePoint get_heartbeat_time() const { return heartbeats_.poll_timeout(); }

  Address get_public_address() const override { return parameters_.public_address; }
  bool is_draining() const override { return is_draining_; }
  const overlay::AttachedClient* find_client(UserId user) const override;
  void detach_superseded(TimePoint now, const link::SessionId& current) override;
  std::vector<Address> sample_supernodes(std::size_t count) override;
  bool is_replacing_pool(TimePoint now) const override {
    return now < parameters_.replacement_end_time;
  }
  std::optional<Address> select_other_relay() override;
  std::vector<Address> list_other_attachments() const override {
    return clients_.list_other_attachments();
  }
  void set_redirection_targets(const std::vector<Address>& supernodes) override {
    redirection_targets_ = supernodes;
  }
  std::uint32_t get_supernode_count() const override;
  TimePoint get_supernode_count_time() const override { return supernode_count_time_; }
  bool is_directory_silent() const override { return is_directory_silent_; }
  bool should_defer_presence(TimePoint now) const override {
    return queue_delay_meter_.should_defer_presence(now);
  }
  void set_relay_utilization(double utilization) override { relay_utilization_ = utilization; }

 private:
  bool is_answered(TimePoint now, const link::RequestHandle& request,
                   const ClientTable::Entry& entry) const;
  void handle_attach(TimePoint now, const link::Message& message,
                     const attachment::AttachRequest& request);
  /// Returns the entry that the request results in, or nothing for a refusal.
  std::optional<ClientTable::Entry> admit_client(TimePoint now, const link::Message& message,
                                                 const attachment::AttachRequest& request);
  bool has_slot(const attachment::AttachRequest& request) const;
  /// Takes the admission from `limiter`.
  bool try_pace_admission(TimePoint now, RateLimiter& limiter, bool is_detached) const;
  void handle_detach(TimePoint now, const link::Message& message, const attachment::Detach& detach);
  /// Makes a replaced client ask the directory whether its session is current.
  void request_validation(TimePoint now, link::LinkId link);
  void forward_probe(TimePoint now, UserId sender, const attachment::ForwardingProbe& probe);
  bool is_uplink_congested() const;
  bool try_charge_suspect_traffic(TimePoint now, int datagram_count);
  void handle_suspect(TimePoint now, const Address& suspect);
  void announce_suspect(TimePoint now, const Address& suspect);
  std::optional<Address> select_rebalance_target(TimePoint now);
  bool draw_is_surplus_standby(TimePoint now);
  void send_mapping_tests(TimePoint now);
  bool has_standby_slot(bool is_callable) const;
  void update_quota();
  void publish_load();
  bool has_primary_slot() const;
  double get_slot_load() const;

  overlay::Context& context_;
  link::Port& port_;
  PoolGossip& gossip_;
  Listener& listener_;
  Parameters parameters_;
  ClientTable clients_;
  HeartbeatSender heartbeats_{port_, clients_};
  std::uint32_t primary_quota_ = 0;
  TimePoint tick_time_;
  TimePoint supernode_count_time_ = TimePoint::min();
  QueueDelayMeter queue_delay_meter_;
  WaitingMeter waiting_meter_;
  double relay_utilization_ = 0;
  double mean_slot_load_ = 0;
  /// When each recent suspect was acted on.
  absl::btree_map<Address, TimePoint> suspects_;
  /// The mapping tests that clients have asked for, and when each is due.
  absl::btree_map<UserId, TimePoint> mapping_tests_;
  /// The port outlives this object, so callbacks hold it weakly.
  std::shared_ptr<AttachmentHost*> self_ = std::make_shared<AttachmentHost*>(this);
  std::vector<Address> redirection_targets_;
  TimePoint rebalance_start_time_ = TimePoint::min();
  RateLimiter admission_limiter_;
  RateLimiter suspect_limiter_;
  RateLimiter probe_limiter_;
  RateLimiter rebalance_limiter_;
  bool is_draining_ = false;
  bool is_isolated_ = false;
  bool is_directory_silent_ = false;
};

}  // namespace cedarline::supernode
