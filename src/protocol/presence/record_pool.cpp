#include "protocol/presence/record_pool.hpp"

namespace cedarline::presence {

std::uint32_t compute_roster_digest(std::span<const Lease> leases) {
  std::uint64_t digest = 0;
  for (const Lease lease : leases) {
    digest ^= mix_bits(to_underlying(lease));
  }
  return static_cast<std::uint32_t>(digest);
}

SharedRecord share_record(RecordPool* pool, const Record& record) {
  const std::uint64_t hash =
      hash_integers(record.get_user(), record.version.epoch, record.version.revision);
  return pool != nullptr ? pool->records.intern_value(hash, record) : SharedRecord(record);
}

Shared<VerifiedRecord> share_record(RecordPool* pool, const VerifiedRecord& record) {
  const std::uint64_t hash = hash_integers(wire::Reader(record.signing_key).read<std::uint64_t>(),
                                           record.version.epoch, record.version.revision);
  return pool != nullptr ? pool->verified_records.intern_value(hash, record) : Shared(record);
}

SharedRoster share_roster(RecordPool* pool, std::vector<Lease> leases) {
  const Roster roster{compute_roster_digest(leases), std::move(leases)};
  return pool != nullptr ? pool->rosters.intern_value(roster.digest, roster) : SharedRoster(roster);
}

Shared<ContactRow> share_contact_row(RecordPool* pool, UserId contact, ByteView encoded_row) {
  const ContactRow row(encoded_row.begin(), encoded_row.end());
  return pool != nullptr ? pool->contact_rows.intern_value(to_underlying(contact), row)
                         : Shared(row);
}

}  // namespace cedarline::presence
