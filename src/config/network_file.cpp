#include "config/network_file.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "config/values.hpp"
#include "runtime/files.hpp"

namespace cedarline::config {
namespace {

constexpr int format_version = 1;
/// The current key, the next and the previous.
constexpr std::size_t ticket_keys_max = 3;

std::vector<Address> read_replicas(const Value& array) {
  std::vector<Address> replicas;
  for (const Value& element : array.to_array(1, replicas_max)) {
    const Address address = element.to_address();
    if (address.ip == 0 || address.port == 0) {
      element.throw_error(fmt::format("clients cannot send to {}", to_string(address)));
    }
    if (std::ranges::count(replicas, address) != 0) {
      element.throw_error(fmt::format("duplicate address {}", to_string(address)));
    }
    replicas.push_back(address);
  }
  return replicas;
}

template <typename Element, typename Formatter>
std::string format_string_array(const std::vector<Element>& elements, Formatter formatter) {
  std::string text = "[\n";
  for (const Element& element : elements) {
    text += fmt::format("  \"{}\",\n", formatter(element));
  }
  return text + "]";
}

}  // namespace

overlay::NetworkConfig load_network_file(const std::filesystem::path& path) {
  const Document document = Document::load_file(path);
  overlay::NetworkConfig network = read_network_config(document.get_root());
  document.reject_unknown_keys();
  return network;
}

overlay::NetworkConfig read_network_config(const Table& table) {
  if (const auto version = table.find_value("version");
      version && version->to_integer(1, INT32_MAX) != format_version) {
    version->throw_error(fmt::format("this program reads only format version {}", format_version));
  }
  overlay::NetworkConfig network;
  network.replicas = read_replicas(table.get_value("replicas"));
  network.directory_key = table.get_value("directory_key").to_key();
  for (const Value& key : table.get_value("ticket_keys").to_array(1, ticket_keys_max)) {
    network.ticket_keys.push_back(key.to_key());
  }
  const Table cost = table.get_table("password_cost");
  cost.read_integer("pass_count", network.password_cost.pass_count, password_cost_min.pass_count,
                    password_cost_max.pass_count);
  cost.read_integer("memory_kib", network.password_cost.memory_kib, password_cost_min.memory_kib,
                    password_cost_max.memory_kib);
  return network;
}

std::string format_network_config(const overlay::NetworkConfig& network) {
  return fmt::format(R"(# The public description of a Cedarline network. It holds no secret.
version = {}

# The directory replicas, as "host:port". Each listens there on UDP and TCP.
replicas = {}

# The directory's X25519 public key.
directory_key = "{}"

# The Ed25519 public keys that sign tickets, the current one first.
ticket_keys = {}

# Argon2id parameters. Every password is hashed with them, so they cannot change.
[password_cost]
pass_count = {}
memory_kib = {}
)",
                     format_version,
                     format_string_array(network.replicas,
                                         [](const Address& address) { return to_string(address); }),
                     format_hex(network.directory_key),
                     format_string_array(network.ticket_keys, format_hex),
                     network.password_cost.pass_count, network.password_cost.memory_kib);
}

void write_network_file(const std::filesystem::path& path, const overlay::NetworkConfig& network) {
  runtime::write_file_atomically(path, format_network_config(network), {.mode = 0644});
}

}  // namespace cedarline::config
