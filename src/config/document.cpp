#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "config/cursor.hpp"
#include "config/key_depth.hpp"
#include "config/values.hpp"
#include "runtime/files.hpp"

namespace cedarline::config {
namespace {

/// Returns a table whose key "value" holds `text` as TOML, or else as a string.
toml::table parse_toml_or_string(const std::string& text) {
  try {
    toml::table table = toml::parse("value = " + text);
    return table.size() == 1 ? table : toml::table{{"value", text}};
  } catch (const toml::parse_error&) {
    return toml::table{{"value", text}};
  }
}

/// A shell removes the quotes from `["1s","3s"]`, so each element may be a bare string too.
toml::table parse_override_value(const std::string& text) {
  toml::table table = parse_toml_or_string(text);
  if (table["value"].is_string() && text.starts_with('[') && text.ends_with(']') &&
      text.find(',') != std::string::npos) {
    toml::array elements;
    const std::vector<std::string> parts = absl::StrSplit(text.substr(1, text.size() - 2), ',');
    for (const std::string& part : parts) {
      elements.push_back(parse_toml_or_string(trim_text(part)).at("value"));
    }
    table.insert_or_assign("value", std::move(elements));
  }
  return table;
}

/// Returns the child `key` of `parent`. It is set to `value` if it is absent or `is_replacing`.
toml::node& insert_child(toml::node& parent, const std::string& key, const toml::node& value,
                         bool is_replacing, const std::string& dotted_key) {
  if (toml::table* table = parent.as_table()) {
    return (is_replacing ? table->insert_or_assign(key, value) : table->insert(key, value))
        .first->second;
  }
  toml::array* array = parent.as_array();
  if (array == nullptr) {
    throw InputError(fmt::format("--set {}: the key before {:?} is not a table", dotted_key, key));
  }
  std::uint32_t index = 0;
  if (!absl::SimpleAtoi(key, &index) || index > array->size()) {
    throw InputError(fmt::format("--set {}: expected an index from 0 to {}, found {:?}", dotted_key,
                                 array->size(), key));
  }
  if (index == array->size()) {
    array->push_back(value);
  } else if (is_replacing) {
    array->replace(array->cbegin() + index, value);
  }
  return (*array)[index];
}

void assign_value(toml::table& root, std::string_view assignment) {
  const std::size_t separator = assignment.find('=');
  const std::string dotted_key = trim_text(assignment.substr(0, separator));
  const std::vector<std::string> keys = absl::StrSplit(dotted_key, '.');
  if (separator == std::string_view::npos || std::ranges::any_of(keys, &std::string::empty)) {
    throw InputError(fmt::format("--set: expected dotted.key=value, found {:?}", assignment));
  }
  const toml::table empty_table;
  const toml::array empty_array;
  toml::node* parent = &root;
  for (std::size_t index = 0; index + 1 < keys.size(); ++index) {
    const bool is_array = std::ranges::all_of(keys[index + 1], absl::ascii_isdigit);
    const toml::node& container =
        is_array ? static_cast<const toml::node&>(empty_array) : empty_table;
    parent = &insert_child(*parent, keys[index], container, false, dotted_key);
  }
  const toml::table parsed = parse_override_value(trim_text(assignment.substr(separator + 1)));
  insert_child(*parent, keys.back(), parsed.at("value"), true, dotted_key);
}

bool is_setting_name(std::string_view key) {
  constexpr std::size_t setting_name_size_max = 24;
  // The first letter may have either case.
  return key.size() <= setting_name_size_max && !key.empty() && absl::ascii_isalpha(key.front()) &&
         std::ranges::all_of(key.substr(1), [](char character) {
           return absl::ascii_islower(character) || character == '_' || character == '-';
         });
}

void reject_unknown_children(const std::shared_ptr<const Cursor>& cursor) {
  if (const toml::array* array = cursor->node->as_array()) {
    for (std::size_t index = 0; index < array->size(); ++index) {
      reject_unknown_children(cursor->make_child(std::to_string(index), (*array)[index]));
    }
  } else if (const toml::table* table = cursor->node->as_table()) {
    for (const std::string& key : Table(cursor).list_keys()) {
      const auto child = cursor->make_child(key, table->at(key));
      if (!cursor->document->known_nodes.contains(child->node)) {
        if (cursor->document->contents == Document::Contents::secrets && !is_setting_name(key)) {
          cursor->make_child("...", *child->node)
              ->throw_error("unknown key, which is not shown because it may be a secret");
        }
        child->throw_error("unknown key");
      }
      reject_unknown_children(child);
    }
  }
}

/// The parser quotes what it has read, which may be a password or a secret key. It does so after
/// ", saw", or else in the only quotation marks, unless these hold a key or what is expected.
std::string remove_quoted_input(std::string_view description, Document::Contents contents) {
  std::string text(description.substr(0, description.find(", saw ")));
  const std::size_t first_quote = text.find('\'');
  if (first_quote != std::string::npos && !absl::StrContains(text, "expected ") &&
      (contents == Document::Contents::secrets || !absl::StrContains(text, ": cannot "))) {
    text.replace(first_quote, text.rfind('\'') - first_quote + 1, "'...'");
  }
  return text;
}

std::shared_ptr<const Cursor> make_root_cursor(const std::shared_ptr<Document::State>& state) {
  return std::make_shared<Cursor>(Cursor{state, &state->root});
}

}  // namespace

Document Document::load_file(const std::filesystem::path& path, Contents contents) {
  std::optional<std::string> text;
  try {
    text = runtime::read_file(path, file_size_max);
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
  if (!text) {
    throw InputError(path.string() + ": no such file");
  }
  return parse_text(*text, path, contents);
}

Document Document::parse_text(std::string_view text, const std::filesystem::path& path,
                              Contents contents) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    throw InputError(path.string() + ": the encoding is UTF-16; save the file as UTF-8");
  }
  check_key_depth(text, path.string());
  Document document;
  document.state_ = std::make_shared<State>();
  document.state_->path = path;
  document.state_->contents = contents;
  try {
    document.state_->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}:{}: {}", path.string(), error.source().begin.line,
                                 remove_quoted_input(error.description(), contents)));
  }
  return document;
}

void Document::apply_override(std::string_view assignment) {
  check_key_depth(assignment, "--set");
  assign_value(state_->root, assignment);
}

void Document::enable_range_draws(std::uint64_t seed) { state_->range_seed = seed; }

Table Document::get_root() const { return Table(make_root_cursor(state_)); }

void Document::reject_unknown_keys() const { reject_unknown_children(make_root_cursor(state_)); }

std::string Document::format_text() const {
  toml::table root = state_->root;
  for (const std::string& assignment : state_->drawn_assignments) {
    assign_value(root, assignment);
  }
  std::ostringstream text;
  text << root << '\n';
  return text.str();
}

}  // namespace cedarline::config
