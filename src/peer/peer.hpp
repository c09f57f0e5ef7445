#pragma once

#include <memory>

#include "base/node.hpp"
#include "base/prefetch.hpp"
#include "overlay/config.hpp"
#include "overlay/environment.hpp"

namespace cedarline::peer {

/// One client, which may become a supernode. It routes each input to the component that owns it.
/// Destroying it sends and stores nothing, like a crash.
class Peer final : public Node {
 public:
  /// Loads the stored state. Throws InputError if the session record has an unknown format.
  Peer(const overlay::PeerConfig& config, const overlay::Environment& environment);
  ~Peer() override;

  /// The first input. Resumes the stored session, if there is one.
  void start(TimePoint now);

  /// The reply may be delivered before this returns. `queue_delay` counts toward its deadline.
  void handle_command(TimePoint now, CommandId id, Command command, Duration queue_delay = {});

  /// Later sign_in commands count as given at `time`. It is for a program that repeats its own.
  void backdate_sign_ins(TimePoint time);

  /// Sends one encoded frame of a connected call; the application calls it every
  /// audio_frame_interval. A call without frames is muted, and stays up on heartbeats. Returns
  /// false if the frame is dropped, as it is while the call is muted or held.
  bool send_audio(TimePoint now, CallId call_id, ByteView frame);

  /// Ends calls, hands over the supernode role and detaches. The session stays resumable.
  void request_shutdown(TimePoint now);
  bool is_ready_to_exit() const;

  Status get_status() const;
  /// Returns whether there is a session, and a deleted account had its user's name.
  bool is_user_name_reused() const;
  overlay::ServiceMetrics read_service_metrics(TimePoint now);

  const overlay::NetworkConfig& get_network() const;
  /// For a replica that has a host name. Call handle_route_change afterwards.
  void set_replica_ip(std::size_t replica_index, std::uint32_t ip);
  /// Repeats unanswered directory requests, and renews attachments and call paths, without waiting
  /// for their timers. A retry time that the directory has assigned still holds.
  void handle_route_change(TimePoint now);

  /// For a runner of many peers: starts to load the state that the input of `datagram` will read,
  /// or a timeout if it is empty. Each `depth` follows the pointers that the last has loaded.
  void prefetch_state(int depth, ByteView datagram, PrefetchBatch& batch) const;

  /// States how long the next UDP datagram has waited in the socket. A supernode sheds load by it.
  void set_queue_delay(TimePoint now, Duration delay);

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace cedarline::peer
