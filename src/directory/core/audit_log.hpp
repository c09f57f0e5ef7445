#pragma once

#include <optional>

#include "directory/core/storage.hpp"
#include "protocol/directory/admin.pb.h"

namespace cedarline::directory {

/// The latest recorded administrative operations, in the replicated store. It also makes each of
/// them apply once: a request is new only if no record has its id, and every record since the
/// position that it was signed against is still stored.
class AuditLog {
 public:
  static constexpr std::uint64_t record_count_max = 100'000;

  explicit AuditLog(KeyValueStore& store);

  /// Counts the erased records too, so it is the index of the latest.
  std::uint64_t get_record_count() const { return record_count_; }
  std::uint64_t get_first_index() const {
    return record_count_ - std::min(record_count_, record_count_max) + 1;
  }
  /// `index` is from get_first_index to get_record_count.
  proto::AuditRecord read_record(std::uint64_t index) const;
  /// Returns the index of the first record with `number` or a higher one, or else that of the next.
  std::uint64_t find_index(std::uint64_t number) const;
  std::optional<proto::AuditRecord> find_request(std::uint64_t request_id) const;
  bool is_new_request(std::uint64_t request_id, std::uint64_t signed_record_count) const;

  /// Numbers `record`, and erases the oldest one at the limit. The numbers of a history are above
  /// those of all earlier ones, whose lost records an operator may have copied.
  void append_record(proto::AuditRecord record);

 private:
  KeyValueStore& store_;
  std::uint64_t record_count_ = 0;
};

}  // namespace cedarline::directory
