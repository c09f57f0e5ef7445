// The part of the PermitLog that survives a restart: one bit for each of 1,024 buckets of users.
//
// Invariant (models/witnesses/fences.pml): a bucket's mark is durable from before a permit of one
// of its users leaves this witness until that permit has expired.
#pragma once

#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace cedarline::witness {

class SignatureMarks {
 public:
  /// Marks the bucket of `user`. Returns the number of the store's change that has set the mark,
  /// which is `next_change_number` if it is new.
  std::uint64_t mark_user(TimePoint now, UserId user, std::uint64_t next_change_number);
  /// Spares the other users' first permits their own sync. It counts as no signature.
  void mark_all_users(std::uint64_t next_change_number);
  /// Clears the marks that no valid permit needs. Returns whether there were any.
  bool clear_expired_marks(TimePoint now, TimePoint start_time);

  /// Returns whether an earlier process may have signed for `user`, or for anybody.
  bool is_inherited(UserId user) const;
  bool has_inherited_mark() const;

  std::string encode_marks() const;
  /// Returns false if `marks` is malformed.
  bool load_marks(std::string_view marks);

 private:
  static constexpr std::size_t bucket_count = 1024;

  struct Bucket {
    /// 0 without a mark.
    std::uint64_t change_number = 0;
    TimePoint signature_time = TimePoint::min();
    bool is_inherited = false;
  };

  /// Rosters divide the users by the high bits.
  static std::size_t get_bucket_index(UserId user) { return to_underlying(user) % bucket_count; }

  /// Empty in a witness that has never signed.
  std::vector<Bucket> buckets_;
};

}  // namespace cedarline::witness
