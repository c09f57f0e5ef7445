#pragma once

#include "sip/digest_client.hpp"
#include "sip/sdp.hpp"

namespace cedarline::sip {

/// The SIP side of one call: the INVITE dialog, with its offers and answers. Every request goes to
/// the host of `remote_address`, whatever Contact and Record-Route say, so the other end cannot aim
/// the gateway at a third host, and a phone behind a NAT is reached.
///
///   incoming --accept_call--> established --end_call--> closing --> closed
///   outgoing ------2xx------>      `---------BYE---------------------^
class Dialog {
 public:
  /// No function is called after end_call or handle_end. Each may call the dialog.
  class Observer {
   public:
    virtual ~Observer() = default;
    /// After each offer and answer. `is_held` means that the other end has put the call on hold.
    virtual void handle_media(const MediaSettings& settings, bool is_held) = 0;
    /// The other end has answered an outgoing call.
    virtual void handle_answer() = 0;
    /// The other end's requests now come from another port.
    virtual void handle_route_change(const Address& old_source, const Address& new_source) = 0;
    /// `status` is the response that has failed the call, or 0 after a BYE or CANCEL.
    virtual void handle_end(int status) = 0;
  };

  struct Context {
    SipStack& stack;
    const UserAgentConfig& user_agent;
    Address remote_address;
    /// The gateway's, as the other end reaches it.
    Address local_address;
    Observer& observer;
  };

  /// A dialog that sends more is ended, because each request is remembered for 32 s.
  static constexpr Rate request_rate{.units_per_second = 10, .burst_units = 50};

  Dialog(const Context& context, SdpNegotiator negotiator);
  Dialog(const Dialog&) = delete;
  Dialog& operator=(const Dialog&) = delete;

  /// One of these two starts the dialog. The arguments of the second are header values.
  void receive_invite(Message request);
  void send_invite(const std::string& from, const std::string& to, const std::string& request_uri);

  void report_ringing();
  void accept_call();
  /// Sends CANCEL or BYE, or refuses an unanswered incoming call with `status`.
  void end_call(int status, const std::string& reason = "");
  void set_hold(bool is_holding);
  /// Ends the call unless the other end confirms that it still has the dialog. `is_urgent` shortens
  /// the wait for a silent one from 36 s to 8 s.
  void send_probe(bool is_urgent);
  void handle_tick(TimePoint now);
  /// Takes the source of a phone's request, whose port its NAT may have changed.
  void update_route(const Address& source);

  const Address& get_destination() const { return destination_; }
  bool is_closed() const { return state_ == State::closed; }
  /// Returns whether the other end has reported a ring, or has answered.
  bool has_rung() const { return has_rung_; }
  /// Returns false while the other end may regard the call as established.
  bool is_end_confirmed() const { return !is_confirmed_ || has_remote_ended_; }

 private:
  enum class State : std::uint8_t { incoming, outgoing, established, closing, closed };

  bool create_leg(const tagi_t* tags);
  int handle_request(nta_incoming_t* transaction, const sip_t& request);
  int handle_reinvite(nta_incoming_t* transaction, const sip_t& request);
  /// Returns false if the offer in `request` is unacceptable.
  bool prepare_description(const sip_t& request);
  void watch_invite(ServerTransaction transaction);
  void send_acceptance();
  /// `request` is null if no ACK has come in time.
  void handle_ack_or_cancel(const sip_t* request);

  void send_request(sip_method_t method, bool is_challenged = false);
  void handle_response(const sip_t* response);
  void handle_request_timeout();
  void handle_reinvite_refusal(int status);
  void handle_invite_success(nta_outgoing_t* transaction, const sip_t& response);
  /// Sends the BYE or re-INVITE that is due, unless another transaction has to finish first.
  void send_due_request();

  bool is_active() const { return state_ < State::closing; }
  void report_media();
  /// Ends the call from this side, and tells the observer.
  void fail_call(int status);
  /// The dialog needs no further request.
  void close_dialog(int status);

  const Context context_;
  const std::string contact_;
  Address destination_;
  SdpNegotiator negotiator_;
  std::unique_ptr<nta_leg_t, Deleter<nta_leg_destroy>> leg_;
  /// From the other end's INVITE until its ACK.
  ServerTransaction received_invite_;
  /// The only request of the gateway that awaits its response.
  ClientTransaction sent_request_;
  std::string call_id_;
  /// Of that request, once it has been challenged.
  std::optional<DigestClient> digest_client_;
  /// Of the first INVITE; later requests go to the other end's Contact.
  std::string request_uri_;
  /// The SDP of the INVITE in progress, or of its acceptance.
  std::string description_;
  RateLimiter request_limiter_;
  /// When the dialog stops waiting for the final response to sent_request_.
  TimePoint request_deadline_ = no_deadline;
  TimePoint reinvite_time_;
  TimePoint closing_deadline_;
  int refused_resume_count_ = 0;
  State state_ = State::incoming;
  /// A 2xx response to the first INVITE has been sent or received.
  bool is_confirmed_ = false;
  /// The other end has sent BYE, has accepted one, or has denied the dialog.
  bool has_remote_ended_ = false;
  bool has_rung_ = false;
  bool is_probe_urgent_ = false;
  bool expects_answer_in_ack_ = false;
  bool should_hold_ = false;
  bool is_holding_ = false;
  bool has_offered_hold_ = false;
};

}  // namespace cedarline::sip
