// A witness's signed statement of its new address, which overrides that of each roster.
#pragma once

#include "protocol/witness/roster.hpp"

namespace cedarline::witness {

struct AddressChange {
  crypto::PublicKey key{};
  /// A higher one replaces a lower.
  std::uint32_t sequence = 0;
  Address address;
  crypto::Signature signature{};
};

inline constexpr std::size_t address_change_size = sizeof(crypto::PublicKey) +
                                                   sizeof(AddressChange::sequence) +
                                                   tagged_address_size + sizeof(crypto::Signature);

AddressChange sign_address_change(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                                  std::uint32_t sequence, const Address& address);
bool verify_address_change(const crypto::Suite& suite, const AddressChange& change);

/// Peers store this form too.
wire::Writer encode_address_change(const AddressChange& change);
std::optional<AddressChange> read_address_change(wire::Reader& reader);

}  // namespace cedarline::witness
