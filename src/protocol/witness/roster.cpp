#include "protocol/witness/roster.hpp"

#include <algorithm>

namespace cedarline::witness {
namespace {

constexpr std::uint8_t format_version = 1;
constexpr std::uint8_t ipv4_tag = 4;

void write_unsigned_roster(wire::Writer& writer, const Roster& roster) {
  writer.write(format_version);
  write_roster_id(writer, roster.id);
  writer.write(roster.version, roster.range);
  for (const Member& member : roster.members) {
    write_tagged_address(writer.write(member.id), member.address);
  }
}

wire::Writer encode_signed_content(const Roster& roster) {
  wire::Writer content;
  write_unsigned_roster(content.write_bytes(as_byte_view("cedarline roster")), roster);
  return content;
}

}  // namespace

MemberId compute_member_id(const crypto::Suite& suite, const crypto::PublicKey& key) {
  const crypto::Digest digest = suite.compute_hash(key);
  return wire::Reader(digest).read<MemberId>();
}

std::optional<std::size_t> Roster::find_member_index(const MemberId& member) const {
  const auto* found = std::ranges::find(members, member, &Member::id);
  return found == members.end() ? std::nullopt : std::optional<std::size_t>(found - members.data());
}

SignedRoster sign_roster(const crypto::Suite& suite, const crypto::SigningKeyPair& ticket_keys,
                         const Roster& roster) {
  return {roster, suite.sign_message(ticket_keys, encode_signed_content(roster).get_view())};
}

bool verify_roster(const crypto::Suite& suite, std::span<const crypto::PublicKey> ticket_keys,
                   const SignedRoster& roster) {
  const wire::Writer content = encode_signed_content(roster);
  return std::ranges::any_of(ticket_keys, [&](const crypto::PublicKey& key) {
    return suite.verify_signature(key, content.get_view(), roster.signature);
  });
}

void write_roster(wire::Writer& writer, const SignedRoster& roster) {
  write_unsigned_roster(writer, roster);
  writer.write(roster.signature);
}

std::optional<SignedRoster> read_roster(wire::Reader& reader) {
  if (reader.read<std::uint8_t>() != format_version) {
    return std::nullopt;
  }
  SignedRoster roster{
      {read_roster_id(reader), reader.read<std::uint32_t>(), reader.read<UserRange>()}};
  for (Member& member : roster.members) {
    member.id = reader.read<MemberId>();
    const auto address = read_tagged_address(reader);
    if (!address) {
      return std::nullopt;
    }
    member.address = *address;
  }
  roster.signature = reader.read<crypto::Signature>();
  return reader.is_valid() && roster.range.first <= roster.range.last ? std::optional(roster)
                                                                      : std::nullopt;
}

void write_tagged_address(wire::Writer& writer, const Address& address) {
  writer.write(ipv4_tag, address);
}

std::optional<Address> read_tagged_address(wire::Reader& reader) {
  return reader.read<std::uint8_t>() == ipv4_tag ? std::optional(reader.read_address())
                                                 : std::nullopt;
}

}  // namespace cedarline::witness
