#pragma once

#include <deque>
#include <utility>

#include "directory/core/admin_service.hpp"
#include "directory/core/directory_core.hpp"
#include "directory/core/exchange_cache.hpp"
#include "directory/core/session_service.hpp"
#include "directory/core/sign_in_service.hpp"

namespace cedarline::directory {

/// Authenticates and admits requests, proposes their commands and answers them. It does all of a
/// replica's cryptography, and holds no lock during the public-key work. A replica may have
/// several, each with its own thread and transport.
class FrontEnd final : public Node {
 public:
  /// `index` is below DirectoryConfig::front_end_count. `policy` may change between inputs.
  FrontEnd(DirectoryCore& core, std::uint32_t index, const Policy& policy, Transport& transport,
           Random& random);

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override;

  /// The state may be at the revision of the requests' entry or any later one.
  void answer_requests(TimePoint now, PendingRequests requests);

  /// Describes the socket queue of the next datagram.
  void set_queue_sample(const QueueSample& sample) { socket_queue_ = sample; }
  /// Returns whether the last datagram came over TCP and was dropped. Reading more of its
  /// connection would take the CPU time of grants.
  bool take_connection_rejection() { return std::exchange(is_connection_rejected_, false); }
  const DirectoryStatistics& get_statistics() const { return statistics_; }

 private:
  struct Input {
    ByteView datagram;
    RequestEnvelope envelope;
    Requester requester;
    /// It has passed through the arrival queue.
    bool is_admitted = false;
  };

  struct QueuedDatagram {
    Endpoint source;
    Bytes datagram;
  };

  ServiceContext create_service_context(std::uint32_t index, Random& random);
  void dispatch_datagram(TimePoint now, const Endpoint& source, ByteView datagram,
                         bool is_admitted);
  /// Answers a request for the signed configuration, or one of another wire version.
  void handle_unparsed_datagram(const Endpoint& source, ByteView datagram);
  void handle_password_request(TimePoint now, Input& input);
  void handle_resume_request(TimePoint now, Input& input);
  void handle_admin_request(TimePoint now, Input& input);
  void handle_probe_request(TimePoint now, const Input& input);
  void handle_session_request(TimePoint now, Input& input);

  /// Sets the requester's key. The plaintext is valid until the next call. A request under a
  /// history that the replica has not verified gets none.
  std::optional<ByteView> authenticate_request(Input& input);
  std::optional<crypto::Key> find_request_key(const KeyGeneration& generation,
                                              const RequestEnvelope& request) const;
  /// Answers or queues the request unless it is admitted.
  bool try_admit(TimePoint now, const Input& input, std::uint64_t client_id);
  bool needs_cookie(TimePoint now, const Input& input, const proto::SessionRequest& request);
  bool has_valid_cookie(TimePoint now, const Input& input) const;
  void send_cookie(TimePoint now, const Requester& requester);
  void serve_arrival_queue(TimePoint now);

  DirectoryCore& core_;
  const Policy& policy_;
  Transport& transport_;
  DirectoryStatistics statistics_;
  SeededRandom sampling_random_;
  ExchangeCache exchange_cache_;
  ReplySender sender_;
  SignInService sign_in_service_;
  SessionService session_service_;
  AdminService admin_service_;
  /// Only without Policy::booked_retries.
  std::deque<QueuedDatagram> arrival_queue_;
  QueueSample socket_queue_{.delay = 0s};
  bool is_connection_rejected_ = false;
  PlaintextBuffer plaintext_buffer_{};
};

}  // namespace cedarline::directory
