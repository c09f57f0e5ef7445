#include "witness/witness_store.hpp"

#include "wire/protobuf.hpp"

namespace cedarline::witness {
namespace {

using overlay::StateKey;

/// The fields are those of version 1. A program without short leases must not load a key that has
/// been offered with them.
constexpr std::uint8_t format_version = 2;
constexpr std::uint8_t format_version_min = 1;
constexpr std::size_t waiters_max = 1024;
constexpr Duration write_timeout = 30s;
constexpr Duration write_retry_delay = 5s;

Bytes encode_record(const proto::StoredState& record) {
  Bytes bytes(1 + record.ByteSizeLong(), format_version);
  record.SerializeWithCachedSizesToArray(bytes.data() + 1);
  return bytes;
}

std::optional<proto::StoredState> load_record(overlay::StateStore& records, StateKey key) {
  const auto bytes = records.load_record(key);
  if (!bytes || bytes->empty() || bytes->front() < format_version_min ||
      bytes->front() > format_version) {
    return std::nullopt;
  }
  return wire::parse_message<proto::StoredState>(ByteView(*bytes).subspan(1));
}

}  // namespace

std::optional<crypto::Key> load_key_seed(overlay::StateStore& records) {
  const auto changes = load_record(records, StateKey::witness);
  return changes ? wire::parse_fixed_field<crypto::Key>(changes->key_seed()) : std::nullopt;
}

WitnessStore::WitnessStore(const overlay::Environment& environment, const crypto::Key& new_seed)
    : records_(environment.state_store) {
  if (const auto changes = load_record(records_, StateKey::witness);
      !changes || !load_records(*changes)) {
    discard_records(changes.value_or(proto::StoredState()));
    keys_.seed = new_seed;
  }
  keys_ = environment.suite.derive_signing_keys(keys_.seed);
}

// A password sign-in states the erasure if StateKey::witness is absent. So the erased key stays in
// place of the snapshot, for the notices of later processes.
void WitnessStore::discard_records(const proto::StoredState& changes) {
  state_ = {};
  generation_ = 0;
  const proto::StoredState stored =
      changes.key_seed().empty()
          ? load_record(records_, StateKey::witness_table).value_or(proto::StoredState())
          : changes;
  if (stored.state_location() != 0 && stored.state_location() == records_.get_identity().location) {
    erased_seed_ = wire::parse_fixed_field<crypto::Key>(stored.key_seed());
    proto::StoredState erased_key;
    erased_key.set_key_seed(stored.key_seed());
    erased_key.set_state_location(stored.state_location());
    records_.queue_record(StateKey::witness_table, encode_record(erased_key));
  }
  if (erased_seed_ || records_.load_record(StateKey::witness)) {
    records_.queue_record(StateKey::witness, {});
  }
}

bool WitnessStore::load_records(const proto::StoredState& changes) {
  const auto seed = wire::parse_fixed_field<crypto::Key>(changes.key_seed());
  if (!seed || changes.state_instance() != records_.get_identity().instance) {
    return false;
  }
  keys_.seed = *seed;
  if (const auto snapshot = load_record(records_, StateKey::witness_table);
      snapshot && snapshot->key_seed() == changes.key_seed()) {
    generation_ = snapshot->generation();
    if (!state_.merge_record(*snapshot, true)) {
      return false;
    }
  }
  // The snapshot is written first, so a crash can leave it ahead of the changes, but never behind.
  return generation_ > changes.generation() ||
         (generation_ == changes.generation() && state_.merge_record(changes, false));
}

void WitnessStore::sync_changes(TimePoint now, SyncCallback callback) {
  if (synced_count_ == change_count_) {
    callback();
  } else if (waiters_.size() < waiters_max && now >= retry_time_) {
    waiters_.push_back({change_count_, std::move(callback)});
    start_write(now);
  }
}

void WitnessStore::start_write(TimePoint now) {
  if (std::exchange(is_writing_, true)) {
    return;
  }
  FloorTable& table = state_.get_table();
  is_snapshot_open_ |= table.needs_snapshot();
  proto::StoredState changes;
  changes.set_key_seed(std::string(as_string_view(keys_.seed)));
  changes.set_state_instance(records_.get_identity().instance);
  changes.set_state_location(records_.get_identity().location);
  changes.set_generation(is_snapshot_open_ ? ++generation_ : generation_);
  changes.set_table_history(table.get_history());
  state_.write_memberships(changes);
  if (!is_snapshot_open_) {
    table.write_changes(changes);
    commit_changes(now, changes, change_count_);
    return;
  }
  proto::StoredState snapshot = changes;
  table.write_snapshot(snapshot);
  // Until the changes name the new generation, the loss of its snapshot would go unnoticed.
  commit_record(now, StateKey::witness_table, snapshot,
                [this, changes, change_count = change_count_](TimePoint now) {
                  is_snapshot_open_ = false;
                  commit_changes(now, changes, change_count);
                });
}

void WitnessStore::commit_changes(TimePoint now, const proto::StoredState& changes,
                                  std::uint64_t change_count) {
  commit_record(now, StateKey::witness, changes, [this, change_count](TimePoint now) {
    is_writing_ = false;
    is_writable_ = true;
    synced_count_ = change_count;
    while (!waiters_.empty() && waiters_.front().change_count <= synced_count_) {
      const SyncCallback callback = std::move(waiters_.front().callback);
      waiters_.pop_front();
      callback();
    }
    if (!waiters_.empty()) {
      start_write(now);
    }
  });
}

void WitnessStore::commit_record(TimePoint now, StateKey key, const proto::StoredState& record,
                                 const std::function<void(TimePoint)>& on_durable) {
  records_.commit_record(now, key, encode_record(record), now + write_timeout,
                         [this, on_durable](TimePoint now, const Result<>& result) {
                           if (result) {
                             on_durable(now);
                             return;
                           }
                           is_writing_ = is_writable_ = false;
                           retry_time_ = now + write_retry_delay;
                           waiters_.clear();
                         });
}

}  // namespace cedarline::witness
