// The paths of one call, and the encryption and framing of the packets on each.
#pragma once

#include <list>

#include "base/rate_limiter.hpp"
#include "crypto/replay_window.hpp"
#include "peer/call/call_context.hpp"
#include "peer/call/path_quality.hpp"
#include "protocol/call/handshake.hpp"

namespace cedarline::peer {

/// Part of each nonce, so it is never reused within a call. From first_relay up, the callee numbers
/// its relays with the even values and the caller with the odd ones.
enum class PathId : std::uint32_t {
  router,  ///< Through call routers. It carries no audio.
  direct,
  first_relay,
};

/// The first byte of a packet's plaintext.
enum class FrameType : std::uint8_t {
  audio,  ///< sequence, payload
  state,  ///< size, call::EndState, padding
  audio_after_pause,
  audio_bundle,  ///< The first sequence; then a size (1 byte) and a payload for each frame.
};

/// Each end has one relay, and a second while it replaces the first.
inline constexpr std::size_t relays_per_end_max = 2;
/// Supernodes that an end names in advance, and reserves only when the call has lost every path.
inline constexpr std::size_t spares_per_end_max = 5;
inline constexpr std::size_t offers_per_end_max = relays_per_end_max + spares_per_end_max;

struct RelayOffer {
  PathId id{};
  Address address;
  bool is_spare = false;
  bool operator==(const RelayOffer&) const = default;
};
using RelayOffers = absl::InlinedVector<RelayOffer, offers_per_end_max>;

struct Path {
  PathId id{};
  /// Whether this end has reserved the relay.
  bool is_own = false;
  crypto::ShortKey secret{};
  call::Token token{};
  Endpoint remote;
  std::uint32_t sent_packet_count = 0;
  crypto::ReplayWindow replay_window;
  std::uint64_t received_byte_count = 0;

  /// Set while the relay may not yet know this end's address.
  std::optional<call::Cookie> cookie;
  /// The attachment through which a relay-only caller reaches the callee's relay, and since when.
  Address proxy;
  TimePoint proxy_time = never;
  /// The relay is, or was, an attachment of this end, so it knows this end's address.
  bool is_attachment = false;
  bool has_relay_answered = false;
  /// A refusal is likely, and each change of the offers takes uplink from the audio.
  bool is_offered_after_grant = false;
  /// The invite reply has reserved it; see call::provisional_duration.
  bool is_provisional = false;
  /// This end has sent RelayType::closing_data.
  bool is_released = false;
  bool is_draining = false;
  /// Until then, the relay demands the low rate.
  TimePoint rate_limit_expiry = never;
  /// The relay has said that it no longer holds the reservation.
  bool is_revoked = false;
  /// Its owner offers it as a spare.
  bool is_spare = false;
  /// It is a spare that this end does not try now.
  bool is_dormant = false;
  /// The other end has known it as a spare, and so tries it without a signal.
  bool was_spare = false;
  /// A spare that has had no room is requested again at this time.
  TimePoint spare_retry_time = never;

  /// For a spare, when it last ceased to be dormant.
  TimePoint creation_time;
  TimePoint receive_time = never;
  TimePoint audio_time = never;
  /// When a probe was last answered, which shows that the path works in both directions.
  TimePoint confirm_time = never;
  RetryTimer probe_timer;
  /// The version of the state in the last probe.
  std::uint32_t probed_version = 0;
  RttEstimator rtt;
  /// The latest sample. Samples are seconds apart, so `rtt` takes minutes to follow a change.
  Duration last_rtt{};
  PathQuality quality;

  /// The last search found it degraded, so its owner replaces it.
  bool is_degraded = false;
  /// A path that has lost a search is avoided until then.
  TimePoint hold_down_expiry = never;
  int lost_search_count = 0;

