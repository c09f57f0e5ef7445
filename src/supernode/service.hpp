#pragma once

#include <memory>

#include "supernode/host/attachment_host.hpp"

namespace cedarline::supernode {

/// Everything that exists from a promotion to the end of draining: the attachment host and the
/// components that serve its clients.
class Service final : public overlay::Component, private AttachmentHost::Listener {
 public:
  Service(overlay::Context& context, link::Port& attachment_port, PoolGossip& gossip,
          const AttachmentHost::Parameters& parameters);
  ~Service() override;

  AttachmentHost& get_host() { return host_; }
  void start_draining(TimePoint now);
  void set_pool_utilization(double utilization);
  void set_pool_exhausted(bool is_exhausted);
  void read_metrics(TimePoint now, overlay::ServiceMetrics& metrics);
  /// See PresenceIndex.
  std::vector<link::SessionId> select_session_queries();
  void handle_session_answer(TimePoint now, const std::string& signed_notice);
  /// See Peer::prefetch_state.
  void prefetch_state(int depth, std::optional<UserId> sender, PrefetchBatch& batch) const;

  /// Takes the datagrams of wire::Family::relay.
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);
  /// Returns whether a datagram of wire::Family::media was for a path that the relay proxies.
  bool try_handle_proxied_reply(TimePoint now, const Endpoint& source, ByteView datagram);

  void handle_change(TimePoint now, overlay::Change change) override;
  void handle_session_seen(TimePoint now, const overlay::SeenSession& session) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override;
  /// Returns whether every client and call has moved elsewhere.
  bool is_ready_to_exit() const override;

 private:
  struct Components;

  void handle_client_attached(TimePoint now, const overlay::AttachedClient& client) override;
  void handle_client_detached(TimePoint now, const overlay::AttachedClient& client,
                              overlay::DetachReason reason) override;
  void handle_supernode_suspected(TimePoint now, const Address& supernode) override;

  AttachmentHost host_;
  std::unique_ptr<Components> components_;
};

}  // namespace cedarline::supernode
