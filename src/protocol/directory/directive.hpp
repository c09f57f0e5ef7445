// The datagrams between replicas and witnesses: a header, a signature and a protobuf message.
#pragma once

#include <optional>
#include <span>

#include "crypto/suite.hpp"
#include "protocol/directory/directive.pb.h"
#include "wire/codec.hpp"

namespace cedarline::directory {

/// Of a page or an update.
inline constexpr std::size_t directive_floors_max = 80;
inline constexpr std::size_t directive_fences_max = 24;
inline constexpr std::size_t fence_parties_max = 4;

/// `member_key` is signed, but not sent. The datagram is no smaller than its report.
wire::Writer encode_directive(const crypto::Suite& suite, const crypto::SigningKeyPair& ticket_keys,
                              const crypto::PublicKey& member_key, proto::Directive directive);
/// Also checks the sizes of the lists, and that all users are in the roster's range.
std::optional<proto::Directive> verify_directive(const crypto::Suite& suite,
                                                 std::span<const crypto::PublicKey> ticket_keys,
                                                 const crypto::PublicKey& member_key,
                                                 ByteView datagram);

wire::Writer encode_witness_report(const crypto::Suite& suite,
                                   const crypto::SigningKeyPair& member_keys,
                                   const proto::WitnessReport& report);
/// Checks no signature: the report names the member whose key is_witness_report_signed needs.
std::optional<proto::WitnessReport> parse_witness_report(ByteView datagram);
bool is_witness_report_signed(const crypto::Suite& suite, const crypto::PublicKey& member_key,
                              ByteView datagram);

}  // namespace cedarline::directory
