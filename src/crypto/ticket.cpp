#include "crypto/ticket.hpp"

#include <algorithm>
#include <bit>

namespace cedarline::crypto {
namespace {

constexpr std::size_t batch_size_max = std::size_t{1} << ticket_depth_max;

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
                     const TicketClaims& claims) {
  return hash_node(suite, salt, 0, index, claims.user, claims.epoch, claims.exchange_key,
                   claims.signing_key, claims.login_tag);
}

wire::Writer encode_signed_root(const Salt& salt, const MerkleNode& root) {
  wire::Writer message;
  message.write_bytes(as_byte_view("cedarline ticket")).write(salt, root);
  return message;
}

void sign_batch(const Suite& suite, const SigningKeyPair& directory_keys, const Salt& salt,
                std::span<Ticket> batch) {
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

SessionKeys generate_session_keys(const Suite& suite, Random& random) {
  return {suite.derive_exchange_keys(random.draw_bytes<sizeof(Key)>()),
          suite.derive_signing_keys(random.draw_bytes<sizeof(Key)>())};
}

std::vector<Ticket> issue_tickets(const Suite& suite, const SigningKeyPair& directory_keys,
                                  Random& random, std::span<const TicketClaims> claims) {
  std::vector<Ticket> tickets;
  tickets.reserve(claims.size());
  for (const TicketClaims& ticket_claims : claims) {
    tickets.push_back({.claims = ticket_claims});
  }
  for (std::size_t offset = 0; offset < tickets.size(); offset += batch_size_max) {
    sign_batch(
        suite, directory_keys, random.draw_bytes<sizeof(Salt)>(),
        std::span(tickets).subspan(offset, std::min(batch_size_max, tickets.size() - offset)));
  }
  return tickets;
}

MerkleNode compute_ticket_root(const Suite& suite, const Ticket& ticket) {
  std::size_t index = ticket.leaf_index;
  MerkleNode node = hash_leaf(suite, ticket.salt, index, ticket.claims);
  for (std::size_t level = 0; level < ticket.depth; ++level) {
    const bool is_left = index % 2 == 0;
    const MerkleNode& sibling = ticket.path.at(level);
    index /= 2;
    node = hash_node(suite, ticket.salt, level + 1, index, is_left ? node : sibling,
                     is_left ? sibling : node);
  }
  return node;
}

bool verify_ticket(const Suite& suite, std::span<const PublicKey> trusted_keys,
                   const Ticket& ticket) {
  const wire::Writer message = encode_signed_root(ticket.salt, compute_ticket_root(suite, ticket));
  return std::ranges::any_of(trusted_keys, [&](const PublicKey& key) {
    return suite.verify_signature(key, message.get_view(), ticket.signature);
  });
}

void write_ticket(wire::Writer& writer, const Ticket& ticket) {
  const TicketClaims& claims = ticket.claims;
  writer.write(claims.user, claims.epoch, claims.exchange_key, claims.signing_key,
               claims.login_tag);
  writer.write(ticket.salt, ticket.signature, ticket.leaf_index, ticket.depth);
  for (std::size_t level = 0; level < ticket.depth; ++level) {
    writer.write(ticket.path.at(level));
  }
}

std::optional<Ticket> read_ticket(wire::Reader& reader) {
  Ticket ticket;
  ticket.claims = {reader.read<UserId>(), reader.read<Epoch>(), reader.read<PublicKey>(),
                   reader.read<PublicKey>(), reader.read<LoginTag>()};
  ticket.salt = reader.read<Salt>();
  ticket.signature = reader.read<Signature>();
  ticket.leaf_index = reader.read<std::uint8_t>();
  ticket.depth = reader.read<std::uint8_t>();
  if (ticket.depth > ticket_depth_max) {
    return std::nullopt;
  }
  for (std::size_t level = 0; level < ticket.depth; ++level) {
    ticket.path[level] = reader.read<MerkleNode>();
  }
  return reader.is_valid() ? std::optional(ticket) : std::nullopt;
}

}  // namespace cedarline::crypto
