// Creates, suspends and deletes accounts, and applies the uses of tokens.
//
//        create          suspend
//   none ------> active <-------> suspended
//                 ^  |  reinstate     |
//          create |  v delete         | delete
//                deleted <------------'
//
// Invariants:
// - A deleted account keeps only its name, its versions and the record of its tokens. A later
//   account of that name continues them, so it repeats no presence key and accepts no earlier
//   token.
// - A revocation (by the operator, a password reset or a deletion) voids the earlier tokens.
// - So does a new history, for every account.
// - A token is used once: its id stays in `used_tokens`, or its expiry is at most
//   `forgotten_token_expiry`. Neither depends on a clock.
#pragma once

#include <functional>

#include "base/result.hpp"
#include "directory/core/account.hpp"
#include "directory/core/epoch_floor.hpp"
#include "directory/core/log.pb.h"

namespace cedarline::directory {

/// For how long after a token's use the same device may complete its sign-in.
inline constexpr std::chrono::seconds token_login_lifetime = 5min;

/// Returns why `use` cannot be applied to `record`, which is of AccountStore::find_record.
Result<> check_token_use(const std::optional<Account>& record, const proto::TokenUse& use,
                         const HistoryStart& history_start);
/// Returns the account's record of `use`, or null unless that very request has been applied.
const proto::UsedToken* find_applied_use(const Account& record, const proto::TokenUse& use);
/// Returns the verifier that a sign-in of the device must match: that of its token, or else that of
/// the password.
PasswordVerifier select_verifier(const Account& account, std::uint64_t device_id,
                                 std::int64_t unix_time);

class AccountLifecycle {
 public:
  /// Ends the user's login as a takeover does, and returns the login epoch that must be fenced.
  using LoginRevoker = std::function<std::uint32_t(UserId user, const Account& account)>;

  AccountLifecycle(AccountStore& accounts, const VersionOffsets& offsets,
                   const HistoryStart& history_start, LoginRevoker revoke_login)
      : accounts_(accounts),
        offsets_(offsets),
        history_start_(history_start),
        revoke_login_(std::move(revoke_login)) {}

  /// Returns false if the name is in use, or the request is that of a deleted account.
  bool try_create_account(UserId user, const proto::AccountCreation& creation);
  /// Returns whether it has created the account.
  bool apply_token_use(UserId user, const proto::TokenUse& use);
  /// The deletion by its user, whose session is `session_id`.
  void apply_deletion(UserId user, std::uint64_t session_id, const proto::Deletion& deletion);
  /// Takes the operations that name an account. Returns the login epoch to be fenced, or 0.
  Result<std::uint32_t> apply_operation(const proto::AdminOperation& operation,
                                        std::int64_t unix_time);

 private:
  /// These two store the account.
  std::uint32_t revoke_access(UserId user, Account& account, std::int64_t unix_time);
  std::uint32_t delete_account(UserId user, const Account& account, std::uint64_t session_id,
                               std::int64_t unix_time);

  AccountStore& accounts_;
  const VersionOffsets& offsets_;
  const HistoryStart& history_start_;
  LoginRevoker revoke_login_;
};

}  // namespace cedarline::directory
