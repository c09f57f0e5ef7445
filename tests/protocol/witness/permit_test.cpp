#include <gtest/gtest.h>

#include "base/random.hpp"
#include "protocol/witness/evidence_part.hpp"

namespace cedarline::witness {
namespace {

constexpr UserRange lower_half{.last = UserId{UINT64_MAX / 2}};
constexpr UserRange upper_half{.first = UserId{UINT64_MAX / 2 + 1}};

class PermitTest : public testing::Test {
 protected:
  crypto::SigningKeyPair derive_member_keys(std::size_t index) const {
    return suite.derive_signing_keys({2, static_cast<std::uint8_t>(index)});
  }

  /// The first members sign, and the last of those vouch. All rosters have the same members.
  Evidence make_evidence(const UserRange& range = {}, std::size_t signer_count = permit_quorum,
                         std::size_t voucher_count = voucher_quorum,
                         Verdict verdict = Verdict::granted) {
    Roster roster{.id = {UINT32_MAX, ++position}, .range = range};
    std::vector<Attestation> attestations;
    for (std::size_t index = 0; index < roster_size; ++index) {
      const crypto::SigningKeyPair keys = derive_member_keys(index);
      roster.members.at(index).id = compute_member_id(suite, keys.public_key);
      if (index < signer_count) {
        attestations.push_back(sign_attestation(suite, keys, question, roster.id, verdict,
                                                index + voucher_count >= signer_count));
      }
    }
    return {sign_roster(suite, directory_keys, roster), attestations};
  }

  std::optional<Verdict> verify(const std::vector<Evidence>& evidence) const {
    const auto decision = verify_permit(suite, {&directory_keys.public_key, 1}, question, evidence);
    return decision ? std::optional(decision->verdict) : std::nullopt;
  }

  const crypto::Suite& suite = crypto::get_sodium_suite();
  crypto::SigningKeyPair directory_keys = suite.derive_signing_keys({1});
  Question question{Purpose::ring, {9}, {UserId{1}, Epoch{4}}, {UserId{UINT64_MAX}, Epoch{5}}, 6};
  std::uint64_t position = UINT64_MAX - 100;
};

TEST_F(PermitTest, NeedsThirteenSignersOfWhichThreeVouch) {
  EXPECT_EQ(verify({make_evidence({}, 13, 3)}), Verdict::granted);
  EXPECT_EQ(verify({make_evidence({}, 12, 12)}), std::nullopt);
  EXPECT_EQ(verify({make_evidence({}, 31, 2)}), std::nullopt);
}

TEST_F(PermitTest, NeedsARosterForEachUser) {
  EXPECT_EQ(verify({make_evidence(lower_half), make_evidence(upper_half)}), Verdict::granted);
  EXPECT_EQ(verify({make_evidence(lower_half), make_evidence(lower_half)}), std::nullopt);
  EXPECT_EQ(verify({make_evidence(upper_half), make_evidence(lower_half, 12)}), std::nullopt);
}

TEST_F(PermitTest, CountsEachMemberOnceAndNoStranger) {
  Evidence evidence = make_evidence();
  evidence.attestations[0] = evidence.attestations[1];
  EXPECT_EQ(verify({evidence}), std::nullopt);
  evidence.attestations[0] = sign_attestation(suite, derive_member_keys(roster_size), question,
                                              evidence.roster.id, Verdict::granted, true);
  EXPECT_EQ(verify({evidence}), std::nullopt);
}

TEST_F(PermitTest, SignatureCoversTheWholeQuestion) {
  const Evidence evidence = make_evidence();
  const Question original = question;
  const std::vector<std::function<void()>> changes{
      [&] { question.purpose = Purpose::confirmation; },
      [&] { ++question.nonce[15]; },
      [&] { question.caller.user = UserId{2}; },
      [&] { question.caller.epoch = Epoch{3}; },
      [&] { question.callee.user = UserId{2}; },
      [&] { question.callee.epoch = Epoch{3}; },
      [&] { --question.list_version; }};
  for (const auto& change : changes) {
    question = original;
    change();
    EXPECT_EQ(verify({evidence}), std::nullopt);
  }
}

TEST_F(PermitTest, SignatureCoversTheRosterTheVerdictAndTheLease) {
  Evidence other_roster = make_evidence();
  other_roster.attestations[0] = make_evidence().attestations[0];
  EXPECT_EQ(verify({other_roster}), std::nullopt);

  Evidence unvouched = make_evidence({}, permit_quorum + 1, 2);
  unvouched.attestations[0].is_vouching = true;
  EXPECT_EQ(verify({unvouched}), std::nullopt);

  Evidence refused = make_evidence({}, permit_quorum, voucher_quorum, Verdict::callee_superseded);
  for (Attestation& attestation : refused.attestations) {
    attestation.verdict = Verdict::granted;
  }
  EXPECT_EQ(verify({refused}), std::nullopt);
}

TEST_F(PermitTest, NeedsTheDirectorysSignatureOfTheRoster) {
  Evidence widened = make_evidence(lower_half);
  widened.roster.range = {};
  EXPECT_EQ(verify({widened}), std::nullopt);
}

TEST_F(PermitTest, RefusalNeedsAQuorumOfTheRefusedUsersRoster) {
  const auto refuse_callee = [&](const UserRange& range, std::size_t signer_count) {
    return verify({make_evidence(range, signer_count, signer_count, Verdict::callee_superseded)});
  };
  EXPECT_EQ(refuse_callee(upper_half, permit_quorum), Verdict::callee_superseded);
  EXPECT_EQ(refuse_callee(upper_half, permit_quorum - 1), std::nullopt);
  EXPECT_EQ(refuse_callee(lower_half, permit_quorum), std::nullopt);
}

TEST_F(PermitTest, SelectionIncludesVouchersThatAnswerLast) {
  Evidence evidence = make_evidence({}, roster_size);
  Tally tally;
  for (const Attestation& attestation : evidence.attestations) {
    EXPECT_EQ(tally.get_verdict(), std::nullopt);
    EXPECT_TRUE(tally.add_attestation(suite, question, evidence.roster, attestation));
  }
  evidence.attestations = tally.select_attestations(Verdict::granted, permit_quorum);
  EXPECT_EQ(evidence.attestations.size(), permit_quorum);
  EXPECT_EQ(verify({evidence}), Verdict::granted);
}

TEST_F(PermitTest, EvidenceTakesTwoPartsInAnyOrder) {
  const auto parts = split_evidence(question.nonce, make_evidence());
  ASSERT_EQ(parts.size(), 2U);
  std::vector<Evidence> evidence;
  for (const auto& part : {parts[1], parts[0]}) {
    EXPECT_LE(part.ByteSizeLong(), link::payload_size_max);
    EXPECT_EQ(verify(evidence), std::nullopt);
    EXPECT_TRUE(merge_evidence_part(evidence, part));
    EXPECT_FALSE(merge_evidence_part(evidence, part));
  }
  EXPECT_EQ(verify(evidence), Verdict::granted);
}

}  // namespace
}  // namespace cedarline::witness
