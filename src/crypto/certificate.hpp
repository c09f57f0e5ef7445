// A certificate is the directory's statement that a device key belongs to one login. Anyone
// verifies it offline. It has no expiry time: a certificate with a higher login epoch replaces it.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "base/random.hpp"
#include "crypto/suite.hpp"
#include "wire/codec.hpp"

namespace cedarline::crypto {

struct CertificateClaims {
  UserId user{};
  std::uint32_t login_epoch = 0;
  /// Signs the ticket of each process.
  PublicKey device_key{};
  /// An earlier account had the user's name.
  bool is_name_reused = false;
  bool operator==(const CertificateClaims&) const = default;
};

using MerkleNode = ByteArray<16>;
inline constexpr std::size_t certificate_depth_max = 6;

/// One signature covers the Merkle root of up to 2^certificate_depth_max claims. The directory
/// draws `salt` after the claims are fixed, so a forgery needs a second preimage, not a collision.
struct Certificate {
  CertificateClaims claims;
  Salt salt{};
  std::uint8_t leaf_index = 0;
  std::uint8_t depth = 0;
  std::array<MerkleNode, certificate_depth_max> path{};
  Signature signature{};
  bool operator==(const Certificate&) const = default;
};

inline constexpr std::size_t certificate_size_max =
    sizeof(UserId) + sizeof(std::uint32_t) + sizeof(PublicKey) + 1 + sizeof(Salt) + 2 +
    certificate_depth_max * sizeof(MerkleNode) + sizeof(Signature);

/// Returns one certificate for each element of `claims`, in order.
std::vector<Certificate> issue_certificates(const Suite& suite,
                                            const SigningKeyPair& directory_keys, Random& random,
                                            std::span<const CertificateClaims> claims);

/// Returns the root that the claims and the path lead to.
MerkleNode compute_certificate_root(const Suite& suite, const Certificate& certificate);

/// Returns whether one of `trusted_keys` signed the certificate.
bool verify_certificate(const Suite& suite, std::span<const PublicKey> trusted_keys,
                        const Certificate& certificate);

void write_certificate(wire::Writer& writer, const Certificate& certificate);
std::optional<Certificate> read_certificate(wire::Reader& reader);

}  // namespace cedarline::crypto
