#include "peer/call/caller_screen.hpp"

namespace cedarline::peer {
namespace {

constexpr Duration request_interval = 1s;
/// No account has this id, so only a user who admits everybody admits it.
constexpr UserId stranger{};

}  // namespace

bool CallerScreen::try_admit_caller(TimePoint now, const call::Invite& invite) {
  const crypto::CertificateClaims& login = invite.ticket.certificate.claims;
  if (!context_.contacts.try_admit_caller(now, invite.is_from_stranger ? stranger : login.user)) {
    return false;
  }
  if (!login.is_name_reused || context_.contacts.try_admit_caller(now, stranger)) {
    return true;
  }
  const crypto::TicketClaims& own = context_.directory.get_session()->ticket.claims;
  const link::SessionId session{own.user, own.epoch};
  Confirmation& confirmation = confirmations_.get_mutable()[login.user];
  if (confirmation.is_contact && confirmation.session == session &&
      confirmation.login_epoch == login.login_epoch) {
    return true;
  }
  if (confirmation.request_time + request_interval <= now) {
    confirmation = {session, login.login_epoch, now};
    context_.directory.fetch_contact_access(
        now, login.user, 0,
        [this, login, session](TimePoint /*now*/, const Result<overlay::ContactAccess>& access) {
          Confirmation& latest = confirmations_.get_mutable()[login.user];
          if (access && latest.session == session && latest.login_epoch == login.login_epoch) {
            latest.is_contact = access->presence_key.has_value();
          }
        });
  }
  return false;
}

}  // namespace cedarline::peer
