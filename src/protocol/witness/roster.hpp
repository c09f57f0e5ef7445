// A roster is the directory's signed list of the witnesses of a range of users.
#pragma once

#include <optional>
#include <span>

#include "base/ids.hpp"
#include "crypto/suite.hpp"
#include "protocol/witness/constants.hpp"
#include "wire/codec.hpp"

namespace cedarline::witness {

/// Of two rosters that cover one user, the later has the higher id.
struct RosterId {
  /// The epoch floor of the log: every login epoch that the history grants is higher.
  std::uint32_t history = 0;
  /// Unique in the history. The table of a member must be complete through it.
  std::uint64_t position = 0;
  auto operator<=>(const RosterId&) const = default;
};

/// Inclusive. The default is every user.
struct UserRange {
  UserId first{};
  UserId last{UINT64_MAX};

  bool contains(UserId user) const { return first <= user && user <= last; }
  bool contains(const UserRange& other) const { return first <= other.first && other.last <= last; }
  bool operator==(const UserRange&) const = default;
};

/// A hash of a witness key. With the keys themselves, a roster would exceed a datagram.
using MemberId = ByteArray<16>;

MemberId compute_member_id(const crypto::Suite& suite, const crypto::PublicKey& key);

struct Member {
  MemberId id{};
  Address address;
  bool operator==(const Member&) const = default;
};

struct Roster {
  RosterId id;
  /// Rises when the directory signs the same roster with another key or other addresses.
  std::uint32_t version = 0;
  UserRange range;
  std::array<Member, roster_size> members{};

  std::optional<std::size_t> find_member_index(const MemberId& member) const;
  bool operator==(const Roster&) const = default;
};

/// With its family tag.
inline constexpr std::size_t tagged_address_size = 1 + wire::address_size;
inline constexpr std::size_t roster_id_size =
    sizeof(RosterId::history) + sizeof(RosterId::position);
inline constexpr std::size_t signed_roster_size =
    1 + roster_id_size + sizeof(Roster::version) + sizeof(UserRange) +
    roster_size * (sizeof(MemberId) + tagged_address_size) + sizeof(crypto::Signature);

struct SignedRoster : Roster {
  crypto::Signature signature{};
  bool operator==(const SignedRoster&) const = default;
};

SignedRoster sign_roster(const crypto::Suite& suite, const crypto::SigningKeyPair& ticket_keys,
                         const Roster& roster);
/// Returns whether one of `ticket_keys` signed the roster.
bool verify_roster(const crypto::Suite& suite, std::span<const crypto::PublicKey> ticket_keys,
                   const SignedRoster& roster);

/// Peers store this form too.
void write_roster(wire::Writer& writer, const SignedRoster& roster);
/// Checks no signature.
std::optional<SignedRoster> read_roster(wire::Reader& reader);

inline void write_roster_id(wire::Writer& writer, const RosterId& id) {
  writer.write(id.history, id.position);
}
inline RosterId read_roster_id(wire::Reader& reader) {
  return {reader.read<std::uint32_t>(), reader.read<std::uint64_t>()};
}

void write_tagged_address(wire::Writer& writer, const Address& address);
/// Returns nothing for an unknown family.
std::optional<Address> read_tagged_address(wire::Reader& reader);

}  // namespace cedarline::witness
