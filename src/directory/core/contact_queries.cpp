#include "directory/core/contact_queries.hpp"

#include <ranges>

#include "crypto/user_name.hpp"

namespace cedarline::directory {

proto::Access ContactQueries::evaluate_access(UserId other_user,
                                              const Account& other_account) const {
  proto::Access access;
  access.set_list_version(other_account.list_version);
  if (other_user == user_ ||
      (account_.has_contact(other_user) && other_account.has_contact(user_) &&
       !other_account.has_blocked(user_))) {
    const crypto::ShortKey key =
        authority_.derive_presence_key(other_user, other_account.presence_key_version);
    access.set_presence_key_version(other_account.presence_key_version);
    access.set_presence_key(key.data(), key.size());
  }
  return access;
}

proto::Response ContactQueries::get_page(const proto::PageRequest& request) const {
  proto::Response response;
  *response.mutable_own_access() = evaluate_access(user_, account_);
  response.set_contact_count(account_.contacts.size());
  response.set_blocked_count(account_.blocked.size());
  const std::vector<UserId>& list = request.is_block_list() ? account_.blocked : account_.contacts;
  const std::size_t page_size = get_page_size(request.is_block_list());
  const std::size_t end = std::min(list.size(), request.offset() + page_size);
  for (std::size_t index = request.offset(); index < end; ++index) {
    const auto other_account = accounts_.find_account(list[index]);
    if (!other_account) {
      continue;
    }
    if (request.is_block_list()) {
      response.add_blocked_names(other_account->name);
    } else {
      proto::Access& access = *response.add_contacts();
      access = evaluate_access(list[index], *other_account);
      access.set_user_name(other_account->name);
    }
  }
  return response;
}

proto::Response ContactQueries::get_access(UserId contact) const {
  proto::Response response;
  proto::Access& access = *response.add_contacts();
  if (const auto other_account = accounts_.find_account(contact)) {
    access = evaluate_access(contact, *other_account);
  }
  return response;
}

proto::Response ContactQueries::get_change_results(const proto::ListChanges& changes) const {
  proto::Response response;
  *response.mutable_own_access() = evaluate_access(user_, account_);
  for (int index = 0; index < changes.changes_size(); ++index) {
    const proto::ListChange& change = changes.changes(index);
    const UserId target = crypto::derive_user_id(change.user_name());
    const auto other_account = accounts_.find_account(change.user_name());
    proto::Access& access = *response.add_contacts();
    // The state is that after the last change, so the later removals are taken back.
    bool is_listed =
        change.is_block_list() ? account_.has_blocked(target) : account_.has_contact(target);
    std::size_t list_size =
        change.is_block_list() ? account_.blocked.size() : account_.contacts.size();
    for (const proto::ListChange& later : changes.changes() | std::views::drop(index + 1)) {
      if (later.is_removal() && later.is_block_list() == change.is_block_list()) {
        is_listed |= later.user_name() == change.user_name();
        ++list_size;
      }
    }
    const bool is_full = list_size >= (change.is_block_list() ? blocked_users_max : contacts_max);
    if (!change.is_removal() && !(is_listed && other_account)) {
      access.set_error_code(to_underlying(other_account && is_full ? ErrorCode::limit_exceeded
                                                                   : ErrorCode::unknown_user));
    } else if (other_account) {
      access = evaluate_access(target, *other_account);
    }
  }
  return response;
}

}  // namespace cedarline::directory
