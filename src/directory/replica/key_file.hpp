// keys/directory.toml: the secrets that all replicas share.
#pragma once

#include <filesystem>

#include "directory/core/keys.hpp"
#include "overlay/config.hpp"

namespace cedarline::directory {

struct KeyFile {
  crypto::Key root_secret{};
  /// The exchange key and the ticket key derive from it.
  crypto::Key seed{};
  /// During a rotation: its exchange key is accepted already, but its ticket key does not sign yet.
  std::optional<crypto::Key> next_seed;
};

KeyFile generate_key_file();
KeyFile load_key_file(const std::filesystem::path& key_directory);
void write_key_file(const std::filesystem::path& key_directory, const KeyFile& key_file);

DirectoryKeys derive_keys(const KeyFile& key_file);

/// Sets the keys that clients pin.
void set_public_keys(const KeyFile& key_file, overlay::NetworkConfig& network);

enum class RotationStep : std::uint8_t { begin, activate, finish };

/// Rewrites the key file and the network file of one replica. See docs/replica.md.
void rotate_keys(const std::filesystem::path& config_file, RotationStep step);

}  // namespace cedarline::directory
