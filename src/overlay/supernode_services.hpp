// What the components of a serving supernode offer each other. They exist from promotion to the end
// of draining.
#pragma once

#include <vector>

#include "overlay/component.hpp"

namespace cedarline::overlay {

struct AttachedClient {
  link::SessionId session;
  link::LinkId link{};
  bool is_primary = false;
  /// The source of its last keepalive.
  Address address;
  /// Nobody but the client may learn that it is attached.
  bool is_invisible = false;
};

enum class DetachReason : std::uint8_t {
  moved,       ///< The client left for another supernode.
  signed_out,  ///< The client detached at its sign-out or shutdown.
  timed_out,   ///< Its keepalives stopped.
  superseded,  ///< A higher epoch of the user is known.
};

/// The attachment table and the pool gossip.
class SupernodeHost {
 public:
  virtual ~SupernodeHost() = default;

  /// Returns the address at which other peers reach this supernode.
  virtual Address get_public_address() const = 0;
  virtual bool is_draining() const = 0;

  /// Returns the user's attached session, primary or standby, or null.
  virtual const AttachedClient* find_client(UserId user) const = 0;

  /// Detaches the sessions of `current.user` with a lower epoch.
  virtual void detach_superseded(TimePoint now, const link::SessionId& current) = 0;

  /// Returns up to `count` other supernodes that were lately alive, at random.
  virtual std::vector<Address> sample_supernodes(std::size_t count) = 0;

  /// Returns another supernode at random, weighted by its free uplink.
  /// Returns whether this supernode has just promoted itself because its own attachments failed.
  virtual bool is_replacing_pool(TimePoint /*now*/) const { return false; }
  virtual std::optional<Address> select_other_relay() {
    const std::vector<Address> sample = sample_supernodes(1);
    return sample.empty() ? std::nullopt : std::optional(sample.front());
  }

  /// Returns the distinct other supernodes at which clients say that they are attached, in order.
  virtual std::vector<Address> list_other_attachments() const { return {}; }
  /// Asks each primary client to move to one of `supernodes`, until this is called with none.
  virtual void set_redirection_targets(const std::vector<Address>& /*supernodes*/) {}

  /// Returns the directory's latest estimate of the pool size; at least 1.
  virtual std::uint32_t get_supernode_count() const = 0;
  /// Returns about when that estimate arrived.
  virtual TimePoint get_supernode_count_time() const { return TimePoint::min(); }
  virtual bool is_directory_silent() const { return false; }

  /// Returns whether CPU time is so short that bulk presence work must wait.
  virtual bool should_defer_presence(TimePoint /*now*/) const { return false; }

  /// Sets the reserved share of the relay's uplink budget, which the pool gossips as load.
  virtual void set_relay_utilization(double utilization) = 0;
};

/// A draining supernode leaves once every component is_ready_to_exit, or at its deadline.
class SupernodeComponent : public Component {
 public:
  /// Also called when an attached client changes its link, epoch or is_primary.
  virtual void handle_client_attached(TimePoint /*now*/, const AttachedClient& /*client*/) {}
  virtual void handle_client_detached(TimePoint /*now*/, const AttachedClient& /*client*/,
                                      DetachReason /*reason*/) {}

  /// A client or the pool gossip claims that `supernode` is dead. The claim is unverified.
  virtual void handle_supernode_suspected(TimePoint /*now*/, const Address& /*supernode*/) {}
  virtual void handle_drain_started(TimePoint /*now*/) {}
};

}  // namespace cedarline::overlay
