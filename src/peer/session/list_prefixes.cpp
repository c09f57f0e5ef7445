#include "peer/session/list_prefixes.hpp"

#include "crypto/user_name.hpp"

namespace cedarline::peer {

namespace proto = directory::proto;

void ListPrefixes::append_page(const proto::Response& page) {
  for (const proto::Access& contact : page.contacts()) {
    lists_[0][crypto::derive_user_id(contact.user_name())] = contact;
  }
  for (const std::string& name : page.blocked_names()) {
    lists_[1][crypto::derive_user_id(name)].set_user_name(name);
  }
}

void ListPrefixes::apply_changes(const proto::ListChanges& changes, const proto::Response* result) {
  for (int index = 0; index < changes.changes_size(); ++index) {
    const proto::ListChange& change = changes.changes(index);
    auto& list = lists_[change.is_block_list() ? 1 : 0];
    const UserId user = crypto::derive_user_id(change.user_name());
    const auto position = list.lower_bound(user);
    if (position == list.end()) {
      continue;  // A later page shows the outcome.
    }
    if (result == nullptr || index >= result->contacts_size()) {
      list.erase(position, list.end());
    } else if (change.is_removal()) {
      list.erase(user);
    } else if (!result->contacts(index).has_error_code()) {
      (list[user] = result->contacts(index)).set_user_name(change.user_name());
    }
  }
}

void ListPrefixes::replace_entries(proto::Response& response) const {
  response.clear_contacts();
  response.clear_blocked_names();
  for (const auto& [user, contact] : lists_[0]) {
    *response.add_contacts() = contact;
  }
  for (const auto& [user, blocked] : lists_[1]) {
    response.add_blocked_names(blocked.user_name());
  }
}

}  // namespace cedarline::peer
