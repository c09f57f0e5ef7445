// The file format of bbolt 1.3, etcd's database: a copy-on-write B+ tree of buckets, each of which
// is such a tree too. Only its two meta pages have a checksum.
#pragma once

#include <cstdint>

#include "wire/codec.hpp"

namespace cedarline::directory::etcd::bolt {

enum class PageType : std::uint16_t { branch = 1, leaf = 2, meta = 4 };  // NOLINT(*-enum-size)

inline constexpr std::uint64_t meta_page_count = 2;

/// In a branch or leaf, the elements follow it, and then each element's key and value.
struct PageHeader {
  std::uint64_t page_id = 0;
  PageType type{};
  std::uint16_t element_count = 0;
  /// The further pages that the node occupies.
  std::uint32_t overflow_count = 0;
};

struct BranchElement {
  /// From the start of this element.
  std::uint32_t key_offset = 0;
  std::uint32_t key_size = 0;
  std::uint64_t child_page_id = 0;
};

struct LeafElement {
  /// 1 if the value is a BucketHeader.
  std::uint32_t is_bucket = 0;
  /// From the start of this element.
  std::uint32_t key_offset = 0;
  std::uint32_t key_size = 0;
  std::uint32_t value_size = 0;
};

inline constexpr std::size_t element_size = sizeof(LeafElement);
static_assert(sizeof(BranchElement) == element_size);

struct BucketHeader {
  /// 0 if the bucket's only leaf follows this header.
  std::uint64_t root_page_id = 0;
  std::uint64_t sequence = 0;
};

/// It follows the PageHeader of a meta page, and its checksum follows it.
struct Meta {
  std::uint32_t magic = 0xED0CDAED;
  std::uint32_t version = 2;
  std::uint32_t page_size = 4096;
  std::uint32_t flags = 0;
  BucketHeader root;
  /// The default means that the file has no list of free pages.
  std::uint64_t free_list_page_id = UINT64_MAX;
  std::uint64_t page_count = meta_page_count;
  std::uint64_t transaction_id = 0;
};

/// FNV-1a.
inline std::uint64_t compute_checksum(const Meta& meta) {
  wire::Writer writer;
  std::uint64_t hash = 0xCBF29CE484222325;
  for (const std::uint8_t byte : writer.write(meta).get_view()) {
    hash = (hash ^ byte) * 0x100000001B3;
  }
  return hash;
}

}  // namespace cedarline::directory::etcd::bolt
