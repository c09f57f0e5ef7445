#include "directory/store/random_block_boundaries.hpp"

#include "base/random.hpp"
#include "crypto/secure_random.hpp"

namespace cedarline::directory {
namespace {

/// The mean is RocksDB's default.
constexpr std::size_t block_size_min = std::size_t{2} << 10;
constexpr std::size_t block_size_max = std::size_t{6} << 10;
/// The first block has the same offset in every file, so its size must differ.
constexpr std::size_t first_block_size_max = std::size_t{64} << 10;

class RandomBoundaryPolicy final : public rocksdb::FlushBlockPolicy {
 public:
  /// Returns whether this entry starts a block.
  bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    const bool is_full = block_size_ >= target_size_;
    if (is_full) {
      block_size_ = 0;
      target_size_ = draw_size(block_size_max);
    }
    block_size_ += key.size() + value.size();
    return is_full;
  }

 private:
  std::size_t draw_size(std::size_t size_max) {
    return block_size_min + random_() % (size_max - block_size_min);
  }

  SeededRandom random_{crypto::SecureRandom()()};
  std::size_t block_size_ = 0;
  std::size_t target_size_ = draw_size(first_block_size_max);
};

class RandomBoundaryFactory final : public rocksdb::FlushBlockPolicyFactory {
 public:
  const char* Name() const override { return "CedarlineRandomBlockBoundaries"; }

  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(const rocksdb::BlockBasedTableOptions&,
                                                 const rocksdb::BlockBuilder&) const override {
    return new RandomBoundaryPolicy;
  }
};

}  // namespace

std::shared_ptr<rocksdb::FlushBlockPolicyFactory> create_random_block_boundaries() {
  return std::make_shared<RandomBoundaryFactory>();
}

}  // namespace cedarline::directory
