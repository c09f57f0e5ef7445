#pragma once

#include <atomic>
#include <condition_variable>
#include <semaphore>
#include <thread>

#include "client/session_marker.hpp"
#include "sip/media_stream.hpp"
#include "sip/sip_stack.hpp"

namespace cedarline::sip {

/// Keeps one account signed in while it is active. Its thread creates and destroys the Client,
/// which both block. Only send_audio_frame may be called from outside the SIP thread.
class Session {
 public:
  enum class State : std::uint8_t {
    starting,
    callable,
    refused,  ///< The password is wrong, for example. The sign-in is repeated every minute.
    /// Another login or the operator has ended the session. A file records this, and the account
    /// stays signed out until that is deleted: two devices would otherwise displace each other.
    superseded,
  };
  /// Each sign-in hashes a password, with the memory that the network demands.
  using SignInSlots = std::counting_semaphore<>;

  /// Both are called on the SIP thread.
  struct Callbacks {
    std::function<void()> handle_state_change;
    std::function<void(const Event&)> handle_event;
  };

  Session(const GatewayConfig& config, const client::Account& account, SipStack& stack,
          SignInSlots& sign_in_slots, Callbacks callbacks);
  ~Session();

  /// An inactive session is offline, and resumes without a new login.
  void set_active(bool is_active);
  State get_state();
  void clear_takeover();

  /// `handle_reply` is called once, on the SIP thread, and never from within this function.
  void submit_command(Command command, std::function<void(const Reply&)> handle_reply = {});
  void set_media_stream(std::weak_ptr<MediaStream> stream);
  void send_audio_frame(CallId call_id, ByteView frame);

 private:
  void run_thread();
  ClientOptions create_client_options();
  void maintain_session(Client& client);
  /// Returns the delay until the next check of the session.
  Duration try_sign_in(Client& client);
  void handle_event(const Event& event);
  void record_takeover();
  bool is_takeover_cleared(bool should_clear);
  void set_state(State state);
  /// Returns false, early, once the session is inactive or superseded.
  bool sleep_while_active(Duration duration);
  std::shared_ptr<MediaStream> get_media_stream();

  const GatewayConfig& config_;
  const client::Account& account_;
  SipStack& stack_;
  SignInSlots& sign_in_slots_;
  const Callbacks callbacks_;
  const std::filesystem::path takeover_file_;
  const std::filesystem::path state_directory_;
  const client::SessionMarker marker_{state_directory_, account_.user};
  /// Until it is granted or superseded, also while the session is inactive. Only `thread_` uses it.
  std::optional<client::AutomaticSignIn> sign_in_;

  std::mutex mutex_;
  std::condition_variable changed_;
  Client* client_ = nullptr;
  std::weak_ptr<MediaStream> media_stream_;
  State state_ = State::starting;
  bool is_active_ = false;
  bool should_exit_ = false;
  bool should_clear_takeover_ = false;
  /// The file could not be written, so its absence means nothing.
  std::atomic<bool> has_unrecorded_takeover_ = false;
  std::thread thread_;
};

/// Writes one line of the gateway's log.
void log_message(std::string_view subject, std::string_view message);

}  // namespace cedarline::sip
