// The requests of a signed-in Session, and the conversion of their responses.
#include <fmt/core.h>

#include "base/backoff.hpp"
#include "crypto/user_name.hpp"
#include "peer/session/errors.hpp"
#include "peer/session/list_conversion.hpp"
#include "peer/session/report_encoder.hpp"
#include "peer/session/session.hpp"
#include "peer/session/state_location.hpp"
#include "protocol/directory/session_request.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

namespace proto = directory::proto;

/// A caller asks again several times a second, so longer retransmission would only add load.
constexpr Duration location_hint_timeout = 1800ms;
/// Choices that follow each other faster share one request.
constexpr Duration presence_store_interval = 250ms;
constexpr Backoff presence_store_backoff{.initial = 1s, .maximum = 30s};

/// Returns a callback that passes on an error, or the response as `convert(now, response)` gives
/// it.
template <typename Value, typename Converter>
DirectoryResponseCallback adapt_callback(overlay::Callback<Value> callback, Converter convert) {
  return [callback = std::move(callback), convert](TimePoint now,
                                                   const Result<proto::Response>& result) {
    callback(now, result ? Result<Value>(convert(now, *result)) : tl::unexpected(result.error()));
  };
}

template <typename List>
List convert_addresses(const google::protobuf::RepeatedField<std::uint64_t>& field) {
  List addresses;
  std::ranges::transform(field, std::back_inserter(addresses), wire::to_address);
  return addresses;
}

overlay::PoolSample convert_pool(TimePoint /*now*/, const proto::Response& response) {
  const proto::Pool& pool = response.pool();
  overlay::PoolSample sample;
  sample.supernodes = convert_addresses<std::vector<Address>>(pool.supernodes());
  sample.partners = convert_addresses<std::vector<Address>>(pool.partners());
  sample.supernode_count = pool.supernode_count();
  sample.candidate_count = pool.candidate_count();
  sample.observed_address = wire::to_address(pool.observed_address());
  sample.epoch_floor = response.epoch_floor();
  sample.loss_cut = {response.previous_floor(), response.first_lost_position()};
  if (pool.has_audit()) {
    sample.audit_order = {wire::to_address(pool.audit().target()), pool.audit().token()};
  }
  for (const char listing : pool.listings()) {
    sample.listings.push_back(static_cast<directory::Listing>(listing));
  }
  sample.signed_notice = pool.signed_notice();
  sample.is_evicted = pool.is_evicted();
  if (pool.fetch_delay_max_ms() != 0) {
    sample.fetch_delay_max = pool.fetch_delay_max_ms() * 1ms;
  }
  sample.roster_digest = pool.roster_digest();
  if (pool.has_primary_client_count()) {
    sample.primary_client_count = pool.primary_client_count();
  }
  return sample;
}

overlay::SeenSession convert_session(UserId user, const proto::Response& response) {
  return {user, Epoch{response.epoch()},
          response.is_resumed() ? crypto::LoginTag::resume : crypto::LoginTag::unknown};
}

const proto::Access& get_first_contact(const proto::Response& response) {
  return response.contacts().empty() ? proto::Access::default_instance() : response.contacts(0);
}

Result<overlay::ListChangeResult> convert_list_change(CommandKind kind, UserId target,
                                                      const proto::Response& response) {
  const proto::Access& access = get_first_contact(response);
  if (!access.has_error_code()) {
    return overlay::ListChangeResult{response.own_access().list_version(),
                                     convert_presence_key(response.own_access()),
                                     convert_access(target, access, response.epoch_floor()),
                                     response.log_position(), access.is_request_limited()};
  }
  if (access.error_code() != to_underlying(ErrorCode::limit_exceeded)) {
    return make_directory_error(ErrorCode::unknown_user);
  }
  const bool is_block = kind == CommandKind::block_user;
  return make_error(
      ErrorCode::limit_exceeded,
      fmt::format("the {} list is full; the limit is {} users", is_block ? "block" : "contact",
                  is_block ? blocked_users_max : contacts_max));
}

