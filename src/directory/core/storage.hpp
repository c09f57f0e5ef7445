// What the directory's state machine needs from whatever runs it: a replica process or the
// simulator.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace cedarline::directory {

/// The position of an entry in the log. It rises strictly, with gaps; 0 precedes every entry.
enum class Revision : std::uint64_t {};

/// Before concatenation.
inline constexpr std::size_t log_entry_size_max = std::size_t{256} * 1024;

/// When a batch is due: `time` is a multiple of `interval`, on the log clock.
struct Tick {
  Duration time{};
  Duration interval{};
};

/// Every replica is given each committed entry once, in revision order, through
/// Directory::handle_log_entry, starting after its store's revision.
class ReplicatedLog {
 public:
  virtual ~ReplicatedLog() = default;

  /// Proposes an entry without blocking. It may be committed late, out of order, more than once or
  /// never; the proposer learns of a commit only by receiving the entry.
  virtual void append_entry(Bytes entry) = 0;

  /// The same for an entry that was due at `tick`, as those of other replicas may be.
  /// The log may concatenate them: the result is an entry too.
  virtual void append_scheduled_entry(Bytes entry, const Tick& /*tick*/) {
    append_entry(std::move(entry));
  }
};

/// Keys that start with this byte form a queue, which a store need never sort. They are put once,
/// in ascending order, erased in that order, and read only by scanning this prefix.
inline constexpr std::uint8_t queue_key_prefix = 'q';

class SummaryIndex;

/// One replica's applied state. At every committed revision it holds the whole state, so a copy of
/// it is a checkpoint. A crash takes it back to some earlier committed revision.
class KeyValueStore {
 public:
  using Visitor = std::function<void(ByteView key, ByteView value)>;

  virtual ~KeyValueStore() = default;

  /// Sees uncommitted writes. Several threads may read while none writes.
  virtual std::optional<Bytes> get_value(ByteView key) = 0;
  virtual void put_value(ByteView key, ByteView value) = 0;
  virtual void erase_value(ByteView key) = 0;

  /// Visits the committed entries whose key starts with `prefix`, in key order.
  virtual void scan_prefix(ByteView prefix, const Visitor& visitor) = 0;

  /// Makes the writes since the last commit one atomic step to `revision`. Other threads may
  /// call get_value meanwhile.
  virtual void commit_revision(Revision revision) = 0;
  virtual Revision get_revision() const = 0;

  /// Returns null if the store has none.
  virtual SummaryIndex* get_summary_index() { return nullptr; }
};

}  // namespace cedarline::directory
