#include "sip/sip_stack.hpp"

#include <sofia-sip/auth_digest.h>
#include <sofia-sip/hostdomain.h>
#include <sofia-sip/msg_addr.h>
#include <sofia-sip/msg_mclass.h>
#include <sofia-sip/nta_stateless.h>
#include <sofia-sip/sip_header.h>
#include <sofia-sip/sip_status.h>
#include <sofia-sip/sip_util.h>
#include <sofia-sip/su_log.h>
#include <sofia-sip/tport_tag.h>
#include <sys/eventfd.h>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/check.hpp"
#include "base/result.hpp"
#include "runtime/sockets.hpp"
#include "sip/gateway_config.hpp"

namespace cedarline::sip {
namespace {

/// Of the stack that runs on this thread. Sofia passes no context to a header's parser.
thread_local const SipStack::SourceFilter* current_trunk_filter = nullptr;

bool needs_source_port(const sip_via_t& via, const Address& source) {
  return current_trunk_filter == nullptr || !(*current_trunk_filter)(source.ip) ||
         parse_ip(via.v_host).value_or(source.ip) != source.ip;
}

/// Sofia responds at the host that a request's Via names, and resolves a name there with a blocking
/// call, which would let anyone stall the gateway. So the topmost Via must name an IP, and no
/// `maddr`. The others are only copied into the response.
issize_t parse_via(su_home_t* home, msg_header_t* header, char* text, isize_t size) {
  header->sh_class = sip_via_class;
  const issize_t result = sip_via_class->hc_parse(home, header, text, size);
  // The parser's `home` is the message, which gets each header after it is parsed.
  auto* const message = reinterpret_cast<msg_t*>(home);
  if (sip_object(message)->sip_via != nullptr) {
    return result;
  }
  const auto* via = reinterpret_cast<const sip_via_t*>(header);
  if (result < 0 || via->v_maddr != nullptr) {
    return -1;
  }
  // Sofia sets its value.
  if (via->v_rport == nullptr && sip_object(message)->sip_request != nullptr &&
      needs_source_port(*via, get_source_address(message))) {
    msg_header_replace_param(home, header->sh_common, "rport");
  }
  if (via->v_received != nullptr) {
    return host_is_ip_address(via->v_received) != 0 ? result : -1;
  }
  // For a valid request, Sofia replaces this unreachable address with the source address.
  if (host_is_ip4_address(via->v_host) == 0) {
    msg_header_replace_param(home, header->sh_common, "received=::");
  }
  return result;
}

/// Sofia finds a header's parser by name, and its field by class, each by linear probing. So the
/// class with parse_via takes the slot of Via, and the original moves to the next free one.
const msg_mclass_t* create_message_class() {
  static msg_hclass_s checked_via_class = *sip_via_class;
  checked_via_class.hc_parse = parse_via;
  msg_mclass_t* message_class = msg_mclass_clone(sip_default_mclass(), 0, 0);
  CEDARLINE_CHECK(message_class != nullptr);
  const auto find_slot = [&](const char* name) {
    return const_cast<msg_href_t*>(msg_find_hclass(message_class, name, nullptr));
  };
  msg_href_t* const slots = message_class->mc_hash;
  auto free_index = find_slot("Via") - slots;
  while (slots[free_index].hr_class != nullptr) {
    free_index = (free_index + 1) % message_class->mc_hash_size;
  }
  slots[free_index] = *find_slot("Via");
  ++message_class->mc_hash_used;
  find_slot("Via")->hr_class = find_slot("v")->hr_class = &checked_via_class;
  return message_class;
}

const msg_mclass_t* initialize_library() {
  CEDARLINE_CHECK(su_init() == 0);
  // It would otherwise print a line for each malformed datagram.
  su_log_redirect(su_log_default, [](void*, const char*, va_list) {}, nullptr);
  return create_message_class();
}

}  // namespace

SipStack::SipStack(const Address& address, RequestHandler handle_request,
                   SourceFilter is_trunk_source)
    : handle_request_(std::move(handle_request)),
      is_trunk_source_(std::move(is_trunk_source)),
      wakeup_descriptor_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  static const msg_mclass_t* const message_class = initialize_library();
  root_.reset(su_root_create(nullptr));
  if (!root_ || !wakeup_descriptor_.is_open()) {
    runtime::throw_system_error("cannot create the SIP event loop");
  }
  su_wait_t wait;
  su_wait_create(&wait, wakeup_descriptor_.get(), SU_WAIT_IN);
  const auto handle_wakeup = [](su_root_magic_t*, su_wait_t*, su_wakeup_arg_t* self) {
    static_cast<SipStack*>(self)->run_posted_callbacks();
    return 0;
  };
  CEDARLINE_CHECK(su_root_register(root_.get(), &wait, handle_wakeup, this, 0) > 0);

