#include "directory/core/inbox_store.hpp"

#include "base/random.hpp"
#include "crypto/user_name.hpp"
#include "directory/core/stored_message.hpp"
#include "protocol/directory/inbox.hpp"

namespace cedarline::directory {
namespace {

using Query = proto::InboxQuery;

/// They identify the second report of a call that is no longer listed.
constexpr int dial_ids_max = 128;
constexpr int admissions_max = 100;
/// Of each kind.
constexpr int list_changes_max = 200;
/// A ring and the retries of its report. An older dial may well precede a change of unknown date.
constexpr std::chrono::seconds prompt_report_age_max = 120s;
/// Between the replicas.
constexpr std::chrono::seconds wall_clock_skew_max = 2s;
/// Two timely reports of one dial differ by at most this, which must not move a listed entry.
constexpr std::chrono::seconds dial_rounding_max = 2s;
/// InboxPage::next_number with its tag.
constexpr std::size_t next_number_size_max = 11;

StoreKey encode_inbox_key(UserId user) {
  return encode_store_key(KeyPrefix::inbox, to_underlying(user));
}

void append_bounded(auto& list, auto element, int size_max) {
  if (list.size() >= size_max) {
    list.erase(list.begin());
  }
  list.Add(std::move(element));
}

/// Returns whether the list had `user` at `dial`, or nothing if `changes` has no later one of it.
std::optional<bool> find_earlier_membership(const auto& changes, UserId user,
                                            const DialDate& dial) {
  const auto next = std::ranges::find_if(changes, [&](const proto::StoredListChange& change) {
    return UserId{change.user()} == user && dial.precedes(change);
  });
  return next != changes.end() ? std::optional(next->is_removal()) : std::nullopt;
}

/// `unix_time` and `log_date` are those of the report's command.
DialDate date_dial(const proto::MissedCallReport& report, std::int64_t unix_time,
                   const std::optional<LogDate>& log_date, LogRules rules) {
  const std::chrono::seconds age(report.age_seconds());
  DialDate dial{.time = unix_time - age.count(), .log_date = log_date};
  if (dial.log_date) {
    dial.log_date->time -= age;
  }
  if (rules >= LogRules::version_0_4 && age <= prompt_report_age_max) {
    dial.credible_time_max = unix_time + wall_clock_skew_max.count();
  }
  return dial;
}

/// The callee knows the reason best. A report that has waited on its way dates the dial too late.
/// Returns whether `call` has changed.
bool correct_entry(proto::StoredEntry& call, const proto::MissedCallReport& report,
                   std::int64_t dial_time) {
  const proto::InboxEntryKind kind = report.is_incoming() ? report.reason() : call.kind();
  const bool is_earlier = dial_time + dial_rounding_max.count() < call.unix_time();
  const bool is_changed = kind != call.kind() || is_earlier;
  call.set_kind(kind);
  call.set_unix_time(is_earlier ? dial_time : call.unix_time());
  return is_changed;
}

std::vector<const proto::StoredEntry*> select_entries(const proto::StoredInbox& inbox,
                                                      Query::Filter filter,
                                                      std::uint64_t after_number) {
  std::vector<const proto::StoredEntry*> entries;
  const auto add_entries = [&](const auto& list) {
    for (const proto::StoredEntry& entry : list) {
      if (entry.number() > after_number && entry.state() == proto::StoredEntry::OPEN) {
        entries.push_back(&entry);
      }
    }
  };
  if (filter != Query::CONTACT_REQUESTS) {
    add_entries(inbox.missed_calls());
  }
  if (filter != Query::MISSED_CALLS) {
    add_entries(inbox.requests());
  }
  std::ranges::sort(entries, {}, &proto::StoredEntry::number);
  return entries;
}

}  // namespace

proto::StoredInbox InboxStore::load_inbox(UserId user) const {
  auto inbox = find_message<proto::StoredInbox>(store_, encode_inbox_key(user), "an inbox")
                   .value_or(proto::StoredInbox());
  for (auto* entries : {inbox.mutable_missed_calls(), inbox.mutable_requests()}) {
    erase_entries(*entries, [&](const proto::StoredEntry& entry) {
      return accounts_.is_contact_void(UserId{entry.sender()}, entry.deletion_count());
    });
  }
  return inbox;
}

void InboxStore::store_inbox(UserId user, const proto::StoredInbox& inbox) {
  put_message(store_, encode_inbox_key(user), inbox);
  const std::uint32_t is_unread = inbox.last_number() > inbox.read_number() ? 1 : 0;
  if (const SessionRow* stored = sessions_.find_row(user);
      stored != nullptr && stored->has_unread_inbox != is_unread) {
    SessionRow row = *stored;
    row.has_unread_inbox = is_unread;
    sessions_.put_row(row);
  }
}

void InboxStore::erase_inbox(UserId user) {
  if (store_.get_value(encode_inbox_key(user))) {
    store_.erase_value(encode_inbox_key(user));
  }
}

bool InboxStore::has_unread_entries(UserId user) const {
  const proto::StoredInbox inbox = load_inbox(user);
  return inbox.last_number() > inbox.read_number();
}

proto::InboxPage InboxStore::read_page(UserId user, const Query& query,
                                       std::size_t size_max) const {
  const proto::StoredInbox inbox = load_inbox(user);
  const bool is_unread = query.filter() == Query::UNREAD;
  // An UNREAD query has been applied, so read_number includes its after_number.
  std::uint64_t number = is_unread ? inbox.read_number() : query.after_number();
  proto::InboxPage page;
  page.set_next_number(is_unread && inbox.last_number() > number ? inbox.last_number() : 0);
  for (const proto::StoredEntry* stored : select_entries(inbox, query.filter(), number)) {
    proto::InboxEntry& entry = *page.add_entries();
    entry.set_kind(stored->kind());
    entry.set_user_name(accounts_.find_name(UserId{stored->sender()}));
    entry.set_unix_time(stored->unix_time());
    if (page.ByteSizeLong() + next_number_size_max > size_max) {
      page.mutable_entries()->RemoveLast();
      page.set_next_number(number);
      break;
    }
    number = stored->number();
  }
  return page;
}

void InboxStore::mark_as_read(UserId user, std::uint64_t number) {
  proto::StoredInbox inbox = load_inbox(user);
  // A higher number is of a history that `restore` or `recover` has lost.
  if (number > inbox.read_number() && number <= inbox.last_number()) {
    inbox.set_read_number(number);
    store_inbox(user, inbox);
  }
}

proto::StoredEntry InboxStore::create_entry(proto::StoredInbox& inbox, proto::InboxEntryKind kind,
                                            UserId sender, std::int64_t unix_time) const {
  inbox.set_last_number(inbox.last_number() + 1);
  proto::StoredEntry entry;
  entry.set_number(inbox.last_number());
  entry.set_kind(kind);
  entry.set_sender(to_underlying(sender));
  entry.set_unix_time(unix_time);
  entry.set_deletion_count(accounts_.get_deletion_count());
  return entry;
}

// For users who have signed in, and a callee who blocks nobody, it reads nothing from the store.
bool InboxStore::accepts_missed_call(UserId callee, UserId caller, const DialDate& dial) const {
  for (const UserId user : {callee, caller}) {
    if (sessions_.find_row(user) == nullptr || accounts_.was_deleted(user)) {
      // A queued report may be meant for an earlier account of that name.
      const auto account = accounts_.find_account(user);
      if (!account || dial.precedes(account->attributes.owner_change_time())) {
        return false;
      }
    }
  }
  const SessionRow* row = sessions_.find_row(callee);
  return (row != nullptr && row->has_blocked_users == 0) ||
         !accounts_.refuses_calls(callee, caller);
}

void InboxStore::record_list_changes(UserId user, const Account& account,
                                     std::span<const proto::ListChange* const> changes,
                                     std::int64_t unix_time,
                                     const std::optional<LogDate>& log_date) {
  proto::StoredInbox inbox = load_inbox(user);
  const auto is_policy = [](const proto::ListChange* change) {
    return change->user_name() == strangers_name;
  };
  const bool needs_contacts = account.blocks_strangers() || !inbox.policy_changes().empty() ||
                              std::ranges::any_of(changes, is_policy);
  bool is_changed = false;
  for (const proto::ListChange* change : changes) {
    if (!change->is_block_list() && !needs_contacts) {
      continue;
    }
    proto::StoredListChange stored;
    stored.set_user(to_underlying(crypto::derive_user_id(change->user_name())));
    stored.set_unix_time(unix_time);
    stored.set_is_removal(change->is_removal());
    if (log_date) {
      stored.set_clock_era(log_date->era);
      stored.set_log_time_ns(log_date->time.count());
    }
    auto* list = inbox.mutable_contact_changes();
    if (change->is_block_list()) {
      list = is_policy(change) ? inbox.mutable_policy_changes() : inbox.mutable_block_changes();
    }
    append_bounded(*list, std::move(stored), list_changes_max);
    is_changed = true;
  }
  if (is_changed) {
    store_inbox(user, inbox);
  }
}

void InboxStore::add_admission(UserId user, UserId caller, std::int64_t unix_time) {
  proto::StoredInbox inbox = load_inbox(user);
  erase_entries(*inbox.mutable_admissions(), [&](const proto::StoredAdmission& earlier) {
    return UserId{earlier.caller()} == caller;
  });
  proto::StoredAdmission admission;
  admission.set_caller(to_underlying(caller));
  admission.set_unix_time(unix_time);
  append_bounded(*inbox.mutable_admissions(), std::move(admission), admissions_max);
  store_inbox(user, inbox);
}

// A report's age is rounded down, so `dial.time` is never before the second of the dial.
bool InboxStore::was_excluded(const proto::StoredInbox& inbox, UserId callee, UserId caller,
                              const DialDate& dial) const {
  return std::ranges::any_of(inbox.admissions(), [&](const proto::StoredAdmission& admission) {
    const UserId admitted{admission.caller()};
    return dial.precedes(admission.unix_time()) &&
           (admitted == caller ||
            (admitted == get_strangers_id() && !accounts_.grants_access(callee, caller)));
  });
}

// Requires that the current lists admit `caller`.
bool InboxStore::was_excluded_by_lists(const proto::StoredInbox& inbox, UserId callee,
                                       UserId caller, const DialDate& dial) const {
  if (find_earlier_membership(inbox.block_changes(), caller, dial).value_or(false)) {
    return true;
  }
  const std::optional<bool> was_strict =
      find_earlier_membership(inbox.policy_changes(), get_strangers_id(), dial);
  const std::optional<bool> was_contact =
      find_earlier_membership(inbox.contact_changes(), caller, dial);
  if (!was_strict && !was_contact) {
    return false;
  }
  return was_strict.value_or(accounts_.has_blocked(callee, get_strangers_id())) &&
         !was_contact.value_or(accounts_.grants_access(callee, caller));
}

void InboxStore::apply_reports(UserId reporter, const proto::MissedCallReports& reports,
                               std::int64_t unix_time, const std::optional<LogDate>& log_date,
                               LogRules rules) {
  const bool has_rules_0_4 = rules >= LogRules::version_0_4;
  for (const proto::MissedCallReport& report : reports.reports()) {
    const UserId other_user{report.other_user()};
    const UserId callee = report.is_incoming() ? reporter : other_user;
    const UserId caller = report.is_incoming() ? other_user : reporter;
    const DialDate dial = date_dial(report, unix_time, log_date, rules);
    const bool is_handled = report.is_incoming() && report.is_handled();
    // The callee may have blocked a caller whose call it has just declined.
    if (!(is_handled && has_rules_0_4) && !accepts_missed_call(callee, caller, dial)) {
      continue;
    }
    proto::StoredInbox inbox = load_inbox(callee);
    auto& dial_ids = *inbox.mutable_dial_ids();
    const std::uint64_t dial_id = hash_integers(to_underlying(caller), report.dial_id());
    auto& calls = *inbox.mutable_missed_calls();
    const auto listed = std::ranges::find(calls, dial_id, &proto::StoredEntry::dial_id);
    if (has_rules_0_4 && !is_handled && listed != calls.end()) {
      if (correct_entry(*listed, report, dial.time)) {
        store_inbox(callee, inbox);
      }
      continue;
    }
    const bool is_known = std::ranges::count(std::as_const(dial_ids), dial_id) > 0;
    if (!is_handled && (is_known || was_excluded(inbox, callee, caller, dial) ||
                        (has_rules_0_4 && was_excluded_by_lists(inbox, callee, caller, dial)))) {
      continue;
    }
    if (!is_known) {
      append_bounded(dial_ids, dial_id, dial_ids_max);
    }
    if (is_handled) {
      erase_entries(calls,
                    [&](const proto::StoredEntry& call) { return call.dial_id() == dial_id; });
    } else {
      (*calls.Add() = create_entry(inbox, report.reason(), caller, dial.time)).set_dial_id(dial_id);
    }
    if (std::cmp_greater(calls.size(), missed_calls_max)) {
      calls.erase(select_evicted_call(calls, std::mem_fn(&proto::StoredEntry::sender)));
    }
    store_inbox(callee, inbox);
  }
}

void InboxStore::apply_write(UserId user, Account& account, const proto::Command& command,
                             LogRules rules) {
  if (command.has_clear_missed_calls()) {
    if (proto::StoredInbox inbox = load_inbox(user); !inbox.missed_calls().empty()) {
      inbox.clear_missed_calls();
      store_inbox(user, inbox);
    }
  } else if (command.has_reject_request()) {
    close_request(UserId{command.reject_request()}, user, proto::StoredEntry::REJECTED,
                  command.unix_time(), rules);
  } else if (rules < LogRules::version_0_4 && command.has_unix_time() &&
             !command.change_lists().changes().empty()) {
    erase_answered_requests(user, account);
    for (int index = 0; index < command.change_lists().changes_size(); ++index) {
      apply_list_change(user, account, command, index, rules);
    }
  }
}

}  // namespace cedarline::directory