bool is_background_request(const proto::SessionRequest& request) {
  return request.has_report_role() || request.has_get_access() || request.has_validate_session() ||
         request.get_page().offset() > 0 || request.has_report_missed_calls() ||
         request.has_read_inbox() || request.has_get_display_names();
}

// An empty change only settles an earlier write, and is repeated.
bool is_awaited_request(const proto::SessionRequest& request) {
  if (request.has_change_lists()) {
    return !request.change_lists().changes().empty();
  }
  return !request.has_get_supernodes() && !request.has_store_presence() &&
         !request.has_extend_certificate() &&
         (!is_background_request(request) || request.has_report_role() || request.has_get_page());
}

}  // namespace

directory::RequestKey Session::get_request_key() const {
  return {directory::DatagramType::session_request,
          directory::CredentialId{active_->info.ticket.claims.user, active_->credential.id},
          active_->credential.secret, !has_grant()};
}

Duration Session::draw_request_delay() {
  return KeyRenewal::draw_delay(context_.random, active_ ? active_->supernode_count : 0);
}

Duration Session::get_background_backoff_max() const {
  return compute_background_backoff_max(active_ ? active_->supernode_count : 0);
}

void Session::send_request(TimePoint now, proto::SessionRequest request, TimePoint deadline,
                           DirectoryResponseCallback callback, RequestPaths paths) {
  if (!active_ || (!has_grant() && !directory::is_served_before_grant(request))) {
    timers_.schedule_failure(now, std::move(callback),
                             make_directory_error(ErrorCode::not_signed_in));
    return;
  }
  const crypto::TicketClaims& claims = active_->info.ticket.claims;
  const bool is_write = directory::is_write(request);
  DirectoryRequest options{.key = get_request_key(),
                           .reply_size_max = directory::get_reply_size_max(request),
                           .deadline = deadline,
                           .requires_direct_udp = request.has_report_role(),
                           .is_write = is_write,
                           .is_background = !is_awaited_request(request)};
  options.refresh_key = [this, key = options.key]() mutable {
    if (active_ && active_->credential.id == std::get<directory::CredentialId>(key.id).id) {
      key.key = active_->credential.secret;
    }
    return key;
  };
  request.set_epoch(to_underlying(claims.epoch));
  if (!has_grant()) {
    const directory::SessionPublicKeys keys{claims.exchange_key, claims.signing_key};
    request.mutable_restored_session()->set_resume_token(active_->resume_token);
    request.mutable_restored_session()->set_public_keys(&keys, sizeof(keys));
  }
  if (request.has_change_password()) {
    active_->may_need_replacement = true;
    schedule_extension(now);
  }
  if (is_write) {
    request.set_sequence(++active_->write_sequence);
  } else if (request.has_get_supernodes()) {
    // The directory stores 8 bits, and would take a number that is far ahead for a repeated one.
    if (active_->unconfirmed_hint_count < INT8_MAX) {
      ++active_->unconfirmed_hint_count;
      ++active_->hint_sequence;
    }
    request.set_sequence(active_->hint_sequence);
    options.attempt_kind = overlay::AttemptKind::reattach;
    context_.observer.handle_trace(overlay::DirectoryAttemptStarted{*options.attempt_kind});
  } else if (request.has_store_presence() || request.has_sign_out()) {
    request.set_chosen_presence(to_underlying(active_->unstored_presence));
    request.set_sequence(++active_->presence_sequence);
    request.set_invisibility_version(to_underlying(active_->invisibility_version));
  } else if (is_background_request(request)) {
    options.schedule = background_schedule;
  }
  if (directory::needs_request_id(request)) {
    request.set_request_id(static_cast<std::uint32_t>(client_.get_next_request_id()));
    options.reply_size_max = std::min(options.reply_size_max + directory::proposal_notice_size,
                                      directory::reply_plaintext_size_max);
  }
  options.schedule = paths.schedule.empty() ? options.schedule : paths.schedule;
  options.tunnels = std::move(paths.tunnels);
  options.plaintext = wire::serialize_message(request);
  options.encode_plaintext = create_report_encoder(now, request);
  const RequestKind kind = is_write ? RequestKind::write : RequestKind::read;
  client_.send_request(
      now, std::move(options),
      [this, session_id = active_->get_id(), kind,
       restored_nonce = has_grant() ? std::nullopt : std::optional(active_->token_nonce),
       updates_hint = request.has_get_supernodes(),
       callback = std::move(callback)](TimePoint now, const DirectoryAnswer& answer) {
        const auto result = interpret_answer(now, session_id, restored_nonce, kind, answer);
        if (kind == RequestKind::write && is_active(session_id) &&
            (result || result.error().code == ErrorCode::outcome_unknown)) {
          active_->has_unsettled_write = !result;
        }
        if (updates_hint && result && active_) {
          active_->unconfirmed_hint_count = 0;
        }
        callback(now, result);
      });
}

