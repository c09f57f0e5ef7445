// The representation behind toml_reader.hpp, which keeps toml++ out of its users' builds.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <toml++/toml.h>

#include "config/toml_reader.hpp"

namespace cedarline::config {

struct Document::State {
  std::filesystem::path path;
  toml::table root;
  /// The values of the keys that have been looked up.
  absl::flat_hash_set<const toml::node*> known_nodes;
  Document::Contents contents{};
  std::optional<std::uint64_t> range_seed;
  /// A "dotted.key=value" for each range that has been drawn.
  std::vector<std::string> drawn_assignments;
};

/// A node of a document, with what an error says about it.
struct Cursor {
  std::shared_ptr<Document::State> document;
  const toml::node* node = nullptr;
  std::string dotted_key;

  std::shared_ptr<const Cursor> make_child(std::string_view key, const toml::node& child) const;
  [[noreturn]] void throw_error(std::string_view cause) const;
  [[noreturn]] void throw_type_error(std::string_view expected) const;

  template <typename Type>
  const auto& get_typed_node(std::string_view expected) const {
    const auto* typed_node = node->as<Type>();
    if (typed_node == nullptr) {
      throw_type_error(expected);
    }
    return *typed_node;
  }
};

/// Stands for every table that a document omits.
const toml::table& get_absent_table();

}  // namespace cedarline::config
