#pragma once

#include <memory>
#include <vector>

#include "harness/workload/account_agent.hpp"
#include "harness/workload/call_agent.hpp"
#include "harness/workload/inbox_agent.hpp"
#include "harness/workload/presence_watcher.hpp"
#include "harness/workload/probe_target.hpp"
#include "harness/workload/traffic_meter.hpp"

namespace cedarline::harness {

/// Drives one boot of a peer as its user would, and records what it sends and sees.
class Agent final : public overlay::Observer {
 public:
  explicit Agent(Device& device);

  /// Starts the device's peer.
  void start_peer(StartCause cause);
  void begin_phase(Phase phase);
  bool has_open_work(Phase phase) const;
  Role get_role() const { return role_; }
  /// The peer is signed in and has a supernode.
  bool is_attached() const { return is_signed_in_ && is_attached_; }

  /// Returns false if the device is not signed in, attached and idle.
  bool try_dial_probe(const host_message::ProbeRequest& request);

  /// Takes the messages that concern a running peer, and ignores the others.
  void handle_message(const HostMessage& message);
  void handle_resume();
  /// The host is no longer cut off. The peer is not told.
  void handle_reconnection() { probe_target_.restart_dials(); }
  /// The peer is about to be destroyed.
  void handle_stop();
  void handle_timeout();
  TimePoint poll_timeout() const;
  void prefetch_state(PrefetchBatch& batch) const;

  void handle_reply(CommandId id, const Reply& reply) override;
  void handle_event(const Event& event) override;
  void handle_audio(CallId call_id, std::uint32_t sequence, ByteView frame) override;
  void handle_trace(const overlay::Trace& trace) override;

 private:
  void handle_attachments(const overlay::AttachmentsChanged& attachments);
  void handle_role(Role role);
  void handle_superseded();
  void mark_active();

  Device& device_;
  CallAgent calls_;
  AccountAgent account_;
  InboxAgent inbox_{device_};
  ProbeTarget probe_target_;
  std::unique_ptr<PresenceWatcher> presence_watcher_;
  std::unique_ptr<TrafficMeter> traffic_meter_;
  /// Sorted.
  Lazy<std::vector<DeviceIndex>> stop_subscribers_;
  record::PrimaryChanged primary_;
  Role role_ = Role::client;
  bool is_signed_in_ = false;
  bool is_attached_ = false;
};

}  // namespace cedarline::harness