Result<proto::Response> Session::interpret_answer(TimePoint now, const link::SessionId& session_id,
                                                  std::optional<std::uint64_t> restored_nonce,
                                                  RequestKind kind, const DirectoryAnswer& answer) {
  const bool is_session_active = is_active(session_id);
  if (answer.failure) {
    if (is_session_active && !has_grant() && restored_nonce) {
      handle_restored_refusal(now, *answer.failure, *restored_nonce);
      // The refusal of an outdated token has not ended the session.
      if (is_active(session_id) && is_ownership_error(answer.failure->code)) {
        return make_directory_error(ErrorCode::unavailable);
      }
    } else if (is_session_active && restored_nonce && is_ownership_error(answer.failure->code)) {
      // The resume may have been granted with another token.
      context_.broadcast.handle_takeover_claimed(now);
    } else if (is_session_active && answer.failure->code == ErrorCode::superseded) {
      handle_superseded(now, answer.failure->login_tag);
    } else if (is_session_active && answer.failure->code == ErrorCode::not_signed_in) {
      resume_lost_session(now);
    } else if (answer.failure->code == ErrorCode::superseded &&
               !answer.failure->is_outcome_unknown && (active_ || sign_in_.is_resuming())) {
      // This device's own resume has overtaken the request.
      return make_directory_error(ErrorCode::not_signed_in);
    }
    return answer.get_error();
  }
  auto response = wire::parse_message<proto::Response>(answer.body);
  if (!response) {
    return make_directory_error(kind == RequestKind::write ? ErrorCode::outcome_unknown
                                                           : ErrorCode::unavailable);
  }
  if (!is_session_active && kind == RequestKind::read) {
    return make_directory_error(ErrorCode::not_signed_in);
  }
  if (const auto serial = response->pool().network_serial();
      serial > context_.config.network.serial) {
    context_.broadcast.handle_network_serial(now, serial, std::nullopt);
  }
  if (response->has_unread_inbox()) {
    context_.broadcast.handle_inbox_changed(now);
  }
  if (response->epoch_floor() != 0) {
    context_.broadcast.handle_epoch_floor_claimed(
        now, response->epoch_floor(),
        {response->previous_floor(), response->first_lost_position()});
  }
  return std::move(*response);
}

