#include "directory/etcd/bolt_writer.hpp"

#include <utility>

namespace cedarline::directory::etcd {
namespace {

/// A branch with keys of up to 24 bytes then fits one page.
constexpr std::size_t child_count_max = 100;

template <wire::FixedLayout... Values>
std::string encode_values(const Values&... values) {
  return std::string(as_string_view(wire::Writer().write(values...).get_view()));
}

}  // namespace

void BoltWriter::Node::add_element(Element element) {
  size += bolt::element_size + element.key.size() + element.value.size();
  elements.push_back(std::move(element));
}

BoltWriter::BoltWriter(std::ostream& output) : output_(output) {
  output_ << std::string(bolt::meta_page_count * meta_.page_size, '\0');
}

void BoltWriter::add_pair(std::string key, std::string value) {
  if (!leaf_.elements.empty() &&
      leaf_.size + bolt::element_size + key.size() + value.size() > meta_.page_size) {
    leaf_references_.push_back(write_node(std::exchange(leaf_, {}), bolt::PageType::leaf));
  }
  leaf_.add_element({.key = std::move(key), .value = std::move(value)});
}

void BoltWriter::finish_bucket(std::string name) {
  std::vector<Element> level = std::exchange(leaf_references_, {});
  level.push_back(write_node(std::exchange(leaf_, {}), bolt::PageType::leaf));
  while (level.size() > 1) {
    // The children are spread evenly, because bbolt asserts that a branch has at least two.
    std::vector<Node> branches((level.size() + child_count_max - 1) / child_count_max);
    for (std::size_t index = 0; index < level.size(); ++index) {
      branches[index * branches.size() / level.size()].add_element(std::move(level[index]));
    }
    level.clear();
    for (const Node& branch : branches) {
      level.push_back(write_node(branch, bolt::PageType::branch));
    }
  }
  buckets_.add_element({.key = std::move(name),
                        .value = encode_values(bolt::BucketHeader{level.front().child_page_id}),
                        .is_bucket = true});
}

void BoltWriter::finish_file() {
  meta_.root.root_page_id = write_node(buckets_, bolt::PageType::leaf).child_page_id;
  for (std::uint64_t page_id = 0; page_id < bolt::meta_page_count; ++page_id) {
    meta_.transaction_id = page_id;
    output_.seekp(static_cast<std::streamoff>(page_id * meta_.page_size));
    output_ << encode_values(bolt::PageHeader{page_id, bolt::PageType::meta}, meta_,
                             bolt::compute_checksum(meta_));
  }
}

BoltWriter::Element BoltWriter::write_node(const Node& node, bolt::PageType type) {
  const bolt::PageHeader header{
      .page_id = meta_.page_count,
      .type = type,
      .element_count = static_cast<std::uint16_t>(node.elements.size()),
      .overflow_count = static_cast<std::uint32_t>((node.size - 1) / meta_.page_size)};
  std::string bytes = encode_values(header);
  std::size_t data_offset = sizeof(header) + node.elements.size() * bolt::element_size;
  for (const Element& element : node.elements) {
    const auto key_offset = static_cast<std::uint32_t>(data_offset - bytes.size());
    const auto key_size = static_cast<std::uint32_t>(element.key.size());
    const auto value_size = static_cast<std::uint32_t>(element.value.size());
    bytes += type == bolt::PageType::leaf
                 ? encode_values(bolt::LeafElement{element.is_bucket ? 1U : 0U, key_offset,
                                                   key_size, value_size})
                 : encode_values(bolt::BranchElement{key_offset, key_size, element.child_page_id});
    data_offset += key_size + value_size;
  }
  for (const Element& element : node.elements) {
    bytes.append(element.key).append(element.value);
  }
  const std::size_t page_count = header.overflow_count + 1;
  bytes.resize(page_count * meta_.page_size);
  output_ << bytes;
  meta_.page_count += page_count;
  return {.key = node.elements.empty() ? "" : node.elements.front().key,
          .child_page_id = header.page_id};
}

}  // namespace cedarline::directory::etcd
