#pragma once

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
  Version version;  ///< Without the detached bit.
  RecordContent content;
  crypto::PublicKey signing_key{};

  bool operator==(const VerifiedRecord&) const = default;
};

using SharedRecord = Shared<Record>;
using SharedRoster = Shared<Roster>;

/// Lets the peers of one process store equal records and equal rosters once.
class RecordPool {
 public:
  InternPool<Record> records;
  InternPool<VerifiedRecord> verified_records;
  InternPool<Roster> rosters;
};

/// The exclusive or of the leases' hashes, so adding and removing a lease change it equally.
std::uint32_t compute_roster_digest(std::span<const Lease> leases);

/// Each returns an immutable copy, interned in `pool` unless that is null.
SharedRecord share_record(RecordPool* pool, const Record& record);
Shared<VerifiedRecord> share_record(RecordPool* pool, const VerifiedRecord& record);
SharedRoster share_roster(RecordPool* pool, std::vector<Lease> leases);

}  // namespace cedarline::presence
