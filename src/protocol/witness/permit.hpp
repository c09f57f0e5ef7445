// What witnesses sign, and when their signatures amount to a permit.
#pragma once

#include <vector>

#include "link/port.hpp"
#include "protocol/directory/invisibility_version.hpp"
#include "protocol/witness/roster.hpp"

namespace cedarline::witness {

using Nonce = ByteArray<16>;

/// The values are signed: append only.
enum class Purpose : std::uint8_t {
  ring,
  /// The witness has synced the callee's ticket and list version. The caller is the callee.
  confirmation,
};

/// What a callee asks the witnesses of both users.
struct Question {
  Purpose purpose{};
  Nonce nonce{};
  link::SessionId caller;
  link::SessionId callee;
  /// Of the callee's stored block list.
  std::uint32_t list_version = 0;
  /// Only in a confirmation. See directory::get_installation_tag.
  std::uint32_t installation_tag = 0;
  /// The same. Anyone can ask for a ring, and could so find out who has turned invisible.
  directory::InvisibilityVersion invisibility_version{};
  bool operator==(const Question&) const = default;
};

/// A witness judges only the users in its roster's range. The values are signed: append only.
enum class Verdict : std::uint8_t {
  granted,
  callee_superseded,
  caller_superseded,
  /// The callee's lists have had a later version.
  list_outdated,
  /// Only for a confirmation: the later login is known to be that of another installation.
  taken_over,
  /// Only for a confirmation: the login has had a later invisibility version.
  presence_outdated,
};
inline constexpr std::size_t verdict_count = to_underlying(Verdict::presence_outdated) + 1;

/// One witness's signed answer. The signature also covers the question and the roster's id.
struct Attestation {
  crypto::PublicKey key{};
  Verdict verdict{};
  /// The witness holds a lease for the roster.
  bool is_vouching = false;
  crypto::Signature signature{};
  /// With is_vouching: the short part of the lease is over.
  bool is_lease_extended = false;
  bool operator==(const Attestation&) const = default;
};

inline constexpr std::size_t attestation_size =
    sizeof(crypto::PublicKey) + 1 + sizeof(crypto::Signature);

Attestation sign_attestation(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                             const Question& question, const RosterId& roster, Verdict verdict,
                             bool is_vouching, bool is_lease_extended = false);

void write_question(wire::Writer& writer, const Question& question);
std::optional<Question> read_question(wire::Reader& reader);
void write_attestation(wire::Writer& writer, const Attestation& attestation);
std::optional<Attestation> read_attestation(wire::Reader& reader);

/// The valid attestations of one roster for one question, at most one for each member.
class Tally {
 public:
  /// Returns whether it is a member's first, and validly signed.
  bool add_attestation(const crypto::Suite& suite, const Question& question, const Roster& roster,
                       const Attestation& attestation);

  bool has_member(std::size_t member_index) const {
    return (member_mask_ >> member_index & 1) != 0;
  }
  std::size_t count_attestations(Verdict verdict) const;

  /// Returns the attestations that `verdict` needs: extended_permit_quorum for a grant without
  /// voucher_quorum short leases, and otherwise permit_quorum.
  std::size_t compute_quorum(Verdict verdict) const;
  /// Returns the verdict of a quorum, of which voucher_quorum vouch. A refusal needs a quorum too,
  /// so that a few liars cannot end sessions.
  std::optional<Verdict> get_verdict() const;

  /// Returns at most `count` attestations of `verdict`: short leases first, then extended ones.
  std::vector<Attestation> select_attestations(Verdict verdict, std::size_t count) const;

 private:
  static_assert(roster_size <= 64);

  std::vector<Attestation> attestations_;
  std::uint64_t member_mask_ = 0;
};

/// What a supernode returns for one roster. Nothing in it has been checked.
struct Evidence {
  SignedRoster roster;
  std::vector<Attestation> attestations;
};

struct Decision {
  Verdict verdict{};
  /// The members with that verdict. Of two rosters, the lower count.
  std::size_t signer_count = 0;
};

/// Grants if, for the caller and for the callee, a roster that one of `ticket_keys` has signed
/// covers that user and has granted. Returns a refusal if a roster that covers the refused user has
/// given it, and otherwise nothing.
std::optional<Decision> verify_permit(const crypto::Suite& suite,
                                      std::span<const crypto::PublicKey> ticket_keys,
                                      const Question& question, std::span<const Evidence> evidence);

}  // namespace cedarline::witness
