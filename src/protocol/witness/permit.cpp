#include "protocol/witness/permit.hpp"

#include <algorithm>

namespace cedarline::witness {
namespace {

constexpr std::uint8_t vouching_flag = 0x80;
/// In place of vouching_flag. Version 0.3 rejects it, and so accepts no extended lease.
constexpr std::uint8_t extended_lease_flag = 0x40;

bool has_short_lease(const Attestation& attestation) {
  return attestation.is_vouching && !attestation.is_lease_extended;
}

std::uint8_t encode_flags(const Attestation& attestation) {
  const std::uint8_t lease_flag =
      attestation.is_lease_extended ? extended_lease_flag : vouching_flag;
  return to_underlying(attestation.verdict) | (attestation.is_vouching ? lease_flag : 0);
}

wire::Writer encode_signed_content(const Question& question, const RosterId& roster,
                                   const Attestation& attestation) {
  wire::Writer content;
  write_question(content.write_bytes(as_byte_view("cedarline attestation")), question);
  write_roster_id(content, roster);
  content.write(encode_flags(attestation));
  return content;
}

std::optional<Decision> verify_evidence(const crypto::Suite& suite,
                                        std::span<const crypto::PublicKey> ticket_keys,
                                        const Question& question, const Evidence& evidence) {
  if (evidence.attestations.size() < permit_quorum ||
      !verify_roster(suite, ticket_keys, evidence.roster)) {
    return std::nullopt;
  }
  Tally tally;
  for (const Attestation& attestation : evidence.attestations) {
    tally.add_attestation(suite, question, evidence.roster, attestation);
  }
  const auto verdict = tally.get_verdict();
  return verdict ? std::optional<Decision>({*verdict, tally.count_attestations(*verdict)})
                 : std::nullopt;
}

}  // namespace

Attestation sign_attestation(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                             const Question& question, const RosterId& roster, Verdict verdict,
                             bool is_vouching, bool is_lease_extended) {
  Attestation attestation{
      keys.public_key, verdict, is_vouching, {}, is_vouching && is_lease_extended};
  attestation.signature =
      suite.sign_message(keys, encode_signed_content(question, roster, attestation).get_view());
  return attestation;
}

void write_question(wire::Writer& writer, const Question& question) {
  writer.write(question.purpose, question.nonce, question.caller, question.callee,
               question.list_version, question.installation_tag);
  if (question.purpose == Purpose::confirmation) {
    writer.write(question.invisibility_version);
  }
}

std::optional<Question> read_question(wire::Reader& reader) {
  Question question{reader.read<Purpose>(),         reader.read<Nonce>(),
                    reader.read<link::SessionId>(), reader.read<link::SessionId>(),
                    reader.read<std::uint32_t>(),   reader.read<std::uint32_t>()};
  if (question.purpose == Purpose::confirmation) {
    question.invisibility_version = reader.read<directory::InvisibilityVersion>();
  }
  const bool has_valid_purpose =
      question.purpose == Purpose::ring ||
      (question.purpose == Purpose::confirmation && question.caller == question.callee);
  return reader.is_valid() && has_valid_purpose ? std::optional(question) : std::nullopt;
}

void write_attestation(wire::Writer& writer, const Attestation& attestation) {
  writer.write(attestation.key, encode_flags(attestation), attestation.signature);
}

std::optional<Attestation> read_attestation(wire::Reader& reader) {
  const auto key = reader.read<crypto::PublicKey>();
  const auto flags = reader.read<std::uint8_t>();
  const auto signature = reader.read<crypto::Signature>();
  const bool is_lease_extended = (flags & extended_lease_flag) != 0;
  const std::uint8_t verdict = flags & ~(is_lease_extended ? extended_lease_flag : vouching_flag);
  if (!reader.is_valid() || verdict >= verdict_count) {
    return std::nullopt;
  }
  return Attestation{key, Verdict{verdict}, flags != verdict, signature, is_lease_extended};
}

bool Tally::add_attestation(const crypto::Suite& suite, const Question& question,
                            const Roster& roster, const Attestation& attestation) {
  const auto member_index = roster.find_member_index(compute_member_id(suite, attestation.key));
  if (!member_index || has_member(*member_index) ||
      !suite.verify_signature(attestation.key,
                              encode_signed_content(question, roster.id, attestation).get_view(),
                              attestation.signature)) {
    return false;
  }
  member_mask_ |= std::uint64_t{1} << *member_index;
  attestations_.push_back(attestation);
  return true;
}

std::size_t Tally::count_attestations(Verdict verdict) const {
  return std::ranges::count(attestations_, verdict, &Attestation::verdict);
}

std::size_t Tally::compute_quorum(Verdict verdict) const {
  const std::size_t short_lease_count =
      std::ranges::count_if(attestations_, [&](const Attestation& attestation) {
        return attestation.verdict == verdict && has_short_lease(attestation);
      });
  return verdict == Verdict::granted && short_lease_count < voucher_quorum ? extended_permit_quorum
                                                                           : permit_quorum;
}

std::optional<Verdict> Tally::get_verdict() const {
  // A fence that is under way can leave a quorum for each of two verdicts. The refusal is newer.
  for (std::uint8_t index = verdict_count; index-- > 0;) {
    const Verdict verdict{index};
    const std::size_t voucher_count =
        std::ranges::count_if(attestations_, [&](const Attestation& attestation) {
          return attestation.verdict == verdict && attestation.is_vouching;
        });
    if (count_attestations(verdict) >= compute_quorum(verdict) && voucher_count >= voucher_quorum) {
      return verdict;
    }
  }
  return std::nullopt;
}

std::vector<Attestation> Tally::select_attestations(Verdict verdict, std::size_t count) const {
  std::vector<Attestation> selected;
  std::ranges::copy_if(attestations_, std::back_inserter(selected),
                       [&](const Attestation& other) { return other.verdict == verdict; });
  std::ranges::stable_partition(selected, &Attestation::is_vouching);
  std::ranges::stable_partition(selected, has_short_lease);
  selected.resize(std::min(selected.size(), count));
  return selected;
}

std::optional<Decision> verify_permit(const crypto::Suite& suite,
                                      std::span<const crypto::PublicKey> ticket_keys,
                                      const Question& question,
                                      std::span<const Evidence> evidence) {
  std::size_t caller_count = 0;
  std::size_t callee_count = 0;
  for (const Evidence& item : evidence) {
    const auto decision = verify_evidence(suite, ticket_keys, question, item);
    if (!decision) {
      continue;
    }
    const bool has_caller = item.roster.range.contains(question.caller.user);
    const bool has_callee = item.roster.range.contains(question.callee.user);
    if (decision->verdict == Verdict::granted) {
      caller_count = std::max(caller_count, has_caller ? decision->signer_count : 0);
      callee_count = std::max(callee_count, has_callee ? decision->signer_count : 0);
    } else if (decision->verdict == Verdict::caller_superseded ? has_caller : has_callee) {
      return decision;
    }
  }
  const std::size_t signer_count = std::min(caller_count, callee_count);
  return signer_count > 0 ? std::optional<Decision>({Verdict::granted, signer_count})
                          : std::nullopt;
}

}  // namespace cedarline::witness
