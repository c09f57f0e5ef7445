#pragma once

#include "sip/dialog.hpp"
#include "sip/session.hpp"

namespace cedarline::sip {

/// Joins one SIP dialog to one Cedarline call, and maps the signals of each to the other.
class Bridge final : public std::enable_shared_from_this<Bridge>, private Dialog::Observer {
 public:
  /// How long a call from SIP waits for its account's sign-in.
  static constexpr Duration sign_in_timeout = 5s;

  struct Context {
    const GatewayConfig& config;
    const UserAgentConfig& user_agent;
    const LineConfig& line;
    SipStack& stack;
    Session& session;
    RtpPortPool& ports;
    /// Of the phone or trunk.
    Address remote_address;
    /// Called when a phone's requests in the dialog come from another port.
    std::function<void(const Address& old_source, const Address& new_source)> on_route_change;
  };

  Bridge(const Context& context, std::shared_ptr<MediaStream> stream);
  ~Bridge() override;

  /// One of these two starts the bridge.
  void call_cedarline_user(Message invite, std::string callee);
  void call_user_agent(const Event& ring, const std::string& request_uri);

  void handle_event(const Event& event);
  /// Call it often, and after each change of the session's state.
  void handle_tick(TimePoint now);
  /// Ends both sides. An unanswered call from SIP is refused with `status`. The Cedarline side of
  /// a call that rings at the phone is left to the end of the session, which must follow.
  void end_call(int status, const std::string& reason);

  void update_route(const Address& old_source, const Address& new_source) {
    if (dialog_.get_destination() == old_source) {
      dialog_.update_route(new_source);
    }
  }

  /// Probes the dialog without waiting for media_timeout, if the call's RTP has stopped.
  void handle_possible_restart(TimePoint now) { restart_time_ = now; }

  /// Whether it occupies its line.
  bool is_active() const { return stage_ != Stage::ended; }
  bool is_closed() const { return !is_active() && dialog_.is_closed(); }

 private:
  enum class Stage : std::uint8_t {
    awaiting_session,  ///< This and the next two are stages of a call from SIP.
    dialling,
    ringing_user,
    ringing_user_agent,
    answering,
    connected,
    ended,
  };

  void handle_media(const MediaSettings& settings, bool is_held) override;
  void handle_answer() override;
  void handle_route_change(const Address& old_source, const Address& new_source) override {
    context_.on_route_change(old_source, new_source);
  }
  void handle_end(int status) override;

  /// The result does nothing once the call has ended.
  std::function<void(const Reply&)> bind_reply_handler(void (Bridge::*handler)(const Reply&));
  void dial_user();
  void handle_dial_reply(const Reply& reply);
  void handle_answer_reply(const Reply& reply);
  void probe_silent_dialog(TimePoint now);
  /// Makes a call whose phone has not rung a missed call with the reason `offline`.
  void reject_unless_rung();
  void forward_hold();
  void store_media_source();
  void release_line(std::string_view cause);

  const Context context_;
  std::shared_ptr<MediaStream> stream_;
  const RtpPortPool::Lease port_lease_;
  /// Of the source that the port's record has.
  Address stored_source_address_;
  Dialog dialog_;
  std::string remote_user_;
  CallId call_id_{};
  /// Crossed dials change the call's id, so events wait for the reply that names it.
  std::vector<Event> early_events_;
  TimePoint sign_in_deadline_;
  TimePoint last_probe_time_;
  /// Of a sign that the phone has restarted, until the RTP of restart_silence_min has been checked.
  std::optional<TimePoint> restart_time_;
  Stage stage_ = Stage::awaiting_session;
  bool is_held_by_user_agent_ = false;
  bool has_forwarded_hold_ = false;
};

}  // namespace cedarline::sip
