#pragma once

#include <deque>

#include "crypto/secure_random.hpp"
#include "generators.hpp"
#include "harness/workload/memory_state_store.hpp"
#include "peer/peer.hpp"
#include "runtime/node_driver.hpp"

namespace cedarline::bench {

/// A real peer on its own socket. It answers after Options::ring_duration, and throws on an event
/// or a frame that does not belong to its current call.
class User final : overlay::Observer, overlay::PasswordHasher, Transport {
 public:
  enum class CallProgress : std::uint8_t { connected, ended, failed };

  /// Starts to sign in with the password of an account from `cedarline load-import`.
  User(runtime::EventLoop& loop, const overlay::PeerConfig& config, const Options& options,
       std::uint32_t index);

  /// Replaces the peer as a crash and a restart do: the session is resumed, and no link is open.
  void restart_peer();
  void place_call(User& callee);
  void hang_up();
  void send_audio(ByteView frame);
  Status get_status() const { return peer_->get_status(); }
  /// Returns the count of datagrams sent to servers, and resets it.
  std::uint64_t take_server_datagram_count() { return std::exchange(server_datagram_count_, 0); }

  /// `ended` means that one end hung up.
  std::function<void(CallProgress)> on_call_progress;
  /// It runs inside the peer, so it must not call into it.
  std::function<void(ByteView frame)> on_audio;

 private:
  void submit_command(Command command);
  void report_progress(CallProgress progress);
  void answer_call();
  void check_call(CallId call_id) const;

  void send(const Endpoint& destination, ByteView datagram) override;
  void handle_reply(CommandId id, const Reply& reply) override;
  void handle_event(const Event& event) override;
  void handle_audio(CallId call_id, std::uint32_t sequence, ByteView frame) override;
  void handle_trace(const overlay::Trace&) override {}
  void hash_password(std::string password, const crypto::Salt& salt,
                     const crypto::PasswordCost& cost, Callback callback) override;

  runtime::EventLoop& loop_;
  const overlay::PeerConfig& config_;
  const Options& options_;
  std::string name_;
  runtime::SocketTransport transport_;
  crypto::SecureRandom random_;
  harness::MemoryStateStore state_store_;
  std::optional<peer::Peer> peer_;
  std::optional<runtime::NodeDriver> driver_;
  runtime::Timer answer_timer_;
  std::uint64_t command_count_ = 0;
  std::uint64_t server_datagram_count_ = 0;
  CallId call_id_{};
  std::string other_user_;
};

/// The users of one generator, all signed in, attached and idle once the constructor returns.
struct UserGroup {
  UserGroup(const Options& options, bool allows_direct_media);

  std::uint64_t take_server_datagram_count();

  runtime::EventLoop loop;
  overlay::PeerConfig config;
  std::deque<User> users;
};

}  // namespace cedarline::bench
