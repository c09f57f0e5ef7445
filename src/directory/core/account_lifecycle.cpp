#include "directory/core/account_lifecycle.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "crypto/user_name.hpp"
#include "directory/core/host_services.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

using Operation = proto::AdminOperation;

/// A token that expires before this many used ones is refused, although it may be unused.
constexpr int used_token_count_max = 32;
/// A history whose start is further in the future got it from a wrong clock, which must not refuse
/// every identity token until then.
constexpr std::chrono::seconds history_start_lead_max = 1h;

tl::unexpected<Error> make_token_error(std::string message) {
  return make_error(ErrorCode::invalid_token, std::move(message));
}

std::uint64_t get_token_id(const proto::TokenUse& use) {
  return wire::Reader(as_byte_view(use.token_hash())).read<std::uint64_t>();
}

const proto::UsedToken* find_used_token(const proto::TokenState& tokens,
                                        const proto::TokenUse& use) {
  const auto match =
      std::ranges::find(tokens.used_tokens(), get_token_id(use), &proto::UsedToken::id);
  return match != tokens.used_tokens().end() ? &*match : nullptr;
}

bool is_of_earlier_history(const proto::TokenState& tokens, const proto::TokenUse& use,
                           const HistoryStart& start) {
  if (!use.has_identity()) {
    return tokens.issued_token_floor() != start.epoch_floor;
  }
  return start.unix_time != 0 &&
         start.unix_time <= use.unix_time() + history_start_lead_max.count() &&
         use.identity().issue_time() <= start.unix_time + identity_clock_skew_max.count();
}

Result<> check_token(const proto::TokenState& tokens, const proto::TokenUse& use,
                     const HistoryStart& history_start) {
  if (find_used_token(tokens, use) != nullptr) {
    return make_token_error("the token has been used");
  }
  if (!use.has_identity()) {
    if (tokens.issued_token_hash().empty() ||
        !crypto::are_secrets_equal(as_byte_view(tokens.issued_token_hash()),
                                   as_byte_view(use.token_hash()))) {
      return make_token_error("the token is not the latest that was issued for this user");
    }
    if (is_of_earlier_history(tokens, use, history_start)) {
      return make_token_error(
          "the token was issued before the directory's last restore or recovery");
    }
    return use.unix_time() < tokens.issued_token_expiry()
               ? Result<>()
               : make_token_error("the token has expired");
  }
  if (use.identity().expiry_time() <= tokens.forgotten_token_expiry()) {
    return make_token_error("the token may have been used");
  }
  if (is_of_earlier_history(tokens, use, history_start)) {
    return make_token_error(fmt::format(
        "the token's iat must be over {} s after the directory's last restore or recovery",
        identity_clock_skew_max.count()));
  }
  // A service whose clock is ahead may have signed such a token before the revocation.
  if (tokens.revocation_time() != 0 &&
      use.identity().issue_time() <= tokens.revocation_time() + identity_clock_skew_max.count()) {
    return make_token_error(
        fmt::format("the token's iat must be over {} s after the user's access was last revoked",
                    identity_clock_skew_max.count()));
  }
  return {};
}

void record_token_use(proto::TokenState& tokens, const proto::TokenUse& use) {
  auto& used_tokens = *tokens.mutable_used_tokens();
  const auto get_earliest = [&] {
    return std::ranges::min_element(std::as_const(used_tokens), {}, &proto::UsedToken::expiry_time);
  };
  // The answer to a use reads its entry, so an expired one stays while copies may arrive.
  while (!used_tokens.empty() &&
         (used_tokens.size() >= used_token_count_max ||
          get_earliest()->expiry_time() + token_login_lifetime.count() < use.unix_time())) {
    tokens.set_forgotten_token_expiry(
        std::max(tokens.forgotten_token_expiry(), get_earliest()->expiry_time()));
    used_tokens.erase(get_earliest());
  }
  proto::UsedToken& used = *used_tokens.Add();
  used.set_id(get_token_id(use));
  used.set_device_id(use.device_id());
  // An issued token is erased, so its expiry must not raise forgotten_token_expiry.
  used.set_expiry_time(use.has_identity() ? use.identity().expiry_time() : use.unix_time());
  if (!use.has_identity()) {
    tokens.clear_issued_token_hash();
    tokens.clear_issued_token_expiry();
  }
}

