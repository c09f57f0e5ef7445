// What a Host needs from its runner.
#pragma once

#include <type_traits>
#include <variant>

#include "harness/emulator/host_link.hpp"
#include "harness/history/record.hpp"
#include "overlay/environment.hpp"

namespace cedarline::harness {

namespace host_message {

/// Asks an idle host to place a probe call. A host that cannot passes the request on.
struct ProbeRequest {
  DeviceIndex target = 0;
  std::uint32_t probe_number = 0;
  CallPurpose purpose{};
  std::uint8_t hop_count = 0;
};

/// A probe call rang, or got the target's busy reply.
struct ProbeSucceeded {
  std::uint32_t probe_number = 0;
};

/// Asks for a StopNotice when the receiver's peer stops.
struct StopSubscription {};
struct StopNotice {};

/// A serving supernode, or a witness, asks whether the event hits it.
struct VictimQuery {
  std::uint32_t event_index = 0;
};

struct VictimReply {
  std::uint32_t event_index = 0;
  bool is_victim = false;
};

/// The sender's muted call uses the receiver as its relay for `duration_ms` more; 0 ends that.
struct RelayCharge {
  std::uint32_t duration_ms = 0;
  /// Of the two directions, those whose sender has been asked for the low rate.
  std::uint32_t low_rate_direction_count = 0;
};

/// In the drain, a watcher asks for the presence that it should come to see.
struct PresenceQuery {};

struct PresenceReply {
  /// Absent when another device of the user may determine it.
  std::optional<Presence> presence;
};

}  // namespace host_message

/// Measurement traffic between hosts. It bypasses the emulated links, and no peer sees it.
struct HostMessage {
  using Body =
      std::variant<host_message::ProbeRequest, host_message::ProbeSucceeded,
                   host_message::StopSubscription, host_message::StopNotice,
                   host_message::VictimQuery, host_message::VictimReply, host_message::RelayCharge,
                   host_message::PresenceQuery, host_message::PresenceReply>;

  DeviceIndex sender = no_device;
  Body body;
};

static_assert(std::is_trivially_copyable_v<HostMessage>);

/// One for each host. None of its functions calls back into a Host.
class HostPlatform : public Fabric {
 public:
  /// The IP address from which other hosts see this one.
  virtual std::uint32_t get_public_ip() const = 0;
  /// Moves the stopped host to the address that it has after `change_count` changes. Packets to its
  /// earlier addresses are lost.
  virtual void change_address(std::uint32_t change_count) = 0;
  virtual RecordSink& get_record_sink() = 0;
  /// The host adds its traffic here; the runner records and resets the totals.
  virtual record::ProcessSampled& get_process_totals() = 0;
  virtual const crypto::Suite& get_suite() = 0;
  /// The peer's random source.
  virtual Random& get_random() = 0;
  virtual presence::RecordPool* get_record_pool() { return nullptr; }
  /// It keeps its records across the peer's restarts, until erase_state.
  virtual overlay::StateStore& get_state_store() = 0;
  virtual void erase_state() = 0;
  /// Holds the copies that a rollback restores. No peer sees it.
  virtual overlay::StateStore& get_backup_store() = 0;

  /// Delivers `message` to Host::handle_message of `receiver`, whether its peer runs or not, as
  /// soon as the runner can and within 100 ms.
  virtual void send_message(DeviceIndex receiver, const HostMessage& message) = 0;

  /// Returns the public host that listens or has listened on `address`, or no_device.
  virtual DeviceIndex find_host(const Address& address) const = 0;

  /// The peer is about to be destroyed. A runner may kill the process here, and construct a Host
  /// from the same HostState in a new one.
  virtual void handle_stop() {}

  /// The host is frozen until at least `wake_time`. A runner may stop the process until then.
  virtual void handle_freeze(TimePoint /*wake_time*/) {}
};

}  // namespace cedarline::harness