  const auto handle_message = [](nta_agent_magic_t* self, nta_agent_t*, msg_t* raw_message,
                                 sip_t* fields) {
    Message message(raw_message);
    if (fields->sip_request != nullptr && fields->sip_request->rq_method != sip_method_ack) {
      reinterpret_cast<SipStack*>(self)->handle_request_(std::move(message));
    } else if (fields->sip_status != nullptr && fields->sip_status->st_status / 100 == 2 &&
               fields->sip_cseq->cs_method == sip_method_invite) {
      reinterpret_cast<SipStack*>(self)->end_forked_dialog(std::move(message));
    }
    return 0;
  };
  const std::string url = fmt::format("sip:{};transport=udp", to_string(address));
  // A long request stays on UDP.
  agent_.reset(nta_agent_create(
      root_.get(), URL_STRING_MAKE(url.c_str()), handle_message,
      reinterpret_cast<nta_agent_magic_t*>(this), NTATAG_UA(1), NTATAG_MCLASS(message_class),
      NTATAG_MAXSIZE(message_size_max), NTATAG_SERVER_RPORT(1), NTATAG_CLIENT_RPORT(1),
      NTATAG_UDP_MTU(UINT16_MAX), TPTAG_STUN_SERVER(0), TPTAG_UDP_RMEM(4 << 20), TAG_END()));
  if (!agent_) {
    // Sofia loses the cause.
    runtime::bind_socket(runtime::open_socket(SOCK_DGRAM), address);
    throw InputError(fmt::format("cannot listen for SIP on {}: {}", to_string(address),
                                 std::generic_category().message(errno)));
  }
}

void SipStack::run_step(Duration timeout) {
  current_trunk_filter = &is_trunk_source_;
  su_root_step(root_.get(), timeout / 1ms);
  current_trunk_filter = nullptr;
}

void SipStack::post(std::function<void()> callback) {
  const std::lock_guard lock(mutex_);
  posted_callbacks_.push_back(std::move(callback));
  eventfd_write(wakeup_descriptor_.get(), 1);
}

void SipStack::run_posted_callbacks() {
  std::vector<std::function<void()>> callbacks;
  {
    const std::lock_guard lock(mutex_);
    eventfd_t count = 0;
    eventfd_read(wakeup_descriptor_.get(), &count);
    callbacks.swap(posted_callbacks_);
  }
  for (const auto& callback : callbacks) {
    callback();
  }
}

void SipStack::reply_statelessly(Message request, int status, const std::string& header) {
  nta_msg_treply(agent_.get(), request.release(), status, sip_status_phrase(status),
                 TAG_IF(!header.empty(), SIPTAG_HEADER_STR(header.c_str())), TAG_END());
}

void SipStack::send_keepalive(const Address& destination, const std::string& request_uri) {
  msg_t* const message = nta_msg_create(agent_.get(), 0);
  if (message == nullptr) {
    return;
  }
  su_home_t* const home = msg_home(message);
  const std::string from =
      fmt::format("<sip:gateway@invalid>;tag={}", nta_agent_newtag(home, "%s", agent_.get()));
  const std::string to = fmt::format("<{}>", request_uri);
  const std::string route = fmt::format("sip:{};transport=udp", to_string(destination));
  if (sip_add_tl(message, sip_object(message),
                 SIPTAG_REQUEST(sip_request_create(home, SIP_METHOD_OPTIONS,
                                                   URL_STRING_MAKE(request_uri.c_str()), nullptr)),
                 SIPTAG_MAX_FORWARDS_STR("70"), SIPTAG_FROM_STR(from.c_str()),
                 SIPTAG_TO_STR(to.c_str()), SIPTAG_CALL_ID(sip_call_id_create(home, nullptr)),
                 SIPTAG_CSEQ_STR("1 OPTIONS"), TAG_END()) < 0) {
    msg_destroy(message);
    return;
  }
  // It destroys `message`, also after an error.
  nta_msg_tsend(agent_.get(), message, URL_STRING_MAKE(route.c_str()), TAG_END());
}

