// The paths of one call, and the encryption and framing of the packets on each.
#pragma once

#include <list>

#include "base/rate_limiter.hpp"
#include "base/rtt_estimator.hpp"
#include "crypto/replay_window.hpp"
#include "peer/call/call_context.hpp"
#include "protocol/call/handshake.hpp"

namespace cedarline::peer {

/// Part of each nonce, so it is never reused within a call. From first_relay up, the callee numbers
/// its relays with the even values and the caller with the odd ones.
enum class PathId : std::uint32_t {
  router,  ///< Through call routers. It carries no audio.
  direct,
  first_relay,
};

/// Each end has one relay, and a second while it replaces the first.
inline constexpr std::size_t relays_per_end_max = 2;

struct Path {
  PathId id{};
  /// Whether this end has reserved the relay.
  bool is_own = false;
  crypto::ShortKey secret{};
  call::Token token{};
  Endpoint remote;
  std::uint32_t sent_packet_count = 0;
  crypto::ReplayWindow replay_window;

  /// Set while the relay may not yet know this end's address.
  std::optional<call::Cookie> cookie;
  bool has_relay_answered = false;
  /// The invite reply has reserved it; see call::provisional_duration.
  bool is_provisional = false;
  /// This end has sent RelayType::closing_data.
  bool is_released = false;
  bool is_draining = false;
  /// The relay has said that it no longer holds the reservation.
  bool is_revoked = false;

  TimePoint creation_time;
  TimePoint receive_time = never;
  TimePoint audio_time = never;
  TimePoint probe_time = never;
  /// When a probe was last answered, which shows that the path works in both directions.
  TimePoint confirm_time = never;
  std::optional<TimePoint> first_unanswered_probe_time;
  RttEstimator rtt;

  /// A path that has failed in use is avoided until then.
  TimePoint hold_down_expiry = never;
  int failure_count = 0;

  bool is_relay() const { return id >= PathId::first_relay; }
  bool is_confirmed() const { return confirm_time != never; }
  /// The other end names the direct address, so audio goes there only after a probe's echo.
  bool is_usable() const {
    return is_relay() ? !is_revoked : id == PathId::direct && is_confirmed();
  }
};

class PathSet {
 public:
  PathSet(CallContext& context, const call::CallKeys& keys, TimePoint now);

  auto begin() { return paths_.begin(); }
  auto end() { return paths_.end(); }

  bool is_caller() const { return keys_.is_caller; }
  bool is_own_relay(PathId id) const;

  /// References to a path stay valid until it is erased.
  Path& add_path(TimePoint now, PathId id, const Address& address);
  void erase_path(PathId id);
  Path* find_path(PathId id);
  Path* find_path(call::Token token);

  /// Calls `visitor` with `only_path`, or with every usable path if that is null.
  template <typename Visitor>
  void visit_paths(const Path* only_path, Visitor visitor) {
    for (Path& path : paths_) {
      if (only_path == nullptr ? path.is_usable() : &path == only_path) {
        visitor(path);
      }
    }
  }

  wire::Writer encrypt_packet(Path& path, ByteView frame) const;
  /// Counts a forged or replayed packet, and returns false for it.
  bool decrypt_packet(Path& path, ByteView packet, wire::Writer& frame) const;

  /// `type` tells a relay how the path is used. A pending bind replaces it.
  void send_frame(TimePoint now, Path& path, const Endpoint& destination, ByteView frame,
                  call::RelayType type);

 private:
  CallContext& context_;
  call::CallKeys keys_;
  std::list<Path> paths_;
  RateLimiter unconfirmed_relay_limiter_;
};

}  // namespace cedarline::peer
