// The datagrams between replicas and witnesses: a header, a signature and a protobuf message.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "crypto/suite.hpp"
#include "protocol/directory/directive.pb.h"
#include "protocol/directory/invisibility_version.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory {

/// Of a page or an update.
inline constexpr std::size_t directive_floors_max = 80;
inline constexpr std::size_t directive_fences_max = 24;
inline constexpr std::size_t directive_resumes_max = 60;
inline constexpr std::size_t report_choices_max = 32;
inline constexpr std::size_t fence_parties_max = 4;

struct Floor {
  UserId user{};
  /// The lowest that is valid.
  std::uint32_t login_epoch = 0;
  /// Of the state directory whose login has `login_epoch`, or 0.
  std::uint32_t installation_tag = 0;
  /// An earlier version of the user's lists may lack a block or a removal.
  std::uint32_t list_version = 0;
  InvisibilityVersion invisibility_version{};

  bool has_detail() const {
    return installation_tag != 0 || list_version != 0 ||
           invisibility_version != InvisibilityVersion{};
  }
};

/// Is 0 only for an unknown installation. Equal tags prove nothing.
constexpr std::uint32_t get_installation_tag(std::uint64_t installation_id) {
  return static_cast<std::uint32_t>(installation_id);
}

/// Returns whether a page or an update with `floors` can take any further floor.
bool has_room_for_floor(const proto::Floors& floors);
void add_floor(proto::Floors& floors, const Floor& floor);
/// `floors` is of a verified directive.
std::vector<Floor> list_floors(const proto::Floors& floors);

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
