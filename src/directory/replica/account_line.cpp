#include "directory/replica/account_line.hpp"

#include <bit>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/constants.hpp"
#include "config/json_object.hpp"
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

std::vector<std::string> parse_user_list(const std::string& key, const json& value,
                                         std::size_t size_max) {
  if (!value.is_array() || value.size() > size_max) {
    throw InputError(fmt::format("{}: expected an array of at most {} user names", key, size_max));
  }
  std::vector<std::string> users;
  users.reserve(value.size());
  for (const json& element : value) {
    users.push_back(parse_user_name(key, element));
  }
  return users;
}

template <typename Value>
Value parse_hex_value(const std::string& key, const json& value) {
  ByteArray<sizeof(Value)> bytes{};
  if (!config::parse_hex(get_string(key, value), bytes)) {
    throw InputError(fmt::format("{}: expected {} hexadecimal digits", key, 2 * bytes.size()));
  }
  return std::bit_cast<Value>(bytes);
}

const std::string& get_bounded_string(const std::string& key, const json& value,
                                      std::size_t size_min, std::size_t size_max) {
  const std::string& text = get_string(key, value);
  if (text.size() < size_min || text.size() > size_max) {
    throw InputError(fmt::format("{}: expected {} to {} bytes", key, size_min, size_max));
  }
  return text;
}

json parse_object(std::string_view line) {
  Result<json> object = config::parse_json_object(line);
  if (!object) {
    throw InputError(object.error().message);
  }
  // Database exports write null for an absent value.
  std::erase_if(object->get_ref<json::object_t&>(),
                [](const auto& member) { return member.second.is_null(); });
  return std::move(*object);
}

}  // namespace

AccountLine parse_account_line(std::string_view text) {
  const json object = parse_object(text);
  AccountLine line;
  ImportedAccount& account = line.account;
  for (const auto& [key, value] : object.items()) {
    if (key == "user") {
      account.name = parse_user_name(key, value);
    } else if (key == "password") {
      line.password = get_bounded_string(key, value, 1, password_size_max);
    } else if (key == "password_verifier") {
      account.password_verifier = parse_hex_value<PasswordVerifier>(key, value);
    } else if (key == "password_salt") {
      account.password_salt = parse_hex_value<std::uint64_t>(key, value);
    } else if (key == "display_name") {
      account.display_name = get_bounded_string(key, value, 0, display_name_size_max);
    } else if (key == "contacts") {
      line.contacts = parse_user_list(key, value, contacts_max);
    } else if (key == "blocked") {
      line.blocked = parse_user_list(key, value, blocked_users_max);
    } else if (key == "token_only") {
      if (!value.is_boolean()) {
        throw InputError("token_only: expected true or false");
      }
    } else {
      throw InputError(fmt::format("unknown key {:?}", key));
    }
  }
  // No password has the verifier of zeros that a token_only account keeps.
  const std::size_t credential_count = object.count("password") +
                                       object.count("password_verifier") +
                                       (object.value("token_only", false) ? 1 : 0);
  if (account.name.empty() || credential_count != 1) {
    throw InputError("expected user, and one of password, password_verifier and token_only");
  }
  if (!object.contains("password_verifier") && object.contains("password_salt")) {
    throw InputError("password_salt: expected only with password_verifier");
  }
  return line;
}

}  // namespace cedarline::directory
