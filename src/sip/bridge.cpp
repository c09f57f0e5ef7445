#include "sip/bridge.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "crypto/secure_random.hpp"
#include "peer/call/call_id.hpp"

namespace cedarline::sip {
namespace {

/// Above the 400 ms between the packets of Opus's discontinuous transmission.
constexpr Duration restart_silence_min = 1s;

int to_sip_status(const Error& error) {
  const bool is_network_failure = error.cause && error.cause != CallFailureCause::callee_offline &&
                                  error.cause != CallFailureCause::timeout;
  switch (error.code) {
    case ErrorCode::unknown_user:
    case ErrorCode::invalid_argument:
      return 404;
    case ErrorCode::busy:
    case ErrorCode::limit_exceeded:
      return 486;
    case ErrorCode::unreachable:
    case ErrorCode::blocked:
      return is_network_failure ? 503 : 480;
    case ErrorCode::superseded:
      return 403;
    default:
      return 503;
  }
}

int to_sip_status(CallEndReason reason) {
  switch (reason) {
    case CallEndReason::rejected:
    case CallEndReason::remote_hung_up:
      return 603;
    default:
      return 480;
  }
}

/// Returns the argument of `reject` for a failed INVITE. Only Presence::online, for the statuses of
/// a user's refusal (RFC 3261, 21.6.2; RFC 8197), leaves no missed call.
Presence to_rejection_cause(int status, bool has_rung) {
  switch (status) {
    case 603:
    case 607:
      return Presence::online;
    case 486:
    case 600:
      return Presence::busy;
    default:
      return has_rung ? Presence::away : Presence::offline;
  }
}

/// The caller chooses `name`, which must not end the quoted string or the header.
std::string quote_display_name(std::string name) {
  std::erase_if(name, [](char character) {
    return absl::ascii_iscntrl(character) || character == '"' || character == '\\';
  });
  return name.empty() ? "" : fmt::format("\"{}\"", name);
}

Address get_advertised_address(const GatewayConfig& config) {
  return {config.advertised_ip, config.listen_address.port};
}

SdpNegotiator create_negotiator(const GatewayConfig& config, const MediaStream& stream) {
  crypto::SecureRandom random;
  return {{config.advertised_ip, stream.get_lease().port},
          config.codecs,
          static_cast<std::uint32_t>(random.draw_below(INT32_MAX))};
}

}  // namespace

Bridge::Bridge(const Context& context, std::shared_ptr<MediaStream> stream)
    : context_(context),
      stream_(std::move(stream)),
      port_lease_(stream_->get_lease()),
      dialog_({context.stack, context.user_agent, context.remote_address,
               get_advertised_address(context.config), *this},
              create_negotiator(context.config, *stream_)) {
  context.session.set_media_stream(stream_);
}

Bridge::~Bridge() {
  if (dialog_.is_end_confirmed()) {
    context_.ports.confirm_end(port_lease_);
  }
}

void Bridge::call_cedarline_user(Message invite, std::string callee) {
  remote_user_ = std::move(callee);
  const TimePoint now = runtime::read_boot_clock();
  sign_in_deadline_ = now + sign_in_timeout;
  dialog_.receive_invite(std::move(invite));
  handle_tick(now);
}

void Bridge::call_user_agent(const Event& ring, const std::string& request_uri) {
  stage_ = Stage::ringing_user_agent;
  remote_user_ = ring.user;
  call_id_ = ring.call_id;
  const std::string host = to_string(get_advertised_address(context_.config));
  const UserAgentConfig& user_agent = context_.user_agent;
  stream_->announce_port();
  dialog_.send_invite(
      fmt::format("{} <sip:{}@{}>", quote_display_name(ring.display_name), ring.user, host),
      fmt::format("<sip:{}@{}>", context_.line.number,
                  user_agent.trunk_address ? to_string(*user_agent.trunk_address) : host),
      request_uri);
}

void Bridge::handle_tick(TimePoint now) {
  dialog_.handle_tick(now);
  store_media_source();
  if (stage_ == Stage::awaiting_session) {
    const Session::State state = context_.session.get_state();
    if (state == Session::State::refused) {
      end_call(403, "Account Sign-In Refused");
    } else if (state == Session::State::callable || now >= sign_in_deadline_) {
      // A session that the directory has not confirmed may still be able to call.
      dial_user();
    }
  } else if (stage_ == Stage::connected) {
    probe_silent_dialog(now);
  }
}

// A phone may be silent because of a hold or a mute, so silence alone ends no call.
void Bridge::probe_silent_dialog(TimePoint now) {
  if (restart_time_ && now >= *restart_time_ + restart_silence_min) {
    restart_time_.reset();
    if (now >= stream_->get_last_packet_time() + restart_silence_min) {
      dialog_.send_probe(/*is_urgent=*/true);
    }
  } else if (now >= last_probe_time_ + context_.config.media_timeout) {
    last_probe_time_ = stream_->get_last_packet_time();
    if (now >= last_probe_time_ + context_.config.media_timeout) {
      last_probe_time_ = now;
      dialog_.send_probe(/*is_urgent=*/false);
    }
  }
}

std::function<void(const Reply&)> Bridge::bind_reply_handler(
    void (Bridge::*handler)(const Reply&)) {
  // A client's thread holds the result, and must never be the one that destroys the dialog.
  return [weak_self = weak_from_this(), handler](const Reply& reply) {
    if (const auto self = weak_self.lock(); self && self->is_active()) {
      std::invoke(handler, *self, reply);
    }
  };
}

void Bridge::dial_user() {
  stage_ = Stage::dialling;
  crypto::SecureRandom random;
  call_id_ = peer::draw_call_id(random);
  context_.session.submit_command(
      {.kind = CommandKind::call, .user = remote_user_, .call_id = call_id_},
      bind_reply_handler(&Bridge::handle_dial_reply));
}

void Bridge::handle_dial_reply(const Reply& reply) {
  if (reply.error) {
    dialog_.end_call(to_sip_status(*reply.error));
    release_line(to_string(reply.error->code));
  } else {
    stage_ = Stage::ringing_user;
    call_id_ = reply.call_id;
    dialog_.report_ringing();
    for (const Event& event : std::exchange(early_events_, {})) {
      handle_event(event);
    }
  }
}

void Bridge::handle_event(const Event& event) {
  if (stage_ == Stage::dialling) {
    early_events_.push_back(event);
  } else if (!is_active() || event.call_id != call_id_) {
    return;
  } else if (event.kind == EventKind::call_connected) {
    stage_ = Stage::connected;
    last_probe_time_ = runtime::read_boot_clock();
    stream_->set_call(call_id_);
    stream_->announce_port();
    dialog_.accept_call();
    forward_hold();
  } else if (event.kind == EventKind::call_held) {
    dialog_.set_hold(event.is_held);
  } else if (event.kind == EventKind::call_ended) {
    reject_unless_rung();
    dialog_.end_call(event.error.code == ErrorCode::busy ? 486 : to_sip_status(event.reason));
    release_line(to_string(event.reason));
  }
}

void Bridge::end_call(int status, const std::string& reason) {
  if (!is_active()) {
    return;
  }
  dialog_.end_call(status, reason);
  reject_unless_rung();
  // A hang_up would count as the user's refusal of a ring.
  if (stage_ != Stage::awaiting_session && stage_ != Stage::ringing_user_agent) {
    context_.session.submit_command({.kind = CommandKind::hang_up, .call_id = call_id_});
  }
  release_line(reason);
}

void Bridge::reject_unless_rung() {
  if (stage_ == Stage::ringing_user_agent && !dialog_.has_rung()) {
    context_.session.submit_command(
        {.kind = CommandKind::reject, .presence = Presence::offline, .call_id = call_id_});
  }
}

void Bridge::handle_media(const MediaSettings& settings, bool is_held) {
  stream_->apply_settings(settings);
  is_held_by_user_agent_ = is_held;
  forward_hold();
}

void Bridge::forward_hold() {
  if (stage_ == Stage::connected && has_forwarded_hold_ != is_held_by_user_agent_) {
    has_forwarded_hold_ = is_held_by_user_agent_;
    context_.session.submit_command(
        {.kind = CommandKind::set_hold, .call_id = call_id_, .is_held = has_forwarded_hold_});
  }
}

void Bridge::handle_answer() {
  stage_ = Stage::answering;
  stream_->set_call(call_id_);
  context_.session.submit_command({.kind = CommandKind::answer, .call_id = call_id_},
                                  bind_reply_handler(&Bridge::handle_answer_reply));
}

void Bridge::handle_answer_reply(const Reply& reply) {
  if (reply.error) {
    end_call(480, std::string(to_string(reply.error->code)));
  }
}

void Bridge::handle_end(int status) {
  const std::string cause = status == 0 ? "BYE" : fmt::format("SIP status {}", status);
  if (stage_ == Stage::ringing_user_agent) {
    context_.session.submit_command({.kind = CommandKind::reject,
                                     .presence = to_rejection_cause(status, dialog_.has_rung()),
                                     .call_id = call_id_});
    release_line(cause);
  } else {
    end_call(status, cause);
  }
}

// During the call too, because the gateway may be killed.
void Bridge::store_media_source() {
  const std::optional<RtpSource> source = stream_ ? stream_->get_selected_source() : std::nullopt;
  if (source && (source->address != stored_source_address_ || !is_active())) {
    stored_source_address_ = source->address;
    context_.ports.store_source(port_lease_, *source);
  }
}

void Bridge::release_line(std::string_view cause) {
  stage_ = Stage::ended;
  store_media_source();
  stream_.reset();
  log_message(context_.line.account.user,
              fmt::format("call {} with {} has ended: {}", static_cast<std::uint64_t>(call_id_),
                          remote_user_, cause));
}

}  // namespace cedarline::sip
