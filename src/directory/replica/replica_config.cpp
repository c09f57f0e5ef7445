#include "directory/replica/replica_config.hpp"

#include <regex>

#include <fmt/format.h>

#include "config/policy_table.hpp"
#include "config/values.hpp"
#include "directory/recovery/admission.hpp"
#include "directory/replica/admin_key.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

static_assert(peer_port_count == 1 + recovery::member_slot_count);

constexpr std::int64_t config_format_version = 1;
constexpr std::int64_t thread_count_max = 256;
/// A saturated replica lengthens the interval beyond this by itself.
constexpr std::int64_t batch_interval_ms_max = 50;
constexpr std::int64_t mib_max = 1 << 20;
constexpr std::int64_t log_retention_mib_max = 2048;
constexpr std::int64_t scrub_interval_seconds_max = 604'800;
constexpr std::int64_t sign_in_capacity_max = 1'000'000'000;

constexpr const char* config_template = R"(# One directory replica. Paths are relative to this file.
# SIGHUP reloads peer_addresses, sign_in_capacity, [admin_keys], [policy], and the network and key files.
version = {version}

# This replica's position in peer_addresses and in the network file.
index = {index}
network = {network}
key_dir = {key_dir}
# A replica rebuilds data_dir from the other replicas if it is lost.
data_dir = {data_dir}
# Holds a lock, Unix sockets, and records that must outlast data_dir: keep it on a disk.
runtime_dir = {runtime_dir}

# Where this replica dials each replica: the port given, and the next two.
# `cedarline add-replicas` and `remove-replicas` change their number.
peer_addresses = [{peer_addresses}]

# Caps the sign-ins per second of the whole tier. With 0, only measured capacity does.
sign_in_capacity = {sign_in_capacity}
# Threads that serve clients. Leave two cores for etcd and for applying the log.
threads = {threads}
# The time between log entries. A shorter one lowers latency and costs more CPU time.
batch_interval_ms = {batch_interval_ms}
cache_mib = {cache_mib}
# Keeps contact lists in memory, at about 300 MiB for 1M accounts. The rest are read from the store.
contact_table_mib = {contact_table_mib}
# How fast this replica downloads a checkpoint.
transfer_mib_per_second = {transfer_rate}
# How much log is kept so that an absent replica can return without a checkpoint.
log_retention_mib = {log_retention}
# The pause between background checks of the store and the log.
scrub_interval_seconds = {scrub_interval}
# How fast the store is checked.
scrub_mib_per_second = {scrub_rate}

# Local addresses. 0.0.0.0 is every interface, which also suits a host behind 1:1 NAT.
[listen]
clients = "{clients}"
peers = "{peers}"
# /health and /metrics, without authentication.
health = "{health}"

# The public keys that `cedarline admin` may use, by the name that the audit log shows.
{admin_keys}
{policy})";

fs::path read_path(const config::Table& table, std::string_view key) {
  return fs::absolute(table.get_value(key).to_path()).lexically_normal();
}

/// Returns `value`.
config::Value check_peer_ports(const config::Value& value) {
  if (value.to_named_address().port + peer_port_count - 1 > UINT16_MAX) {
    value.throw_error(fmt::format("{} consecutive ports are needed", peer_port_count));
  }
  return value;
}

/// A path inside the file's directory is written relative to it, so that the directory can move.
std::string quote_path(const fs::path& path, const fs::path& config_file) {
  const fs::path absolute_path = fs::absolute(path).lexically_normal();
  const fs::path relative_path =
      absolute_path.lexically_relative(fs::absolute(config_file).lexically_normal().parent_path());
  return config::quote_string(
      (relative_path.string().starts_with("..") ? absolute_path : relative_path).string());
}

}  // namespace

