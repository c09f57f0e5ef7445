#include "directory/replica/account_file.hpp"

#include <fcntl.h>

#include <fstream>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/constants.hpp"
#include "config/values.hpp"
#include "crypto/user_name.hpp"

namespace cedarline::directory {
namespace {

using nlohmann::json;

const std::string& get_string(const std::string& key, const json& value) {
  if (!value.is_string()) {
    throw InputError(fmt::format("{}: expected a string, found {}", key, value.type_name()));
  }
  return value.get_ref<const std::string&>();
}

std::string parse_user_name(const std::string& key, const json& value) {
  auto name = crypto::normalize_user_name(get_string(key, value));
  if (!name) {
    throw InputError(key + ": " + name.error().message);
  }
  return std::move(*name);
}

std::vector<UserId> parse_user_list(const std::string& key, const json& value,
                                    std::size_t size_max) {
  if (!value.is_array() || value.size() > size_max) {
    throw InputError(fmt::format("{}: expected an array of at most {} user names", key, size_max));
  }
  std::vector<UserId> users;
  users.reserve(value.size());
  for (const json& element : value) {
    users.push_back(crypto::derive_user_id(parse_user_name(key, element)));
  }
  return users;
}

PasswordVerifier parse_verifier(const std::string& text) {
  PasswordVerifier verifier{};
  if (!config::parse_hex(text, verifier)) {
    throw InputError("password_verifier: expected 64 hexadecimal digits");
  }
  return verifier;
}

const std::string& get_bounded_string(const std::string& key, const json& value,
                                      std::size_t size_min, std::size_t size_max) {
  const std::string& text = get_string(key, value);
  if (text.size() < size_min || text.size() > size_max) {
    throw InputError(fmt::format("{}: expected {} to {} bytes", key, size_min, size_max));
  }
  return text;
}

json parse_object(std::string_view line) try {
  json object = json::parse(line);
  if (!object.is_object()) {
    throw InputError(
        fmt::format("expected a JSON object on each line, found {}", object.type_name()));
  }
  // Database exports write null for an absent value.
  std::erase_if(object.get_ref<json::object_t&>(),
                [](const auto& member) { return member.second.is_null(); });
  return object;
} catch (const json::parse_error& error) {
  // The parser's own message quotes the input, which may be a password.
  throw InputError(fmt::format(
      "expected a JSON object on each line, found invalid JSON or UTF-8 at byte {}", error.byte));
} catch (const json::out_of_range&) {
  throw InputError("a JSON number is out of range");
}

}  // namespace

ImportedAccount parse_account_line(std::string_view line,
                                   const crypto::PasswordCost& password_cost) {
  const json object = parse_object(line);
  ImportedAccount account;
  std::string password;
  for (const auto& [key, value] : object.items()) {
    if (key == "user") {
      account.name = parse_user_name(key, value);
    } else if (key == "password") {
      password = get_bounded_string(key, value, 1, password_size_max);
    } else if (key == "password_verifier") {
      account.password_verifier = parse_verifier(get_string(key, value));
    } else if (key == "display_name") {
      account.display_name = get_bounded_string(key, value, 0, display_name_size_max);
    } else if (key == "contacts") {
      account.contacts = parse_user_list(key, value, contacts_max);
    } else if (key == "blocked") {
      account.blocked = parse_user_list(key, value, blocked_users_max);
    } else {
      throw InputError(fmt::format("unknown key {:?}", key));
    }
  }
  if (account.name.empty() || object.contains("password") == object.contains("password_verifier")) {
    throw InputError("expected user, and either password or password_verifier");
  }
  if (!password.empty()) {
    account.password_verifier =
        derive_password_verifier(crypto::get_sodium_suite(), account.name, password, password_cost);
  }
  return account;
}

AccountFile::AccountFile(std::filesystem::path path, const crypto::PasswordCost& password_cost)
    : path_(std::move(path)), password_cost_(password_cost) {
  if (!std::filesystem::is_regular_file(path_)) {
    throw InputError(path_.string() + ": not a regular file");
  }
  file_ = runtime::Descriptor(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  std::ifstream input(path_, std::ios::binary);
  if (!file_.is_open() || !input) {
    runtime::throw_system_error(path_.string());
  }
  std::string buffer(account_line_size_max + 1, '\0');
  Line line{.number = 1};
  for (; input.getline(buffer.data(), std::ssize(buffer)); ++line.number) {
    line.size = input.gcount() - (input.eof() ? 0 : 1);
    if (buffer.find_first_not_of(" \t\r") < line.size) {
      lines_.push_back(line);
    }
    line.offset += input.gcount();
  }
  if (!input.eof()) {
    throw InputError(fmt::format("{}:{}: the line is unreadable or longer than {} bytes",
                                 path_.string(), line.number, account_line_size_max));
  }
  if (lines_.empty()) {
    throw InputError(path_.string() + ": the file has no account");
  }
}

ImportedAccount AccountFile::read_account(std::uint64_t index) const {
  const Line& line = lines_[index];
  std::string text(line.size, '\0');
  if (pread(file_.get(), text.data(), text.size(), line.offset) != std::ssize(text)) {
    runtime::throw_system_error(path_.string());
  }
  try {
    return parse_account_line(text, password_cost_);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}:{}: {}", path_.string(), line.number, error.what()));
  }
}

}  // namespace cedarline::directory
