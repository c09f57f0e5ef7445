#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/rate_limiter.hpp"
#include "base/rtt_estimator.hpp"
#include "overlay/services.hpp"
#include "peer/session/outage_limiter.hpp"
#include "peer/session/replica_choice.hpp"
#include "peer/session/retransmission_budget.hpp"
#include "peer/session/schedule.hpp"
#include "protocol/directory/plaintext.hpp"

namespace cedarline::peer {

struct DirectoryRequest {
  directory::RequestKey key;
  /// If set, replaces a key that a replica has rejected.
  std::function<directory::RequestKey()> refresh_key;
  Bytes plaintext;
  /// If set, gives each transmission its own plaintext.
  std::function<Bytes(TimePoint now)> encode_plaintext;
  /// Of the reply's plaintext. The request is padded, because no reply is larger than its request.
  std::size_t reply_size_max = directory::short_reply_size_max;
  TimePoint deadline;
  TransmissionSchedule schedule = urgent_schedule;
  /// Each tunnelled step uses all of these. By default it uses one known supernode.
  std::vector<Address> tunnels;
  /// How long the replicas have left earlier attempts unanswered.
  Duration unanswered_duration{};
  /// Varies the replicas that the tunnelled steps and the last step ask. Successive values cover
  /// all replicas. By default, the request's id.
  std::optional<std::uint32_t> replica_rotation;
  /// By default, the replica that last answered.
  std::optional<std::uint8_t> first_replica_index;
  /// The replica has just answered, so its measured round trip includes its queue delay.
  bool is_rtt_current = false;
  /// How long a replica is expected to hold the request. It is added to each step's timeout.
  Duration hold_duration{};
  bool requires_direct_udp = false;
  /// A write that gets no definite answer fails with outcome_unknown.
  bool is_write = false;
  /// No call, command or role report waits for it, so it has the smaller RetransmissionBudget.
  bool is_background = false;
  /// Set to trace each datagram.
  std::optional<overlay::AttemptKind> attempt_kind;
  directory::AdmissionToken token;
};

struct DirectoryAnswer {
  std::optional<directory::Failure> failure;
  /// Without a failure. Valid during the callback.
  ByteView body;
  /// The slot for a retry.
  directory::AdmissionToken token;
  /// The replica that answered a probe.
  std::uint8_t replica_index = 0;
  /// Of the transmission that got a reply.
  Duration round_trip{};
  /// No copy of the write has left the machine, and none will.
  bool is_unsent = false;

  /// Requires `failure`.
  tl::unexpected<Error> get_error() const;
};

/// Carries encrypted requests to some replica: retransmission, failover, TCP, tunnels, cookies and
/// retry slots that fall before the deadline. Its answers set the preferred protocol.
class DirectoryClient final : private link::Handler {
 public:
  using SupernodeSampler = std::function<std::vector<Address>(std::size_t count)>;
  using Callback = std::function<void(TimePoint now, const DirectoryAnswer& answer)>;
  enum class ProbeAnswer : std::uint8_t { handshake, lacks_directory, reaches_directory };
  using ProbeCallback = std::function<void(TimePoint now, ProbeAnswer answer)>;
  /// Never 0.
  using RequestId = std::uint64_t;

  DirectoryClient(overlay::Context& context, SupernodeSampler sample_supernodes);

  /// `callback` is called once, by the request's deadline, and not from within this call.
  RequestId send_request(TimePoint now, DirectoryRequest request, Callback callback);
  /// Returns what the next send_request returns.
  RequestId get_next_request_id() const { return request_count_ + 1; }
  /// Discards the callback.
  void cancel_request(RequestId id) { exchanges_.erase(id); }

  /// Starts the transmissions of an unanswered request again, on urgent_schedule.
  void restart_request(TimePoint now, RequestId id, std::optional<std::uint8_t> replica_index = {});

