#include "peer/call/caller_screen.hpp"

namespace cedarline::peer {
namespace {

constexpr Duration request_interval = 1s;
/// After it, the caller's word that it has accepted a contact request stands for the directory's.
constexpr Duration directory_overdue_delay = 500ms;
/// No account has this id, so only a user who admits everybody admits it.
constexpr UserId stranger{};

}  // namespace

CallerScreen::Caller::Caller(const call::Invite& invite)
    : user(invite.ticket.certificate.claims.user),
      login_epoch(invite.ticket.certificate.claims.login_epoch),
      is_name_reused(invite.ticket.certificate.claims.is_name_reused),
      is_stranger(invite.is_from_stranger),
      is_contact(invite.is_from_contact) {}

bool CallerScreen::try_admit_caller(TimePoint now, const Caller& caller) {
  if (!context_.contacts.try_admit_caller(now, caller.is_stranger ? stranger : caller.user)) {
    // A caller that lies gains little: it could accept the request instead. Either side's lists
    // may have an earlier account of a reused name.
    return caller.is_contact && !caller.is_name_reused &&
           context_.contacts.is_known_contact(caller.user) &&
           !context_.directory.get_session()->ticket.certificate.claims.is_name_reused &&
           update_confirmation(now, caller).unanswered_since <= now - directory_overdue_delay;
  }
  return !caller.is_name_reused || context_.contacts.try_admit_caller(now, stranger) ||
         update_confirmation(now, caller).is_contact;
}

const CallerScreen::Confirmation& CallerScreen::update_confirmation(TimePoint now,
                                                                    const Caller& caller) {
  const crypto::TicketClaims& own = context_.directory.get_session()->ticket.claims;
  const link::SessionId session{own.user, own.epoch};
  Confirmation& confirmation = confirmations_.get_mutable()[caller.user];
  if (confirmation.session != session || confirmation.login_epoch != caller.login_epoch) {
    confirmation = {session, caller.login_epoch, confirmation.request_time};
  }
  if (!confirmation.is_contact && confirmation.request_time + request_interval <= now) {
    confirmation.request_time = now;
    confirmation.unanswered_since = std::min(confirmation.unanswered_since, now);
    context_.directory.fetch_contact_access(
        now, caller.user, 0,
        [this, caller, session](TimePoint /*now*/, const Result<overlay::ContactAccess>& access) {
          Confirmation& latest = confirmations_.get_mutable()[caller.user];
          if (access && latest.session == session && latest.login_epoch == caller.login_epoch) {
            latest.is_contact = access->presence_key.has_value();
            latest.unanswered_since = no_deadline;
          }
        });
  }
  return confirmation;
}

}  // namespace cedarline::peer
