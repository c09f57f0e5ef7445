"""Checks each model in models/ exhaustively with spin."""

from pathlib import Path

import pytest
from spin_verifier import MODEL_DIRECTORY, assert_exhaustive_pass, assert_violation, run_verifier

# The model, a part of the assertion that must fail, and the variants.
WEAKENED_RULES = [
    ("recovery", "((acknowledged", ["UNGUARDED", "MAJORITY_OFFERS", "UNFENCED", "EARLY_DISCARD"]),
    ("histories", "((acknowledged", ["UNCHECKED_JOIN", "UNCHECKED_FORMATION", "NO_NETWORK_ID",
                                     "NUMBER_AS_HISTORY", "SOUND_ORIGINS", "UNCONTESTED_HISTORY",
                                     "JOIN_WITHOUT_THIRD", "UNCONFIRMED_QUORUM",
                                     "UNSUPERSEDED_FORK"]),
    ("ancestors", "((acknowledged", ["LEADERLESS_NUMBER", "WITHDRAWN_FULL_DISK", "UNREPORTED_LOG"]),
    ("ancestors", "((followed", ["DROPPED_STORE_ANCESTOR", "UNFOLLOWED_LOG"]),
    ("network_ids", "(source==current)", ["TRUSTED_NUMBERS", "TRUSTED_CONFIGURATION",
                                          "PARTICIPANTS_OBJECT", "MINORITY_PROVES"]),
    ("network_ids", "(foreign!=0)", ["NO_MAJORITY_EXCEPTION"]),
    ("origins", "((expected", ["UNCOPIED_STORE", "MISSING_IMPORT", "IGNORED_STORE",
                               "PREVAILING_RESTORE"]),
    ("placeholder", "((running_count", ["LATE_PLACEHOLDER", "NO_PLACEHOLDER"]),
    ("placeholder", "((running_count-", ["LASTING_PLACEHOLDER"]),
    ("reconfiguration", "((current", ["ANY_CONFIGURATION", "EARLY_PROMOTION", "UNCONFIRMED_REMOVAL",
                                      "ALL_PARTICIPANTS_VOTE", "INHERITED_REMOVAL",
                                      "SHRINKING_QUORUM", "PROMOTED_PARTICIPANT"]),
    ("resizing", "((faulty", ["MAJORITY_OF_ADDRESSES", "LATE_ADDRESS_USE", "UNSTORED_REDUCTION"]),
    ("resizing", "short_lists", ["SHORT_LISTS_OF_ANY_AGE", "ONE_SHORT_LIST"]),
    ("resizing", ">quorum_count", ["RAISE_ON_A_MAJORITY"]),
    ("suspension", "has_backup", ["SUSPENSION_IN_MEMORY", "ANSWER_WHILE_SUSPENDED",
                                  "UNORDERED_CHANGES"]),
    ("signed_history", "sent_history", ["UNCHECKED_REQUEST", "UNFENCED_REPLICA"]),
    ("signed_history", "client_history", ["UNCHECKED_REPLY", "VERSION_AT_REPLY"]),
    ("signed_history", "known_history", ["PUBLISHED_STAGING"]),
    ("permits", "acknowledged_epoch", ["NO_PERMIT_WAIT", "LOCAL_PERMITS", "NO_RESTART_WAIT",
                                       "STALE_READ", "EXPIRY_FROM_REPLY"]),
    ("invites", "settled_epoch", ["NO_INVITE_FILTER", "EXPIRING_FILTER", "NO_CALLEE_EPOCH"]),
    ("invites", "end_time", ["NO_INVITE_AGE"]),
    ("permits", "owner==", ["NO_OWNERSHIP_CHECK"]),
    ("permits", "epoch==0", ["NO_COUNTER_CHECK"]),
    ("logins", "is_takeover_justified", ["NO_GENERATION_CHECK", "LATER_ERA_WINS",
                                         "UNCHECKED_FIRST_ATTEMPT", "REPEAT_KEEPS_DATE",
                                         "REPEAT_VOIDS_NOTHING"]),
    ("logins", "is_refusal_justified", ["DATE_AT_COMMIT", "NO_RENEWAL", "IGNORED_GAP",
                                        "NO_ERA_CHECK"]),
    ("login_intervals", "is_takeover_justified", ["UNPROVEN_GRANT"]),
    ("login_intervals", "is_refusal_justified", ["UNSTORED_ERROR"]),
    ("login_intervals", "_justified", ["UNBOUNDED_LAG", "UNBOUNDED_LEAD"]),
    ("login_intervals", "is_commit_count_bounded", ["OVERLAP_PROCEEDS"]),
    ("takeovers", "is_attached", ["PROPOSER_ONLY", "NO_RETRANSMISSION", "NO_PARTY_NOTICE",
                                  "UNSTORED_PARTY", "UNSTORED_TAKEOVER", "NO_RETENTION"]),
    ("takeovers", "is_attached", ["TAKEN_IS_STORED"]),
    ("takeovers", "is_replaced", ["TIMEOUT_ENDS_CALL"]),
    ("invisibility", "is_chosen_invisible", ["NO_VERSION_CHECK", "EPOCH_ONLY"]),
    ("invisibility", "was_rolled_back", ["UNCOUNTED_RETURN"]),
    ("witnessed_choices", "is_chosen_invisible", ["NO_REPORT"]),
    ("witnessed_choices", "is_account_invisible", ["NO_VISIBLE_VERSION", "IGNORED_RESUME"]),
    ("enrollment", "is_refused", ["SINGLE_WRITE", "LATE_CANCELLATION"]),
    ("enrollment", "is_acknowledged", ["UNAWAITED_FIRST", "UNAWAITED_SECOND"]),
    ("answers", "is_command_stale", ["CLOCK_ONLY", "ANY_LATER_REPLY", "DATE_AT_REPLY",
                                     "UNCHECKED_DATE", "CHECK_ONLY", "DATED_CHECK",
                                     "PAUSED_CALLER"]),
]


@pytest.mark.parametrize("model", sorted(path.stem for path in MODEL_DIRECTORY.glob("*.pml")))
def test_every_assertion_holds(tmp_path: Path, model: str) -> None:
    assert_exhaustive_pass(run_verifier(tmp_path, model))


@pytest.mark.parametrize("model, assertion, variant", [
    pytest.param(model, assertion, variant, id=variant)
    for model, assertion, variants in WEAKENED_RULES for variant in variants])
def test_weakened_rule_violates_its_assertion(tmp_path: Path, model: str, assertion: str,
                                              variant: str) -> None:
    assert_violation(run_verifier(tmp_path, model, f"-D{variant}"), assertion)
