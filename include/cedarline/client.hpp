// libcedarline: one device's connection to a Cedarline network.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <utility>

#include "cedarline/types.hpp"

namespace cedarline {

namespace client {
class AutomaticSignIn;
}  // namespace client

/// The built-in voice: Opus with a jitter buffer, loss concealment and echo cancellation. With no
/// source it sends silence.
struct AudioOptions {
  /// An ALSA device for capture and playback, such as "default". It is open only during calls.
  std::string sound_device;
  /// A WAV file that each call speaks once, instead of the device's microphone.
  std::filesystem::path input_file;
  /// A WAV file that is replaced by the audio that this client receives, call after call.
  std::filesystem::path output_file;
  /// 8000, 12000, 16000, 24000 or 48000, in place of the fields above: the application owns the
  /// devices, and calls send_pcm_frame and receive_pcm_frame.
  int pcm_sample_rate = 0;
  /// Removes the played audio from that of the microphone. A headset does not need it.
  bool cancels_echo = true;
  /// The output latency plus the input latency, to within 40 ms; at most 500 ms.
  std::chrono::milliseconds echo_delay{120};
};

struct ClientOptions {
  /// The network's network.toml.
  std::filesystem::path network_file;
  /// Holds the session, which resumes at the next start. It is created if it is missing, and
  /// serves one client at a time.
  std::filesystem::path state_directory;
  /// "host:port". The default is every interface, on a free port that is kept across restarts.
  std::string listen_address;
  /// Lets the machine's owner refuse the supernode role or cap its bandwidth.
  SupernodeConfig supernode;
  /// Off: every call is relayed, and this end does not offer its address to the other. It is
  /// then no supernode, and SupernodeMode::always is refused.
  bool allows_direct_media = true;
  /// Off: the directory gets no report of this client's call outcomes, state or version.
  bool sends_telemetry = true;
  AudioOptions audio;

  // The handlers are optional. They and the reply handlers run one at a time, in order, on one
  // thread of the client. They may call the client, but must not destroy it or throw.

  /// A resumed session may report `signed_in` before the constructor has returned.
  std::function<void(const Event&)> on_event;
  /// A fault that the client survives, such as a missing sound device.
  std::function<void(const std::string& message)> on_warning;
  /// Setting it replaces the built-in voice: the application receives the other end's frames here,
  /// and calls send_audio_frame. `sequence` counts them from 0; they may be lost or reordered.
  std::function<void(CallId, std::uint32_t sequence, std::span<const std::uint8_t> frame)>
      on_audio_frame;

  /// "host:port", at which clients reach this supernode. Needed only if the replicas see its
  /// requests come from another address.
  std::string advertised_address;
  /// With on_audio_frame: from now on, frames of this call should have at most `frame_size_max`
  /// bytes. Each call starts at 400. It falls to 20 (8 kbit/s) while a link or relay is short of
  /// bandwidth. Larger frames stay valid, but those that do not fit are then dropped.
  std::function<void(CallId, std::size_t frame_size_max)> on_audio_rate;
  /// Up to four numbers, such as "2.10.1". The operator can refuse the sign-ins of older versions,
  /// and sees call outcomes by version. Without one, the application counts as version 0.
  std::string application_version;
  /// "http://[user:password@]host[:port]". All traffic then goes through this proxy's CONNECT
  /// method, and none over UDP. The client is no supernode, and SupernodeMode::always is refused.
  std::string proxy_url;
  /// "host:port", at which /metrics is served for Prometheus, without authentication.
  std::string metrics_address;
};

/// Every function is thread-safe. Those that return a Reply block, for at most 5 s, and report
/// failure in Reply::error.
class Client {
 public:
  /// Starts the client's threads, and resumes the stored session if there is one. Throws
  /// std::runtime_error, with the cause, if an option, a file or the address is unusable.
  explicit Client(ClientOptions options);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  /// Answers the open commands, ends the call and hands over the supernode role, in bounded time.
  /// The session stays resumable.
  ~Client();

  // Each of the next functions is short for execute_command, and sets only the fields that it
  // needs.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wmissing-field-initializers"

