#pragma once

#include <ostream>
#include <string>
#include <vector>

#include "directory/etcd/bolt_format.hpp"

namespace cedarline::directory::etcd {

/// Writes a new bbolt file. Buckets, and the keys of each, are added in ascending order.
class BoltWriter {
 public:
  explicit BoltWriter(std::ostream& output);

  void add_pair(std::string key, std::string value);
  /// Makes a bucket of the pairs that were added since the previous call.
  void finish_bucket(std::string name);
  void finish_file();

 private:
  struct Element {
    std::string key;
    /// Only in a leaf.
    std::string value;
    bool is_bucket = false;
    /// Only in a branch.
    std::uint64_t child_page_id = 0;
  };

  struct Node {
    void add_element(Element element);

    std::vector<Element> elements;
    std::size_t size = sizeof(bolt::PageHeader);
  };

  /// Returns the branch element that refers to `node`.
  Element write_node(const Node& node, bolt::PageType type);

  std::ostream& output_;
  bolt::Meta meta_;
  /// The current bucket's written leaves, and its last one.
  std::vector<Element> leaf_references_;
  Node leaf_;
  Node buckets_;
};

}  // namespace cedarline::directory::etcd
