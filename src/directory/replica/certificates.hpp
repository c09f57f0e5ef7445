#pragma once

#include <filesystem>
#include <span>

namespace cedarline::directory {

/// Creates a certificate authority, and writes each replica's rpc::TlsFiles into its key directory.
/// The authority's private key is not kept.
void create_certificates(std::span<const std::filesystem::path> key_directories);

}  // namespace cedarline::directory