  /// Does not sign in.
  Reply create_account(std::string user, std::string password) {
    return execute_command({.kind = CommandKind::create_account,
                            .user = std::move(user),
                            .password = std::move(password)});
  }
  /// For a network whose sign-up needs a JSON Web Token.
  Reply create_account(std::string user, std::string password, std::string token) {
    return execute_command({.kind = CommandKind::create_account,
                            .user = std::move(user),
                            .password = std::move(password),
                            .token = std::move(token)});
  }
  /// Replaces the user's other session. After a refusal that is not final, such as `overloaded`,
  /// the client keeps retrying and reports the outcome in events.
  Reply sign_in(std::string user, std::string password) {
    return execute_command(
        {.kind = CommandKind::sign_in, .user = std::move(user), .password = std::move(password)});
  }
  /// `presence` replaces the stored choice before any contact sees the session.
  Reply sign_in(std::string user, std::string password, Presence presence) {
    return execute_command({.kind = CommandKind::sign_in,
                            .user = std::move(user),
                            .password = std::move(password),
                            .initial_presence = presence});
  }
  /// A token is valid once. A JSON Web Token also creates the account, if it does not exist.
  Reply sign_in_with_token(std::string user, std::string token) {
    return execute_command(
        {.kind = CommandKind::sign_in, .user = std::move(user), .token = std::move(token)});
  }
  Reply sign_out() { return execute_command({.kind = CommandKind::sign_out}); }
  Reply get_status() { return execute_command({.kind = CommandKind::get_status}); }
  Reply change_password(std::string old_password, std::string new_password) {
    return execute_command({.kind = CommandKind::change_password,
                            .password = std::move(old_password),
                            .new_password = std::move(new_password)});
  }
  /// Needs no session, and ends the user's.
  Reply reset_password(std::string user, std::string token, std::string new_password) {
    return execute_command({.kind = CommandKind::reset_password,
                            .user = std::move(user),
                            .new_password = std::move(new_password),
                            .token = std::move(token)});
  }
  /// Erases the signed-in user's account, and ends the session.
  Reply delete_account(std::string password) {
    return execute_command({.kind = CommandKind::delete_account, .password = std::move(password)});
  }
  Reply update_profile(std::string display_name) {
    return execute_command(
        {.kind = CommandKind::update_profile, .display_name = std::move(display_name)});
  }
  Reply get_profile() { return execute_command({.kind = CommandKind::get_profile}); }

  /// Presence shows only between users who have added each other.
  Reply add_contact(std::string user) {
    return execute_command({.kind = CommandKind::add_contact, .user = std::move(user)});
  }
  Reply remove_contact(std::string user) {
    return execute_command({.kind = CommandKind::remove_contact, .user = std::move(user)});
  }
  Reply block_user(std::string user) {
    return execute_command({.kind = CommandKind::block_user, .user = std::move(user)});
  }
  Reply unblock_user(std::string user) {
    return execute_command({.kind = CommandKind::unblock_user, .user = std::move(user)});
  }
  Reply list_contacts() { return execute_command({.kind = CommandKind::list_contacts}); }
  Reply list_contact_requests() {
    return execute_command({.kind = CommandKind::list_contact_requests});
  }
  /// add_contact accepts one.
  Reply reject_contact_request(std::string user) {
    return execute_command({.kind = CommandKind::reject_contact_request, .user = std::move(user)});
  }
  Reply list_missed_calls() { return execute_command({.kind = CommandKind::list_missed_calls}); }
  Reply clear_missed_calls() { return execute_command({.kind = CommandKind::clear_missed_calls}); }
  Reply set_call_policy(CallPolicy policy) {
    return execute_command({.kind = CommandKind::set_call_policy, .call_policy = policy});
  }
  Reply set_presence(Presence presence) {
    return execute_command({.kind = CommandKind::set_presence, .presence = presence});
  }

  /// Succeeds once the callee rings.
  Reply place_call(std::string user) {
    return execute_command({.kind = CommandKind::call, .user = std::move(user)});
  }
  /// Meanwhile hang_up(call_id), from another thread, cancels the dial.
  Reply place_call(std::string user, CallId call_id) {
    return execute_command(
        {.kind = CommandKind::call, .user = std::move(user), .call_id = call_id});
  }
  Reply answer_call(CallId call_id) {
    return execute_command({.kind = CommandKind::answer, .call_id = call_id});
  }
  Reply reject_call(CallId call_id) {
    return execute_command({.kind = CommandKind::reject, .call_id = call_id});
  }
  Reply hang_up(CallId call_id) {
    return execute_command({.kind = CommandKind::hang_up, .call_id = call_id});
  }

  /// No audio leaves this end, from any source. It can be set before the call connects.
  Reply set_mute(CallId call_id, bool is_muted) {
    return execute_command(
        {.kind = CommandKind::set_mute, .call_id = call_id, .is_muted = is_muted});
  }
  /// Stops the audio of both ends of a connected call. The other end gets `call_held`.
  Reply set_hold(CallId call_id, bool is_held) {
    return execute_command({.kind = CommandKind::set_hold, .call_id = call_id, .is_held = is_held});
  }
  /// For any of the last 20 calls.
  Reply get_call_report(CallId call_id) {
    return execute_command({.kind = CommandKind::get_call_report, .call_id = call_id});
  }
#pragma GCC diagnostic pop

  Reply execute_command(Command command);
  /// Returns at once, and calls `on_reply` exactly once. The exception is a handler that keeps
  /// submitting commands during the destructor: after a few refusals, it is not called again.
  void submit_command(Command command, std::function<void(const Reply&)> on_reply);

  /// Sends 20 ms of a connected call; the built-in voice expects mono Opus. A frame for any other
  /// call is dropped. Throws std::length_error unless `frame` has 1 to 400 bytes.
  void send_audio_frame(CallId call_id, std::span<const std::uint8_t> frame);

  /// With AudioOptions::pcm_sample_rate, call each every 20 ms, at the pace of its device, with 20
  /// ms of mono samples. Each returns whether the call carries audio; otherwise the second gives
  /// silence. They throw std::logic_error without that option, or for another number of samples.
  bool send_pcm_frame(CallId call_id, std::span<const std::int16_t> captured_samples);
  bool receive_pcm_frame(CallId call_id, std::span<std::int16_t> samples_to_play);

 private:
  friend class client::AutomaticSignIn;
  class Runner;
  std::unique_ptr<Runner> runner_;
};

}  // namespace cedarline