  /// From then on, tunnels prefer the links of `attachments`, which outlives the client's requests.
  void use_attachments(const overlay::AttachmentService& attachments) {
    attachments_ = &attachments;
  }
  bool has_attachment_service() const { return attachments_ != nullptr; }
  overlay::NoticeRoute::State get_route_state() const { return outage_limiter_.get_route_state(); }
  void set_route(TimePoint now, const overlay::NoticeRoute& route);
  /// Returns whether the primary supernode finds the directory silent, and so did this device's
  /// latest request, which is recent. A background request may then be omitted.
  bool is_outage_confirmed(TimePoint now) const;
  /// For a new path: the transmissions on the old one have loaded nobody.
  void refill_budget();

  std::vector<Address> sample_supernodes(std::size_t count) { return sample_supernodes_(count); }
  /// Calls `callback` for the handshake and for the response, and never if neither arrives.
  void probe_supernode(TimePoint now, const Address& supernode, const ProbeCallback& callback);
  /// Sends one datagram, for which the replica keeps no state.
  void probe_replica(TimePoint now, std::uint8_t replica_index, Duration timeout, Callback callback,
                     bool uses_both_protocols = false);
  /// Probes every replica, and passes on the first answer.
  void find_nearest_replica(TimePoint now, Callback callback);

  /// Sets the replica that requests start with, until another answers one.
  void prefer_replica(const ReplicaChoice& choice);
  std::uint8_t get_preferred_replica_index() const { return preferred_replica_index_; }
  bool is_tunnelled() const { return preferred_tunnel_.has_value(); }
  /// Returns when a replica last refused a request because of load.
  TimePoint get_refusal_time() const { return refusal_time_; }
  TimePoint get_proposal_notice_time() const { return proposal_notice_time_; }
  std::size_t get_replica_count() const { return replica_rtts_.size(); }

  /// Adopts the replicas of a new network configuration. Returns whether they have changed.
  bool update_replicas(TimePoint now);
  /// Calls restart_request for every request but the probes.
  void restart_requests(TimePoint now);
  /// Repeats each request whose rejected key has a replacement now.
  void refresh_keys(TimePoint now);

  void handle_answer(TimePoint now, ByteView datagram);
  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return next_timeout_; }

 private:
  struct Path {
    std::uint8_t replica_index = 0;
    Protocol protocol = Protocol::udp;
    std::optional<Address> tunnel;
  };

  struct Transmission {
    std::uint64_t nonce = 0;
    TimePoint time;
    Path path;
    bool accepts_cookie = true;
  };

  struct Exchange {
    DirectoryRequest request;
    Callback callback;
    /// Those that no replica is known to have answered.
    std::vector<Transmission> transmissions;
    /// Set by a proposal notice. The next transmission takes it, instead of a step of the schedule.
    std::optional<Path> proposal_path;
    std::size_t step_index = 0;
    std::uint8_t first_replica_index = 0;
    /// Of the latest step.
    std::uint8_t replica_index = 0;
    std::uint8_t refusal_count = 0;
    bool is_redirected = false;
    bool is_key_rejected = false;
    bool is_history_offered = false;
    /// Whether the OutageLimiter has omitted a transmission.
    bool is_limited = false;
    /// Its remaining steps run although the RetransmissionBudget is empty.
    bool is_exempt = false;
    std::uint32_t replica_rotation = 0;
    std::uint8_t tunnel_step_count = 0;
    /// Observer::count_routed_sends before the first transmission of a write.
    std::optional<std::uint64_t> routed_send_count;
    TimePoint unanswered_since;
    TimePoint next_step_time;
    /// Reported if the deadline passes.
    directory::Failure failure{ErrorCode::unavailable};
  };

  void handle_message(TimePoint now, const link::Message& message) override;
  void handle_handshake(TimePoint now) override;

