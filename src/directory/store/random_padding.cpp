#include "directory/store/random_padding.hpp"

#include "crypto/secure_random.hpp"
#include "directory/store/database.hpp"

namespace cedarline::directory {
namespace {

constexpr const char* filter_name = "CedarlineRandomPadding";
/// Up to 32 KiB.
constexpr std::size_t padding_field_count_limit = 16'384;

class RandomPaddingFilter final : public rocksdb::CompactionFilter {
 public:
  const char* Name() const override { return filter_name; }

  /// Returns whether to delete the entry. No exception may reach RocksDB.
  bool Filter(int /*level*/, const rocksdb::Slice& key, const rocksdb::Slice& value,
              std::string* new_value, bool* is_value_changed) const override try {
    if (key != commit_record_key) {
      return false;
    }
    if (const CommitRecord record = decode_commit_record(value.ToStringView()); record.digest) {
      *new_value = encode_commit_record(record.position, record.commit_number, *record.digest,
                                        crypto::SecureRandom()() % padding_field_count_limit);
      *is_value_changed = true;
    }
    return false;
  } catch (const std::exception&) {
    return false;  // The record stays as it is, and its next reader reports the damage.
  }
};

class RandomPaddingFactory final : public rocksdb::CompactionFilterFactory {
 public:
  const char* Name() const override { return filter_name; }

  bool ShouldFilterTableFileCreation(rocksdb::TableFileCreationReason /*reason*/) const override {
    return true;
  }

  std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(
      const rocksdb::CompactionFilter::Context& /*context*/) override {
    return std::make_unique<RandomPaddingFilter>();
  }
};

}  // namespace

std::shared_ptr<rocksdb::CompactionFilterFactory> create_random_padding() {
  return std::make_shared<RandomPaddingFactory>();
}

}  // namespace cedarline::directory
