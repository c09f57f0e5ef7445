#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/presence/intern_pool.hpp"
#include "protocol/presence/record.hpp"

namespace cedarline::presence {

/// The live leases of one group.
struct Roster {
  std::uint32_t digest = 0;
  std::vector<Lease> leases;

  bool operator==(const Roster&) const = default;
};

/// What a watching client keeps of a record that it has verified.
struct VerifiedRecord {
  UserId user{};
  Version version;  ///< Without the detached bit.
  RecordContent content;
  crypto::PublicKey signing_key{};
  std::array<Lease, attachments_max> leases{};

  bool operator==(const VerifiedRecord&) const = default;
};

/// An encoded entry of a contact list. It is inline for a name of up to 14 bytes.
using ContactRow = absl::InlinedVector<std::uint8_t, 32>;

using SharedRecord = Shared<Record>;
using SharedRoster = Shared<Roster>;

/// Lets the peers of one process store equal records, rosters and contact rows once.
class RecordPool {
 public:
  InternPool<Record> records;
  InternPool<VerifiedRecord> verified_records;
  InternPool<Roster> rosters;
  InternPool<ContactRow> contact_rows;
};

/// The exclusive or of the leases' hashes, so adding and removing a lease change it equally.
std::uint32_t compute_roster_digest(std::span<const Lease> leases);

/// Each returns an immutable copy, interned in `pool` unless that is null.
SharedRecord share_record(RecordPool* pool, const Record& record);
Shared<VerifiedRecord> share_record(RecordPool* pool, const VerifiedRecord& record);
SharedRoster share_roster(RecordPool* pool, std::vector<Lease> leases);
Shared<ContactRow> share_contact_row(RecordPool* pool, UserId contact, ByteView encoded_row);

}  // namespace cedarline::presence