Account create_record(std::optional<Account> deleted, const std::string& name,
                      std::uint64_t creation_id, std::int64_t unix_time) {
  if (deleted && deleted->attributes.owner_change_time() < unix_time) {
    deleted->attributes.set_owner_change_time(unix_time);
  }
  Account account = std::move(deleted).value_or(Account());
  account.name = name;
  account.creation_id = creation_id;
  account.attributes.clear_is_deleted();
  return account;
}

// A deletion that is dated in the future got its date from a wrong clock.
bool precedes_deletion(const proto::AccountCreation& creation, const Account& deleted) {
  const std::int64_t deletion_time = deleted.attributes.owner_change_time();
  return creation.has_age_seconds() &&
         creation.unix_time() - creation.age_seconds() < deletion_time &&
         deletion_time <= creation.unix_time() + identity_clock_skew_max.count();
}

PasswordVerifier read_verifier(const std::string& field) {
  return wire::Reader(as_byte_view(field)).read<PasswordVerifier>();
}

}  // namespace

Result<> check_token_use(const std::optional<Account>& record, const proto::TokenUse& use,
                         const HistoryStart& history_start) {
  const bool exists = record && !record->attributes.is_deleted();
  const bool is_suspended = exists && record->attributes.is_suspended();
  // The identity service vouches for its token's holder, who may learn of a suspension at once.
  if (Result<> result =
          check_token(record ? record->attributes.tokens() : proto::TokenState::default_instance(),
                      use, history_start);
      !result && !(is_suspended && use.has_identity())) {
    return result;
  }
  // Another name may have the same id.
  if (exists && (use.purpose() == proto::CREATE_ACCOUNT || record->name != use.user_name())) {
    return make_error(ErrorCode::account_exists, {});
  }
  if (!exists && use.purpose() == proto::RESET_PASSWORD) {
    return make_error(ErrorCode::unknown_user, {});
  }
  if (is_suspended) {
    return make_error(ErrorCode::account_suspended, {});
  }
  return {};
}

const proto::UsedToken* find_applied_use(const Account& record, const proto::TokenUse& use) {
  const proto::UsedToken* used = find_used_token(record.attributes.tokens(), use);
  return used != nullptr && used->device_id() == use.device_id() ? used : nullptr;
}

PasswordVerifier select_verifier(const Account& account, std::uint64_t device_id,
                                 std::int64_t unix_time) {
  for (const proto::UsedToken& used : account.attributes.tokens().used_tokens()) {
    if (used.device_id() == device_id && unix_time < used.login_expiry_time()) {
      return read_verifier(used.login_verifier());
    }
  }
  return account.password_verifier;
}

bool AccountLifecycle::try_create_account(UserId user, const proto::AccountCreation& creation) {
  auto record = accounts_.find_record(user);
  if (record &&
      (!record->attributes.is_deleted() || record->creation_id == creation.creation_id() ||
       precedes_deletion(creation, *record))) {
    return false;
  }
  Account account = create_record(std::move(record), creation.user_name(), creation.creation_id(),
                                  creation.unix_time());
  account.password_verifier = read_verifier(creation.verifier());
  account.password_salt = creation.password_salt();
  accounts_.put_account(user, account);
  return true;
}

