#include "witness/signature_marks.hpp"

#include <algorithm>

#include "protocol/witness/constants.hpp"

namespace cedarline::witness {
namespace {

/// That of a store's start, because what it has loaded may not be durable yet.
constexpr std::uint64_t first_change_number = 1;

}  // namespace

std::uint64_t SignatureMarks::mark_user(TimePoint now, UserId user,
                                        std::uint64_t next_change_number) {
  buckets_.resize(bucket_count);
  Bucket& bucket = buckets_[get_bucket_index(user)];
  bucket.signature_time = now;
  if (bucket.change_number == 0) {
    bucket.change_number = next_change_number;
  }
  return bucket.change_number;
}

void SignatureMarks::mark_all_users(std::uint64_t next_change_number) {
  buckets_.resize(bucket_count);
  for (Bucket& bucket : buckets_) {
    if (bucket.change_number == 0) {
      bucket.change_number = next_change_number;
    }
  }
}

bool SignatureMarks::clear_expired_marks(TimePoint now, TimePoint start_time) {
  bool has_cleared = false;
  for (Bucket& bucket : buckets_) {
    const TimePoint time =
        bucket.is_inherited ? std::max(bucket.signature_time, start_time) : bucket.signature_time;
    if (bucket.change_number != 0 && time + witness_wait <= now) {
      bucket = {};
      has_cleared = true;
    }
  }
  return has_cleared;
}

bool SignatureMarks::is_inherited(UserId user) const {
  return !buckets_.empty() && buckets_[get_bucket_index(user)].is_inherited;
}

bool SignatureMarks::has_inherited_mark() const {
  return std::ranges::any_of(buckets_, &Bucket::is_inherited);
}

std::string SignatureMarks::encode_marks() const {
  std::string marks(buckets_.size() / 8, 0);
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    if (buckets_[index].change_number != 0) {
      marks[index / 8] = static_cast<char>(marks[index / 8] | 1 << index % 8);
    }
  }
  return marks;
}

bool SignatureMarks::load_marks(std::string_view marks) {
  if (!marks.empty() && marks.size() * 8 != bucket_count) {
    return false;
  }
  buckets_.assign(marks.size() * 8, {});
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    if ((marks[index / 8] >> index % 8 & 1) != 0) {
      buckets_[index] = {.change_number = first_change_number, .is_inherited = true};
    }
  }
  return true;
}

}  // namespace cedarline::witness