void Session::send_permit_request(TimePoint now, const link::SessionId& caller,
                                  overlay::Callback<overlay::RingPermit> callback,
                                  TransmissionSchedule schedule, bool needs_display_name,
                                  bool accepts_answer_check) {
  proto::SessionRequest request;
  request.mutable_get_permit()->set_accepts_answer_check(accepts_answer_check);
  request.mutable_get_permit()->set_needs_display_name(needs_display_name);
  request.mutable_get_permit()->set_caller(to_underlying(caller.user));
  request.mutable_get_permit()->set_caller_epoch(to_underlying(caller.epoch));
  const auto convert = [this, caller, expiry = now + permit_lifetime](
                           TimePoint now,
                           const proto::Response& response) -> Result<overlay::RingPermit> {
    if (response.verdict() == proto::GRANTED) {
      return overlay::RingPermit{expiry, Duration(response.log_time_ns()), response.display_name()};
    }
    if (response.verdict() == proto::ANSWER_CHECKED) {
      return overlay::RingPermit{.is_answer_check = true};
    }
    if (response.verdict() == proto::CALLER_BLOCKED) {
      return make_directory_error(ErrorCode::blocked);
    }
    if (get_login_epoch(Epoch{response.epoch()}) == get_login_epoch(caller.epoch) &&
        Epoch{response.epoch()} <= caller.epoch) {
      return make_error(ErrorCode::cancelled, "the caller has signed out");
    }
    context_.broadcast.handle_session_seen(now, convert_session(caller.user, response));
    return make_error(ErrorCode::superseded, "the caller's session is not current");
  };
  send_party_request(now, caller, std::move(request), now + command_timeout,
                     adapt_callback(std::move(callback), convert),
                     {schedule.empty() ? permit_schedule : schedule});
}

void Session::validate_session(TimePoint now, std::optional<UserId> call_party,
                               const RequestPaths& paths, overlay::Callback<> callback) {
  proto::SessionRequest request;
  request.set_validate_session(to_underlying(call_party.value_or(UserId{})));
  const auto convert = [this, call_party](TimePoint now, const proto::Response& response) {
    if (call_party) {
      context_.broadcast.handle_session_seen(now, convert_session(*call_party, response));
    }
    return Result<>();
  };
  send_party_request(now, {call_party.value_or(UserId{})}, std::move(request),
                     now + command_timeout, adapt_callback(std::move(callback), convert), paths);
}

void Session::validate_ticket(TimePoint now, TransmissionSchedule schedule,
                              overlay::Callback<overlay::DeviceState> callback) {
  proto::SessionRequest request;
  request.set_validate_session(0);
  const auto convert = [](TimePoint /*now*/, const proto::Response& response) {
    return overlay::DeviceState{
        .list_version = response.own_access().list_version(),
        .invisibility_version = directory::InvisibilityVersion{response.invisibility_version()}};
  };
  send_request(now, std::move(request), now + command_timeout,
               adapt_callback(std::move(callback), convert), {schedule});
}

void Session::poll_notices(TimePoint now, std::optional<UserId> call_party,
                           overlay::Callback<std::vector<std::string>> callback) {
  proto::SessionRequest request;
  request.set_validate_session(to_underlying(call_party.value_or(UserId{})));
  request.set_needs_notices(true);
  const auto convert = [this, call_party](TimePoint now, const proto::Response& response) {
    if (call_party) {
      context_.broadcast.handle_session_seen(now, convert_session(*call_party, response));
    }
    return std::vector<std::string>(response.notices().begin(), response.notices().end());
  };
  send_party_request(now, {call_party.value_or(UserId{})}, std::move(request),
                     now + command_timeout, adapt_callback(std::move(callback), convert),
                     {poll_schedule});
}

void Session::store_presence(TimePoint now, Presence presence,
                             directory::InvisibilityVersion version) {
  if (active_) {
    // The witnesses would pass an `invisible` on unless they hear of its withdrawal too.
    const bool concerns_witnesses = presence == Presence::invisible || has_unstored_invisibility();
    active_->unstored_presence = presence;
    active_->invisibility_version = version;
    if (concerns_witnesses && (!has_grant() || active_->presence_failure_count > 0)) {
      context_.broadcast.handle_change(now, overlay::Change::invisibility_unstored);
    }
    // Only the grant shows whether a choice from the state directory is outdated, so the first one
    // that is stored without it must reveal nothing.
    if (!active_->is_storing_presence &&
        (has_grant() || presence == Presence::invisible || active_->presence_sequence > 0)) {
      send_unstored_presence(now);
    }
  }
}

