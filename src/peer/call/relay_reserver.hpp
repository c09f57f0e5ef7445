#pragma once

#include <vector>

#include "peer/call/https_relay_finder.hpp"
#include "peer/call/path_set.hpp"
#include "protocol/call/messages.pb.h"

namespace cedarline::peer {

/// Keeps one working relay reserved for a call. The other end does the same, so a call has two and
/// neither waits for the other. A replacement is reserved before its predecessor is released.
/// Each end also names spares, at which the ends meet without a signal if they lose both relays.
class RelayReserver {
 public:
  struct Demand {
    /// 2 at a callee that owns all relays; otherwise 1.
    std::size_t relay_count = 1;
    /// The caller has no relay of its own, and may reach only the port of HTTPS.
    bool serves_tcp_caller = false;
    /// When the other end first had the keys; no_deadline before.
    TimePoint start_time;
    /// no_deadline before the answer.
    TimePoint answer_time;
    bool is_isolated = false;
    /// The relay in use demands the low rate.
    bool is_rate_limited = false;
    call::Reservation::Purpose purpose{};
    /// The paths that this end and the other ask to receive on; nothing for all.
    std::optional<PathId> receive_path;
    std::optional<PathId> send_path;
  };

  using AddressCallback = std::function<void(TimePoint now, const Address& observed_address)>;

  RelayReserver(CallContext& context, PathSet& paths, AddressCallback address_callback);

  /// Adds the path at once: the reservation is made before the other end can use it.
  void reserve_relay(TimePoint now, const Address& supernode);
  /// Adds a path that the invite reply reserves.
  void add_provisional_relay(TimePoint now, const Address& supernode);
  void request_reservation(TimePoint now, Path& path);
  /// A call without a path reserves there at once, since requests to dead supernodes take seconds.
  void handle_serving_supernode(TimePoint now, const Address& supernode);
  void release_relays(TimePoint now);
  void update_reservations(Schedule& schedule, const Demand& demand);
  /// Returns whether a call without a path has just learned of a relay of the other end.
  bool is_joining_remote_relay(Schedule& schedule) const;
  /// Returns whether a pool that cannot grow has refused a reservation.
  bool is_pool_full() const { return is_pool_full_; }

 private:
  using PathList = absl::InlinedVector<Path*, offers_per_end_max>;

  Path& add_own_path(TimePoint now, const Address& supernode);
  void record_attempt(TimePoint now, const Address& supernode);
  PathList list_own_paths(bool is_spare);
  void erase_spares();
  bool is_isolated() const { return isolation_time_ != no_deadline; }
  void release_draining_relays(TimePoint now);
  void reserve_at_new_attachment(TimePoint now);
  void update_spares(Schedule& schedule, const Demand& demand);
  /// Names attachments alone, and so opens no link, unless `opens_links`.
  void choose_spares(TimePoint now, const Demand& demand, bool opens_links);
  Duration get_timeout_min(TimePoint now) const;
  Duration get_join_timeout(TimePoint now) const;
  bool is_healthy(Schedule& schedule, const Demand& demand, const Path& path);
  bool may_need_https_relay(Schedule& schedule, const Demand& demand) const;
  bool is_working_remote_relay(const Demand& demand, const Address& address);
  /// Returns the supernodes that this end knows, the most suitable first.
  std::vector<Address> list_supernodes(TimePoint now, const Demand& demand) const;
  std::optional<Address> choose_supernode(TimePoint now, const Demand& demand);
  /// Returns false if no attempt is due.
  bool replace_relay(Schedule& schedule, const Demand& demand);
  void send_release(TimePoint now, const Path& path);
  void release_relay(TimePoint now, const Path& path);
  void handle_result(PathId id, TimePoint now, std::optional<ByteView> response);
  void record_failure(TimePoint now, const Address& supernode, bool has_response,
                      const std::optional<call::ReservationResult>& result);

  CallContext& context_;
  PathSet& paths_;
  CallbackScope callbacks_;
  HttpsRelayFinder https_relays_;
  AddressCallback address_callback_;
  std::uint32_t reservation_count_ = 0;
  /// Since enough relays last worked, or the call lost its last path.
  int attempt_count_ = 0;
  bool has_had_relay_ = false;
  bool is_pool_full_ = false;
  /// Since when the call has had no path.
  TimePoint isolation_time_ = no_deadline;
  /// When a supernode at which the other end can find this one was last known to serve.
  TimePoint serving_time_ = never;
  call::Reservation::Purpose purpose_ = call::Reservation::FIRST_PATH;
  TimePoint attempt_time_ = never;
  /// When there was last no supernode left to try.
  TimePoint exhaustion_time_ = never;
  /// When the spares were chosen; `never` if the relays have changed since.
  TimePoint spare_choice_time_ = never;
  /// A ringing callee has named its other attachments as spares.
  bool has_ring_spares_ = false;
  std::vector<Address> tried_supernodes_;
  /// Those of the previous update.
  std::optional<overlay::AddressList> attachments_;
  /// Named by the last refusal.
  Address alternative_;
  /// The client's cold standby when the spares were chosen.
  std::optional<Address> cold_spare_;
};

}  // namespace cedarline::peer
