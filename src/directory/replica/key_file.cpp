#include "directory/replica/key_file.hpp"

#include <fmt/format.h>

#include "config/network_file.hpp"
#include "config/values.hpp"
#include "crypto/secure_random.hpp"
#include "directory/disk/checksum.hpp"
#include "directory/supervisor/event_log.hpp"
#include "protocol/network/signed_network.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t key_format_version = 1;

std::vector<KeyGeneration> derive_generations(const KeyFile& key_file) {
  std::vector<KeyGeneration> generations;
  for (const auto& seed :
       {std::optional(key_file.seed), key_file.next_seed, key_file.previous_seed}) {
    if (seed) {
      generations.push_back(derive_key_generation(crypto::get_sodium_suite(), *seed));
    }
  }
  return generations;
}

/// Returns nothing if the file contradicts its own signed configuration, or if only the network
/// file could tell whether its previous_seed is retired.
std::optional<DirectoryKeys> derive_standalone_keys(const KeyFile& key_file) {
  if (key_file.previous_seed) {
    return std::nullopt;
  }
  DirectoryKeys keys{.root_secret = key_file.root_secret,
                     .generations = derive_generations(key_file),
                     .signed_network = key_file.signed_network,
                     .is_network_file_damaged = true};
  if (!key_file.signed_network.empty()) {
    const auto network =
        network::verify_integrity(crypto::get_sodium_suite(), key_file.signed_network);
    overlay::NetworkConfig derived;
    set_public_keys(key_file, derived);
    if (!network || network->ticket_keys != derived.ticket_keys) {
      return std::nullopt;
    }
    keys.network_serial = network->serial;
  }
  return keys;
}

}  // namespace

crypto::Key generate_key() { return crypto::SecureRandom().draw_bytes<sizeof(crypto::Key)>(); }

config::Document load_secret_document(const fs::path& path) {
  auto document = config::Document::load_file(path, config::Document::Contents::secrets);
  if ((fs::status(path).permissions() & fs::perms::others_all) != fs::perms::none) {
    throw InputError(path.string() + ": other users have access; expected mode 0600");
  }
  return document;
}

KeyFile load_key_file(const fs::path& key_directory) {
  const config::Document document = load_secret_document(key_directory / key_file_name);
  const config::Table root = document.get_root();
  root.get_value("version").to_integer(key_format_version, key_format_version);
  KeyFile key_file{root.get_value("root_secret").to_key(), root.get_value("seed").to_key()};
  // No public key confirms root_secret. The files of version 0.1 have no checksum.
  if (const auto checksum = root.find_value("root_secret_crc32c");
      checksum &&
      checksum->to_integer(0, UINT32_MAX) != compute_crc32c(as_string_view(key_file.root_secret))) {
    checksum->throw_error("root_secret is damaged; copy this file from another replica");
  }
  if (const auto next_seed = root.find_value("next_seed")) {
    key_file.next_seed = next_seed->to_key();
  } else if (const auto previous_seed = root.find_value("previous_seed")) {
    key_file.previous_seed = previous_seed->to_key();
  }
  if (const auto signed_network = root.find_value("signed_network")) {
    key_file.signed_network = signed_network->to_bytes();
  }
  document.reject_unknown_keys();
  return key_file;
}

void write_key_file(const fs::path& key_directory, const KeyFile& key_file) {
  std::string text = fmt::format(
      "# Secret, and equal on all replicas.\nversion = {}\nroot_secret = \"{}\"\nseed = \"{}\"\n",
      key_format_version, config::format_hex(key_file.root_secret),
      config::format_hex(key_file.seed));
  text += fmt::format("root_secret_crc32c = {}\n",
                      compute_crc32c(as_string_view(key_file.root_secret)));
  if (key_file.next_seed) {
    text += fmt::format("next_seed = \"{}\"\n", config::format_hex(*key_file.next_seed));
  } else if (key_file.previous_seed) {
    text += fmt::format("previous_seed = \"{}\"\n", config::format_hex(*key_file.previous_seed));
  }
  if (!key_file.signed_network.empty()) {
    text += fmt::format("signed_network = \"{}\"\n", config::format_hex(key_file.signed_network));
  }
  runtime::create_private_directory(key_directory);
  runtime::write_file_atomically(fs::weakly_canonical(key_directory / key_file_name), text);
}

void set_public_keys(const KeyFile& key_file, overlay::NetworkConfig& network) {
  const std::vector<KeyGeneration> generations = derive_generations(key_file);
  network.directory_key = generations.front().exchange_keys.public_key;
  network.ticket_keys.clear();
  for (const KeyGeneration& generation : generations) {
    network.ticket_keys.push_back(generation.ticket_keys.public_key);
  }
}

KeyFile load_matching_key_file(const fs::path& key_directory, const fs::path& network_file,
                               overlay::NetworkConfig& network) {
  KeyFile key_file = load_key_file(key_directory);
  if (auto other =
          network::verify_config(crypto::get_sodium_suite(), network, key_file.signed_network);
      other && other->serial > network.serial) {
    network = std::move(*other);
  }
  // A rotation of release 0.1 updated the network file of only one replica.
  if (config::lacks_signing_key(network)) {
    return key_file;
  }
  if (network.ticket_keys.size() == 1) {
    key_file.previous_seed.reset();
  }
  overlay::NetworkConfig derived;
  set_public_keys(key_file, derived);
  const auto [derived_key, named_key] =
      std::ranges::mismatch(derived.ticket_keys, network.ticket_keys);
  if (derived.directory_key != network.directory_key ||
      (derived_key != derived.ticket_keys.end() && named_key != network.ticket_keys.end())) {
    throw InputError(
        fmt::format("{} names other keys than {} holds; copy both files from one replica",
                    network_file.string(), (key_directory / key_file_name).string()));
  }
  return key_file;
}

DirectoryKeys load_directory_keys(const fs::path& key_directory, const fs::path& network_file) {
  overlay::NetworkConfig network = config::load_network_keys(network_file);
  const KeyFile key_file = load_matching_key_file(key_directory, network_file, network);
  return {.root_secret = key_file.root_secret,
          .generations = derive_generations(key_file),
          .network_serial = network.serial,
          .signed_network = network.signed_form,
          .signing_key = network.signing_key,
          .signed_history = network.history.signed_form};
}

DirectoryKeys recover_directory_keys(const fs::path& key_directory, const fs::path& network_file) {
  try {
    config::load_network_keys(network_file);
  } catch (const InputError& error) {
    // A missing file is more likely a wrong path than damage.
    std::error_code ignored;
    auto keys = fs::status(network_file, ignored).type() == fs::file_type::not_found
                    ? std::nullopt
                    : derive_standalone_keys(load_key_file(key_directory));
    if (!keys) {
      throw;
    }
    log_failure("network_file_damaged", error.what());
    return std::move(*keys);
  }
  return load_directory_keys(key_directory, network_file);
}

void check_key_change(const DirectoryKeys& current, const DirectoryKeys& next) {
  if (next.root_secret != current.root_secret) {
    throw InputError("the root_secret of the key file cannot change");
  }
  if (next.network_serial < current.network_serial) {
    throw InputError(fmt::format("the files have serial {}, but serial {} is in force",
                                 next.network_serial, current.network_serial));
  }
  if (next.network_serial == current.network_serial &&
      (next.signed_network != current.signed_network ||
       next.generations.front().secret != current.generations.front().secret)) {
    throw InputError(fmt::format(
        "the files differ from those in force, but have the same serial {}", next.network_serial));
  }
}

}  // namespace cedarline::directory
