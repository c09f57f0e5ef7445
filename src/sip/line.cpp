#include "sip/line.hpp"

#include <sofia-sip/sip_header.h>
#include <sofia-sip/sip_status.h>

#include <fmt/format.h>

namespace cedarline::sip {
namespace {

constexpr Duration session_linger_time = 2s;
/// Linux's NAT forgets a mapping after 30 s.
constexpr Duration keepalive_interval = 20s;
constexpr const char* superseded_phrase = "Account Signed In Elsewhere";

std::chrono::seconds get_requested_lifetime(const sip_contact_t& contact, const sip_t& request) {
  const sip_time_t max = RegistrationStore::lifetime_max.count();
  return std::chrono::seconds(
      std::min(max, sip_contact_expires(&contact, request.sip_expires, nullptr, max, sip_now())));
}

}  // namespace

Line::Line(const Resources& resources, const UserAgentConfig& user_agent, const LineConfig& config)
    : resources_(resources),
      user_agent_(user_agent),
      config_(config),
      registration_(user_agent.trunk_address ? std::nullopt
                                             : resources.registrations.load_registration(
                                                   runtime::read_boot_clock(), user_agent)),
      session_(resources.config, config.account, resources.stack, resources.sign_in_slots,
               {.handle_state_change = [this] { handle_tick(runtime::read_boot_clock()); },
                .handle_event = [this](const Event& event) { handle_event(event); }}) {}

void Line::handle_register(Message request) {
  const TimePoint now = runtime::read_boot_clock();
  const sip_t& fields = *sip_object(request.get());
  std::optional<Registration> addition;
  bool is_removed = false;
  for (const sip_contact_t* contact = fields.sip_contact; contact != nullptr;
       contact = contact->m_next) {
    url_t url = *contact->m_url;
    url.url_headers = nullptr;
    const Registration registration{url_as_string(msg_home(request.get()), &url),
                                    fields.sip_call_id->i_id, get_source_address(request.get()),
                                    now + get_requested_lifetime(*contact, fields),
                                    now + keepalive_interval};
    const bool is_removal = registration.expiry_time == now;
    if (url.url_type != url_sip && !(is_removal && url.url_type == url_any)) {
      if (contact != fields.sip_contact) {
        continue;
      }
      resources_.stack.reply_statelessly(std::move(request), 400);
      return;
    }
    if (is_removal) {
      is_removed |= url.url_type == url_any ||
                    (registration_ && registration_->contact == registration.contact);
    } else if (!addition) {
      addition = registration;
    }
  }
  // Only the same phone repeats or replaces its Contact. Its NAT may have lost its mapping.
  if (addition && registration_ && (is_removed || addition->contact == registration_->contact)) {
    for (const auto& bridge : bridges_) {
      bridge->update_route(registration_->source, addition->source);
    }
  }
  if (addition && has_call() && (!registration_ || registration_->call_id != addition->call_id)) {
    bridges_.back()->handle_possible_restart(now);
  }
  if (addition || is_removed) {
    set_registration(addition);
  }
  if (!pending_register_) {
    register_deadline_ = now + Bridge::sign_in_timeout;
  }
  pending_register_ = resources_.stack.create_transaction(std::move(request), nullptr);
  handle_tick(now);
}

void Line::complete_registration(TimePoint now) {
  const Session::State state = session_.get_state();
  if (!pending_register_ ||
      (registration_ && state == Session::State::starting && now < register_deadline_)) {
    return;
  }
  const ServerTransaction transaction = std::move(pending_register_);
  if (!registration_) {
    nta_incoming_treply(transaction.get(), SIP_200_OK, TAG_END());
  } else if (state == Session::State::refused || state == Session::State::superseded) {
    nta_incoming_treply(
        transaction.get(), 403,
        state == Session::State::refused ? "Account Sign-In Refused" : superseded_phrase,
        TAG_END());
  } else {
    const std::string contact = fmt::format(
        "<{}>;expires={}", registration_->contact,
        std::chrono::ceil<std::chrono::seconds>(registration_->expiry_time - now).count());
    nta_incoming_treply(transaction.get(), SIP_200_OK, SIPTAG_CONTACT_STR(contact.c_str()),
                        TAG_END());
  }
}

void Line::set_registration(const std::optional<Registration>& registration) {
  registration_ = registration;
  resources_.registrations.store_registration(runtime::read_boot_clock(), user_agent_,
                                              registration);
}

void Line::move_registration(const Address& old_source, const Address& new_source) {
  if (registration_ && registration_->source == old_source && new_source != old_source) {
    Registration moved = *registration_;
    moved.source = new_source;
    set_registration(moved);
  }
}

void Line::handle_invite(Message request, const std::string& callee) {
  const Address remote_address = get_response_address(request.get());
  // The registered phone dials from a new port if its NAT has lost its mapping.
  if (const sip_contact_t* contact = sip_object(request.get())->sip_contact;
      registration_ && contact != nullptr &&
      registration_->contact == url_as_string(msg_home(request.get()), contact->m_url)) {
    move_registration(registration_->source, remote_address);
  }
  const auto refuse_call = [&](int status, const char* phrase) {
    nta_incoming_treply(resources_.stack.create_transaction(std::move(request), nullptr).get(),
                        status, phrase, TAG_END());
  };
  if (session_.get_state() == Session::State::superseded) {
    // Unlike a registration, which phones repeat by themselves, this is the user's own decision.
    if (callee == config_.account.user && !user_agent_.trunk_address) {
      session_.clear_takeover();
      refuse_call(480, "Signing In Again");
    } else {
      refuse_call(403, superseded_phrase);
    }
  } else if (has_call()) {
    bridges_.back()->handle_possible_restart(runtime::read_boot_clock());
    refuse_call(SIP_486_BUSY_HERE);
  } else if (Bridge* bridge = open_bridge(remote_address)) {
    session_.set_active(true);
    bridge->call_cedarline_user(std::move(request), callee);
  } else {
    refuse_call(503, "Gateway Call Limit Reached");
  }
}

void Line::handle_tick(TimePoint now) {
  complete_registration(now);
  if (registration_ && now >= registration_->expiry_time) {
    registration_.reset();
  }
  if (registration_ && now >= registration_->keepalive_time) {
    registration_->keepalive_time = now + keepalive_interval;
    resources_.stack.send_keepalive(registration_->source, registration_->contact);
  }
  if (has_call() && session_.get_state() == Session::State::superseded) {
    bridges_.back()->end_call(403, superseded_phrase);
  }
  for (const auto& bridge : bridges_) {
    bridge->handle_tick(now);
  }
  std::erase_if(bridges_, [](const auto& bridge) { return bridge->is_closed(); });
  if (has_call()) {
    idle_deadline_ = now + session_linger_time;
  }
  session_.set_active((user_agent_.trunk_address || registration_ || now < idle_deadline_) &&
                      !is_shutting_down_);
}

void Line::shut_down() {
  is_shutting_down_ = true;
  if (has_call()) {
    bridges_.back()->end_call(503, "Gateway Shutting Down");
  }
  session_.set_active(false);
}

void Line::handle_event(const Event& event) {
  if (event.kind == EventKind::ringing) {
    handle_ring(event);
  } else if (has_call()) {
    bridges_.back()->handle_event(event);
  } else if (event.kind == EventKind::call_connected) {
    // A dial that the phone has cancelled had crossed another, whose id it has taken.
    session_.submit_command({.kind = CommandKind::hang_up, .call_id = event.call_id});
  }
}

void Line::handle_ring(const Event& ring) {
  const std::optional<Address>& trunk_address = user_agent_.trunk_address;
  const bool has_target = trunk_address ? !config_.number.empty() : registration_.has_value();
  Bridge* const bridge = has_target && !has_call()
                             ? open_bridge(trunk_address ? *trunk_address : registration_->source)
                             : nullptr;
  if (bridge == nullptr) {
    // A pooled line declines every call. A phone without a registration misses it.
    const Presence absence = trunk_address ? Presence::online : Presence::offline;
    session_.submit_command({.kind = CommandKind::reject,
                             .presence = has_target ? Presence::busy : absence,
                             .call_id = ring.call_id});
  } else if (trunk_address) {
    bridge->call_user_agent(ring,
                            fmt::format("sip:{}@{}", config_.number, to_string(*trunk_address)));
  } else {
    bridge->call_user_agent(ring, registration_->contact);
  }
}

Bridge* Line::open_bridge(const Address& remote_address) {
  auto stream =
      resources_.has_capacity()
          ? resources_.media_pool.open_stream(
                user_agent_, remote_address, std::bind_front(&Session::send_audio_frame, &session_))
          : nullptr;
  if (!stream) {
    log_message(config_.account.user,
                "refused a call: calls_max is reached, or no RTP port is free");
    return nullptr;
  }
  if (bridges_.size() > closing_bridge_count_max) {
    bridges_.erase(bridges_.begin());
  }
  const Bridge::Context context{resources_.config, user_agent_,
                                config_,           resources_.stack,
                                session_,          resources_.media_pool.get_ports(),
                                remote_address,    std::bind_front(&Line::move_registration, this)};
  return bridges_.emplace_back(std::make_shared<Bridge>(context, std::move(stream))).get();
}

}  // namespace cedarline::sip
