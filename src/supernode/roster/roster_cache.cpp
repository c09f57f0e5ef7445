#include "supernode/roster/roster_cache.hpp"

#include <algorithm>

#include <absl/container/flat_hash_set.h>

#include "base/address_scope.hpp"

namespace cedarline::supernode {
namespace {

using witness::AddressChange;

constexpr std::uint8_t format_version = 1;
constexpr std::size_t fingerprints_max = 280;
constexpr std::size_t missing_changes_max = link::payload_size_max / witness::address_change_size;
/// In bytes a second. The 512 rosters of 30 million online users are written every 100 s at most.
constexpr double store_rate = 4096;

std::uint32_t get_fingerprint(const AddressChange& change) {
  return hash_integers(wire::Reader(change.key).read<std::uint64_t>(), change.sequence);
}

void append_bytes(Bytes& bytes, const wire::Writer& writer) {
  std::ranges::copy(writer.get_view(), std::back_inserter(bytes));
}

}  // namespace

RosterCache::RosterCache(overlay::Context& context) : context_(context) {
  const Bytes record =
      context.state_store.load_record(overlay::StateKey::rosters).value_or(Bytes());
  wire::Reader reader(record);
  if (reader.read<std::uint8_t>() != format_version) {
    return;
  }
  for (auto count = reader.read<std::uint16_t>(); count > 0; --count) {
    if (const auto roster = witness::read_roster(reader)) {
      add_roster(*roster);
    }
  }
  while (const auto change = witness::read_address_change(reader)) {
    add_change(*change);
  }
  is_stored_ = true;
}

void RosterCache::store_changes(TimePoint now) {
  if (now < store_time_ || std::exchange(is_stored_, true)) {
    return;
  }
  const auto rosters = rosters_.list_rosters();
  Bytes record;
  append_bytes(record,
               wire::Writer().write(format_version, static_cast<std::uint16_t>(rosters.size())));
  for (const auto& roster : rosters) {
    wire::Writer writer;
    witness::write_roster(writer, *roster);
    append_bytes(record, writer);
  }
  for (const auto& [id, change] : changes_) {
    append_bytes(record, witness::encode_address_change(change));
  }
  store_time_ = now + std::chrono::floor<std::chrono::seconds>(
                          from_seconds(static_cast<double>(record.size()) / store_rate));
  context_.state_store.queue_record(overlay::StateKey::rosters, record);
}

bool RosterCache::add_roster(const witness::SignedRoster& roster) {
  if (!rosters_.is_newer(roster) ||
      !witness::verify_roster(context_.suite, context_.config.network.ticket_keys, roster) ||
      !rosters_.add_roster(roster)) {
    return false;
  }
  erase_former_members();
  is_stored_ = false;
  return true;
}

void RosterCache::erase_former_members() {
  if (changes_.empty()) {
    return;
  }
  decltype(changes_) kept_changes;
  for (const auto& roster : rosters_.list_rosters()) {
    for (const witness::Member& member : roster->members) {
      kept_changes.insert(changes_.extract(member.id));
    }
  }
  changes_ = std::move(kept_changes);
}

bool RosterCache::add_change(const AddressChange& change) {
  const witness::MemberId id = witness::compute_member_id(context_.suite, change.key);
  const AddressChange* known = find_change(id);
  if (known != nullptr && known->sequence >= change.sequence) {
    return false;
  }
  const auto member = find_member(id);
  if (!member || !is_in_scope_of(change.address, member->address) ||
      !witness::verify_address_change(context_.suite, change)) {
    return false;
  }
  changes_[id] = change;
  is_stored_ = false;
  return true;
}

Address RosterCache::get_address(const witness::Member& member) const {
  const AddressChange* change = find_change(member.id);
  return change != nullptr ? change->address : member.address;
}

std::optional<witness::Member> RosterCache::find_member(const witness::MemberId& id) const {
  std::optional<witness::Member> member;
  for (const auto& roster : rosters_.list_rosters()) {
    if (const auto index = roster->find_member_index(id)) {
      member = roster->members.at(*index);
    }
  }
  return member;
}

const AddressChange* RosterCache::find_change(const witness::MemberId& id) const {
  const auto found = changes_.find(id);
  return found == changes_.end() ? nullptr : &found->second;
}

std::uint64_t RosterCache::compute_change_digest() const {
  std::uint64_t digest = 0;
  for (const auto& [id, change] : changes_) {
    digest = hash_integers(digest, get_fingerprint(change));
  }
  return digest;
}

std::vector<const AddressChange*> RosterCache::shuffle_changes() const {
  std::vector<const AddressChange*> changes;
  for (const auto& [id, change] : changes_) {
    changes.push_back(&change);
  }
  std::shuffle(changes.begin(), changes.end(), context_.random);
  return changes;
}

Bytes RosterCache::encode_change_fingerprints() const {
  std::vector<std::uint32_t> fingerprints;
  for (const auto& [id, change] : changes_) {
    fingerprints.push_back(get_fingerprint(change));
  }
  std::ranges::sort(fingerprints);
  if (fingerprints.size() >= fingerprints_max) {
    const auto offset =
        static_cast<std::ptrdiff_t>(context_.random.draw_below(fingerprints.size()));
    std::ranges::rotate(fingerprints, fingerprints.begin() + offset);
    fingerprints.resize(fingerprints_max);
  }
  wire::Writer writer;
  for (const std::uint32_t fingerprint : fingerprints) {
    writer.write(fingerprint);
  }
  return to_bytes(writer.get_view());
}

Bytes RosterCache::encode_missing_changes(ByteView fingerprints) const {
  std::vector<std::uint32_t> listed(fingerprints.size() / sizeof(std::uint32_t));
  std::ranges::generate(listed, [reader = wire::Reader(fingerprints)]() mutable {
    return reader.read<std::uint32_t>();
  });
  const absl::flat_hash_set<std::uint32_t> known(listed.begin(), listed.end());
  const auto is_missing = [&](std::uint32_t fingerprint) {
    // The interval of a full list may wrap around.
    return !known.contains(fingerprint) &&
           (listed.size() < fingerprints_max ||
            fingerprint - listed.front() <= listed.back() - listed.front());
  };
  Bytes missing;
  for (const AddressChange* change : shuffle_changes()) {
    if (missing.size() < missing_changes_max * witness::address_change_size &&
        is_missing(get_fingerprint(*change))) {
      append_bytes(missing, witness::encode_address_change(*change));
    }
  }
  return missing;
}

}  // namespace cedarline::supernode
