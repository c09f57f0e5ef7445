// Forwards the encrypted packets of calls between the two validated ends of each reservation.
#pragma once

#include <array>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/rate_limiter.hpp"
#include "overlay/supernode_services.hpp"
#include "protocol/call/messages.pb.h"
#include "supernode/relay/address_validator.hpp"
#include "supernode/relay/relay_budget.hpp"

namespace cedarline::supernode {

inline constexpr std::size_t reservations_max = 16'384;
/// Past it, a reservation replaces the one that the user needs least.
inline constexpr std::size_t reservations_per_user_max = 8;

class Relay final : public overlay::SupernodeComponent, private link::Handler {
 public:
  Relay(overlay::Context& context, overlay::SupernodeHost& host);

  /// Takes the datagrams of wire::Family::relay that are not CallRouter::is_signal.
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);
  /// Returns false unless `datagram`, of wire::Family::media, is another relay's for a proxied
  /// path.
  bool try_handle_proxied_reply(TimePoint now, const Endpoint& source, ByteView datagram);

  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override;
  void handle_drain_started(TimePoint now) override;
  bool is_ready_to_exit() const override { return reservations_.empty(); }

  bool can_admit(call::Reservation::Purpose purpose) const;
  /// Reserves for the sender of `message`, which has a session. The sender learns of a refusal from
  /// the notice that answers its first packet.
  void reserve_provisionally(TimePoint now, const link::Message& message,
                             const crypto::ShortKey& secret);

  /// See compute_relay_budget. It is 1 while no other relay is known.
  void set_pool_utilization(double utilization) { pool_utilization_ = utilization; }
  /// Whether the pool has too few candidates to replace its supernodes. Refusals then say so.
  void set_pool_exhausted(bool is_exhausted) { is_pool_exhausted_ = is_exhausted; }
  std::size_t get_reservation_count() const { return reservations_.size(); }
  int get_call_count() const { return active_count_; }

 private:
  struct End {
    std::optional<Endpoint> endpoint;
    /// Forwarded from this end in the current accounting period, with IP and UDP headers.
    std::size_t byte_count = 0;
    /// The part of byte_count that passed at the full rate.
    std::size_t full_rate_byte_count = 0;
  };

  /// The uplink that a call in progress holds. Below `full`, the call is told to move.
  enum class Guarantee : std::uint8_t { full, low, none };

  /// Of a proxied path (relay_proxy.cpp): whether the other relay has sent anything.
  enum class ProxyState : std::uint8_t { none, unanswered, answered };

  struct Reservation {
    End& get_owner() { return ends[to_underlying(call::Side::owner)]; }
    End& get_guest() { return ends[to_underlying(call::Side::guest)]; }
    bool is_proxy() const { return proxy_state != ProxyState::none; }
    bool holds_full_rate() const { return active_expiry && guarantee == Guarantee::full; }
    bool is_rate_limited() const { return active_expiry && guarantee != Guarantee::full; }

    std::array<End, 2> ends;  ///< Indexed by call::Side.
    /// Only the owner's packets change it.
    TimePoint expiry;
    /// Set while the reservation carries a call in progress, even a muted one.
    std::optional<TimePoint> active_expiry;
    Guarantee guarantee = Guarantee::none;
    /// A call that has lost Guarantee::full still gets its allowance until then.
    TimePoint grace_expiry = TimePoint::min();
    /// Set while the reservation is provisional. A later packet of the owner ends that.
    std::optional<TimePoint> provisional_expiry;
    call::Token token{};             ///< The owner's.
    call::Token rendezvous_token{};  ///< 0 if it has none.
    crypto::ShortKey secret{};
    UserId owner{};
    double charge_kbps = 0;
    /// The low rate would cost its call frames, and costs others only quality.
    bool has_fixed_rate = false;
    ProxyState proxy_state = ProxyState::none;
  };

  void handle_message(TimePoint now, const link::Message& message) override;
  bool has_uplink_for(call::Reservation::Purpose purpose) const;
  bool accepts_reservations() const;
  /// Returns whether a call without a path may use this relay below the full rate.
  bool try_admit_rate_limited_call(TimePoint now);
  /// Returns the uplink that each call below the full rate holds.
  double get_low_rate_share_kbps() const;
  Reservation& add_reservation(TimePoint now, const link::Message& request, call::Token token,
                               bool is_provisional);
  void handle_proxy_request(TimePoint now, const link::Message& message,
                            const call::ProxiedDatagram& request);
  /// Activates the reservation for a call's audio. Returns false, having erased it, if that fails.
  bool try_use_reservation(TimePoint now, Reservation& reservation, call::RelayType type);
  void forward_datagram(TimePoint now, const Reservation& reservation, End& sender,
                        const Endpoint& destination, ByteView datagram);
  void erase_reservation(call::Token token);
  Reservation* find_reservation(call::Token token);
  /// Returns nothing while `owner` is below reservations_per_user_max.
  const Reservation* find_reservation_to_replace(UserId owner);
  void forward_rendezvous(TimePoint now, const Endpoint& source,
                          const call::RelayDatagram& datagram);
  bool try_bind(TimePoint now, const Endpoint& source, const call::RelayDatagram& datagram,
                Reservation& reservation);
  void send_draining_notices(TimePoint now, const Reservation& reservation);
  bool try_admit_probe(TimePoint now, const End& sender, std::size_t size);
  bool try_activate(TimePoint now, Reservation& reservation);
  /// Returns nothing if the packet must be dropped.
  std::optional<TrafficClass> admit_packet(TimePoint now, const Reservation& reservation,
                                           End& sender, std::size_t size);
  /// Adds the reservation to the totals, or removes it if `sign` is -1.
  void add_to_totals(const Reservation& reservation, int sign);
  /// Fits the calls in progress under the ceiling: as many as possible get a guarantee, and then as
  /// many as possible the full rate. Each call that loses the full rate is told at once.
  void assign_guarantees(TimePoint now);
  /// Tells the calls without the full rate to move, or all calls while draining.
  void repeat_draining_notices(TimePoint now);
  RelayBudget get_budget() const { return compute_relay_budget(context_, pool_utilization_); }
  void report_utilization();

  overlay::Context& context_;
  overlay::SupernodeHost& host_;
  link::Port port_;
  AddressValidator validator_;
  std::vector<Reservation> reservations_;
  absl::flat_hash_map<call::Token, std::size_t> index_by_token_;
  /// Names the newest reservation that has asked for each rendezvous token.
  absl::flat_hash_map<call::Token, call::Token> token_by_rendezvous_;
  absl::flat_hash_map<UserId, absl::InlinedVector<call::Token, 2>> tokens_by_owner_;
  TimePoint period_start_;
  /// At the last assign_guarantees.
  std::uint32_t uplink_kbps_ = UINT32_MAX;
  /// What each end with Guarantee::low may send per period.
  std::size_t low_rate_allowance_bytes_ = 0;
  /// The first and the last of the latest series of calls that found no room for the low rate.
  TimePoint shortage_start_time_ = TimePoint::min();
  TimePoint shortage_time_ = TimePoint::min();
  double pool_utilization_ = 1;
  bool is_pool_exhausted_ = false;
  double load_kbps_ = 0;
  double active_load_kbps_ = 0;
  int active_count_ = 0;
  RateLimiter standby_limiter_;
  RateLimiter spare_limiter_;
};

}  // namespace cedarline::supernode
