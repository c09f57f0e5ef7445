#pragma once

#include <filesystem>
#include <span>

namespace cedarline::directory {

/// Creates a certificate authority, and writes each replica's rpc::TlsFiles into its key directory.
void create_certificates(std::span<const std::filesystem::path> key_directories);

/// Writes the rpc::TlsFiles of a further replica, with the authority of an existing one.
void add_certificate(const std::filesystem::path& existing_key_directory,
                     const std::filesystem::path& key_directory, std::uint32_t replica_index);

}  // namespace cedarline::directory
