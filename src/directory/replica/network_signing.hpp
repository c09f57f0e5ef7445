// The operator's commands that sign a new network configuration. Each rewrites the files of one
// replica, which the operator copies to all. The signing key is kept off the replicas' hosts.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "directory/replica/signing_key.hpp"

namespace cedarline::directory {

enum class RotationStep : std::uint8_t { begin, activate, finish };

struct SigningOptions {
  /// The replica.toml that names the network file and the key file.
  std::filesystem::path config_file;
  /// By default, signing_key_file_name beside the replica's directory. For a network of release
  /// 0.1, which has no signing key, it is created.
  std::filesystem::path signing_key_file;
  /// As "host:port". If empty, those of the network file.
  std::vector<std::string> replicas;
  std::optional<RotationStep> rotation_step;
  bool replaces_signing_key = false;
};

struct SigningResult {
  std::uint32_t serial = 0;
  /// The addresses that clients will use.
  std::string replicas;
  /// What the operator copies to every replica.
  std::vector<std::filesystem::path> changed_files;
  /// Empty unless the signing key is new.
  std::filesystem::path new_signing_key_file;
};

/// Throws InputError. After an interruption, the same call completes the change.
SigningResult sign_network(const SigningOptions& options);

/// Waits until a majority of the replicas has loaded the replica's signed configuration or a later
/// one, and returns its serial. Every quorum then has a replica that stops the use of retired keys.
/// Throws std::runtime_error after `timeout`.
std::uint32_t confirm_network(const std::filesystem::path& config_file, Duration timeout);

}  // namespace cedarline::directory
