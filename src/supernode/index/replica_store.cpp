#include "supernode/index/replica_store.hpp"

namespace cedarline::presence {
namespace {

/// In about 60 MiB. A group has 29,000 users at 30 million, and at most 88,000 up to members_max.
constexpr std::size_t records_max = 131'072;
/// At two signatures a record, about a quarter of a core.
constexpr Rate verification_rate{.units_per_second = 2000, .burst_units = 1000};
/// By then every member and subscriber has seen the record's final state.
constexpr int erasure_sweep_count = 15;
static_assert(erasure_sweep_count * sweep_interval > presence_lag_max);

Version get_visible_state(const RecordEntry* entry) {
  return entry != nullptr && !entry->record->is_invisible() ? entry->get_state() : Version{};
}

}  // namespace

const RecordEntry* ReplicaStore::find_visible_entry(UserId user) const {
  const RecordEntry* entry = records_.find_entry(user);
  return entry != nullptr && !entry->record->is_invisible()
             ? entry
             : last_visible_records_.find_entry(user);
}

Leases ReplicaStore::find_former_leases(UserId user) const {
  const RecordEntry* entry = records_.find_entry(user);
  if (entry == nullptr) {
    return former_attachments_.find_leases(user);
  }
  const Record& record = *entry->record;
  return record.version.is_detached() && !record.is_invisible() ? record.body.leases : Leases{};
}

const RecordEntry* ReplicaStore::find_verified_entry(UserId user) {
  RecordEntry* entry = records_.find_entry(user);
  if (entry == nullptr || entry->is_verified) {
    return entry;
  }
  if (verify_update(context_, {UpdateKind::complete, user, *entry->record}, {})) {
    entry->is_verified = true;
    return entry;
  }
  ++context_.drops.unauthenticated;
  handle_change(user, entry, nullptr);
  records_.erase_entry(user);
  return nullptr;
}

bool ReplicaStore::store_record(TimePoint now, const Sender& sender, Update update,
                                bool may_defer_verification) {
  const UserId user = update.user;
  const Version version = update.record.version;
  const RecordEntry* held = records_.find_entry(user);
  const bool turns_invisible =
      held != nullptr && update.record.is_invisible() && !held->record->is_invisible();
  if (turns_invisible || (held != nullptr && version <= held->record->version &&
                          update.record.signature != held->record->signature)) {
    held = find_verified_entry(user);
  }
  const Record* held_record = held != nullptr ? held->record.get() : nullptr;
  const std::optional<Record> record = apply_update(update, held_record);
  if (!record || version <= get_version(held_record) ||
      !is_applicable(update, get_version(held_record), Granularity::leases) ||
      (held == nullptr && records_.size() >= records_max)) {
    return false;
  }
  update.record = *record;
  bool is_verified = false;
  // Unverified records must not fill the table.
  if (held != nullptr || !may_defer_verification || records_.size() >= records_max / 2 ||
      feed_.has_subscriber(user)) {
    const bool has_ticket = held != nullptr && held_record->ticket == update.record.ticket;
    update.kind = has_ticket ? UpdateKind::body : UpdateKind::complete;
    is_verified = !has_ticket || held->is_verified;
    if (!sender.try_charge(now, verification_limiter_, verification_rate)) {
      return false;
    }
    if (!verify_update(context_, update, update.record.get_signing_key())) {
      ++context_.drops.unauthenticated;
      find_verified_entry(user);  // The held ticket may be the forgery.
      return false;
    }
  }
  if (held != nullptr && held_record->version.is_live() &&
      held_record->version.epoch < version.epoch &&
      std::ranges::count(held_record->body.leases, get_address(membership_.get_own_lease()),
                         get_address) > 0) {
    handle_takeover_(now, update.record.ticket);
  }
  if (turns_invisible && held != nullptr) {
    last_visible_records_.store_entry(
        {.record = held->record, .is_hidden = true, .unused_count = held->unused_count});
  } else if (!update.record.is_invisible()) {
    last_visible_records_.erase_entry(user);
  }
  if (held == nullptr) {
    former_attachments_.erase_leases(user);
  }
  RecordEntry entry{.record = share_record(context_.record_pool, update.record),
                    .is_verified = is_verified};
  handle_change(user, held, &entry);
  records_.store_entry(std::move(entry));
  return true;
}

bool ReplicaStore::try_verify_update(TimePoint now, const Sender& sender, const Update& update) {
  return sender.try_charge(now, verification_limiter_, verification_rate) &&
         verify_update(context_, update, {});
}

bool ReplicaStore::detach_record(UserId user, const Version& version) {
  RecordEntry* entry = records_.find_entry(user);
  if (entry == nullptr || entry->record->version.is_detached() ||
      entry->record->version > version) {
    return false;
  }
  Record record = *entry->record;
  record.version = record.version.to_detached();
  const RecordEntry previous = *entry;
  entry->record = share_record(context_.record_pool, record);
  handle_change(user, &previous, entry);
  entry->unused_count = 0;
  return true;
}

void ReplicaStore::apply_batch(TimePoint now, const Sender& sender, ByteView batch,
                               std::span<const std::uint32_t> unused_counts) {
  const auto updates = parse_updates(batch);
  if (!updates) {
    ++context_.drops.malformed;
    return;
  }
  for (std::size_t index = 0; index < updates->size(); ++index) {
    const Update& update = (*updates)[index];
    const Version& version = update.record.version;
    if (update.kind >= UpdateKind::body) {
      store_record(now, sender, update, /*may_defer_verification=*/true);
    } else if (version.is_detached()) {
      detach_record(update.user, version);
    }
    // A copy takes the age of its source, or each new member would start the lapse over.
    RecordEntry* entry = index < unused_counts.size() && unused_counts[index] > 0
                             ? records_.find_entry(update.user)
                             : nullptr;
    if (entry != nullptr && entry->record->version == version &&
        (version.is_detached() || !membership_.is_live(entry->record->body.leases.front()))) {
      entry->unused_count =
          std::clamp<std::uint32_t>(unused_counts[index], entry->unused_count, erasure_sweep_count);
      update_lapse(*entry);
    }
  }
}

Range ReplicaStore::get_bucket_range(std::size_t index) const {
  const Position first = range_.first + index * get_bucket_width();
  return {first, first + get_bucket_width() - 1};
}

void ReplicaStore::toggle_digest(Digests& digests, UserId user, const Version& state) const {
  if (range_.contains(get_position(user))) {
    digests[get_bucket_index(user)] ^= compute_digest(user, state, Granularity::leases);
  }
}

void ReplicaStore::handle_change(UserId user, const RecordEntry* previous,
                                 const RecordEntry* current) {
  toggle_digest(digests_, user, get_state(previous));
  toggle_digest(digests_, user, get_state(current));
  feed_.mark_changed(user, get_visible_state(previous), get_visible_state(current));
}

void ReplicaStore::update_lapse(RecordEntry& entry) {
  if (const bool is_hidden = entry.unused_count >= lapse_sweep_count;
      entry.is_hidden != is_hidden) {
    const RecordEntry previous = entry;
    entry.is_hidden = is_hidden;
    handle_change(entry.record->get_user(), &previous, &entry);
  }
}

bool ReplicaStore::age_entry(TimePoint now, RecordEntry& entry) {
  const Record& record = *entry.record;
  const UserId user = record.get_user();
  // A split leaves the records of the other half behind, or all of them at a former holder.
  const bool is_foreign = !(membership_.is_holding() && range_.contains(get_position(user))) &&
                          !feed_.has_subscriber(user);
  if (!is_foreign && !record.version.is_detached() &&
      !membership_.has_ended(now, record.body.leases.front())) {
    entry.unused_count = 0;
    update_lapse(entry);
    return false;
  }
  if (entry.unused_count >= (is_foreign ? lapse_sweep_count / 2 : erasure_sweep_count)) {
    if (!is_foreign && !record.is_invisible()) {
      former_attachments_.add_leases(now, user, record.body.leases);
    }
    handle_change(user, &entry, nullptr);
    return true;
  }
  ++entry.unused_count;
  update_lapse(entry);
  return false;
}

void ReplicaStore::sweep_records(TimePoint now, bool is_aging,
                                 absl::FunctionRef<void(const Record&)> visit_live_record) {
  range_ = membership_.get_hosted_range();
  if (is_aging) {
    former_attachments_.erase_expired(now);
    last_visible_records_.erase_entries_if(
        {}, [](RecordEntry& entry) { return entry.unused_count++ >= erasure_sweep_count; });
  }
  Digests digests{};
  records_.erase_entries_if({}, [&](RecordEntry& entry) {
    if (is_aging && age_entry(now, entry)) {
      return true;
    }
    if (const Version state = entry.get_state(); state.is_live()) {
      toggle_digest(digests, entry.record->get_user(), state);
      visit_live_record(*entry.record);
    }
    return false;
  });
  digests_ = digests;
}

}  // namespace cedarline::presence
