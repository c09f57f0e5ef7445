#include "sip/gateway_config.hpp"

#include <algorithm>
#include <set>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/application_version.hpp"
#include "config/network_file.hpp"
#include "config/toml_reader.hpp"
#include "crypto/user_name.hpp"
#include "protocol/directory/admin.hpp"

namespace cedarline::sip {
namespace {

using config::Table;
using config::Value;

constexpr std::size_t allowed_range_count_max = 64;

/// `text` then needs no escape in a SIP address or a quoted string.
std::string check_sip_user(const std::string& text, const Value& location) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("+-._*").find(character) != std::string_view::npos;
  };
  if (text.empty() || text.size() > sip_user_size_max || !std::ranges::all_of(text, is_allowed)) {
    location.throw_error(fmt::format("expected 1 to {} characters of a-z 0-9 + - . _ *, not {:?}",
                                     sip_user_size_max, text));
  }
  return text;
}

std::string read_sip_user(const Value& value) { return check_sip_user(value.to_text(), value); }

std::string read_user_name(const Value& value) {
  const Result<std::string> name = crypto::normalize_user_name(value.to_text());
  if (!name) {
    value.throw_error(name.error().message);
  }
  return *name;
}

Address read_host_address(const Value& value) {
  const Address address = value.to_address();
  if (address.ip == 0 || address.port == 0) {
    value.throw_error("expected one host and one port, such as \"192.0.2.1:5060\"");
  }
  return address;
}

config::Range<std::uint32_t> read_ip_range(const Value& value) {
  const auto range = directory::parse_ban(value.to_text());
  if (!range || !range->has_range()) {
    value.throw_error("expected an IPv4 address, or a range without host bits: 192.0.2.0/24");
  }
  const auto [first, last] = directory::get_range_bounds(range->range());
  return {first, last};
}

void insert_unique(std::set<std::string>& names, const std::string& text, const Value& location) {
  if (const std::string name = absl::AsciiStrToLower(text); !names.insert(name).second) {
    location.throw_error(fmt::format("{:?} is already in use above", name));
  }
}

/// Reads the phones and trunks, among which each account, name and address occurs once.
class UserAgentReader {
 public:
  UserAgentConfig read_phone(const Table& table) {
    UserAgentConfig phone{.lines = {{read_account(table)}}};
    const std::optional<Value> sip_user = table.find_value("sip_user");
    read_credential(table, sip_user.value_or(table.get_value("user")), phone);
    if (!sip_user) {
      phone.sip_user = phone.lines[0].account.user;
    }
    phone.lines[0].number = phone.sip_user;
    return phone;
  }

  UserAgentConfig read_trunk(const Table& table) {
    const Value address = table.get_value("address");
    UserAgentConfig trunk{.trunk_address = read_host_address(address)};
    insert_unique(trunk_addresses_, to_string(*trunk.trunk_address), address);
    constexpr std::array<std::string_view, 2> methods{"digest", "address"};
    if (const auto method = table.find_value("authentication");
        !method || method->to_choice(methods) == 0) {
      read_credential(table, table.get_value("sip_user"), trunk);
    }
    if (const auto ranges = table.find_value("allowed_ranges")) {
      for (const Value& range : ranges->to_array(0, allowed_range_count_max)) {
        trunk.allowed_ranges.push_back(read_ip_range(range));
      }
    }
    std::set<std::string> numbers;
    for (const Table& line_table : table.get_tables("line", line_count_max)) {
      LineConfig& line = trunk.lines.emplace_back(LineConfig{read_account(line_table)});
      if (const auto number = line_table.find_value("number")) {
        line.number = read_sip_user(*number);
        insert_unique(numbers, line.number, *number);
      }
    }
    if (trunk.lines.empty()) {
      table.throw_error("a trunk needs at least one [[trunk.line]]");
    }
    return trunk;
  }

 private:
  client::Account read_account(const Table& table) {
    const Value user = table.get_value("user");
    client::Account account{read_user_name(user), table.get_value("password").to_verbatim_text()};
    insert_unique(accounts_, account.user, user);
    if (accounts_.size() > line_count_max) {
      user.throw_error(fmt::format("a gateway has at most {} accounts", line_count_max));
    }
    return account;
  }

