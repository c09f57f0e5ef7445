#include "config/network_file.hpp"

#include <algorithm>
#include <bit>

#include <fmt/format.h>

#include "config/values.hpp"
#include "protocol/network/signed_history.hpp"
#include "protocol/network/signed_network.hpp"
#include "runtime/files.hpp"
#include "wire/codec.hpp"

namespace cedarline::config {
namespace {

constexpr int format_version = 1;

template <typename Element, typename Formatter>
std::string format_string_array(const std::vector<Element>& elements, Formatter formatter) {
  std::string text = "[\n";
  for (const Element& element : elements) {
    text += fmt::format("  {},\n", quote_string(formatter(element)));
  }
  return text + "]";
}

std::vector<NamedAddress> list_replicas(const overlay::NetworkConfig& network) {
  std::vector<NamedAddress> replicas;
  replicas.reserve(network.replicas.size());
  for (const Address& address : network.replicas) {
    replicas.emplace_back(address, std::string(network.get_replica_host(replicas.size())));
  }
  return replicas;
}

// The file's other keys are trusted as they stand, so only the serial is taken from here.
void read_signed_form(const Value& value, overlay::NetworkConfig& network) {
  Bytes bytes = value.to_bytes();
  const auto verified = network::verify_config(crypto::get_sodium_suite(), network, bytes);
  if (!verified) {
    value.throw_error("expected a configuration that signing_key has signed");
  }
  network.serial = verified->serial;
  network.signed_form = std::move(bytes);
}

overlay::NetworkConfig read_without_replicas(const Table& table) {
  if (const auto version = table.find_value("version");
      version && version->to_integer(1, INT32_MAX) != format_version) {
    version->throw_error(fmt::format("this program reads only format version {}", format_version));
  }
  overlay::NetworkConfig network;
  network.directory_key = table.get_value("directory_key").to_key();
  for (const Value& key : table.get_value("ticket_keys").to_array(1, overlay::ticket_keys_max)) {
    network.ticket_keys.push_back(key.to_key());
  }
  // A file of release 0.1 has none of the next three keys. Its last ticket key is the newest.
  const auto salt = table.find_value("password_salt");
  network.password_salt = salt ? std::bit_cast<std::uint64_t>(salt->to_key<8>())
                               : wire::Reader(network.directory_key).read<std::uint64_t>();
  const auto signing_key = table.find_value("signing_key");
  network.signing_key = signing_key ? signing_key->to_key() : network.ticket_keys.back();
  if (const auto signed_form = table.find_value("signed")) {
    read_signed_form(*signed_form, network);
  }
  if (const auto history = table.find_value("history")) {
    auto verified = network::verify_history(crypto::get_sodium_suite(), network.signing_key,
                                            history->to_bytes());
    if (!verified) {
      history->throw_error("expected a history that signing_key has signed");
    }
    network.history = std::move(*verified);
  }
  const Table cost = table.get_table("password_cost");
  cost.read_integer("pass_count", network.password_cost.pass_count, password_cost_min.pass_count,
                    password_cost_max.pass_count);
  cost.read_integer("memory_kib", network.password_cost.memory_kib, password_cost_min.memory_kib,
                    password_cost_max.memory_kib);
  return network;
}

}  // namespace

overlay::NetworkConfig load_network_file(const std::filesystem::path& path) {
  overlay::NetworkConfig network = load_unresolved_network_file(path);
  if (const Result<> resolved = resolve_replicas(network); !resolved) {
    throw InputError(fmt::format("{}: replicas: {}", path.string(), resolved.error().message));
  }
  return network;
}

overlay::NetworkConfig load_unresolved_network_file(const std::filesystem::path& path) {
  const Document document = Document::load_file(path);
  overlay::NetworkConfig network = read_network_config(document.get_root());
  document.reject_unknown_keys();
  return network;
}

std::string format_replicas(const overlay::NetworkConfig& network) {
  std::vector<std::string> addresses;
  std::ranges::transform(list_replicas(network), std::back_inserter(addresses),
                         format_named_address);
  return fmt::to_string(fmt::join(addresses, " "));
}

bool lacks_signing_key(const overlay::NetworkConfig& network) {
  return network.signing_key == network.ticket_keys.back();
}

Result<> add_replica(overlay::NetworkConfig& network, const NamedAddress& address) {
  const std::string text = format_named_address(address);
  if ((address.host.empty() && address.ip == 0) || address.port == 0) {
    return make_error(ErrorCode::invalid_argument, "clients cannot send to " + text);
  }
  if (std::ranges::count(list_replicas(network), text, format_named_address) != 0) {
    return make_error(ErrorCode::invalid_argument, "duplicate address " + text);
  }
  network.replica_hosts.resize(network.replicas.size());
  network.replica_hosts.push_back(address.host);
  network.replicas.push_back(address);
  return {};
}

Result<> resolve_replicas(overlay::NetworkConfig& network) {
  std::vector<Address> addresses;
  for (const NamedAddress& replica : list_replicas(network)) {
    const Result<Address> address = resolve_named_address(replica);
    if (!address) {
      return tl::unexpected(address.error());
    }
    if (std::ranges::count(addresses, *address) != 0) {
      return make_error(ErrorCode::invalid_argument, "duplicate address " + to_string(*address));
    }
    addresses.push_back(*address);
  }
  network.replicas = std::move(addresses);
  return {};
}

overlay::NetworkConfig load_network_keys(const std::filesystem::path& path) {
  const Document document = Document::load_file(path);
  return read_without_replicas(document.get_root());
}

overlay::NetworkConfig read_network_config(const Table& table) {
  overlay::NetworkConfig network = read_without_replicas(table);
  for (const Value& replica : table.get_value("replicas").to_array(1, overlay::replicas_max)) {
    if (const Result<> added = add_replica(network, replica.to_named_address()); !added) {
      replica.throw_error(added.error().message);
    }
  }
  return network;
}

std::string format_network_config(const overlay::NetworkConfig& network) {
  std::string signed_form =
      network.signed_form.empty()
          ? ""
          : fmt::format(
                "\n# Signed configuration {}, which replicas and supernodes pass on.\n"
                "signed = \"{}\"\n",
                network.serial, format_hex(network.signed_form));
  if (!network.history.signed_form.empty()) {
    signed_form += fmt::format(
        "\n# Signed history {}. A replica that lacks it does not serve.\nhistory = \"{}\"\n",
        network.history.get_version(), format_hex(network.history.signed_form));
  }
  return fmt::format(
      R"(# The public description of a Cedarline network. It holds no secret.
version = {}

# The directory replicas, as "host:port". Each listens there on UDP and TCP.
replicas = {}

# The directory's X25519 public key.
directory_key = "{}"

# The Ed25519 public keys that sign tickets, the current one first.
ticket_keys = {}

# Makes password verifiers differ from those of other networks.
password_salt = "{}"

# The operator's Ed25519 public key. Clients accept newer configurations that it signs.
signing_key = "{}"
{}
# Argon2id parameters. Every password is hashed with them, so they cannot change.
[password_cost]
pass_count = {}
memory_kib = {}
)",
      format_version, format_string_array(list_replicas(network), format_named_address),
      format_hex(network.directory_key), format_string_array(network.ticket_keys, format_hex),
      format_hex(std::bit_cast<ByteArray<8>>(network.password_salt)),
      format_hex(network.signing_key), signed_form, network.password_cost.pass_count,
      network.password_cost.memory_kib);
}

void write_network_file(const std::filesystem::path& path, const overlay::NetworkConfig& network) {
  runtime::write_file_atomically(std::filesystem::weakly_canonical(path),
                                 format_network_config(network), {.mode = 0644});
}

}  // namespace cedarline::config
