#include "peer/call/caller_screen.hpp"

namespace cedarline::peer {
namespace {

constexpr Duration request_interval = 1s;
/// No account has this id, so only a user who admits everybody admits it.
constexpr UserId stranger{};

}  // namespace

CallerScreen::Caller::Caller(const call::Invite& invite)
    : user(invite.ticket.certificate.claims.user),
      login_epoch(invite.ticket.certificate.claims.login_epoch),
      is_name_reused(invite.ticket.certificate.claims.is_name_reused),
      is_stranger(invite.is_from_stranger) {}

bool CallerScreen::try_admit_caller(TimePoint now, const Caller& caller) {
  if (!context_.contacts.try_admit_caller(now, caller.is_stranger ? stranger : caller.user)) {
    return false;
  }
  if (!caller.is_name_reused || context_.contacts.try_admit_caller(now, stranger)) {
    return true;
  }
  const crypto::TicketClaims& own = context_.directory.get_session()->ticket.claims;
  const link::SessionId session{own.user, own.epoch};
  Confirmation& confirmation = confirmations_.get_mutable()[caller.user];
  if (confirmation.is_contact && confirmation.session == session &&
      confirmation.login_epoch == caller.login_epoch) {
    return true;
  }
  if (confirmation.request_time + request_interval <= now) {
    confirmation = {session, caller.login_epoch, now};
    context_.directory.fetch_contact_access(
        now, caller.user, 0,
        [this, caller, session](TimePoint /*now*/, const Result<overlay::ContactAccess>& access) {
          Confirmation& latest = confirmations_.get_mutable()[caller.user];
          if (access && latest.session == session && latest.login_epoch == caller.login_epoch) {
            latest.is_contact = access->presence_key.has_value();
          }
        });
  }
  return false;
}

}  // namespace cedarline::peer
