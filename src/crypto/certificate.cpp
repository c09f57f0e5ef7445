#include "crypto/certificate.hpp"

#include <algorithm>
#include <bit>

namespace cedarline::crypto {
namespace {

constexpr std::size_t batch_size_max = std::size_t{1} << certificate_depth_max;

/// The position is hashed too, so that a guessed preimage can match only one node.
template <typename... Values>
MerkleNode hash_node(const Suite& suite, const Salt& salt, std::size_t level, std::size_t index,
                     const Values&... values) {
  wire::Writer input;
  input.write(salt, static_cast<std::uint8_t>(level), static_cast<std::uint8_t>(index), values...);
  const Digest digest = suite.compute_hash(input.get_view());
  return wire::Reader(digest).read<MerkleNode>();
}

MerkleNode hash_leaf(const Suite& suite, const Salt& salt, std::size_t index,
                     const CertificateClaims& claims) {
  return hash_node(suite, salt, 0, index, claims.user, claims.login_epoch, claims.device_key,
                   static_cast<std::uint8_t>(claims.is_name_reused));
}

wire::Writer encode_signed_root(const Salt& salt, const MerkleNode& root) {
  wire::Writer message;
  message.write_bytes(as_byte_view("cedarline certificate")).write(salt, root);
  return message;
}

void sign_batch(const Suite& suite, const SigningKeyPair& directory_keys, const Salt& salt,
                std::span<Certificate> batch) {
  const std::size_t depth = std::bit_width(batch.size() - 1);
  std::array<MerkleNode, batch_size_max> nodes{};
  for (std::size_t index = 0; index < batch.size(); ++index) {
    nodes[index] = hash_leaf(suite, salt, index, batch[index].claims);
  }
  for (std::size_t level = 0; level < depth; ++level) {
    for (std::size_t index = 0; index < batch.size(); ++index) {
      batch[index].path[level] = nodes[(index >> level) ^ 1];
    }
    const std::size_t parent_count = ((batch.size() - 1) >> (level + 1)) + 1;
    for (std::size_t index = 0; index < parent_count; ++index) {
      nodes[index] =
          hash_node(suite, salt, level + 1, index, nodes[2 * index], nodes[2 * index + 1]);
    }
    nodes[parent_count] = {};
  }
  const Signature signature =
      suite.sign_message(directory_keys, encode_signed_root(salt, nodes[0]).get_view());
  for (std::size_t index = 0; index < batch.size(); ++index) {
    batch[index].salt = salt;
    batch[index].leaf_index = static_cast<std::uint8_t>(index);
    batch[index].depth = static_cast<std::uint8_t>(depth);
    batch[index].signature = signature;
  }
}

}  // namespace

std::vector<Certificate> issue_certificates(const Suite& suite,
                                            const SigningKeyPair& directory_keys, Random& random,
                                            std::span<const CertificateClaims> claims) {
  std::vector<Certificate> certificates;
  certificates.reserve(claims.size());
  for (const CertificateClaims& element : claims) {
    certificates.push_back({.claims = element});
  }
  for (std::size_t offset = 0; offset < certificates.size(); offset += batch_size_max) {
    sign_batch(suite, directory_keys, random.draw_bytes<sizeof(Salt)>(),
               std::span(certificates)
                   .subspan(offset, std::min(batch_size_max, certificates.size() - offset)));
  }
  return certificates;
}

MerkleNode compute_certificate_root(const Suite& suite, const Certificate& certificate) {
  std::size_t index = certificate.leaf_index;
  MerkleNode node = hash_leaf(suite, certificate.salt, index, certificate.claims);
  for (std::size_t level = 0; level < certificate.depth; ++level) {
    const bool is_left = index % 2 == 0;
    const MerkleNode& sibling = certificate.path.at(level);
    index /= 2;
    node = hash_node(suite, certificate.salt, level + 1, index, is_left ? node : sibling,
                     is_left ? sibling : node);
  }
  return node;
}

bool verify_certificate(const Suite& suite, std::span<const PublicKey> trusted_keys,
                        const Certificate& certificate) {
  const wire::Writer message =
      encode_signed_root(certificate.salt, compute_certificate_root(suite, certificate));
  return std::ranges::any_of(trusted_keys, [&](const PublicKey& key) {
    return suite.verify_signature(key, message.get_view(), certificate.signature);
  });
}

void write_certificate(wire::Writer& writer, const Certificate& certificate) {
  const CertificateClaims& claims = certificate.claims;
  writer.write(claims.user, claims.login_epoch, claims.device_key,
               static_cast<std::uint8_t>(claims.is_name_reused));
  writer.write(certificate.salt, certificate.signature, certificate.leaf_index, certificate.depth);
  for (std::size_t level = 0; level < certificate.depth; ++level) {
    writer.write(certificate.path.at(level));
  }
}

std::optional<Certificate> read_certificate(wire::Reader& reader) {
  Certificate certificate;
  certificate.claims = {reader.read<UserId>(), reader.read<std::uint32_t>(),
                        reader.read<PublicKey>()};
  const auto reuse_flag = reader.read<std::uint8_t>();
  certificate.claims.is_name_reused = reuse_flag != 0;
  certificate.salt = reader.read<Salt>();
  certificate.signature = reader.read<Signature>();
  certificate.leaf_index = reader.read<std::uint8_t>();
  certificate.depth = reader.read<std::uint8_t>();
  if (reuse_flag > 1 || certificate.depth > certificate_depth_max) {
    return std::nullopt;
  }
  for (std::size_t level = 0; level < certificate.depth; ++level) {
    certificate.path[level] = reader.read<MerkleNode>();
  }
  return reader.is_valid() ? std::optional(certificate) : std::nullopt;
}

}  // namespace cedarline::crypto
