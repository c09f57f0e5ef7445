#include "config/toml_reader.hpp"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "config/cursor.hpp"
#include "config/values.hpp"

namespace cedarline::config {
namespace {

/// Keys that differ in at most this many characters are taken for misspellings of each other.
constexpr std::size_t misspelling_distance_max = 2;

bool is_misspelling(std::string actual, std::string expected) {
  absl::AsciiStrToLower(&actual);
  std::ranges::sort(actual);
  std::ranges::sort(expected);
  std::string difference;
  std::ranges::set_symmetric_difference(actual, expected, std::back_inserter(difference));
  return difference.size() <= std::min(misspelling_distance_max, expected.size() / 2);
}

}  // namespace

bool Value::is_array() const { return cursor_->node->is_array(); }

bool Value::is_string() const { return cursor_->node->is_string(); }

bool Value::to_bool() const { return *cursor_->get_typed_node<bool>("true or false"); }

std::string Value::to_text() const { return trim_text(to_verbatim_text()); }

std::string Value::to_verbatim_text() const {
  return *cursor_->get_typed_node<std::string>("a string");
}

Address Value::to_address() const {
  const Result<Address> address = resolve_address(to_text());
  if (!address) {
    throw_error(address.error().message);
  }
  return *address;
}

NamedAddress Value::to_named_address() const {
  const Result<NamedAddress> address = parse_named_address(to_text());
  if (!address) {
    throw_error(address.error().message);
  }
  return *address;
}

std::filesystem::path Value::to_path() const {
  const std::string text = to_text();
  if (text.empty() || text.find('\0') != std::string::npos) {
    throw_error(fmt::format("expected a path, found {:?}", text));
  }
  return cursor_->document->path.parent_path() / text;
}

std::vector<Value> Value::to_array(std::size_t size_min, std::size_t size_max) const {
  const toml::array& array = cursor_->get_typed_node<toml::array>("an array");
  if (array.size() < size_min || array.size() > size_max) {
    throw_error(
        fmt::format("expected {} to {} elements, found {}", size_min, size_max, array.size()));
  }
  std::vector<Value> elements;
  for (const toml::node& element : array) {
    elements.emplace_back(cursor_->make_child(std::to_string(elements.size()), element));
  }
  return elements;
}

Table Value::to_table() const {
  cursor_->get_typed_node<toml::table>("a table");
  return Table(cursor_);
}

std::size_t Value::to_choice(std::span<const std::string_view> names) const {
  const auto match = std::ranges::find(names, absl::AsciiStrToLower(to_text()));
  if (match == names.end()) {
    throw_error(fmt::format("expected one of {}, found {:?}", fmt::join(names, ", "), to_text()));
  }
  return match - names.begin();
}

void Value::decode_hex(MutableByteView output) const {
  if (!parse_hex(to_text(), output)) {
    throw_error(fmt::format("expected {} hexadecimal digits", 2 * output.size()));
  }
}

void Value::throw_error(std::string_view cause) const { cursor_->throw_error(cause); }

std::optional<Value> Table::find_value(std::string_view key) const {
  const toml::node* node = cursor_->node->as_table()->get(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  cursor_->document->known_nodes.insert(node);
  return Value(cursor_->make_child(key, *node));
}

Value Table::get_value(std::string_view key) const {
  if (auto value = find_value(key)) {
    return *value;
  }
  // This error precedes reject_unknown_keys, so it must name a misspelled key and its line.
  for (const auto& [other_key, node] : *cursor_->node->as_table()) {
    if (!cursor_->document->known_nodes.contains(&node) &&
        is_misspelling(std::string(other_key.str()), std::string(key))) {
      cursor_->make_child(other_key, node)
          ->throw_error(fmt::format("unknown key; the required key {:?} is missing", key));
    }
  }
  throw_error(fmt::format("the required key {:?} is missing", key));
}

Table Table::get_table(std::string_view key) const {
  const auto value = find_value(key);
  return value ? value->to_table() : Table(cursor_->make_child(key, get_absent_table()));
}

std::vector<Table> Table::get_tables(std::string_view key, std::size_t count_max) const {
  std::vector<Table> tables;
  if (const auto value = find_value(key)) {
    std::ranges::transform(value->to_array(0, count_max), std::back_inserter(tables),
                           &Value::to_table);
  }
  return tables;
}

std::vector<std::string> Table::list_keys() const {
  const toml::table& table = *cursor_->node->as_table();
  std::vector<std::string> keys;
  for (const auto& [key, node] : table) {
    keys.emplace_back(key.str());
  }
  std::ranges::stable_sort(
      keys, {}, [&](const std::string& key) { return table.at(key).source().begin.line; });
  return keys;
}

void Table::read_bool(std::string_view key, bool& output) const {
  if (const auto value = find_value(key)) {
    output = value->to_bool();
  }
}

void Table::read_text(std::string_view key, std::string& output) const {
  if (const auto value = find_value(key)) {
    output = value->to_text();
  }
}

void Table::read_number(std::string_view key, double& output, double min, double max) const {
  if (const auto value = find_value(key)) {
    output = value->to_number(min, max);
  }
}

void Table::read_duration(std::string_view key, Duration& output, Duration min,
                          Duration max) const {
  if (const auto value = find_value(key)) {
    output = value->to_duration(min, max);
  }
}

void Table::throw_error(std::string_view cause) const { cursor_->throw_error(cause); }

}  // namespace cedarline::config
