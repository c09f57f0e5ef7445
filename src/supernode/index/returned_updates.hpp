#pragma once

#include "protocol/presence/messages.hpp"
#include "supernode/index/update_stream.hpp"

namespace cedarline::presence {

/// The updates in the response to a poll, which is repeated if the poll is. It refers to their
/// records, in a tenth of the size of the batch.
class ReturnedUpdates {
 public:
  /// `source` has just produced `message`, whose batch has at most small_batch_updates_max updates.
  ReturnedUpdates(const pb::Updates& message, const RecordSource& source);

  pb::Updates build_message(StreamId stream) const;

 private:
  struct Entry {
    UserId user{};
    Epoch epoch{};
    std::uint32_t revision = 0;
    UpdateKind kind{};
    /// Null unless the update has a body.
    SharedRecord record;
  };

  std::uint64_t round_;
  std::size_t count_ = 0;
  std::array<Entry, small_batch_updates_max> entries_;
};

}  // namespace cedarline::presence
