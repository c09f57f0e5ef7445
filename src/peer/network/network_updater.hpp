#pragma once

#include <memory>

#include "base/rate_limiter.hpp"
#include "overlay/services.hpp"

namespace cedarline::peer {

/// Returns a copy of `config` with the stored network configuration, if that is newer. Returns null
/// if the network has no signing key and no host names, and so cannot change.
std::unique_ptr<overlay::PeerConfig> load_updatable_config(const overlay::PeerConfig& config,
                                                           const overlay::Environment& environment);

/// Fetches, verifies, stores and passes on signed network configurations. Each keepalive, role
/// report, connectivity probe and rejected request repeats the sender's serial. A peer that neither
/// has nor requests a session causes none of those, so it polls. It does the same for signed
/// histories, whose version is in each keepalive response and in each reply of the directory.
class NetworkUpdater final : public overlay::Component, private link::Handler {
 public:
  /// `network` is that of `context.config`. `pinned_key` is the signing key of the network file.
  NetworkUpdater(overlay::Context& context, const overlay::DirectoryService& directory,
                 overlay::AttachmentService& attachments, overlay::NetworkConfig& network,
                 const crypto::PublicKey& pinned_key);

  void handle_change(TimePoint now, overlay::Change change) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override { return poll_time_; }
  void handle_network_serial(TimePoint now, std::uint32_t serial,
                             std::optional<Address> supernode) override;
  void handle_history_version(TimePoint now, std::optional<Address> supernode) override;

  /// Returns false unless `datagram` is a replica's network_reply or history_reply.
  bool try_handle_reply(TimePoint now, ByteView datagram);

 private:
  void handle_message(TimePoint now, const link::Message& message) override;
  void schedule_poll(TimePoint now);
  void request_from_supernode(TimePoint now, const Address& supernode);
  void request_from_replicas(TimePoint now, std::span<const Address> replicas);
  ByteView get_ticket_rejection() const override { return network_.signed_form; }
  void handle_ticket_rejection(TimePoint now, ByteView payload) override {
    adopt_config(now, payload);
  }
  void adopt_config(TimePoint now, ByteView signed_form);
  void adopt_history(ByteView signed_form);
  void store_record();

  overlay::Context& context_;
  const overlay::DirectoryService& directory_;
  overlay::AttachmentService& attachments_;
  overlay::NetworkConfig& network_;
  crypto::PublicKey pinned_key_;
  link::Port port_;
  /// Of the requests to replicas; 0 while none is open.
  std::uint64_t nonce_ = 0;
  /// The same for signed histories.
  std::uint64_t history_nonce_ = 0;
  TimePoint first_request_time_;
  TimePoint poll_time_ = no_deadline;
  std::uint8_t poll_replica_index_ = 0;
  /// Of the current poll; 0 between polls.
  std::uint8_t poll_attempt_count_ = 0;
  RateLimiter replica_request_limiter_;
  RateLimiter supernode_request_limiter_;
  RateLimiter replica_history_limiter_;
  RateLimiter supernode_history_limiter_;
};

}  // namespace cedarline::peer
