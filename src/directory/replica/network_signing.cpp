#include "directory/replica/network_signing.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <fmt/format.h>

#include "config/network_file.hpp"
#include "config/values.hpp"
#include "directory/recovery/history.hpp"
#include "directory/replica/key_file.hpp"
#include "directory/replica/origin.hpp"
#include "directory/replica/replica_config.hpp"
#include "protocol/network/signed_network.hpp"
#include "runtime/files.hpp"
#include "status/status_query.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t signing_key_format_version = 1;

struct SigningKeyFile {
  crypto::Key seed{};
  /// Of the newest configuration that was signed. It exposes an outdated copy of the network file.
  std::uint32_t serial = 0;
  /// Kept until the network file names the key of `seed`.
  std::optional<crypto::Key> previous_seed;
};

crypto::SigningKeyPair derive_signing_keys(const crypto::Key& seed) {
  return crypto::get_sodium_suite().derive_signing_keys(seed);
}

SigningKeyFile load_signing_key_file(const fs::path& path) {
  const config::Document document = load_secret_document(path);
  const config::Table root = document.get_root();
  root.get_value("version").to_integer(signing_key_format_version, signing_key_format_version);
  SigningKeyFile file{root.get_value("seed").to_key()};
  root.read_integer("serial", file.serial, 0, INT32_MAX);
  if (const auto value = root.find_value("previous_seed")) {
    file.previous_seed = value->to_key();
  }
  document.reject_unknown_keys();
  return file;
}

void write_signing_key_file(const fs::path& path, const SigningKeyFile& file) {
  std::string text = fmt::format(
      "# Secret. It signs network configurations: keep it off the replicas' hosts.\n"
      "version = {}\nseed = \"{}\"\nserial = {}\n",
      signing_key_format_version, config::format_hex(file.seed), file.serial);
  if (file.previous_seed) {
    text += fmt::format("previous_seed = \"{}\"\n", config::format_hex(*file.previous_seed));
  }
  runtime::write_file_atomically(fs::weakly_canonical(path), text);
}

/// Returns the keys that clients trust now. In a network of release 0.1 that is the newest ticket
/// key.
crypto::SigningKeyPair find_trusted_keys(const overlay::NetworkConfig& network,
                                         const KeyFile& key_file, const SigningKeyFile& file,
                                         const fs::path& path) {
  const auto derive_ticket_keys = [](const crypto::Key& seed) {
    return derive_key_generation(crypto::get_sodium_suite(), seed).ticket_keys;
  };
  for (const crypto::SigningKeyPair& keys :
       {derive_signing_keys(file.seed), derive_signing_keys(file.previous_seed.value_or(file.seed)),
        derive_ticket_keys(key_file.seed),
        derive_ticket_keys(key_file.next_seed.value_or(key_file.seed))}) {
    if (keys.public_key == network.signing_key) {
      return keys;
    }
  }
  throw InputError(
      fmt::format("{} {}; give the file that `init` created with --signing-key", path.string(),
                  fs::exists(path) ? "is not this network's signing key" : "does not exist"));
}

// Each step may be repeated.
void advance_rotation(RotationStep step, KeyFile& key_file) {
  switch (step) {
    case RotationStep::begin:
      if (key_file.previous_seed) {
        throw InputError("the previous rotation has not been finished");
      }
      // The key file of an abandoned rotation may have leaked since.
      key_file.next_seed = generate_key();
      break;
    case RotationStep::activate:
      if (const auto next_seed = std::exchange(key_file.next_seed, std::nullopt)) {
        key_file.previous_seed = std::exchange(key_file.seed, *next_seed);
      } else if (!key_file.previous_seed) {
        throw InputError("no rotation has begun");
      }
      break;
    case RotationStep::finish:
      if (key_file.next_seed) {
        throw InputError("the rotation has not been activated");
      }
      key_file.previous_seed.reset();
  }
}

void replace_replicas(const std::vector<std::string>& replicas, overlay::NetworkConfig& network) {
  if (replicas.size() > overlay::replicas_max) {
    throw InputError(fmt::format("--replica: expected at most {} replicas, found {}",
                                 overlay::replicas_max, replicas.size()));
  }
  network.replicas.clear();
  network.replica_hosts.clear();
  for (const auto& replica : config::parse_named_addresses("--replica", replicas)) {
    if (const Result<> added = config::add_replica(network, replica); !added) {
      throw InputError("--replica: " + added.error().message);
    }
  }
}

bool is_own_replica(const status::ReplicaReport& report, const ReplicaConfig& config) {
  return report.status &&
         !recovery::is_foreign(report.status->network_id, load_network_id(config.key_directory));
}

/// Release 0.1 did not need the addresses in a replica's network file, so they may be outdated.
void check_replicas_answer(const overlay::NetworkConfig& network, const ReplicaConfig& config) {
  for (const status::ReplicaReport& report : status::query_network_status(network).replicas) {
    if (!is_own_replica(report, config)) {
      throw InputError(
          fmt::format("{} lists {}, where no replica answers for this network; give the present "
                      "address of every replica with "
                      "`sign-network --replica`",
                      config.network_file.string(),
                      config::format_named_address({report.address, report.host})));
    }
  }
}

