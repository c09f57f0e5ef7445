#include "config/cursor.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <fmt/ostream.h>

namespace cedarline::config {

std::shared_ptr<const Cursor> Cursor::make_child(std::string_view key,
                                                 const toml::node& child) const {
  const std::string printable_key = absl::Utf8SafeCHexEscape(std::string(key));
  return std::make_shared<Cursor>(Cursor{
      document, &child, dotted_key.empty() ? printable_key : dotted_key + "." + printable_key});
}

void Cursor::throw_error(std::string_view cause) const {
  const std::string path = document->path.string();
  if (node == &document->root) {
    throw InputError(fmt::format("{}: {}", path, cause));
  }
  if (node == &get_absent_table()) {
    throw InputError(fmt::format("{}: {}: {}", path, dotted_key, cause));
  }
  // The nodes of an override are copies, which have no source position.
  if (!node->source().begin) {
    throw InputError(fmt::format("--set {}: {}", dotted_key, cause));
  }
  throw InputError(
      fmt::format("{}:{}: {}: {}", path, node->source().begin.line, dotted_key, cause));
}

void Cursor::throw_type_error(std::string_view expected) const {
  throw_error(
      fmt::format("expected {}, found a value of type {}", expected, fmt::streamed(node->type())));
}

const toml::table& get_absent_table() {
  static const toml::table table;
  return table;
}

}  // namespace cedarline::config
