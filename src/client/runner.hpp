#pragma once

#include <atomic>
#include <future>
#include <map>

#include "audio/voice_engine.hpp"
#include "cedarline/client.hpp"
#include "client/call_recorder.hpp"
#include "client/metrics_page.hpp"
#include "client/network_watcher.hpp"
#include "crypto/secure_random.hpp"
#include "monitoring/http_server.hpp"
#include "peer/peer.hpp"
#include "runtime/async_state_store.hpp"
#include "runtime/loop_thread.hpp"
#include "runtime/node_driver.hpp"
#include "runtime/threaded_password_hasher.hpp"

namespace cedarline {

/// Runs a peer::Peer on a network thread, and the application's handlers on another, so that a
/// slow handler delays neither the protocol nor the calls that this peer relays.
class [[gnu::visibility("hidden")]] Client::Runner final : private overlay::Observer {
 public:
  using ReplyCallback = std::function<void(const Reply&)>;

  explicit Runner(ClientOptions options);

  void start_threads();
  void shut_down();

  /// `callback` runs on the network thread.
  void post_command(Command command, ReplyCallback callback);
  void backdate_sign_ins(TimePoint time) {
    network_loop_.post([this, time] { peer_.backdate_sign_ins(time); });
  }
  void post_audio_frame(CallId call_id, Bytes frame);
  void post_handler(std::function<void()> handler);
  /// Throws std::logic_error unless the options ask for PCM frames.
  audio::PcmVoice& get_pcm_voice();

 private:
  enum class Phase : std::uint8_t { running, answering_commands, leaving_network, stopped };

  void handle_reply(CommandId id, const Reply& reply) override;
  void handle_event(const Event& event) override;
  void handle_audio(CallId call_id, std::uint32_t sequence, ByteView frame) override;
  void handle_trace(const overlay::Trace& trace) override;
  void handle_call_step(CallId call_id, std::string_view step) override {
    recorder_.handle_step(runtime::read_boot_clock(), call_id, step);
  }
  void handle_final_call_quality(CallId call_id, const CallQuality& quality) override {
    recorder_.handle_final_quality(call_id, quality);
  }
  Duration read_wall_clock_offset() override { return runtime::read_wall_clock_offset(); }
  void handle_network_config() override { network_watcher_.handle_network_config(); }
  void handle_silent_directory() override { network_watcher_.handle_silent_directory(); }
  std::optional<std::uint64_t> count_routed_sends() override {
    return transport_->count_routed_sends();
  }

  Status get_status() const;
  void start_metrics_server();
  /// Runs on the server's thread.
  monitoring::Page build_metrics_page();
  /// Lets `recorder_` see the reply, if it concerns the call reports.
  ReplyCallback record_reply(const Command& command, TimePoint submission_time,
                             ReplyCallback callback);
  client::CallRecorder::Origin get_call_origin() const;
  /// Adds the cause to the message of a timeout, if it is on this machine.
  void explain_timeout(Error& error) const;
  void start_audio(CallId call_id);
  void track_call(const Event& event);
  void report_warning(const std::string& message);
  void advance_shutdown(TimePoint now);

  const ClientOptions options_;
  const overlay::PeerConfig config_;
  runtime::EventLoop handler_loop_;
  /// It precedes `peer_`, whose construction can queue a warning.
  std::atomic<std::size_t> queued_handler_count_ = 0;
  runtime::EventLoop network_loop_;
  runtime::AsyncStateStore state_store_;
  std::unique_ptr<runtime::SocketTransport> transport_;
  crypto::SecureRandom random_;
  runtime::ThreadedPasswordHasher password_hasher_;
  peer::Peer peer_;
  runtime::NodeDriver driver_;
  client::NetworkWatcher network_watcher_;

  std::map<CommandId, ReplyCallback> open_commands_;
  std::uint64_t command_count_ = 0;
  client::CallRecorder recorder_;
  /// When the latest sign_in was submitted.
  TimePoint sign_in_time_;
  std::optional<CallId> connected_call_;
  overlay::MediaPathChanged media_path_;
  std::uint64_t sent_audio_frame_count_ = 0;
  std::uint64_t received_audio_frame_count_ = 0;
  client::ActivityCounts activity_counts_{};
  bool is_dropping_events_ = false;

  std::atomic<bool> is_refusing_commands_ = false;
  std::atomic<TimePoint> event_deadline_ = no_deadline;
  Phase phase_ = Phase::running;
  TimePoint leave_deadline_;
  runtime::Timer shutdown_timer_;
  std::promise<void> stop_promise_;

  std::unique_ptr<audio::Voice> voice_;
  std::optional<runtime::LoopThread> network_thread_;
  std::optional<runtime::LoopThread> handler_thread_;
  std::optional<monitoring::HttpServer> metrics_server_;
};

}  // namespace cedarline
