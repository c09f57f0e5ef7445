#include "directory/replica/key_file.hpp"

#include <fmt/format.h>

#include "config/network_file.hpp"
#include "config/values.hpp"
#include "crypto/secure_random.hpp"
#include "directory/replica/replica_config.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr const char* key_file_name = "directory.toml";
constexpr std::int64_t key_format_version = 1;

crypto::Key generate_key() { return crypto::SecureRandom().draw_bytes<sizeof(crypto::Key)>(); }

}  // namespace

KeyFile generate_key_file() { return {generate_key(), generate_key()}; }

KeyFile load_key_file(const fs::path& key_directory) {
  const fs::path path = key_directory / key_file_name;
  const auto document = config::Document::load_file(path);
  if ((fs::status(path).permissions() & fs::perms::others_all) != fs::perms::none) {
    throw InputError(path.string() + ": other users have access; expected mode 0600");
  }
  const config::Table root = document.get_root();
  root.get_value("version").to_integer(key_format_version, key_format_version);
  KeyFile key_file{root.get_value("root_secret").to_key(), root.get_value("seed").to_key()};
  if (const auto value = root.find_value("next_seed")) {
    key_file.next_seed = value->to_key();
  }
  document.reject_unknown_keys();
  return key_file;
}

void write_key_file(const fs::path& key_directory, const KeyFile& key_file) {
  std::string text = fmt::format(
      "# Secret, and equal on all replicas.\nversion = {}\nroot_secret = \"{}\"\nseed = \"{}\"\n",
      key_format_version, config::format_hex(key_file.root_secret),
      config::format_hex(key_file.seed));
  if (key_file.next_seed) {
    text += fmt::format("next_seed = \"{}\"\n", config::format_hex(*key_file.next_seed));
  }
  runtime::create_private_directory(key_directory);
  runtime::write_file_atomically(key_directory / key_file_name, text);
}

DirectoryKeys derive_keys(const KeyFile& key_file) {
  const crypto::Suite& suite = crypto::get_sodium_suite();
  DirectoryKeys keys{.root_secret = key_file.root_secret};
  rotate_directory_keys(suite, key_file.seed, keys);
  if (key_file.next_seed) {
    const crypto::SigningKeyPair ticket_keys = keys.ticket_keys;
    rotate_directory_keys(suite, *key_file.next_seed, keys);
    keys.ticket_keys = ticket_keys;
  }
  return keys;
}

void set_public_keys(const KeyFile& key_file, overlay::NetworkConfig& network) {
  const DirectoryKeys keys = derive_keys(key_file);
  network.directory_key = keys.exchange_keys.front().public_key;
  network.ticket_keys = {keys.ticket_keys.public_key};
  if (key_file.next_seed) {
    network.ticket_keys.push_back(
        derive_keys({.seed = *key_file.next_seed}).ticket_keys.public_key);
  }
}

void rotate_keys(const fs::path& config_file, RotationStep step) {
  const ReplicaConfig config = load_replica_config(config_file);
  overlay::NetworkConfig network = config::load_network_file(config.network_file);
  KeyFile key_file = load_key_file(config.key_directory);
  if (step == RotationStep::activate) {
    if (!key_file.next_seed) {
      throw InputError("no rotation has begun");
    }
    write_key_file(config.key_directory, {key_file.root_secret, *key_file.next_seed});
    return;
  }
  if (step == RotationStep::begin) {
    key_file.next_seed = key_file.next_seed.value_or(generate_key());
    write_key_file(config.key_directory, key_file);
  } else if (key_file.next_seed) {
    throw InputError("the rotation has not been activated");
  }
  set_public_keys(key_file, network);
  config::write_network_file(config.network_file, network);
}

}  // namespace cedarline::directory
