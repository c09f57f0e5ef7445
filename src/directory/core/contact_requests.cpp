// The contact requests of an InboxStore. In the recipient's inbox, a sender has one of these:
//
//            add_contact             reject_contact_request
//    none ---------------> OPEN ---------------------------> REJECTED
//                          ^  |
//              add_contact |  v the sender's remove_contact or block_user
//                        WITHDRAWN
//
// The recipient's add_contact or block_user erases it. So does closed_request_lifetime.
#include "crypto/user_name.hpp"
#include "directory/core/inbox_store.hpp"
#include "protocol/directory/inbox.hpp"
#include "protocol/directory/plaintext.hpp"

namespace cedarline::directory {
namespace {

using Entry = proto::StoredEntry;

constexpr std::chrono::seconds closed_request_lifetime = 30 * 24h;
/// Past it, the oldest withdrawn request is forgotten, or else the oldest rejected one.
constexpr std::ptrdiff_t closed_requests_max = 300;
/// A request that its sender withdraws and repeats more often is listed, but causes no event.
constexpr std::uint32_t notifications_per_sender_max = 3;

static_assert(changes_per_write_max <= 32, "limited_request_mask has one bit for each");

/// The generic cell rate algorithm. The upper bound undoes the effect of a clock that was ahead.
bool try_charge_request(proto::AccountAttributes& attributes, std::int64_t unix_time) {
  const std::int64_t exhaustion_time = unix_time + request_burst_max * request_interval.count();
  const std::int64_t budget_time =
      std::clamp(attributes.request_budget_time(), unix_time, exhaustion_time);
  const bool is_allowed = budget_time + request_interval.count() <= exhaustion_time;
  attributes.set_request_budget_time(budget_time + (is_allowed ? request_interval.count() : 0));
  return is_allowed;
}

}  // namespace

void InboxStore::apply_list_change(UserId user, Account& account, const proto::Command& command,
                                   int index, LogRules rules) {
  const proto::ListChange& change = command.change_lists().changes(index);
  if (rules >= LogRules::version_0_4 && !change.is_removal()) {
    erase_answered_requests(user, account);
  }
  const UserId target = crypto::derive_user_id(change.user_name());
  const bool is_addition = !change.is_block_list() && !change.is_removal();
  const bool is_revocation = change.is_block_list() != change.is_removal();
  std::uint32_t limited_mask = index == 0 ? 0 : account.attributes.limited_request_mask();
  if (is_revocation && !account.grants_access(target)) {
    close_request(user, target, Entry::WITHDRAWN, command.unix_time(), rules);
  } else if (is_addition && account.grants_access(target) &&
             !accounts_.grants_access(target, user) &&
             !try_send_request(user, account, target, command.unix_time())) {
    limited_mask |= 1U << index;
  }
  account.attributes.set_limited_request_mask(limited_mask);
}

void InboxStore::erase_answered_requests(UserId user, const Account& account) {
  proto::StoredInbox inbox = load_inbox(user);
  if (erase_entries(*inbox.mutable_requests(), [&](const Entry& request) {
        return account.has_contact(UserId{request.sender()}) ||
               account.has_blocked(UserId{request.sender()});
      })) {
    store_inbox(user, inbox);
  }
}

bool InboxStore::try_send_request(UserId sender, Account& account, UserId recipient,
                                  std::int64_t unix_time) {
  if (!try_charge_request(account.attributes, unix_time)) {
    return false;
  }
  proto::StoredInbox inbox = load_inbox(recipient);
  auto& requests = *inbox.mutable_requests();
  // These come first, so that the result is the same for a blocked or rejected sender.
  if (std::cmp_greater_equal(
          std::ranges::count(std::as_const(requests), Entry::OPEN, &Entry::state),
          open_requests_max)) {
    return false;
  }
  erase_entries(requests, [&](const Entry& request) {
    return request.state() != Entry::OPEN &&
           request.unix_time() + closed_request_lifetime.count() <= unix_time;
  });
  const auto previous = std::find_if(requests.begin(), requests.end(), [&](const Entry& request) {
    return request.sender() == to_underlying(sender);
  });
  const bool is_first = previous == requests.end();
  if ((!is_first && previous->state() != Entry::WITHDRAWN) ||
      accounts_.has_blocked(recipient, sender)) {
    return true;
  }
  const std::uint32_t notification_count = is_first ? 0 : previous->notification_count();
  if (notification_count >= notifications_per_sender_max) {
    previous->set_state(Entry::OPEN);
  } else {
    if (!is_first) {
      requests.erase(previous);
    }
    Entry& request = *requests.Add();
    request = create_entry(inbox, proto::CONTACT_REQUEST, sender, unix_time);
    request.set_notification_count(notification_count + 1);
  }
  store_inbox(recipient, inbox);
  return true;
}

void InboxStore::close_request(UserId sender, UserId recipient, Entry::RequestState state,
                               std::int64_t unix_time, LogRules rules) {
  proto::StoredInbox inbox = load_inbox(recipient);
  auto& requests = *inbox.mutable_requests();
  // Version 0.3 also rejected a withdrawn request.
  const auto request = std::find_if(requests.begin(), requests.end(), [&](const Entry& entry) {
    return entry.sender() == to_underlying(sender) &&
           (rules >= LogRules::version_0_4 ? entry.state() == Entry::OPEN : entry.state() < state);
  });
  if (request == requests.end()) {
    return;
  }
  request->set_state(state);
  request->set_unix_time(unix_time);
  const auto& entries = std::as_const(requests);
  if (entries.size() - std::ranges::count(entries, Entry::OPEN, &Entry::state) >
      closed_requests_max) {
    requests.erase(std::ranges::min_element(entries, {}, [](const Entry& entry) {
      return std::tuple(entry.state() == Entry::OPEN, entry.state(), entry.unix_time());
    }));
  }
  store_inbox(recipient, inbox);
}

}  // namespace cedarline::directory
