#include "supernode/index/replica_store.hpp"

#include <ranges>

namespace cedarline::presence {
namespace {

/// Until a forged record has reached a member that verifies it, and that member's alert is back.
constexpr Duration replaced_record_timeout = 20s;
static_assert(replaced_record_timeout > 2 * (gossip_delay_max + request_timeout));
/// About 3.5 MiB.
constexpr std::size_t replaced_records_max = 8192;

}  // namespace

RecordEntry ReplicaStore::build_entry(Update update) const {
  const RecordEntry* held = records_.find_entry(update.user);
  const Record* held_record = held != nullptr ? held->record.get() : nullptr;
  if (held != nullptr && update.record.version.has_same_body(held_record->version)) {
    update.kind = UpdateKind::status;  // A sequence number has only one body.
  }
  const Record record = apply_update(update, held_record);
  RecordEntry entry{share_record(context_.record_pool, record)};
  if (held != nullptr && held->record->ticket == record.ticket) {
    entry.verification = update.kind == UpdateKind::status
                             ? held->verification
                             : std::min(held->verification, Verification::ticket);
  }
  return entry;
}

bool ReplicaStore::verify_entry(RecordEntry& entry) {
  if (entry.verification == Verification::complete) {
    return true;
  }
  const Update update{
      entry.verification == Verification::ticket ? UpdateKind::body : UpdateKind::complete,
      entry.record->get_user(), *entry.record};
  if (!verify_update(context_, update, update.record.ticket.claims.signing_key)) {
    ++context_.drops.unauthenticated;
    return false;
  }
  entry.verification = Verification::complete;
  return true;
}

void ReplicaStore::store_entry(TimePoint now, RecordEntry entry) {
  const bool is_verified = entry.verification == Verification::complete;
  const Version version = entry.record->version;
  RecordEntry replaced = records_.store_entry(std::move(entry));
  if (!is_verified && replaced.record && !replaced.record->version.has_same_body(version)) {
    replaced_records_.push_back({now + replaced_record_timeout, std::move(replaced)});
  }
}

bool ReplicaStore::can_defer_verification() const {
  return replaced_records_.size() < replaced_records_max;
}

void ReplicaStore::restore_record(UserId user) {
  records_.erase_entry(user);
  for (ReplacedRecord& replaced : replaced_records_ | std::views::reverse) {
    if (!replaced.entry.record || replaced.entry.record->get_user() != user) {
      continue;
    }
    if (RecordEntry entry = std::exchange(replaced.entry, {}); verify_entry(entry)) {
      records_.store_entry(std::move(entry));
      return;
    }
  }
}

std::vector<UserId> ReplicaStore::list_replaced_users() const {
  std::vector<UserId> users;
  users.reserve(replaced_records_.size());
  for (const ReplacedRecord& replaced : replaced_records_) {
    if (replaced.entry.record) {
      users.push_back(replaced.entry.record->get_user());
    }
  }
  return users;
}

void ReplicaStore::expire_replaced_records(TimePoint now) {
  while (!replaced_records_.empty() && replaced_records_.front().expiry <= now) {
    replaced_records_.pop_front();
  }
}

}  // namespace cedarline::presence
