// admin-key.toml: the secret with which an operator signs the commands of `cedarline admin`. The
// replicas have only its public key, in the [admin_keys] of replica.toml.
#pragma once

#include <filesystem>

#include "config/toml_reader.hpp"
#include "directory/core/keys.hpp"

namespace cedarline::directory {

inline constexpr const char* admin_key_file_name = "admin-key.toml";
inline constexpr const char* default_admin_key_name = "admin";
inline constexpr std::size_t admin_key_count_max = 64;

/// Both throw InputError.
crypto::SigningKeyPair load_admin_key_file(const std::filesystem::path& path);
std::vector<AdminKey> read_admin_keys(const config::Table& root);

/// Loads a replica.toml. Unlike TOML, it may repeat the header [admin_keys], which each output of
/// `create-admin-key` has.
config::Document load_replica_document(const std::filesystem::path& config_file);
/// For a replica.toml that does not load: erases each of `keys` that its text does not list, and
/// all if it cannot be read. Returns their number.
std::size_t erase_unlisted_admin_keys(const std::filesystem::path& config_file,
                                      std::vector<AdminKey>& keys);

void write_admin_key_file(const std::filesystem::path& path, const crypto::SigningKeyPair& keys);
/// Returns the table with its header.
std::string format_admin_keys(const std::vector<AdminKey>& keys);

/// Creates `key_file` unless it exists, and lists it in each replica.toml that has no [admin_keys].
void add_first_admin_key(const std::filesystem::path& key_file,
                         const std::vector<std::filesystem::path>& config_files);

}  // namespace cedarline::directory
