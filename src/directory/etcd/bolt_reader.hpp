#pragma once

#include <functional>
#include <istream>
#include <map>
#include <optional>
#include <string>

#include "directory/etcd/bolt_format.hpp"

namespace cedarline::directory::etcd {

/// Reads both meta pages, of which etcd writes only one at a time. Throws DamagedLogError.
bolt::Meta read_newest_meta(std::istream& file);

/// Reads a bbolt file that no process writes. It checks every redundant field of each page that it
/// reads, and throws DamagedLogError.
class BoltReader {
 public:
  using Visitor = std::function<void(std::string_view key, std::string_view value)>;

  explicit BoltReader(std::istream& file);

  std::vector<std::string> list_buckets() const;
  /// In key order.
  void scan_bucket(const std::string& name, const Visitor& visit_pair) const;

 private:
  struct Scan;

  void scan_page(std::uint64_t page_id, int depth, Scan& scan) const;
  /// Returns the size of the node, which may be followed by padding.
  std::size_t scan_node(std::string_view node, int depth, Scan& scan) const;

  std::istream& file_;
  bolt::Meta meta_;
  /// By name.
  std::map<std::string, std::string> bucket_values_;
};

}  // namespace cedarline::directory::etcd