// It bypasses the queue, whose commands it would delay during an outage.
void Session::send_unstored_presence(TimePoint now) {
  active_->is_storing_presence = active_->unstored_presence != Presence::offline;
  if (!active_->is_storing_presence) {
    return;
  }
  const auto is_same_session = [this, id = active_->credential.id] {
    return active_ && active_->credential.id == id;
  };
  proto::SessionRequest request;
  request.mutable_store_presence();
  send_request(
      now, std::move(request), now + command_timeout,
      [this, is_same_session, presence = active_->unstored_presence](
          TimePoint now, const Result<proto::Response>& result) {
        if (!is_same_session()) {
          return;
        }
        Duration delay = presence_store_interval;
        std::uint8_t& failure_count = active_->presence_failure_count;
        if (!result) {
          delay = result.error().retry_after +
                  presence_store_backoff.draw_delay(context_.random, failure_count);
        } else if (active_->unstored_presence == presence) {
          active_->unstored_presence = Presence::offline;
        }
        if (!result && failure_count == 0 && active_->unstored_presence == Presence::invisible) {
          context_.broadcast.handle_change(now, overlay::Change::invisibility_unstored);
        }
        failure_count = result ? 0 : std::min(failure_count + 1, UINT8_MAX);
        timers_.schedule_callback(now + delay, [this, is_same_session](TimePoint time) {
          if (is_same_session()) {
            send_unstored_presence(time);
          }
        });
      },
      {active_->presence_failure_count > 0 ? silence_schedule : TransmissionSchedule()});
}

void Session::fetch_location_hint(TimePoint now, UserId user,
                                  overlay::Callback<overlay::Location> callback) {
  proto::SessionRequest request;
  request.set_get_location(to_underlying(user));
  const auto convert = [](TimePoint /*now*/,
                          const proto::Response& response) -> Result<overlay::Location> {
    if (response.verdict() == proto::CALLER_BLOCKED) {
      return make_directory_error(ErrorCode::blocked);
    }
    return overlay::Location{Epoch{response.epoch()},
                             convert_addresses<overlay::AddressList>(response.pool().supernodes()),
                             Duration(response.log_time_ns())};
  };
  send_request(now, std::move(request), now + location_hint_timeout,
               adapt_callback(std::move(callback), convert));
}

void Session::fetch_supernodes(TimePoint now, const overlay::AddressList& attachments,
                               bool needs_partners,
                               overlay::Callback<overlay::PoolSample> callback) {
  // The resume carries the attachments, so they need a request only while it waits for its slot.
  if (!attachments.empty() && active_ && !has_grant() && !sign_in_.is_waiting_for_slot()) {
    timers_.schedule_failure(now, std::move(callback), make_wait_timeout_error("the sign-in"));
    return;
  }
  if (!attachments.empty() && client_.is_outage_confirmed(now)) {
    timers_.schedule_failure(now, std::move(callback),
                             make_directory_error(ErrorCode::unavailable));
    return;
  }
  // The grant names supernodes, and no other request would be answered before it.
  if (attachments.empty() && !is_session_reported() && sign_in_.is_resume_cut_off()) {
    timers_.schedule_failure(now, std::move(callback), make_wait_timeout_error("the sign-in"));
    return;
  }
  proto::SessionRequest request;
  proto::SupernodeRequest& operation = *request.mutable_get_supernodes();
  for (const Address& attachment : attachments) {
    operation.add_attachments(attachment.to_integer());
  }
  operation.set_needs_partners(needs_partners);
  send_request(now, std::move(request), now + command_timeout,
               adapt_callback(std::move(callback), convert_pool));
}