bool AccountLifecycle::apply_token_use(UserId user, const proto::TokenUse& use) {
  auto record = accounts_.find_record(user);
  if (!check_token_use(record, use, history_start_)) {
    return false;
  }
  const bool exists = record && !record->attributes.is_deleted();
  Account account =
      exists ? std::move(*record)
             : create_record(std::move(record), use.user_name(), use.device_id(), use.unix_time());
  proto::TokenState& tokens = *account.attributes.mutable_tokens();
  record_token_use(tokens, use);
  proto::UsedToken& used = *tokens.mutable_used_tokens()->rbegin();
  if (use.purpose() == proto::SIGN_IN) {
    used.set_login_verifier(use.verifier());
    used.set_login_expiry_time(use.unix_time() + token_login_lifetime.count());
  } else {
    account.password_verifier = read_verifier(use.verifier());
    account.password_salt = use.password_salt();
  }
  if (use.purpose() == proto::RESET_PASSWORD) {
    used.set_login_epoch(revoke_access(user, account, use.unix_time()));
  }
  accounts_.put_account(user, account);
  return !exists;
}

void AccountLifecycle::apply_deletion(UserId user, std::uint64_t session_id,
                                      const proto::Deletion& deletion) {
  if (const auto account = accounts_.find_account(user);
      account &&
      crypto::are_secrets_equal(account->password_verifier, as_byte_view(deletion.verifier()))) {
    delete_account(user, *account, session_id, deletion.unix_time());
  }
}

Result<std::uint32_t> AccountLifecycle::apply_operation(const Operation& operation,
                                                        std::int64_t unix_time) {
  auto account = accounts_.find_account(operation.user_name());
  if (!account) {
    return make_error(ErrorCode::unknown_user, "no account has this user name");
  }
  const UserId user = crypto::derive_user_id(account->name);
  switch (operation.kind_case()) {
    case Operation::kSuspendAccount:
      account->attributes.set_is_suspended(true);
      [[fallthrough]];
    case Operation::kSignOut:
      return revoke_access(user, *account, unix_time);
    case Operation::kDeleteAccount:
      return delete_account(user, *account, 0, unix_time);
    case Operation::kReinstateAccount:
      account->attributes.clear_is_suspended();
      break;
    case Operation::kIssueToken:
      account->attributes.mutable_tokens()->set_issued_token_hash(
          operation.issue_token().token_hash());
      account->attributes.mutable_tokens()->set_issued_token_expiry(
          unix_time + operation.issue_token().lifetime_seconds());
      account->attributes.mutable_tokens()->set_issued_token_floor(history_start_.epoch_floor);
      break;
    default:
      return 0;
  }
  accounts_.put_account(user, *account);
  return 0;
}

std::uint32_t AccountLifecycle::revoke_access(UserId user, Account& account,
                                              std::int64_t unix_time) {
  account.void_token_logins();
  proto::TokenState& tokens = *account.attributes.mutable_tokens();
  tokens.clear_issued_token_hash();
  tokens.clear_issued_token_expiry();
  tokens.set_revocation_time(std::max(tokens.revocation_time(), unix_time));
  accounts_.put_account(user, account);
  return revoke_login_(user, account);
}

std::uint32_t AccountLifecycle::delete_account(UserId user, const Account& account,
                                               std::uint64_t session_id, std::int64_t unix_time) {
  // A field that is not named here is erased, so a new one needs no change.
  Account record{.name = account.name,
                 .creation_id = account.creation_id,
                 .list_version = account.list_version + 1,
                 .presence_key_version = account.presence_key_version + 1,
                 .presence_salt = account.presence_salt,
                 .version_offset = std::max(account.version_offset, offsets_.latest)};
  // The directory gives out no key from before the latest grant.
  record.advance_presence_key(record.version_offset);
  record.attributes.set_is_deleted(true);
  record.attributes.set_owner_change_time(unix_time);
  record.attributes.set_deleting_session_id(session_id);
  *record.attributes.mutable_tokens() = account.attributes.tokens();
  accounts_.record_deletion(user);
  const std::uint32_t login_epoch = revoke_access(user, record, unix_time);
  // A device's chosen presence of an earlier epoch does not apply to the name's next account.
  record.attributes.set_presence_epoch(login_epoch);
  accounts_.put_account(user, record);
  return login_epoch;
}

}  // namespace cedarline::directory
