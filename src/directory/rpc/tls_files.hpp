#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace cedarline::directory::rpc {

/// A replica's PEM files.
struct TlsFiles {
  explicit TlsFiles(const std::filesystem::path& key_directory)
      : authority(key_directory / "authority.crt"),
        authority_key(key_directory / "authority.key"),
        certificate(key_directory / "replica.crt"),
        private_key(key_directory / "replica.key") {}

  std::filesystem::path authority;
  /// Needed only to add replicas.
  std::filesystem::path authority_key;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

/// The name in a replica's certificate. It is no address, so a replica can move to another host.
inline std::string get_replica_name(std::uint32_t replica_index) {
  return "replica-" + std::to_string(replica_index);
}

}  // namespace cedarline::directory::rpc