  DirectoryRequest create_probe_request(TimePoint deadline, TransmissionSchedule schedule) const;
  TransmissionSchedule get_schedule(const Exchange& exchange) const;
  std::uint8_t select_replica(const Exchange& exchange, std::size_t step_index) const;
  /// An index may be from a longer, earlier list of replicas.
  std::uint8_t wrap_index(std::size_t index) const { return index % replica_rtts_.size(); }
  /// Returns the round trip in units of equal_rtt_margin.
  std::int64_t get_distance(std::uint8_t replica_index) const;
  Duration get_step_timeout(const Exchange& exchange) const;
  void run_step(TimePoint now, Exchange& exchange);
  bool try_pass_outage_limiter(TimePoint now, const Path& path);
  std::vector<Path> list_paths(TimePoint now, Exchange& exchange, const TransmissionStep& step);
  std::vector<Address> select_tunnels(TimePoint now, const Exchange& exchange);
  void transmit_request(TimePoint now, Exchange& exchange, const Path& path, std::uint64_t cookie);
  void send_datagram(TimePoint now, const Path& path, const wire::Writer& datagram,
                     TimePoint deadline);
  Duration get_retransmit_timeout(const Path& path) const;
  Duration get_retransmit_timeout_max() const;
  bool is_provably_unsent(const Exchange& exchange) const;
  void finish_exchange(TimePoint now, RequestId id, DirectoryAnswer answer);
  void update_timeout();

  void handle_reply(TimePoint now, RequestId id, const Transmission& transmission,
                    const directory::AnswerEnvelope& reply);
  void handle_cookie(TimePoint now, RequestId id, const Transmission& transmission,
                     std::uint64_t cookie);
  void handle_proposal_notice(TimePoint now, Exchange& exchange, const Path& path);
  void refresh_key(TimePoint now, RequestId id, Exchange& exchange);
  void handle_redirect(TimePoint now, Exchange& exchange, Path path, std::uint8_t replica_index);
  void offer_history(TimePoint now, const Exchange& exchange, const Path& path);
  void handle_history_demand(TimePoint now, Exchange& exchange, const Path& path,
                             std::uint32_t network_serial);
  static void handle_version_notice(Exchange& exchange, const Path& path,
                                    std::uint8_t replica_wire_version);
  void handle_refusal(TimePoint now, RequestId id, const Transmission& transmission,
                      const directory::AnswerEnvelope& refusal);

  /// Makes the path of an answered transmission the first choice.
  void prefer_path(TimePoint now, const Transmission& transmission);
  void probe_abandoned_replica(TimePoint now, std::uint8_t replica_index);
  void learn_protocol(TimePoint now, Protocol answered_protocol);

  overlay::Context& context_;
  SupernodeSampler sample_supernodes_;
  const overlay::AttachmentService* attachments_ = nullptr;
  link::Port port_;
  /// Of the latest probe_supernode, until a handshake is answered.
  std::unique_ptr<ProbeCallback> handshake_callback_;
  std::map<RequestId, Exchange> exchanges_;
  RequestId request_count_ = 0;
  TimePoint next_timeout_ = no_deadline;
  TimePoint refusal_time_ = TimePoint::min();
  TimePoint proposal_notice_time_ = TimePoint::min();
  /// Of the latest request that got no answer, until a replica serves or refuses another.
  TimePoint timeout_time_ = TimePoint::min();
  RetransmissionBudget budget_;
  OutageLimiter outage_limiter_;
  RateLimiter tunnel_limiter_;

  absl::InlinedVector<RttEstimator, 3> replica_rtts_;
  /// Of the addresses that `replica_rtts_` describes.
  std::uint64_t replica_list_hash_;
  std::uint64_t udp_cookie_ = 0;
  /// Set while the last reply came through this supernode.
  std::optional<Address> preferred_tunnel_;
  std::uint8_t preferred_replica_index_;
  /// Of the steps with TransmissionStep::rotates_fallback.
  std::uint32_t fallback_count_ = 0;
  /// Until the next reply. An isolated replica answers only probes, so it gets one more request.
  bool is_preference_from_probe_ = false;
};

}  // namespace cedarline::peer
