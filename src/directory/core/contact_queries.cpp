#include "directory/core/contact_queries.hpp"

#include <ranges>

#include "crypto/key_chain.hpp"
#include "crypto/user_name.hpp"
#include "protocol/directory/inbox.hpp"

namespace cedarline::directory {

proto::Response ContactQueries::create_response() const {
  proto::Response response;
  response.set_epoch_floor(offsets_.latest);
  return response;
}

// To clients, a higher offset is a list change that has rotated the presence key.
proto::Access ContactQueries::evaluate_access(UserId other_user, const AccountSummary& summary,
                                              bool is_contact, std::uint32_t key_version) const {
  proto::Access access;
  const std::uint32_t offset = std::max(offsets_.minimum, summary.version_offset);
  access.set_list_version(offset + summary.list_version);
  if (other_user == user_ || (is_contact && summary.grants_access &&
                              !accounts_.is_contact_void(user_, summary.checked_deletion_count))) {
    const std::uint32_t current_version = offset + summary.presence_key_version;
    // Versions before the latest grant may be from before the reader's access.
    const std::uint32_t grant_version = summary.grant_key_version;
    // The keys of a lost history are below the latest offset, and all future keys above it.
    const std::uint32_t version =
        key_version != 0 && key_version >= grant_version
            ? std::min(key_version, std::max(current_version, offsets_.latest))
            : current_version;
    const crypto::ShortKey key = crypto::advance_key(
        authority_.derive_presence_key(other_user, version, summary.presence_salt),
        version == grant_version ? summary.grant_key_step : 0);
    access.set_presence_key_version(version);
    access.set_presence_key(key.data(), key.size());
  }
  return access;
}

std::optional<proto::Response> ContactQueries::get_page(const proto::PageRequest& request) const {
  const bool is_block_list = request.is_block_list();
  auto page =
      accounts_.find_page(user_, {is_block_list, request.offset(), get_page_size(is_block_list)});
  if (!page) {
    return std::nullopt;
  }
  proto::Response response = create_response();
  *response.mutable_own_access() = evaluate_access(user_, page->owner, false);
  response.mutable_own_access()->set_purge_count(page->owner.purge_count);
  response.set_contact_count(page->contact_count);
  response.set_blocked_count(page->blocked_count);
  for (auto& [other_user, summary] : page->entries) {
    if (!summary) {
      continue;
    }
    if (is_block_list) {
      response.add_blocked_names(std::move(summary->name));
    } else {
      proto::Access& access = *response.add_contacts();
      access = evaluate_access(
          other_user, *summary,
          !accounts_.is_contact_void(other_user, page->owner.checked_deletion_count));
      access.set_user_name(std::move(summary->name));
    }
  }
  return response;
}

std::optional<proto::Response> ContactQueries::get_access(UserId contact,
                                                          std::uint32_t key_version) const {
  const auto account = accounts_.find_account(user_);
  if (!account) {
    return std::nullopt;
  }
  proto::Response response = create_response();
  proto::Access& access = *response.add_contacts();
  if (const auto other_account = accounts_.find_account(contact)) {
    access = evaluate_access(
        contact, other_account->summarize_for(user_),
        account->has_contact(contact) &&
            !accounts_.is_contact_void(contact, account->attributes.checked_deletion_count()),
        key_version);
  }
  return response;
}

std::optional<proto::Response> ContactQueries::get_change_results(
    const proto::ListChanges& changes) const {
  const auto stored = accounts_.find_account(user_);
  if (!stored) {
    return std::nullopt;
  }
  const Account& account = *stored;
  proto::Response response = create_response();
  *response.mutable_own_access() = evaluate_access(user_, account.summarize_for(user_), false);
  response.set_contact_count(account.contacts.size());
  response.set_blocked_count(account.blocked.size());
  for (int index = 0; index < changes.changes_size(); ++index) {
    const proto::ListChange& change = changes.changes(index);
    proto::Access& access = *response.add_contacts();
    if (change.user_name() == strangers_name) {
      continue;
    }
    const UserId target = crypto::derive_user_id(change.user_name());
    const auto other_account = accounts_.find_summary(change.user_name(), user_);
    // The state is that after the last change, so the later removals are taken back.
    bool is_listed =
        change.is_block_list() ? account.has_blocked(target) : account.has_contact(target);
    std::size_t list_size =
        change.is_block_list() ? account.count_blocked_users() : account.contacts.size();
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
      access = evaluate_access(
          target, *other_account,
          account.has_contact(target) &&
              !accounts_.is_contact_void(target, account.attributes.checked_deletion_count()));
      access.set_is_request_limited(access.presence_key().empty() &&
                                    (account.attributes.limited_request_mask() >> index & 1) != 0);
    }
  }
  return response;
}

}  // namespace cedarline::directory