  void read_credential(const Table& table, const Value& sip_user, UserAgentConfig& user_agent) {
    user_agent.sip_user = read_sip_user(sip_user);
    insert_unique(sip_users_, user_agent.sip_user, sip_user);
    const Value password = table.get_value("sip_password");
    user_agent.sip_password = password.to_verbatim_text();
    if (user_agent.sip_password.size() < sip_password_size_min) {
      password.throw_error(fmt::format("expected at least {} bytes", sip_password_size_min));
    }
  }

  std::set<std::string> accounts_;
  std::set<std::string> sip_users_;
  std::set<std::string> trunk_addresses_;
};

void read_addresses(const Table& root, GatewayConfig& config) {
  if (const auto address = root.find_value("listen")) {
    config.listen_address = read_host_address(*address);
  }
  config.advertised_ip = config.listen_address.ip;
  if (const auto value = root.find_value("advertised_ip")) {
    config.advertised_ip = parse_ip(value->to_text()).value_or(0);
    if (config.advertised_ip == 0) {
      value->throw_error("expected an IPv4 address, such as \"192.0.2.1\"");
    }
  }
  if (const auto realm = root.find_value("realm")) {
    config.realm = read_sip_user(*realm);
  }
}

void read_media_settings(const Table& root, GatewayConfig& config) {
  root.read_integer("calls_max", config.calls_max, 1, line_count_max);
  if (const auto ports = root.find_value("rtp_ports")) {
    config.rtp_ports = ports->to_range<std::int64_t>(1024, UINT16_MAX);
    const std::int64_t even_port_count =
        config.rtp_ports.max / 2 - (config.rtp_ports.min + 1) / 2 + 1;
    if (even_port_count < static_cast<std::int64_t>(config.calls_max)) {
      ports->throw_error(
          fmt::format("has {} even ports, but calls_max is {}", even_port_count, config.calls_max));
    }
  }
  if (const auto codecs = root.find_value("codecs")) {
    config.codecs.clear();
    std::set<std::string> names;
    for (const Value& codec : codecs->to_array(1, enum_names<Codec>.size())) {
      config.codecs.push_back(codec.to_enum<Codec>());
      insert_unique(names, std::string(get_enum_name(config.codecs.back())), codec);
    }
  }
  root.read_duration("media_timeout", config.media_timeout, 1s, 1h);
  root.read_bool("relay_only", config.is_relay_only);
}

}  // namespace

bool UserAgentConfig::is_in_allowed_range(std::uint32_t ip) const {
  return std::ranges::any_of(allowed_ranges,
                             [&](const auto& range) { return range.min <= ip && ip <= range.max; });
}

GatewayConfig load_gateway_config(const std::filesystem::path& path) {
  const auto document = config::Document::load_file(path, config::Document::Contents::secrets);
  client::check_password_file_mode(path);
  const Table root = document.get_root();
  GatewayConfig config{.network_file = root.get_value("network").to_path(),
                       .state_directory = root.get_value("state_dir").to_path()};
  read_addresses(root, config);
  read_media_settings(root, config);
  if (const auto value = root.find_value("application_version")) {
    config.application_version = value->to_text();
    if (const auto version = parse_application_version(config.application_version); !version) {
      value->throw_error(version.error().message);
    }
  }
  const Table numbers = root.get_table("numbers");
  std::set<std::string> normalized_numbers;
  for (const std::string& key : numbers.list_keys()) {
    const Value user = numbers.get_value(key);
    const std::string number = absl::AsciiStrToLower(check_sip_user(key, user));
    insert_unique(normalized_numbers, number, user);
    config.users_by_number[number] = read_user_name(user);
  }
  UserAgentReader reader;
  for (const Table& table : root.get_tables("phone", line_count_max)) {
    config.user_agents.push_back(reader.read_phone(table));
  }
  for (const Table& table : root.get_tables("trunk", trunk_count_max)) {
    config.user_agents.push_back(reader.read_trunk(table));
  }
  document.reject_unknown_keys();
  if (config.user_agents.empty()) {
    root.throw_error("expected at least one [[phone]] or [[trunk]]");
  }
  // Otherwise a bad file would show only when the first phone registers.
  config::load_unresolved_network_file(config.network_file);
  return config;
}

std::string format_ip(std::uint32_t ip) {
  const std::string text = to_string(Address{ip, 0});
  return text.substr(0, text.rfind(':'));
}

std::optional<std::uint32_t> parse_ip(std::string_view text) {
  const auto address = parse_address(fmt::format("{}:1", text));
  return address ? std::optional(address->ip) : std::nullopt;
}

}  // namespace cedarline::sip
