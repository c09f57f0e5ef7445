// The operator's signing key. It is kept off the replicas' hosts.
#pragma once

#include <filesystem>
#include <optional>

#include "directory/replica/key_file.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::directory {

inline constexpr const char* signing_key_file_name = "signing-key.toml";

struct SigningKeyFile {
  crypto::Key seed{};
  /// Of the newest configuration that was signed. It exposes an outdated copy of the network file.
  std::uint32_t serial = 0;
  /// Kept until the network file names the key of `seed`.
  std::optional<crypto::Key> previous_seed;
};

crypto::SigningKeyPair derive_signing_keys(const crypto::Key& seed);

SigningKeyFile load_signing_key_file(const std::filesystem::path& path);
void write_signing_key_file(const std::filesystem::path& path, const SigningKeyFile& file);
inline void create_signing_key_file(const std::filesystem::path& path, const crypto::Key& seed) {
  write_signing_key_file(path, {seed});
}

/// Returns the keys that clients trust now. In a network of release 0.1 that is the newest ticket
/// key. Throws InputError if neither `key_file` nor `file`, which is at `path`, has them.
crypto::SigningKeyPair find_trusted_keys(const overlay::NetworkConfig& network,
                                         const KeyFile& key_file, const SigningKeyFile& file,
                                         const std::filesystem::path& path);

/// Returns `given_path`, or if it is empty, signing_key_file_name beside the replica's directory.
std::filesystem::path get_signing_key_path(const std::filesystem::path& config_file,
                                           const std::filesystem::path& given_path);

/// Locks the key's directory, because the file is replaced, and may not exist yet. Unless it
/// `waits`, it throws InputError while another command holds the lock.
runtime::Descriptor lock_signing_key(const std::filesystem::path& path, bool waits);

}  // namespace cedarline::directory