void Session::report_role(TimePoint now, const overlay::RoleReport& report,
                          overlay::Callback<overlay::PoolSample> callback) {
  proto::SessionRequest request;
  proto::RoleReport& operation = *request.mutable_report_role();
  operation.set_role(to_underlying(report.role));
  operation.set_primary_client_count(report.primary_client_count);
  operation.set_free_slot_count(report.free_slot_count);
  operation.set_client_count(report.client_count);
  operation.set_client_distance(to_underlying(report.client_distance));
  if (const auto& audit = report.audit_result) {
    operation.mutable_audit()->set_target(audit->order.target.to_integer());
    operation.mutable_audit()->set_token(audit->order.token);
    operation.mutable_audit()->set_outcome(to_underlying(audit->outcome));
  }
  for (const Address& address : report.listing_queries) {
    operation.add_listing_queries(address.to_integer());
  }
  for (const link::SessionId& session : report.session_queries) {
    operation.add_queried_users(to_underlying(session.user));
    operation.add_queried_login_epochs(get_login_epoch(session.epoch));
  }
  operation.set_advertised_address(report.advertised_address.to_integer());
  operation.set_address_token(report.address_token);
  operation.set_dial_back_nonce(report.dial_back_nonce);
  if (report.witness_key) {
    *operation.mutable_witness_key() = as_string_view(*report.witness_key);
    operation.set_uplink_kbps(report.uplink_kbps);
    if (const auto* session = get_session()) {
      operation.set_state_location(
          hash_state_location(context_.state_store, session->ticket.claims.user));
    }
  }
  send_request(now, std::move(request), now + command_timeout,
               adapt_callback(std::move(callback), convert_pool));
}

void Session::fetch_contact_list(TimePoint now, overlay::Callback<overlay::ContactList> callback) {
  proto::SessionRequest request;
  request.mutable_get_page();
  queue_.add_request(now, std::move(request), context_.get_command_deadline(now),
                     adapt_callback(std::move(callback), convert_lists));
}

void Session::fetch_contact_list_in_background(TimePoint now,
                                               overlay::Callback<overlay::ContactList> callback) {
  proto::SessionRequest request;
  request.mutable_get_page();
  queue_.add_request(now, std::move(request), now + presence_lag_max,
                     adapt_callback(std::move(callback), convert_lists));
}

void Session::fetch_contact_access(TimePoint now, UserId contact, std::uint32_t key_version,
                                   overlay::Callback<overlay::ContactAccess> callback) {
  proto::SessionRequest request;
  request.set_get_access(to_underlying(contact));
  request.set_access_key_version(key_version);
  const auto convert = [contact](TimePoint /*now*/, const proto::Response& response) {
    return convert_access(contact, get_first_contact(response), response.epoch_floor());
  };
  send_request(now, std::move(request), now + command_timeout,
               adapt_callback(std::move(callback), convert));
}

void Session::replace_presence_key(TimePoint now, overlay::Callback<> callback) {
  proto::SessionRequest request;
  request.mutable_replace_presence_key();
  const auto convert = [](TimePoint /*now*/, const proto::Response& /*response*/) {
    return Result<>();
  };
  queue_.add_request(now, std::move(request), now + command_timeout,
                     adapt_callback(std::move(callback), convert));
}

void Session::change_list(TimePoint now, CommandKind kind, const std::string& user_name,
                          overlay::Callback<overlay::ListChangeResult> callback) {
  if (user_name == get_user_name()) {
    // The refusal keeps its position in the queue, because an earlier command may end the session.
    const auto refuse_change = [this](TimePoint now) {
      timers_.schedule_failure(
          now, DirectoryResponseCallback(std::bind_front(&RequestQueue::complete_request, &queue_)),
          make_error(ErrorCode::invalid_argument, "user must not be the signed-in user"));
    };
    queue_.add_task(now, refuse_change, context_.get_command_deadline(now),
                    [callback = std::move(callback)](TimePoint now, const auto& result) {
                      callback(now, tl::unexpected(result.error()));
                    });
    return;
  }
  proto::SessionRequest request;
  proto::ListChange& change = *request.mutable_change_lists()->add_changes();
  change.set_user_name(user_name);
  change.set_is_block_list(kind == CommandKind::block_user || kind == CommandKind::unblock_user);
  change.set_is_removal(kind == CommandKind::remove_contact || kind == CommandKind::unblock_user);
  const auto convert = [kind, target = crypto::derive_user_id(user_name)](
                           TimePoint /*now*/, const proto::Response& response) {
    return convert_list_change(kind, target, response);
  };
  queue_.add_request(now, std::move(request), context_.get_command_deadline(now),
                     adapt_callback(std::move(callback), convert));
}

}  // namespace cedarline::peer
