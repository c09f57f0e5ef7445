#include "protocol/witness/evidence_part.hpp"

#include <algorithm>

namespace cedarline::witness {
namespace {

/// Of both users, and a successor of each.
constexpr std::size_t evidence_count_max = 4;
constexpr std::size_t attestations_tag_size = 3;

}  // namespace

proto::EvidencePart make_empty_part(const Nonce& nonce) {
  proto::EvidencePart part;
  part.set_nonce(std::string(as_string_view(nonce)));
  return part;
}

std::vector<proto::EvidencePart> split_evidence(const Nonce& nonce, const Evidence& evidence) {
  std::vector<proto::EvidencePart> parts{make_empty_part(nonce)};
  wire::Writer roster;
  write_roster(roster, evidence.roster);
  parts.back().set_roster(std::string(as_string_view(roster.get_view())));
  for (const Attestation& attestation : evidence.attestations) {
    if (parts.back().ByteSizeLong() + attestations_tag_size + attestation_size >
        link::payload_size_max) {
      proto::EvidencePart& part = parts.emplace_back(make_empty_part(nonce));
      part.set_roster_history(evidence.roster.id.history);
      part.set_roster_position(evidence.roster.id.position);
    }
    wire::Writer writer;
    write_attestation(writer, attestation);
    parts.back().mutable_attestations()->append(as_string_view(writer.get_view()));
  }
  return parts;
}

bool merge_evidence_part(std::vector<Evidence>& evidence, const proto::EvidencePart& part) {
  wire::Reader roster_reader(as_byte_view(part.roster()));
  const auto roster = read_roster(roster_reader);
  const RosterId id = roster ? roster->id : RosterId{part.roster_history(), part.roster_position()};
  auto item =
      std::ranges::find(evidence, id, [](const Evidence& other) { return other.roster.id; });
  if (item == evidence.end()) {
    if (part.attestations().empty() || evidence.size() == evidence_count_max) {
      return false;
    }
    item = evidence.insert(item, {.roster = {{.id = id}}});
  }
  bool has_changed = roster && item->roster.signature == crypto::Signature{};
  if (has_changed) {
    item->roster = *roster;
  }
  wire::Reader reader(as_byte_view(part.attestations()));
  while (const auto attestation = read_attestation(reader)) {
    if (item->attestations.size() < roster_size &&
        std::ranges::count(item->attestations, attestation->key, &Attestation::key) == 0) {
      item->attestations.push_back(*attestation);
      has_changed = true;
    }
  }
  return has_changed;
}

}  // namespace cedarline::witness
