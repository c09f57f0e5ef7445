// keys/directory.toml: the secrets that all replicas share.
#pragma once

#include <filesystem>

#include "config/toml_reader.hpp"
#include "directory/core/keys.hpp"
#include "overlay/config.hpp"

namespace cedarline::directory {

inline constexpr const char* key_file_name = "directory.toml";

struct KeyFile {
  crypto::Key root_secret{};
  /// Of the current KeyGeneration.
  crypto::Key seed{};
  /// At most one is set: from `begin` to `activate` of a rotation, and from there to `finish`.
  std::optional<crypto::Key> next_seed;
  std::optional<crypto::Key> previous_seed;
  /// The configuration that the last rotation step signed. It travels with the keys, so that a
  /// replica whose network file is older still announces them.
  Bytes signed_network;
};

crypto::Key generate_key();

/// Throws InputError if other users can access the file.
config::Document load_secret_document(const std::filesystem::path& path);

KeyFile load_key_file(const std::filesystem::path& key_directory);
void write_key_file(const std::filesystem::path& key_directory, const KeyFile& key_file);

/// Sets the keys that clients pin.
void set_public_keys(const KeyFile& key_file, overlay::NetworkConfig& network);

/// `network` is that of `network_file`. It is replaced by the key file's signed configuration, if
/// that is newer. Throws InputError if it names other keys. A seed that it has retired is left out.
KeyFile load_matching_key_file(const std::filesystem::path& key_directory,
                               const std::filesystem::path& network_file,
                               overlay::NetworkConfig& network);

/// Loads both files, as load_matching_key_file does.
DirectoryKeys load_directory_keys(const std::filesystem::path& key_directory,
                                  const std::filesystem::path& network_file);

/// The same, but if `network_file` exists and cannot be read or parsed, it logs that and loads the
/// key file alone, where that is safe.
DirectoryKeys recover_directory_keys(const std::filesystem::path& key_directory,
                                     const std::filesystem::path& network_file);

/// Throws InputError unless `next` is `current`, or a later configuration of the same network.
void check_key_change(const DirectoryKeys& current, const DirectoryKeys& next);

}  // namespace cedarline::directory
