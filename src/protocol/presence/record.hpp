// A session's signed statement of its attachments and its encrypted presence.
#pragma once

#include <array>
#include <optional>

#include "overlay/services.hpp"

namespace cedarline::presence {

/// One run of the supernode role: its address and a random 16-bit incarnation. A restarted
/// supernode has a new lease, so it does not keep alive the records of its former clients.
enum class Lease : std::uint64_t {};

constexpr Lease make_lease(const Address& address, std::uint32_t incarnation) {
  return Lease{(address.to_integer() << 16) | (incarnation & UINT16_MAX)};
}
constexpr std::uint16_t get_incarnation(Lease lease) { return static_cast<std::uint16_t>(lease); }
Address get_address(Lease lease);

/// What a change of a record concerns. It advances the revision to the next multiple of this value,
/// so a receiver that needs only some changes compares versions at that granularity.
enum class Granularity : std::uint32_t {
  leases = 2,         ///< Needed only by the members of the user's group.
  content = 32,       ///< Needed by the watchers too.
  ticket = 1U << 20,  ///< A renewed ticket, which an update must not omit.
};

/// Orders the states of one user's record. The default is lower than that of any record.
struct Version {
  Epoch epoch{};
  /// Twice the signed sequence number, plus 1 once a supernode has reported the session detached.
  /// The session refutes a false report by publishing a higher sequence number.
  std::uint32_t revision = 0;

  auto operator<=>(const Version&) const = default;
  std::uint32_t get_sequence() const { return revision / 2; }
  bool is_detached() const { return revision % 2 != 0; }
  bool is_live() const { return epoch != Epoch{} && !is_detached(); }
  Version to_detached() const { return {epoch, revision | 1U}; }
  /// Also clears the detached bit.
  Version round_down(Granularity granularity) const {
    return {epoch, revision & ~(to_underlying(granularity) - 1U)};
  }
  Version to_next(Granularity granularity) const {
    return {epoch, round_down(granularity).revision + to_underlying(granularity)};
  }
};

/// Returns whether a receiver that holds one of the versions has no use for the other.
inline bool is_equivalent(const Version& left, const Version& right, Granularity granularity) {
  return left.is_live() == right.is_live() &&
         (!left.is_live() || left.round_down(granularity) == right.round_down(granularity));
}

/// The digest of a set is the exclusive or of the digests of its elements.
using Digest = std::uint32_t;

inline Digest compute_digest(UserId user) { return static_cast<Digest>(hash_integers(user)); }

/// Returns 0 unless `version` is live, so a detached record equals none.
inline Digest compute_digest(UserId user, const Version& version, Granularity granularity) {
  return version.is_live() ? static_cast<Digest>(hash_integers(
                                 user, version.epoch, version.round_down(granularity).revision))
                           : 0;
}

/// Element i is the tag of the user whom the change to `list_version - i` concerned; 0 if unknown.
using ChangeTags = ByteArray<4>;

/// Never 0. One in 255 other users has the same tag.
std::uint8_t compute_change_tag(UserId owner, std::uint32_t list_version, UserId target);

/// The presence, padded so that RecordBody has a fixed layout.
inline constexpr std::size_t presence_plaintext_size = 4;
/// The key version of a record without a presence, which no key decrypts.
inline constexpr std::uint32_t no_key_version = UINT32_MAX;
/// The key version of an invisible user's record. Members pass it to no poller and no lookup.
inline constexpr std::uint32_t invisible_key_version = UINT32_MAX - 1;

/// The part of a record that a watching client needs.
struct RecordContent {
  std::uint32_t list_version = 0;
  ChangeTags change_tags{};
  std::uint32_t key_version = 0;
  ByteArray<presence_plaintext_size + crypto::aead_tag_size> encrypted_presence{};

  bool operator==(const RecordContent&) const = default;
};

struct RecordBody : RecordContent {
  /// The server's lease, then the other attachments with incarnation 0. Unused elements are 0.
  std::array<Lease, attachments_max> leases{};

  bool operator==(const RecordBody&) const = default;
};

struct Record {
  Version version;
  RecordBody body;
  /// By the certificate's key, so that a watcher needs no other part of the ticket.
  crypto::Signature signature{};
  /// Outside the user's group it has only the user, the epoch and the certificate.
  crypto::Ticket ticket;

  bool operator==(const Record&) const = default;
  UserId get_user() const { return ticket.claims.user; }
  const crypto::PublicKey& get_signing_key() const { return ticket.certificate.claims.device_key; }
  bool is_invisible() const { return body.key_version == invisible_key_version; }
};

inline Version get_version(const Record* record) {
  return record != nullptr ? record->version : Version{};
}

crypto::Signature sign_body(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                            UserId user, const Version& version, const RecordBody& body);
bool verify_body(const crypto::Suite& suite, const crypto::PublicKey& signing_key, UserId user,
                 const Version& version, const RecordBody& body,
                 const crypto::Signature& signature);

/// Sets `body.key_version` and `body.encrypted_presence`. `invisible` is encrypted as `offline`.
void encrypt_presence(const crypto::Suite& suite, const overlay::PresenceKey& key,
                      const Version& version, Presence presence, RecordBody& body);

/// Returns nothing unless `key` decrypts a valid presence.
std::optional<Presence> decrypt_presence(const crypto::Suite& suite,
                                         const overlay::PresenceKey& key, const Version& version,
                                         const RecordContent& body);

}  // namespace cedarline::presence
