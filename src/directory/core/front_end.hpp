#pragma once

#include <deque>

#include "directory/core/directory.hpp"
#include "directory/core/session_service.hpp"
#include "directory/core/sign_in_service.hpp"

namespace cedarline::directory {

/// Authenticates and admits requests, proposes their commands and answers them. It does all of a
/// replica's cryptography and only reads the replicated state, so several can share one state,
/// each with its own thread and socket, provided that none runs while an entry is applied.
class FrontEnd final : public Node {
 public:
  FrontEnd(TimePoint now, const DirectoryConfig& config, const DirectoryEnvironment& environment,
           const ReplicatedState& state);

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override;

  /// The state may be at the entry's revision or any later one.
  void handle_entry_applied(TimePoint now, const EntryHeader& header);

  void set_queue_delay(Duration queue_delay) { socket_queue_delay_ = queue_delay; }
  void set_sign_in_capacity(double rate) { admission_.set_tier_capacity(rate); }
  const DirectoryStatistics& get_statistics() const { return statistics_; }
  ReplicaStatus get_status(TimePoint now) const;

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

  ServiceContext create_service_context();
  void dispatch_datagram(TimePoint now, const Endpoint& source, ByteView datagram,
                         bool is_admitted);
  void handle_password_request(TimePoint now, Input& input);
  void handle_resume_request(TimePoint now, Input& input);
  void handle_session_request(TimePoint now, Input& input);

  /// Sets the requester's key. The plaintext is valid until the next call.
  std::optional<ByteView> authenticate_request(Input& input);
  /// Answers or queues the request unless it is admitted.
  bool try_admit(TimePoint now, const Input& input, std::uint64_t client_id);
  bool has_valid_cookie(TimePoint now, const Input& input) const;
  void send_cookie(TimePoint now, const Requester& requester);
  void serve_arrival_queue(TimePoint now);

  DirectoryConfig config_;
  DirectoryEnvironment environment_;
  const ReplicatedState& state_;
  DirectoryStatistics statistics_;
  SeededRandom sampling_random_;
  Authority authority_;
  Admission admission_;
  Proposer proposer_;
  ReplySender sender_;
  SignInService sign_in_service_;
  SessionService session_service_;
  /// Only without Policy::booked_retries.
  std::deque<QueuedDatagram> arrival_queue_;
  Duration socket_queue_delay_{};
  PlaintextBuffer plaintext_buffer_{};
};

}  // namespace cedarline::directory
