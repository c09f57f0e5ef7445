#include "directory/replica/admin_key.hpp"

#include <sstream>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include "config/values.hpp"
#include "crypto/user_name.hpp"
#include "directory/replica/signing_key.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t admin_key_format_version = 1;

/// Returns "" if the file cannot be read.
std::string read_config_text(const fs::path& config_file) try {
  return runtime::read_file(config_file, config::file_size_max).value_or("");
} catch (const std::exception&) {
  return {};
}

/// Returns the lines of that table in lower case and without comments, whatever the syntax of the
/// others.
std::string read_admin_key_lines(const fs::path& config_file) {
  std::istringstream text(read_config_text(config_file));
  std::string table;
  bool is_in_table = false;
  for (std::string line; std::getline(text, line);) {
    line.resize(std::min(line.size(), line.find('#')));
    const bool names_table = absl::StrContains(line, "admin_keys");
    if (absl::StripLeadingAsciiWhitespace(line).substr(0, 1) == "[") {
      is_in_table = names_table;
    }
    if (is_in_table || names_table) {
      table += absl::AsciiStrToLower(line) + '\n';
    }
  }
  return table;
}

/// The name that load_replica_document gives each [admin_keys] of a file.
std::string format_table_name(std::size_t index) {
  return index == 0 ? "admin_keys" : fmt::format("admin_keys_{}", index + 1);
}

void append_admin_keys(const config::Table& table, std::vector<AdminKey>& keys) {
  for (const std::string& name : table.list_keys()) {
    const config::Value value = table.get_value(name);
    const Result<std::string> normalized = crypto::normalize_user_name(name);
    if (!normalized) {
      value.throw_error("the name of a key has 1 to 32 of a-z, 0-9, '.', '_' and '-'");
    }
    if (const auto known = std::ranges::find(keys, *normalized, &AdminKey::name);
        known != keys.end()) {
      if (known->public_key != value.to_key()) {
        value.throw_error("another key has this name");
      }
      continue;
    }
    if (keys.size() == admin_key_count_max) {
      value.throw_error(fmt::format("the limit is {} keys", admin_key_count_max));
    }
    keys.push_back({*normalized, value.to_key()});
  }
}

}  // namespace

crypto::SigningKeyPair load_admin_key_file(const fs::path& path) {
  const config::Document document = load_secret_document(path);
  const config::Table root = document.get_root();
  root.get_value("version").to_integer(admin_key_format_version, admin_key_format_version);
  const crypto::Key seed = root.get_value("admin_seed").to_key();
  document.reject_unknown_keys();
  return derive_signing_keys(seed);
}

void write_admin_key_file(const fs::path& path, const crypto::SigningKeyPair& keys) {
  runtime::write_file_atomically(
      fs::weakly_canonical(path),
      fmt::format("# Secret. It authorizes `cedarline admin`: keep it off the replicas' hosts.\n"
                  "version = {}\nadmin_seed = \"{}\"\n",
                  admin_key_format_version, config::format_hex(keys.seed)));
}

config::Document load_replica_document(const fs::path& config_file) try {
  return config::Document::load_file(config_file);
} catch (const InputError&) {
  std::string text;
  std::size_t header_count = 0;
  std::istringstream lines(read_config_text(config_file));
  for (std::string line; std::getline(lines, line);) {
    if (absl::StripAsciiWhitespace(line.substr(0, line.find('#'))) == "[admin_keys]") {
      line = fmt::format("[{}]", format_table_name(header_count++));
    }
    text += line + '\n';
  }
  if (header_count < 2) {
    throw;
  }
  return config::Document::parse_text(text, config_file);
}

std::vector<AdminKey> read_admin_keys(const config::Table& root) {
  std::vector<AdminKey> keys;
  for (std::size_t index = 0; index == 0 || root.find_value(format_table_name(index)); ++index) {
    append_admin_keys(root.get_table(format_table_name(index)), keys);
  }
  return keys;
}

std::size_t erase_unlisted_admin_keys(const fs::path& config_file, std::vector<AdminKey>& keys) {
  const std::string table = read_admin_key_lines(config_file);
  return std::erase_if(keys, [&](const AdminKey& key) {
    return !absl::StrContains(table, config::format_hex(key.public_key));
  });
}

std::string format_admin_keys(const std::vector<AdminKey>& keys) {
  std::string text = "[admin_keys]\n";
  for (const AdminKey& key : keys) {
    text += fmt::format("{} = \"{}\"\n", config::quote_string(key.name),
                        config::format_hex(key.public_key));
  }
  return text;
}

void add_first_admin_key(const fs::path& key_file, const std::vector<fs::path>& config_files) {
  for (const fs::path& path : config_files) {
    if (load_replica_document(path).get_root().find_value("admin_keys")) {
      continue;
    }
    if (!fs::exists(key_file)) {
      write_admin_key_file(key_file, derive_signing_keys(generate_key()));
    }
    const AdminKey key{default_admin_key_name, load_admin_key_file(key_file).public_key};
    runtime::write_file_atomically(
        fs::canonical(path), runtime::read_file(path).value() + "\n" + format_admin_keys({key}),
        {.mode = static_cast<mode_t>(fs::status(path).permissions())});
  }
}

}  // namespace cedarline::directory