ServerTransaction SipStack::create_transaction(Message request, nta_leg_t* dialog) {
  return ServerTransaction(
      nta_incoming_create(agent_.get(), dialog, request.release(), nullptr, TAG_END()));
}

// A user agent's transaction would send that ACK and BYE itself, to the host that the response's
// Record-Route or Contact names. A transaction keeps the role that the agent had at its creation.
ClientTransaction SipStack::start_invite(const std::string& call_id, const std::string& route,
                                         const std::function<nta_outgoing_t*()>& create) {
  if (invite_routes_.size() == invite_route_count_max) {
    invite_routes_.pop_back();
  }
  invite_routes_.push_front({call_id, route});
  nta_agent_set_params(agent_.get(), NTATAG_UA(0), TAG_END());
  ClientTransaction transaction(create());
  nta_agent_set_params(agent_.get(), NTATAG_UA(1), TAG_END());
  return transaction;
}

void SipStack::end_forked_dialog(Message response) {
  const sip_t& fields = *sip_object(response.get());
  const auto entry = std::ranges::find(invite_routes_, std::string_view(fields.sip_call_id->i_id),
                                       &InviteRoute::call_id);
  if (entry == invite_routes_.end() || entry->forked_answer_count == forked_answer_count_max ||
      fields.sip_via == nullptr || fields.sip_via->v_branch == nullptr ||
      nta_leg_by_dialog(agent_.get(), nullptr, fields.sip_call_id, fields.sip_to->a_tag, nullptr,
                        fields.sip_from->a_tag, nullptr) != nullptr) {
    return;
  }
  ++entry->forked_answer_count;
  nta_agent_set_params(agent_.get(), NTATAG_DEFAULT_PROXY(entry->route.c_str()), TAG_END());
  if (msg_t* const message = response.release(); nta_msg_ackbye(agent_.get(), message) != 0) {
    msg_destroy(message);
  }
  nta_agent_set_params(agent_.get(), NTATAG_DEFAULT_PROXY(nullptr), TAG_END());
}

Address get_source_address(msg_t* message) {
  return runtime::to_address(msg_addr(message)->su_sin);
}

Address get_response_address(msg_t* request) {
  Address address = get_source_address(request);
  const sip_via_t* const via = sip_object(request)->sip_via;
  if (std::uint32_t port = 0; via != nullptr && via->v_rport == nullptr &&
                              absl::SimpleAtoi(sip_via_port(via, nullptr), &port) && port != 0 &&
                              port <= UINT16_MAX) {
    address.port = static_cast<std::uint16_t>(port);
  }
  return address;
}

std::string get_url_user(const url_t* url) {
  std::string user = url->url_user != nullptr ? url->url_user : "";
  user = user.substr(0, user.find(';'));
  user.resize(url_unescape_to(user.data(), user.c_str(), user.size()));
  return absl::AsciiStrToLower(user);
}

std::string_view get_body(const sip_t& message) {
  const sip_payload_t* body = message.sip_payload;
  return body != nullptr ? std::string_view(body->pl_data, body->pl_len) : "";
}

std::optional<DigestCredentials> find_credentials(msg_t* request, const std::string& realm) {
  const auto copy_text = [](const char* text) { return text != nullptr ? text : std::string(); };
  for (const msg_auth_t* header = sip_object(request)->sip_authorization; header != nullptr;
       header = header->au_next) {
    auth_response_t fields{.ar_size = sizeof(fields)};
    if (header->au_params != nullptr &&
        auth_digest_response_get(msg_home(request), &fields, header->au_params) > 0 &&
        copy_text(fields.ar_realm) == realm) {
      return DigestCredentials{.user = copy_text(fields.ar_username),
                               .nonce = copy_text(fields.ar_nonce),
                               .uri = copy_text(fields.ar_uri),
                               .response = copy_text(fields.ar_response),
                               .nonce_count = fields.ar_auth ? copy_text(fields.ar_nc) : "",
                               .client_nonce = copy_text(fields.ar_cnonce)};
    }
  }
  return std::nullopt;
}

}  // namespace cedarline::sip
