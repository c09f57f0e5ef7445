#pragma once

#include <sofia-sip/msg.h>
#include <sofia-sip/nta.h>

#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "runtime/descriptor.hpp"
#include "sip/authenticator.hpp"

namespace cedarline::sip {

template <auto Destroy>
struct Deleter {
  void operator()(auto* object) const { Destroy(object); }
};
using Message = std::unique_ptr<msg_t, Deleter<msg_destroy>>;
/// One that has no final response sends 500 when it is destroyed.
using ServerTransaction = std::unique_ptr<nta_incoming_t, Deleter<nta_incoming_destroy>>;
using ClientTransaction = std::unique_ptr<nta_outgoing_t, Deleter<nta_outgoing_destroy>>;

inline constexpr std::size_t message_size_max = 16'384;
inline constexpr const char* allowed_methods = "INVITE, ACK, CANCEL, BYE, OPTIONS, REGISTER";

/// Sofia-SIP's transport and transaction layers, on one UDP socket and on the calling thread.
class SipStack {
 public:
  /// Gets each request that belongs to no transaction or dialog. The stack has no state for it yet.
  using RequestHandler = std::function<void(Message request)>;

  using SourceFilter = std::function<bool(std::uint32_t ip)>;

  /// Responses go to the source port, as a phone behind a NAT needs. Only a request without `rport`
  /// whose source passes `is_trunk_source`, and whose Via shows no NAT, gets them at its Via's port
  /// (RFC 3261, section 18.2.2). Throws InputError if `address` cannot be bound.
  SipStack(const Address& address, RequestHandler handle_request, SourceFilter is_trunk_source);

  nta_agent_t* get_agent() const { return agent_.get(); }
  /// Handles the messages, timers and posted callbacks that become due within `timeout`.
  void run_step(Duration timeout);
  /// The only thread-safe function.
  void post(std::function<void()> callback);

  /// Leaves no state. `header` is a whole line without its end, or empty.
  void reply_statelessly(Message request, int status, const std::string& header = "");
  /// Sends one OPTIONS, whose response is ignored.
  void send_keepalive(const Address& destination, const std::string& request_uri);
  /// Only for the handler's request, during its call. `dialog` may be null.
  ServerTransaction create_transaction(Message request, nta_leg_t* dialog);

  /// Calls `create`, which sends an INVITE with `call_id` to `route`. A 2xx response that starts a
  /// further dialog gets an ACK and a BYE, at `route` too.
  ClientTransaction start_invite(const std::string& call_id, const std::string& route,
                                 const std::function<nta_outgoing_t*()>& create);

 private:
  /// Of the latest INVITE requests. An entry is needed for about two minutes.
  static constexpr std::size_t invite_route_count_max = 8192;
  /// For each entry, with the repeated responses.
  static constexpr int forked_answer_count_max = 32;

  struct InviteRoute {
    std::string call_id;
    std::string route;
    int forked_answer_count = 0;
  };

  void run_posted_callbacks();
  /// Takes a 2xx response to an INVITE that no transaction has accepted.
  void end_forked_dialog(Message response);

  RequestHandler handle_request_;
  SourceFilter is_trunk_source_;
  std::deque<InviteRoute> invite_routes_;
  runtime::Descriptor wakeup_descriptor_;
  std::mutex mutex_;
  std::vector<std::function<void()>> posted_callbacks_;
  std::unique_ptr<su_root_t, Deleter<su_root_destroy>> root_;
  std::unique_ptr<nta_agent_t, Deleter<nta_agent_destroy>> agent_;
};

Address get_source_address(msg_t* message);
/// Returns the address at which the sender of `request` gets its responses.
Address get_response_address(msg_t* request);
/// Without escapes and the parameters of a telephone number (RFC 3261, section 19.1.6), and in
/// lower case.
std::string get_url_user(const url_t* url);
/// Is empty if the message has no body.
std::string_view get_body(const sip_t& message);
/// Returns the digest credentials for `realm`.
std::optional<DigestCredentials> find_credentials(msg_t* request, const std::string& realm);

}  // namespace cedarline::sip
