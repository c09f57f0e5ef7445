#pragma once

#include "sip/bridge.hpp"
#include "sip/registration_store.hpp"

namespace cedarline::sip {

/// One account of a phone or trunk: its session, its call, and a phone's registration. A trunk's
/// lines are always signed in, and a phone's while it is registered or in a call.
class Line {
 public:
  /// Ended calls whose last SIP transaction is still open.
  static constexpr std::size_t closing_bridge_count_max = 4;

  /// What all lines share.
  struct Resources {
    const GatewayConfig& config;
    SipStack& stack;
    MediaPool& media_pool;
    RegistrationStore& registrations;
    Session::SignInSlots& sign_in_slots;
    /// Whether the gateway may take another call.
    std::function<bool()> has_capacity;
  };

  Line(const Resources& resources, const UserAgentConfig& user_agent, const LineConfig& config);

  /// Both take authenticated requests.
  void handle_register(Message request);
  void handle_invite(Message request, const std::string& callee);
  void handle_tick(TimePoint now);
  /// Ends the call and goes offline.
  void shut_down();

  const LineConfig& get_config() const { return config_; }
  bool has_call() const { return !bridges_.empty() && bridges_.back()->is_active(); }
  bool has_dialog() const { return !bridges_.empty(); }
  bool is_callable() { return session_.get_state() == Session::State::callable; }

 private:
  void handle_event(const Event& event);
  void handle_ring(const Event& ring);
  void complete_registration(TimePoint now);
  void set_registration(const std::optional<Registration>& registration);
  void move_registration(const Address& old_source, const Address& new_source);
  /// Returns null if the gateway is at one of its limits.
  Bridge* open_bridge(const Address& remote_address);

  const Resources& resources_;
  const UserAgentConfig& user_agent_;
  const LineConfig& config_;
  std::optional<Registration> registration_;
  /// It is answered once the account can be called, or is refused, or after sign_in_timeout.
  ServerTransaction pending_register_;
  TimePoint register_deadline_;
  /// The session outlasts a call until then, so that a redial needs no resume.
  TimePoint idle_deadline_;
  bool is_shutting_down_ = false;
  Session session_;
  /// Only the last one can be active.
  std::vector<std::shared_ptr<Bridge>> bridges_;
};

}  // namespace cedarline::sip
