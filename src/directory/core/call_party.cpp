#include "directory/core/call_party.hpp"

#include "protocol/call/handshake.hpp"

namespace cedarline::directory {
namespace {

/// Returns the epoch of the session of `party` that has signed the proof, or 0.
Epoch verify_party_proof(const ServiceContext& context, const PendingSessionRequest& pending,
                         UserId party) {
  std::vector<crypto::PublicKey> ticket_keys;
  for (const KeyGeneration& generation : context.authority.get_keys().generations) {
    ticket_keys.push_back(generation.ticket_keys.public_key);
  }
  const proto::PartyProof& proof = pending.request.party_proof();
  const ByteView signal = as_byte_view(proof.signal());
  crypto::TicketClaims claims;
  if (const auto invite_key = wire::parse_fixed_field<crypto::PublicKey>(proof.invite_key())) {
    if (const auto reply =
            call::verify_invite_reply(context.suite, ticket_keys, *invite_key, signal)) {
      claims = reply->ticket.claims;
    }
  } else if (const auto invite = call::verify_invite(context.suite, ticket_keys, signal);
             invite && invite->callee == pending.session.user) {
    claims = invite->ticket.claims;
  }
  return claims.user == party ? claims.epoch : Epoch{};
}

/// Returns the row of a user that has signed out in the session with `epoch`.
SessionRow make_signed_out_row(UserId user, Epoch epoch) {
  return {.user = user,
          .epoch = get_login_epoch(epoch) + 1,
          .resume_counter = get_process_counter(epoch)};
}

}  // namespace

bool is_invisible_to(const AccountStore& accounts, const SessionRow& row, UserId reader) {
  return row.chosen_presence == to_underlying(Presence::invisible) && row.user != reader &&
         !(accounts.grants_access(row.user, reader) && accounts.grants_access(reader, row.user));
}

bool is_party_hidden(const ReplicatedState& state, UserId party, UserId reader) {
  const auto lock = state.lock_for_reading();
  const SessionRow* row = state.get_sessions().find_row(party);
  return row != nullptr && is_invisible_to(state.get_accounts(), *row, reader);
}

// The decision is made once, so that no permit is granted whose call the log has not recorded.
void screen_call_party(TimePoint now, const ServiceContext& context, SessionLimiters& limiters,
                       PendingSessionRequest& pending, proto::Command& command) {
  const UserId party{command.call_party()};
  pending.hidden_party_epoch.reset();
  if (party == UserId{} || !is_party_hidden(context.state, party, pending.session.user)) {
    return;
  }
  const bool is_verified =
      pending.request.has_party_proof() &&
      limiters.party_proofs.try_consume(now, to_underlying(pending.session.user));
  const Epoch epoch = is_verified ? verify_party_proof(context, pending, party) : Epoch{};
  pending.hidden_party_epoch = epoch;
  const auto lock = context.state.lock_for_reading();
  const SessionRow* row = context.state.get_sessions().find_row(party);
  if (epoch == Epoch{} || row == nullptr || row->get_epoch() > epoch) {
    command.clear_call_party();
  }
}

SessionRow build_party_row(const ReplicatedState& state, const PendingSessionRequest& pending,
                           UserId party) {
  const SessionRow* row = state.get_sessions().find_row(party);
  if (row == nullptr) {
    return {.user = party};
  }
  if (!pending.hidden_party_epoch) {
    return *row;
  }
  const Epoch proven_epoch = *pending.hidden_party_epoch;
  if (proven_epoch == Epoch{}) {
    const proto::AccountAttributes attributes =
        state.get_accounts().find_account(party).value_or(Account()).attributes;
    // The epoch of a repeated choice would show a later session.
    return make_signed_out_row(party, attributes.first_invisible_epoch() != 0
                                          ? Epoch{attributes.first_invisible_epoch()}
                                          : make_epoch(attributes.presence_epoch(),
                                                       attributes.presence_process_counter()));
  }
  if (row->get_epoch() <= proven_epoch) {
    return *row;
  }
  // The lowest epoch that ends the proven session, or an old proof would show every later restart.
  const std::uint32_t login_epoch = get_login_epoch(proven_epoch);
  return make_signed_out_row(party,
                             get_login_epoch(row->get_epoch()) == login_epoch
                                 ? make_epoch(login_epoch, get_process_counter(proven_epoch) + 1)
                                 : make_epoch(login_epoch + 1));
}

}  // namespace cedarline::directory