bool has_answering_replica(const overlay::NetworkConfig& network, const ReplicaConfig& config) {
  return std::ranges::any_of(status::query_network_status(network).replicas,
                             [&](const auto& report) { return is_own_replica(report, config); });
}

/// Clients that lose every running replica cannot fetch a correction.
void check_address_change(const overlay::NetworkConfig& network, const ReplicaConfig& config) {
  const auto last_signed =
      network::verify_config(crypto::get_sodium_suite(), network, network.signed_form);
  const overlay::NetworkConfig previous =
      last_signed ? *last_signed : config::load_unresolved_network_file(config.network_file);
  if (config::format_replicas(network) != config::format_replicas(previous) &&
      !has_answering_replica(network, config) && has_answering_replica(previous, config)) {
    throw InputError(
        fmt::format("no replica answers for this network at {}, so clients would lose the "
                    "directory; until the replicas have "
                    "moved, also list their present addresses: {}",
                    config::format_replicas(network), config::format_replicas(previous)));
  }
}

fs::path get_signing_key_path(const SigningOptions& options) {
  return options.signing_key_file.empty()
             ? fs::absolute(options.config_file).lexically_normal().parent_path().parent_path() /
                   signing_key_file_name
             : options.signing_key_file;
}

/// Locks the key's directory, because the file is replaced, and may not exist yet.
runtime::Descriptor lock_signing_key(const fs::path& path) {
  const fs::path directory = fs::weakly_canonical(fs::absolute(path)).parent_path();
  runtime::Descriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open() || flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    const std::error_code error(errno, std::generic_category());
    throw InputError(error == std::errc::operation_would_block
                         ? "another command is signing with " + path.string() + ": wait for it"
                         : fmt::format("cannot lock {}: {}", directory.string(), error.message()));
  }
  return lock;
}

}  // namespace

void create_signing_key_file(const fs::path& path, const crypto::Key& seed) {
  write_signing_key_file(path, {seed});
}

SigningResult sign_network(const SigningOptions& options) {
  const ReplicaConfig config = load_replica_config(options.config_file);
  const fs::path path = get_signing_key_path(options);
  const runtime::Descriptor lock = lock_signing_key(path);
  overlay::NetworkConfig network = options.replicas.empty()
                                       ? config::load_unresolved_network_file(config.network_file)
                                       : config::load_network_keys(config.network_file);
  KeyFile key_file = load_matching_key_file(config.key_directory, config.network_file, network);
  if (!options.replicas.empty()) {
    replace_replicas(options.replicas, network);
  } else if (config::lacks_signing_key(network)) {
    check_replicas_answer(network, config);
  }
  // Clients that adopted mistyped names would lose the directory. A rotation must not wait for DNS.
  if (!options.rotation_step) {
    if (const Result<> resolved = config::resolve_replicas(network); !resolved) {
      throw InputError("replicas: " + resolved.error().message);
    }
  }
  SigningKeyFile file =
      fs::exists(path) ? load_signing_key_file(path) : SigningKeyFile{generate_key()};
  const crypto::SigningKeyPair trusted_keys = find_trusted_keys(network, key_file, file, path);
  if (network.serial < file.serial) {
    throw InputError(
        fmt::format("{} has serial {}, but serial {} has been signed; use the replica that has the "
                    "newest files",
                    config.network_file.string(), network.serial, file.serial));
  }
  check_address_change(network, config);
  if (options.rotation_step) {
    advance_rotation(*options.rotation_step, key_file);
  }
  // During a rotation, release 0.1 listed the keys in another order than a signed file needs.
  if (options.rotation_step || config::lacks_signing_key(network)) {
    set_public_keys(key_file, network);
  }
  if (options.replaces_signing_key) {
    file = {generate_key(), file.serial, trusted_keys.seed};
  }
  ++network.serial;
  network::sign_config(crypto::get_sodium_suite(), trusted_keys, derive_signing_keys(file.seed),
                       network);

  // Each secret is durable before the network file names it.
  SigningResult result{network.serial, config::format_replicas(network), {config.network_file}};
  write_signing_key_file(path, file);
  if (options.rotation_step) {
    key_file.signed_network = network.signed_form;
    write_key_file(config.key_directory, key_file);
  }
  // An interrupted rotation step may have changed it without saying so.
  if (!key_file.signed_network.empty()) {
    result.changed_files.push_back(config.key_directory / key_file_name);
  }
  config::write_network_file(config.network_file, network);
  write_signing_key_file(path, {file.seed, network.serial});
  if (network.signing_key != trusted_keys.public_key) {
    result.new_signing_key_file = path;
  }
  return result;
}

}  // namespace cedarline::directory