  bool is_relay() const { return id >= PathId::first_relay; }
  bool is_confirmed() const { return confirm_time != never; }
  /// The other end names the direct address, so audio goes there only after a probe's echo.
  bool is_usable() const {
    return is_relay() ? !is_revoked && !is_dormant : id == PathId::direct && is_confirmed();
  }
  /// Returns whether the path is usable and, if it is a relay's, is known to be reserved.
  bool may_deliver() const {
    return is_usable() &&
           (receive_time != never || (has_relay_answered && (is_own || id == PathId::first_relay)));
  }
};

class PathSet {
 public:
  /// `remote_rtt` is the other end's typical round trip to a supernode.
  PathSet(CallContext& context, const call::CallKeys& keys, TimePoint now, Duration remote_rtt);

  bool may_probe(const Address& address) const { return context_.may_probe(address); }

  auto begin() { return paths_.begin(); }
  auto end() { return paths_.end(); }
  auto begin() const { return paths_.begin(); }
  auto end() const { return paths_.end(); }

  const overlay::AttachmentService& get_attachment_service() const { return context_.attachments; }
  bool is_caller() const { return keys_.is_caller; }
  bool is_own_relay(PathId id) const;

  /// References to a path stay valid until it is erased.
  Path& add_path(TimePoint now, PathId id, const Address& address);
  void erase_path(PathId id);
  Path* find_path(PathId id);
  Path* find_path(call::Token token);

  RelayOffers list_own_offers() const;
  /// Makes the other end's relays those of `offers`.
  void apply_remote_offers(TimePoint now, const RelayOffers& offers);
  /// The other end's spares are tried only while this end `is_isolated`, or once they deliver.
  void update_remote_spares(TimePoint now, bool is_isolated);

  /// Returns whether audio arrives on several paths, and all of them are degraded.
  bool is_congested(TimePoint now) const;
  /// Records that the uplink of either end may be full. A probe loads both, since it has an echo.
  void start_pacing(TimePoint now, bool limits_frames);
  /// Returns whether repetitions and searches must be few, because they could displace the audio.
  bool is_paced(TimePoint now) const { return now < pacing_expiry_; }
  /// Returns the estimate for a path through any supernode, from both ends' typical round trips.
  const RttEstimator& get_typical_rtt() const { return typical_rtt_; }
  /// Returns whether the setup has time for a retransmission timeout, and so needs no hedges.
  bool is_near() const { return typical_rtt_.get_rtt() <= retransmit_rtt_max; }
  /// Returns whether a lost packet on a relay's path would delay the first audio past its deadline.
  bool is_distant() const { return typical_rtt_.get_rtt() > prompt_rtt_max; }
  const RttEstimator& get_rtt(const Path& path) const {
    return path.rtt.has_sample() ? path.rtt : typical_rtt_;
  }
  /// Returns the clock of this end's timestamps.
  std::uint32_t get_time_ms(TimePoint now) const {
    return static_cast<std::uint32_t>(to_milliseconds(now - creation_time_).count());
  }

  wire::Writer encrypt_packet(TimePoint now, Path& path, ByteView frame) const;
  /// Decrypts `packet` into `frame`, and records its arrival on `path`. Counts a forged or replayed
  /// packet, and returns false for it.
  bool receive_packet(TimePoint now, Path& path, const Endpoint& source, ByteView packet,
                      wire::Writer& frame);

  /// `type` tells a relay how the path is used. A pending bind replaces it.
  void send_frame(TimePoint now, Path& path, const Endpoint& destination, ByteView frame,
                  call::RelayType type);

 private:
  /// Returns whether `path` needs a proxy, and then selects one, if there is an attachment.
  bool update_proxy(TimePoint now, Path& path) const;

  CallContext& context_;
  call::CallKeys keys_;
  std::list<Path> paths_;
  PathId highest_remote_relay_ = PathId::direct;
  TimePoint creation_time_;
  TimePoint pacing_start_time_ = never;
  TimePoint pacing_expiry_ = never;
  RttEstimator typical_rtt_;
  /// Of the last packet, on any path. It resolves the wrap-around of the next timestamp.
  std::chrono::milliseconds last_delay_{};
  RateLimiter unconfirmed_relay_limiter_;
};

}  // namespace cedarline::peer
