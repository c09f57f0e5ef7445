#include "directory/etcd/bolt_reader.hpp"

#include "directory/etcd/damaged_log_error.hpp"

namespace cedarline::directory::etcd {
namespace {

/// Ends a cycle of branch pages.
constexpr int depth_max = 32;
constexpr const char* malformed_page = "a page of etcd's database is malformed";

std::string read_bytes(std::istream& file, std::uint64_t offset, std::uint64_t size) {
  std::string bytes(size, '\0');
  file.seekg(static_cast<std::streamoff>(offset));
  check_log(file.read(bytes.data(), std::ssize(bytes)).good(),
            "etcd's database is truncated or unreadable");
  return bytes;
}

std::optional<bolt::Meta> read_meta(std::istream& file, std::uint64_t offset) {
  const std::string bytes = read_bytes(file, offset + sizeof(bolt::PageHeader),
                                       sizeof(bolt::Meta) + sizeof(std::uint64_t));
  wire::Reader reader(as_byte_view(bytes));
  const auto meta = reader.read<bolt::Meta>();
  const bool is_valid = reader.read<std::uint64_t>() == bolt::compute_checksum(meta) &&
                        meta.magic == bolt::Meta().magic && meta.version == bolt::Meta().version;
  return is_valid ? std::optional(meta) : std::nullopt;
}

}  // namespace

struct BoltReader::Scan {
  const Visitor& visit_pair;
  bool has_buckets = false;
  std::string last_leaf_key;
  /// No later key is below it.
  std::string last_branch_key;
};

bolt::Meta read_newest_meta(std::istream& file) {
  // A power loss can tear the newer meta page. The older one then describes an intact tree.
  std::optional<bolt::Meta> meta = read_meta(file, 0);
  if (const auto second = read_meta(file, meta.value_or(bolt::Meta()).page_size);
      second && (!meta || second->transaction_id > meta->transaction_id)) {
    meta = second;
  }
  if (!meta) {
    throw DamagedLogError("etcd's database has no valid meta page");
  }
  return *meta;
}

BoltReader::BoltReader(std::istream& file) : file_(file), meta_(read_newest_meta(file)) {
  const Visitor add_bucket = [this](auto name, auto value) { bucket_values_.emplace(name, value); };
  Scan scan{.visit_pair = add_bucket, .has_buckets = true};
  scan_page(meta_.root.root_page_id, 0, scan);
}

std::vector<std::string> BoltReader::list_buckets() const {
  std::vector<std::string> names;
  names.reserve(bucket_values_.size());
  for (const auto& [name, value] : bucket_values_) {
    names.push_back(name);
  }
  return names;
}

void BoltReader::scan_bucket(const std::string& name, const Visitor& visit_pair) const {
  check_log(bucket_values_.contains(name), "a bucket of etcd's database is missing");
  wire::Reader reader(as_byte_view(bucket_values_.at(name)));
  const std::uint64_t root_page_id = reader.read<bolt::BucketHeader>().root_page_id;
  const std::string_view inline_node = as_string_view(reader.read_remaining());
  Scan scan{.visit_pair = visit_pair};
  if (inline_node.empty()) {
    scan_page(root_page_id, 0, scan);
  } else {
    check_log(root_page_id == 0 && scan_node(inline_node, 0, scan) == inline_node.size(),
              malformed_page);
  }
}

void BoltReader::scan_page(std::uint64_t page_id, int depth, Scan& scan) const {
  check_log(page_id < meta_.page_count && depth < depth_max, malformed_page);
  std::string node = read_bytes(file_, page_id * meta_.page_size, meta_.page_size);
  const auto header = wire::Reader(as_byte_view(node)).read<bolt::PageHeader>();
  check_log(header.page_id == page_id && page_id + header.overflow_count < meta_.page_count,
            malformed_page);
  if (header.overflow_count > 0) {
    node += read_bytes(file_, (page_id + 1) * meta_.page_size,
                       std::uint64_t{header.overflow_count} * meta_.page_size);
  }
  check_log(node.size() - scan_node(node, depth, scan) < meta_.page_size, malformed_page);
}

std::size_t BoltReader::scan_node(std::string_view node, int depth, Scan& scan) const {
  wire::Reader data(as_byte_view(node));
  const auto header = data.read<bolt::PageHeader>();
  const bool is_leaf = header.type == bolt::PageType::leaf;
  wire::Reader elements(data.read_bytes(header.element_count * bolt::element_size));
  check_log(data.is_valid() && (is_leaf || header.type == bolt::PageType::branch) &&
                (header.element_count > 0 || (is_leaf && depth == 0)),
            malformed_page);
  // Keys and values are packed behind the last element, so their offsets confirm element_count.
  const auto read_key = [&](std::size_t index, const auto& element) {
    const std::size_t offset = sizeof(header) + index * bolt::element_size + element.key_offset;
    check_log(offset == node.size() - data.get_remaining_size(), malformed_page);
    const std::string_view key = as_string_view(data.read_bytes(element.key_size));
    check_log(key > scan.last_leaf_key && key >= scan.last_branch_key,
              "the keys of etcd's database are not in order");
    return key;
  };
  for (std::size_t index = 0; index < header.element_count; ++index) {
    if (is_leaf) {
      const auto element = elements.read<bolt::LeafElement>();
      scan.last_leaf_key = read_key(index, element);
      const ByteView value = data.read_bytes(element.value_size);
      check_log(data.is_valid() && element.is_bucket == (scan.has_buckets ? 1 : 0), malformed_page);
      scan.visit_pair(scan.last_leaf_key, as_string_view(value));
    } else {
      const auto element = elements.read<bolt::BranchElement>();
      scan.last_branch_key = read_key(index, element);
      scan_page(element.child_page_id, depth + 1, scan);
    }
  }
  return node.size() - data.get_remaining_size();
}

}  // namespace cedarline::directory::etcd
