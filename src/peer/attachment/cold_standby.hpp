#pragma once

#include <optional>

#include "overlay/component.hpp"
#include "peer/attachment/supernode_cache.hpp"

namespace cedarline::peer {

/// A client's registration at one candidate, which a failure of the pool spares. It carries no call
/// and no presence. It only keeps a link and its NAT mapping open, so that the candidate can notify
/// the client when it replaces the pool, and admit it without a handshake.
class ColdStandby {
 public:
  ColdStandby(overlay::Context& context, link::Port& port, SupernodeCache& cache)
      : context_(context), port_(port), cache_(cache) {}

  /// Returns the candidate that has accepted the registration, if any.
  std::optional<Address> get_address() const {
    return is_registered_ ? std::optional(address_) : std::nullopt;
  }

  /// Returns whether the client lacks a cold standby, and may ask a supernode for one now.
  bool try_request_offer(TimePoint now);
  /// A supernode has named `candidate` as one that accepts registrations.
  void handle_offer(TimePoint now, const Address& candidate);

  /// Returns when it must be called again. `next_renewal_time` applies if a renewal is due.
  TimePoint renew_registration(TimePoint now, TimePoint next_renewal_time);

  /// Forgets the registration, which expires at the candidate.
  void clear_registration(TimePoint now);

 private:
  void send_registration(TimePoint now);
  void handle_result(const Address& address, std::optional<ByteView> payload);

  overlay::Context& context_;
  link::Port& port_;
  SupernodeCache& cache_;
  /// Empty unless it is registered, or a registration is open.
  Address address_;
  bool is_registered_ = false;
  bool awaits_offer_ = false;
  /// Since the last accepted registration.
  std::uint8_t offer_request_count_ = 0;
  /// Of the next renewal, or else of the next request for an offer. After the first acceptance it
  /// is no_deadline, until renew_registration learns the schedule.
  TimePoint request_time_ = TimePoint::min();
};

}  // namespace cedarline::peer