ReplicaConfig load_replica_config(const fs::path& path) {
  const auto document = load_replica_document(path);
  const config::Table root = document.get_root();
  root.get_value("version").to_integer(config_format_version, config_format_version);
  ReplicaConfig config;
  const config::Value peer_addresses = root.get_value("peer_addresses");
  for (const config::Value& value : peer_addresses.to_array(1, replica_count_max)) {
    config.peer_addresses.push_back(check_peer_ports(value).to_named_address());
  }
  if (!is_valid_replica_count(config.peer_addresses.size())) {
    peer_addresses.throw_error("expected 1 or 3 to 6 addresses");
  }
  config.index = root.get_value("index").to_integer(0, std::ssize(config.peer_addresses) - 1);
  config.network_file = read_path(root, "network");
  config.key_directory = read_path(root, "key_dir");
  config.data_directory = read_path(root, "data_dir");
  config.runtime_directory = read_path(root, "runtime_dir");
  root.read_integer("sign_in_capacity", config.sign_in_capacity, 0, sign_in_capacity_max);
  root.read_integer("threads", config.thread_count, 1, thread_count_max);
  root.read_integer("batch_interval_ms", config.batch_interval_ms, 1, batch_interval_ms_max);
  root.read_integer("cache_mib", config.cache_mib, 1, mib_max);
  root.read_integer("contact_table_mib", config.contact_table_mib, 0, mib_max);
  root.read_integer("transfer_mib_per_second", config.transfer_mib_per_second, 1, mib_max);
  root.read_integer("log_retention_mib", config.log_retention_mib, 0, log_retention_mib_max);
  root.read_integer("scrub_interval_seconds", config.scrub_interval_seconds, 1,
                    scrub_interval_seconds_max);
  root.read_integer("scrub_mib_per_second", config.scrub_mib_per_second, 1, mib_max);
  const config::Table listen = root.get_table("listen");
  config.client_listen_address = listen.get_value("clients").to_address();
  config.peer_listen_address = check_peer_ports(listen.get_value("peers")).to_address();
  config.health_listen_address = listen.get_value("health").to_address();
  config.admin_keys = read_admin_keys(root);
  config.policy = config::read_replica_policy(root.get_table("policy"));
  document.reject_unknown_keys();
  return config;
}

void write_replica_config(const fs::path& path, const ReplicaConfig& config) {
  std::vector<std::string> peer_addresses;
  peer_addresses.reserve(config.peer_addresses.size());
  for (const config::NamedAddress& address : config.peer_addresses) {
    peer_addresses.push_back(config::quote_string(config::format_named_address(address)));
  }
  using fmt::arg;
  runtime::write_file_atomically(
      path,
      fmt::format(
          config_template, arg("version", config_format_version), arg("index", config.index),
          arg("network", quote_path(config.network_file, path)),
          arg("key_dir", quote_path(config.key_directory, path)),
          arg("data_dir", quote_path(config.data_directory, path)),
          arg("runtime_dir", quote_path(config.runtime_directory, path)),
          arg("peer_addresses", fmt::join(peer_addresses, ", ")),
          arg("sign_in_capacity", config.sign_in_capacity), arg("threads", config.thread_count),
          arg("cache_mib", config.cache_mib), arg("contact_table_mib", config.contact_table_mib),
          arg("batch_interval_ms", config.batch_interval_ms),
          arg("transfer_rate", config.transfer_mib_per_second),
          arg("log_retention", config.log_retention_mib),
          arg("scrub_interval", config.scrub_interval_seconds),
          arg("scrub_rate", config.scrub_mib_per_second),
          arg("clients", to_string(config.client_listen_address)),
          arg("peers", to_string(config.peer_listen_address)),
          arg("health", to_string(config.health_listen_address)),
          arg("admin_keys", config.admin_keys.empty() ? "" : format_admin_keys(config.admin_keys)),
          arg("policy", config::format_replica_policy(config.policy))),
      {.mode = 0644});
}

void rewrite_peer_addresses(const fs::path& path, std::size_t kept_count,
                            const std::vector<std::string>& added) {
  const auto document = load_replica_document(path);
  const std::vector<config::Value> values =
      document.get_root().get_value("peer_addresses").to_array(kept_count, replica_count_max);
  std::vector<std::string> addresses;
  addresses.reserve(kept_count + added.size());
  for (std::size_t index = 0; index < kept_count + added.size(); ++index) {
    addresses.push_back(config::quote_string(index < kept_count ? values[index].to_text()
                                                                : added[index - kept_count]));
  }
  // The array may span lines, and hold comments.
  const std::regex assignment(
      R"((?:^|\n)[^#\n]*peer_addresses["']?\s*=\s*(\[(?:[^\]#]|#[^\n]*\n)*\]))");
  std::string text = runtime::read_file(path).value_or("");
  std::smatch match;
  if (!std::regex_search(text, match, assignment)) {
    throw InputError(path.string() + ": expected `peer_addresses = [...]` in UTF-8");
  }
  text.replace(match.position(1), match.length(1), fmt::format("[{}]", fmt::join(addresses, ", ")));
  runtime::write_file_atomically(fs::canonical(path), text,
                                 {.mode = static_cast<mode_t>(fs::status(path).permissions())});
}

}  // namespace cedarline::directory
