#include "supernode/index/update_stream.hpp"

namespace cedarline::presence {

void UpdateStream::mark_changed(UserId user, const Version& base) {
  resume_user(user);
  queues_.get_mutable().pending.try_emplace(user, base);
}

void UpdateStream::erase_user(UserId user) {
  if (!is_empty()) {
    queues_.get_mutable().pending.erase(user);
    queues_.get_mutable().deferred.erase(user);
    queues_.reset_if_empty();
  }
}

void UpdateStream::resume_user(UserId user) {
  if (!is_empty()) {
    queues_.get_mutable().pending.insert(queues_.get_mutable().deferred.extract(user));
  }
}

void UpdateStream::resume_users() {
  if (!is_empty()) {
    queues_.get_mutable().pending.merge(queues_.get_mutable().deferred);
  }
}

bool UpdateStream::can_send() const {
  return get_pending_count() > 0 && in_flight_count_ < batches_in_flight_max &&
         (!is_round_open() || queues_->pending.rbegin()->first > last_sent_user_);
}

Bytes UpdateStream::take_batch(const RecordSource& source) {
  auto& pending = queues_.get_mutable().pending;
  // Resuming after the last user serves every user in turn.
  auto entry = is_pass_start() ? pending.begin() : pending.upper_bound(last_sent_user_);
  Bytes batch;
  for (; entry != pending.end() && append_change(batch, entry->first, source, entry->second);
       entry = pending.erase(entry)) {
    last_sent_user_ = entry->first;
  }
  is_pass_complete_ = entry == pending.end();
  if (!batch.empty()) {
    round_ += in_flight_count_++ == 0 ? 1 : 0;
  }
  queues_.reset_if_empty();
  return batch;
}

bool UpdateStream::append_change(Bytes& batch, UserId user, const RecordSource& source,
                                 const Version& base) {
  const RecordEntry* entry = source.find_entry(user);
  const Version state = get_state(entry);
  if (base != awaited_version && is_equivalent(state, base, granularity_)) {
    return true;
  }
  if (entry == nullptr || (base.is_live() && state < base.round_down(granularity_))) {
    if (source.is_absence_known(user)) {
      return append_header(batch, UpdateKind::missing, user, state);
    }
    queues_.get_mutable().deferred[user] = base;
    return true;
  }
  return state.is_live() ? append_update(batch, *entry->record, base, granularity_)
                         : append_header(batch, UpdateKind::status, user, state);
}

Digest UpdateStream::compute_unsent_digest(const RecordSource& source) const {
  Digest digest = 0;
  for (const auto* queue : {&queues_->pending, &queues_->deferred}) {
    for (const auto& [user, base] : *queue) {
      digest ^= compute_digest(user, base, granularity_) ^
                compute_digest(user, get_state(source.find_entry(user)), granularity_);
    }
  }
  return digest;
}

}  // namespace cedarline::presence
