#include "peer/presence/presence_client.hpp"

#include "link/link_table.hpp"

namespace cedarline::peer {
namespace {

namespace pb = presence::pb;

/// The ring permit has just confirmed both sessions, and a call that fails at once costs nothing.
constexpr Duration call_party_delay = 1s;

}  // namespace

PresenceClient::PresenceClient(overlay::Context& context, overlay::DirectoryService& directory,
                               overlay::AttachmentService& attachments)
    : context_(context),
      directory_(directory),
      attachments_(attachments),
      port_(context.links, link::Channel::presence_client, *this),
      book_(context),
      cache_(context, book_),
      connection_(context, directory, attachments, port_, *this),
      synchronizer_(context, directory, book_, cache_, connection_, own_record_),
      chosen_presence_(context, [this](TimePoint now) {
        directory_.store_presence(now, chosen_presence_.get_presence(), get_invisibility_version());
        handle_presence_changed(now);
      }) {}

void PresenceClient::handle_command(TimePoint now, CommandId id, const Command& command) {
  if (command.kind != CommandKind::set_presence && command.kind != CommandKind::list_contacts) {
    granted_blocks_ = GrantedBlocks::changed;
  }
  if (command.kind == CommandKind::set_presence) {
    set_presence(now, id, command.presence);
  } else if (command.kind == CommandKind::list_contacts) {
    synchronizer_.list_contacts(now, id, command.user);
  } else if (command.kind == CommandKind::set_call_policy) {
    set_call_policy(now, id, command.call_policy);
  } else {
    synchronizer_.change_list(now, id, command.kind, command.user);
  }
}

void PresenceClient::set_call_policy(TimePoint now, CommandId id, CallPolicy policy) {
  if (policy > CallPolicy::contacts) {
    context_.fail_command(id, {ErrorCode::invalid_argument, "policy must be anyone or contacts"});
    return;
  }
  synchronizer_.change_list(
      now, id, policy == CallPolicy::contacts ? CommandKind::block_user : CommandKind::unblock_user,
      std::string(directory::strangers_name));
}

void PresenceClient::erase_lists() {
  synchronizer_.erase_stored_lists();
  granted_blocks_ = GrantedBlocks::unknown;
}

bool PresenceClient::has_lists(UserId user, std::uint32_t list_version,
                               std::uint32_t epoch_floor) const {
  const auto table = book_.load_table(user);
  return table && table->get_blocked_users() && table->get_unconfirmed_changes().empty() &&
         table->get_header().list_version == list_version &&
         table->get_header().epoch_floor >= epoch_floor;
}

bool PresenceClient::has_confirmed_session() const {
  const overlay::SessionInfo* session = directory_.get_session();
  return session != nullptr && session->confirmation != overlay::Confirmation::none;
}

Presence PresenceClient::get_presence() const {
  return has_confirmed_session() ? chosen_presence_.get_presence() : Presence::offline;
}

void PresenceClient::set_presence(TimePoint now, CommandId id, Presence presence) {
  if (!presence::ChosenPresence::is_settable(presence)) {
    context_.fail_command(
        id, {ErrorCode::invalid_argument, "presence must be online, away, busy or invisible"});
    return;
  }
  if (!has_confirmed_session()) {
    context_.fail_command(id, {ErrorCode::not_signed_in, "set_presence requires a session"});
    return;
  }
  initial_presence_.reset();  // Of an earlier sign_in, which may yet be granted.
  is_invisibility_restored_ = false;
  chosen_presence_.set_presence(now, id, presence);
}

void PresenceClient::load_device_presence(const overlay::SessionInfo& session) {
  const crypto::TicketClaims& claims = session.ticket.claims;
  chosen_presence_.start_session(claims.user, claims.epoch,
                                 book_.get_header().is_owner_invisible != 0);
}

void PresenceClient::choose_session_presence(TimePoint now, const overlay::SessionInfo& session) {
  load_device_presence(session);
  const bool has_account_choice = presence::ChosenPresence::is_settable(session.chosen_presence);
  const Presence account_presence = has_account_choice ? session.chosen_presence : Presence::online;
  const Presence device_presence = chosen_presence_.get_presence();
  const std::optional<Epoch> device_epoch = chosen_presence_.find_choice_epoch();
  // The later choice wins. An `invisible` of unknown age wins too, because that error reveals
  // nothing.
  const bool is_device_choice_kept =
      (device_epoch && std::pair(*device_epoch, get_invisibility_version()) >=
                           std::pair(session.presence_epoch, session.invisibility_version)) ||
      (device_presence == Presence::invisible && device_epoch.value_or(Epoch{}) == Epoch{});
  std::optional<Presence> command_presence;
  if (is_invisibility_restored_) {
    command_presence = Presence::invisible;
  } else if (!session.is_resumed || session.confirmation != overlay::Confirmation::directory) {
    // A restored session may stand in for a sign-in that is being retried.
    command_presence = std::exchange(initial_presence_, std::nullopt);
  }
  const Presence presence =
      command_presence.value_or(is_device_choice_kept ? device_presence : account_presence);
  // A repeated choice needs its new epoch, to outdate other devices' choices. A visible value of
  // the device may be only a copy of the account's.
  const bool is_repeated_invisibility = presence == Presence::invisible &&
                                        (command_presence || device_epoch > session.presence_epoch);
  if (presence != device_presence ||
      (command_presence && (presence != account_presence || is_repeated_invisibility))) {
    chosen_presence_.set_initial_presence(now, presence);
  }
  // A restored session may have queued the choice of a rolled-back device.
  const bool is_queued_choice_outdated = session.is_resumed && presence != device_presence;
  if (presence != account_presence || command_presence || is_repeated_invisibility ||
      is_queued_choice_outdated) {
    directory_.store_presence(now, presence, get_invisibility_version());
  }
}

void PresenceClient::handle_lost_invisibility(TimePoint now) {
  is_invisibility_restored_ = true;
  chosen_presence_.set_initial_presence(now, Presence::invisible);
  attachments_.set_invisible(now, true);
}

void PresenceClient::start_publication(TimePoint now, const overlay::SessionInfo& session) {
  choose_session_presence(now, session);
  connection_.start_session(now);
  handle_presence_changed(now);
}

void PresenceClient::handle_presence_changed(TimePoint now) {
  if (own_record_.set_presence(chosen_presence_.get_presence())) {
    connection_.mark_record_changed(now);
  }
  if (book_.set_owner_invisible(is_invisible())) {
    cache_.schedule_store(now);
  }
  attachments_.set_invisible(now, is_invisible());
}

bool PresenceClient::try_admit_caller(TimePoint now, UserId caller) {
  // Until its confirmation, a restored session may have lost an `invisible` in a rollback.
  if (!is_invisible() && has_confirmed_session()) {
    return true;
  }
  if (!book_.has_block_list() || book_.is_blocked(caller) ||
      book_.has_unconfirmed_revocation(caller)) {
    return false;
  }
  // Only a mutual contact's key is given out. If the caller is invisible too, no record shows that
  // it has added this user, so the lists are read before the next copy of its invite.
  const auto contact = book_.get_table()->find_contact(caller);
  if (is_invisible() && contact && !contact->access.presence_key) {
    synchronizer_.request_list_read(now);
  }
  return contact && contact->access.presence_key;
}

// A cached contact may be the name of a deleted account, whose successor is a stranger.
overlay::StoredBlock PresenceClient::find_stored_block(UserId user) const {
  const overlay::SessionInfo* session = directory_.get_session();
  if (granted_blocks_ == GrantedBlocks::none && session != nullptr &&
      !synchronizer_.is_book_current()) {
    return {overlay::StoredBlock::State::absent, session->list_version};
  }
  return synchronizer_.find_stored_block(user);
}

bool PresenceClient::may_be_blocked(UserId user) const {
  return synchronizer_.has_unread_changes() || book_.is_blocked(user) || book_.blocks_strangers();
}

// A contact's session counts as replaced once its successor's record has arrived. It need not have
// a record itself, because it may be invisible.
std::optional<overlay::OwnerKey> PresenceClient::answer_key_query(TimePoint now,
                                                                  const link::SessionId& watcher,
                                                                  const overlay::KeyQuery& query) {
  if (!has_confirmed_session() || !synchronizer_.is_book_current() ||
      book_.has_unconfirmed_revocation(watcher.user)) {
    return std::nullopt;
  }
  const auto held_version = book_.get_held_version(watcher.user);
  if (held_version && held_version->epoch > watcher.epoch && !book_.is_blocked(watcher.user)) {
    return std::nullopt;
  }
  if (!held_version || book_.is_blocked(watcher.user)) {
    // A proof costs the other watchers nothing, but fails after a local key or an exhausted chain.
    const bool is_proven = own_record_.accept_key_proof(now, watcher.user, query.key_proof);
    const bool is_admitted = !is_proven && book_.may_have_access(watcher.user);
    if (is_proven || (is_admitted &&
                      own_record_.admit_unconfirmed_watcher(now, context_.random, watcher.user))) {
      connection_.mark_record_changed(now);
    }
    if (!is_admitted) {
      return std::nullopt;
    }
  }
  const presence::OwnAccess& own = *own_record_.get_latest_access();
  return overlay::OwnerKey{own_record_.select_keys(watcher.user, query.key_version),
                           own.epoch_floor, own.list_version};
}

void PresenceClient::handle_contact_key(TimePoint now, UserId contact,
                                        const overlay::OwnerKey& key) {
  synchronizer_.handle_epoch_floor(now, key.epoch_floor);
  book_.apply_contact_key(now, contact, key);
  cache_.schedule_store(now);
}

void PresenceClient::handle_epoch_floor_claimed(TimePoint now, std::uint32_t epoch_floor,
                                                const LossCut& cut) {
  if (epoch_floor > book_.get_header().epoch_floor) {
    synchronizer_.handle_epoch_floor(now, epoch_floor, cut);
  }
}

void PresenceClient::find_user(TimePoint now, UserId user,
                               overlay::Callback<overlay::Location> callback) {
  lookups_.push_back(std::make_shared<presence::LocationLookup>(
      now, port_, context_.links.get_typical_rtt(), connection_.list_servers(), user,
      std::move(callback)));
}

void PresenceClient::set_call_party(TimePoint now, std::optional<UserId> user) {
  const std::optional<UserId> previous_party = std::exchange(call_party_, user);
  if (previous_party == user) {
    return;
  }
  if (previous_party && call_party_time_ == no_deadline &&
      !book_.get_held_version(*previous_party)) {
    connection_.mark_subscription_changed(now, *previous_party);
  }
  call_party_version_ = {};
  call_party_time_ = user ? now + call_party_delay : no_deadline;
}

void PresenceClient::handle_change(TimePoint now, overlay::Change change) {
  using enum overlay::Change;
  chosen_presence_.flush_commands(now);
  // List commands wait for a password sign-in, so an earlier one was the previous user's.
  if (const overlay::SessionInfo* session = directory_.get_session();
      (change == signed_in || change == session_resumed) && session != nullptr &&
      (granted_blocks_ != GrantedBlocks::changed ||
       (!session->is_resumed && session->ticket.claims.user != chosen_presence_.get_user()))) {
    granted_blocks_ = session->may_have_blocks ? GrantedBlocks::unknown : GrantedBlocks::none;
  }
  if (const overlay::SessionInfo* session = directory_.get_session();
      change == signed_in && session != nullptr) {
    synchronizer_.start_session(now, *session);
    synchronizer_.schedule_key_check(now);
    if (session->confirmation != overlay::Confirmation::none) {
      start_publication(now, *session);
      // After the choice of the presence, for which the stored lists may hold `invisible`.
      synchronizer_.adopt_granted_lists(now, *session);
    } else {
      load_device_presence(*session);
      attachments_.set_invisible(now, is_invisible());
    }
  } else if (change == user_blocked && !has_confirmed_session()) {
    synchronizer_.handle_missing_block();
  } else if (change == session_confirmed && session != nullptr) {
    start_publication(now, *session);
  } else if (change == session_resumed && session != nullptr) {
    synchronizer_.handle_grant(now, *session);
    choose_session_presence(now, *session);
    handle_presence_changed(now);
  } else if (change == attachments_changed) {
    connection_.handle_attachments_changed(now);
  } else if (change == network_changed) {
    synchronizer_.schedule_key_check(now);
  } else if (change == ticket_renewed) {
    connection_.mark_record_changed(now, presence::Granularity::ticket);
  } else if (change == session_ending) {
    connection_.end_session();
    cache_.flush_changes(now);
  } else if (change == signed_out || change == superseded) {
    connection_.end_session();
    synchronizer_.end_session(now);
    is_invisibility_restored_ = false;
  }
}

void PresenceClient::handle_timeout(TimePoint now) {
  chosen_presence_.flush_commands(now);
  // A callback may start another lookup, so this iterates over a copy.
  for (const auto& lookup : std::vector(lookups_)) {
    if (lookup->poll_timeout() <= now) {
      lookup->handle_timeout(now);
    }
  }
  std::erase_if(lookups_, [](const auto& lookup) { return lookup->poll_timeout() == no_deadline; });
  if (call_party_time_ <= now) {
    call_party_time_ = no_deadline;
    if (!book_.get_held_version(*call_party_)) {
      connection_.mark_subscription_changed(now, *call_party_);
    }
  }
  if (granted_blocks_ == GrantedBlocks::none && synchronizer_.is_book_current()) {
    granted_blocks_ = GrantedBlocks::unknown;
  }
  synchronizer_.handle_timeout(now);
  if (own_record_.poll_timeout() <= now && own_record_.handle_timeout(now)) {
    connection_.mark_record_changed(now);
  }
  if (cache_.poll_timeout() <= now) {
    cache_.flush_changes(now);
  }
  if (connection_.poll_timeout() <= now) {
    connection_.handle_timeout(now);
  }
}

TimePoint PresenceClient::poll_timeout() const {
  TimePoint timeout = std::min({synchronizer_.poll_timeout(), connection_.poll_timeout(),
                                call_party_time_, cache_.poll_timeout(),
                                chosen_presence_.poll_timeout(), own_record_.poll_timeout()});
  for (const auto& lookup : lookups_) {
    timeout = std::min(timeout, lookup->poll_timeout());
  }
  return timeout;
}

void PresenceClient::handle_message(TimePoint now, const link::Message& message) {
  // A supernode sends on the link that this client has initiated.
  if (message.session) {
    ++context_.drops.unauthenticated;
    return;
  }
  const auto request = wire::parse_message<pb::Request>(message.payload);
  const auto updates =
      request ? presence::parse_updates(as_byte_view(request->updates().batch())) : std::nullopt;
  if (!updates) {
    ++context_.drops.malformed;
    return;
  }
  const Address& sender = message.source.address;
  pb::Response response;
  std::vector<overlay::SeenSession> seen_sessions;
  if (request->has_check()) {
    connection_.handle_check(now, sender, request->check());
  } else if (request->has_closed_stream_id()) {
    connection_.handle_stream_closed(now, sender, presence::StreamId{request->closed_stream_id()});
  } else if (request->has_newer_ticket()) {
    if (const auto session =
            presence::verify_encoded_ticket(context_, as_byte_view(request->newer_ticket()))) {
      seen_sessions.push_back(*session);
    }
  } else if (!connection_.is_current_stream(sender,
                                            presence::StreamId{request->updates().stream_id()})) {
    response.set_is_refused(true);
  } else if (connection_.try_accept_round(request->updates().round())) {
    seen_sessions = handle_updates(now, *updates);
  }
  if (message.request) {
    port_.send_response(now, *message.request, wire::serialize_message(response));
  }
  // Last, because the broadcast may end this session.
  for (const overlay::SeenSession& session : seen_sessions) {
    context_.broadcast.handle_session_seen(now, session);
  }
}

std::vector<overlay::SeenSession> PresenceClient::handle_updates(
    TimePoint now, const std::vector<presence::Update>& updates) {
  std::vector<overlay::SeenSession> seen_sessions;
  for (const presence::Update& update : updates) {
    if (update.kind == presence::UpdateKind::complete && update.user == call_party_ &&
        presence::verify_update(context_, update, {})) {
      const Epoch epoch = update.record.version.epoch;
      seen_sessions.emplace_back(
          update.user, epoch,
          get_process_counter(epoch) != 0 ? crypto::LoginTag::resume : crypto::LoginTag::unknown);
    }
    if (update.user == call_party_ && is_call_party_watched()) {
      call_party_version_ = update.record.version;
    } else if (!book_.handle_update(now, update)) {
      connection_.mark_subscription_changed(now, update.user);
    }
  }
  return seen_sessions;
}

bool PresenceClient::has_presence_key() const {
  return own_record_.get_latest_access().has_value();
}

void PresenceClient::fill_record_body(const presence::Version& version,
                                      presence::RecordBody& body) const {
  const presence::ContactTable::Header& header = book_.get_header();
  own_record_.fill_record_body(context_.suite, version, header.list_version, header.change_tags,
                               body);
}

std::vector<UserId> PresenceClient::list_watched_users() const {
  std::vector<UserId> users = book_.list_users();
  if (is_call_party_watched()) {
    users.push_back(*call_party_);
  }
  return users;
}

std::optional<presence::Version> PresenceClient::get_held_version(UserId user) const {
  return user == call_party_ && is_call_party_watched() ? call_party_version_
                                                        : book_.get_held_version(user);
}

presence::Digest PresenceClient::compute_subscription_digest() const {
  presence::Digest digest = book_.compute_subscription_digest();
  if (is_call_party_watched()) {
    digest ^= presence::compute_digest(*call_party_) ^
              compute_digest(*call_party_, call_party_version_, presence::Granularity::content);
  }
  return digest;
}

bool PresenceClient::is_call_party_watched() const {
  return call_party_ && call_party_time_ == no_deadline && !book_.get_held_version(*call_party_);
}

}  // namespace cedarline::peer
