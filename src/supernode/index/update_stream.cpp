#include "supernode/index/update_stream.hpp"

#include "protocol/presence/constants.hpp"

namespace cedarline::presence {
namespace {

/// About 250 complete records a second at a round-trip time of 200 ms.
constexpr std::uint32_t batches_in_flight_max = 18;
static_assert(small_batch_updates_max * sizeof(Update) + 200 < batch_size_max);

}  // namespace

void UpdateStream::mark_changed(UserId user, const Version& previous_version) {
  auto& [pending, absent, unreported] = queues_.get_mutable();
  pending.insert(unreported.extract(user));
  const auto absence = absent.find(user);
  pending.try_emplace(user, absence != absent.end() ? absence->second : previous_version);
}

void UpdateStream::erase_user(UserId user) {
  if (queues_.is_allocated()) {
    auto& [pending, absent, unreported] = queues_.get_mutable();
    pending.erase(user);
    absent.erase(user);
    unreported.erase(user);
    queues_.reset_if_empty();
  }
}

void UpdateStream::queue_unreported_absences() {
  if (queues_.is_allocated()) {
    Queues& queues = queues_.get_mutable();
    queues.pending.merge(queues.unreported);
  }
}

bool UpdateStream::can_send() const {
  if (is_empty() || is_wrapped_batch_in_flight_ || in_flight_count_ >= batches_in_flight_max) {
    return false;
  }
  return in_flight_count_ == 0 || queues_->pending.rbegin()->first > last_sent_user_;
}

bool UpdateStream::has_only_small_batch() const {
  return in_flight_count_ == 0 && !is_empty() && get_pending_count() <= small_batch_updates_max;
}

Bytes UpdateStream::take_batch(const RecordSource& source) {
  auto& pending = queues_.get_mutable().pending;
  Bytes batch;
  batch.reserve(std::min(pending.size() * sizeof(Update), batch_size_max));
  auto entry = pending.upper_bound(last_sent_user_);
  // Resuming after the last user, and wrapping around, serves every user in turn.
  const bool may_wrap = in_flight_count_ == 0;
  bool has_wrapped = false;
  while (!pending.empty() && (entry != pending.end() || may_wrap)) {
    if (entry == pending.end()) {
      entry = pending.begin();
      has_wrapped = !batch.empty();
    }
    const auto [user, base] = *entry;
    if (!append_change(batch, user, source, base)) {
      break;
    }
    last_sent_user_ = user;
    entry = pending.erase(entry);
  }
  if (!batch.empty()) {
    // A batch that has wrapped also holds later users, so it is sent alone.
    is_wrapped_batch_in_flight_ = has_wrapped;
    round_ += in_flight_count_ == 0 ? 1 : 0;
    ++in_flight_count_;
  }
  queues_.reset_if_empty();
  return batch;
}

void UpdateStream::acknowledge_batch() {
  --in_flight_count_;
  is_wrapped_batch_in_flight_ = false;
}

// A client has no use for leases, but its own record confirms its publication.
bool UpdateStream::needs_record(const Record& record, const Version& base) const {
  return client_ == UserId{} || client_ == record.get_user() || base.is_detached() ||
         record.version.is_detached() || !record.version.has_same_content(base);
}

bool UpdateStream::append_change(Bytes& batch, UserId user, const RecordSource& source,
                                 const Version& base) {
  const Record* record = source.find_record(user);
  Queues& queues = queues_.get_mutable();
  const bool was_absent = queues.absent.contains(user);
  if (get_version(record) < base) {
    const UpdateKind kind = source.is_lapsed(user, base) ? UpdateKind::lapsed : UpdateKind::missing;
    if (kind == UpdateKind::missing && !was_absent && source.is_incomplete()) {
      queues.unreported[user] = base;
      return true;
    }
    const bool is_omitted = was_absent && kind == UpdateKind::missing;
    // The receiver already shows a detached session as offline.
    if (!is_omitted && !base.is_detached() && !append_header(batch, kind, user, base)) {
      return false;
    }
    queues.absent[user] = base;
  } else if (record != nullptr && (was_absent || record->version > base)) {
    const bool has_room = needs_record(*record, base)
                              ? append_update(batch, *record, base)
                              : !was_absent || append_header(batch, UpdateKind::status, user, base);
    if (!has_room) {
      return false;
    }
    queues.absent.erase(user);
  }
  return true;
}

}  // namespace cedarline::presence
