#include "directory/core/deletion_check.hpp"

namespace cedarline::directory {
namespace {

// An account that `restore` or `recover` has lost was not deleted.
bool was_deleted_since(const AccountStore& accounts, UserId user, std::int64_t unix_time) {
  if (!accounts.was_deleted(user)) {
    return false;
  }
  const auto account = accounts.find_account(user);
  return !account || unix_time < account->attributes.owner_change_time();
}

}  // namespace

void propose_deletion_check(TimePoint now, const ServiceContext& context,
                            const Requester& requester, const proto::DeletionCheck& check) {
  const std::int64_t unix_time = context.host.read_unix_time() - check.age_seconds();
  context.propose_read(now, PendingAnswer([&context, requester, user = UserId{check.user()},
                                           unix_time](TimePoint /*now*/) {
                         const auto lock = context.state.lock_for_reading();
                         if (was_deleted_since(context.state.get_accounts(), user, unix_time)) {
                           context.sender.send_failure(requester, {ErrorCode::unknown_user});
                         } else {
                           context.sender.send_response(requester, {});
                         }
                       }));
}

}  // namespace cedarline::directory
