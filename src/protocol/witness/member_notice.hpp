// The one datagram that a witness sends to replicas unasked. It needs no session.
#pragma once

#include "crypto/suite.hpp"
#include "wire/codec.hpp"

namespace cedarline::witness {

struct MemberNotice {
  /// The values are signed: append only.
  enum class Kind : std::uint8_t {
    /// The witness gets no directives, and asks for them at the datagram's source.
    directive_request,
    /// The state directory that held the key has discarded it, so the key signs nothing any more.
    erasure,
  };

  Kind kind{};
  crypto::PublicKey key{};
  crypto::Signature signature{};
};

/// Returns the datagram.
Bytes sign_member_notice(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                         MemberNotice::Kind kind);
/// Does not check the signature.
std::optional<MemberNotice> parse_member_notice(ByteView datagram);
bool verify_member_notice(const crypto::Suite& suite, const MemberNotice& notice);

}  // namespace cedarline::witness
