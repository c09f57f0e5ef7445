"""Checks the design in journal/decisions/witness-model.md with the models in models/witnesses."""

from pathlib import Path

import pytest
from spin_verifier import MODEL_DIRECTORY, assert_exhaustive_pass, assert_violation, run_verifier

DEPTH_MAX = 500_000
# Each model with its default parameters, then other parameters.
CONFIGURATIONS = [
    *((path.stem, "") for path in sorted((MODEL_DIRECTORY / "witnesses").glob("*.pml"))),
    ("fences", "-DN=4 -DR=3 -DW=4 -DFAULTS=2"),
    ("fences", "-DERASURES"),
    ("rosters", "-DN=3 -DR=2 -DW=3 -DFAULTS=1"),
    ("rosters", "-DN=3 -DR=3 -DW=2 -DFAULTS=1"),
    ("certificates", "-DREQUESTS_MAX=4"),
    ("restores", "-DLEGACY_SESSION -DLOGINS_MAX=2 -DROSTERS_MAX=2"),
    ("resumes", ""),
    ("short_leases", "-DPROVISIONAL"),
    ("records", "-DPROVISIONAL"),
]
# The model, the assertion of monitor.inc that must fail, and the variants.
WEAKENED_RULES = [
    ("fences", "is_stale_ring", [
        "SMALL_OVERLAP", "EXTRA_LIAR", "EXTRA_ROLLBACK", "REPEATED_SIGNER", "NO_NONCE",
        "EXPIRY_FROM_REPLY", "PAUSED_CALLEE", "CALLEE_ROSTER_ONLY", "CALLEE_WAIT_ONLY",
        "NO_WITNESS_WAIT", "NO_START_WAIT", "UNSYNCED_FLOOR", "SIGNING_DURING_SYNC",
        "NO_DIRECTORY_WAIT", "NO_ERASURE_WAIT", "EXTRA_FALSE_ERASURE", "UNSYNCED_MARK",
        "EARLY_UNMARKING"]),
    ("rosters", "is_stale_ring", [
        "EARLY_SIGNING", "IGNORED_GAP", "REPLACING_LOAD", "TRIMMED_TABLE", "NO_RANGE_CHECK",
        "UNNAMED_ROSTER", "PARENT_ENDS_EARLY", "ROSTERS_AT_PRECHECK", "POOLED_QUORUM",
        "SMALL_RETIREMENT", "NO_RETIREMENT_WAIT", "FORGOTTEN_RETIREMENT"]),
    ("retirements", "is_stale_ring", [
        "FENCED_SIGNATURES_ONLY", "NO_USER_START_WAIT", "NO_ROSTER_START_WAIT", "EARLY_EVICTION",
        "UNSYNCED_RETIREMENT", "SHARED_ACKNOWLEDGEMENT", "ROLLED_BACK_MEMBER"]),
    ("leases", "is_stale_ring", [
        "TWO_VOUCHERS", "EXTRA_PAUSED_CLOCK", "UNBOUND_VOUCHER", "LEASE_FROM_REPLY",
        "PERIODIC_RENEWAL", "REMAINING_LEASE", "STORED_LEASE", "REUSED_NONCE",
        "NO_PERMIT_MARGIN", "NO_DRIFT_MARGIN", "LAGGING_TIMESTAMP", "WALL_CLOCK_DOWNTIME",
        "EARLIER_MISSING_TIME", "UNCONDITIONAL_EXPIRY", "REVIVED_ROSTER", "SHARED_LEASE"]),
    ("short_leases", "is_stale_ring", [
        "SMALL_LATE_OVERLAP", "NO_SHORT_WAIT", "NO_SHORT_PERMIT_MARGIN", "RENEWAL_AFTER_WAIT",
        "UNSIGNED_LEASE_KIND", "IGNORED_OLD_MEMBER", "DOWNGRADED_MEMBER", "LONG_PROVISIONAL_LEASE",
        "LEASED_OLD_MEMBER", "RENEWED_BEFORE_EXPIRY"]),
    ("certificates", "is_stale_ring", [
        "DUPLICATE_RELEASES", "RESUME_RELEASES", "SIGN_OUT_ENDS_FENCE", "REFUSAL_ENDS_FENCE",
        "UNNUMBERED_FENCE", "UNFENCED_REPLACEMENT"]),
    ("certificates", "is_wrong_verdict", ["COPY_KEEPS_EPOCH", "EARLY_BINDING", "CLONE"]),
    ("resumes", "is_stale_ring", ["EARLY_GRANT"]),
    ("resumes", "is_wrong_verdict", ["ANY_EPOCH_RESUMES", "KEPT_CERTIFICATE"]),
    ("counters", "is_stale_ring", ["CONFIRMED_BY_R", "UNSYNCED_COUNTER"]),
    ("counters", "is_wrong_verdict", ["UNSIGNED_VETO", "COUNTER_ONLY_ORDER"]),
    ("restores", "is_stale_ring", [
        "NO_HISTORY_WAIT", "FIRST_LOGIN_EXEMPT", "RESTORED_WAIT", "SURVIVING_HISTORY",
        "LOST_TAKEOVER", "ANY_RESUME_EXEMPT"]),
    ("restores", "is_wrong_verdict", ["FLOOR_ONLY", "COUNTER_EPOCHS"]),
    ("handovers", "is_stale_ring", [
        "UNANNOUNCED_SUCCESSOR", "LAST_PREDECESSOR_ONLY", "UNVOUCHED_PROOF", "RETIRED_PROOF",
        "UNRETIRED_PREDECESSORS", "ROSTER_DURING_WAIT", "UNANNOUNCED_HANDOVER"]),
    ("records", "is_stale_ring", [
        "IGNORED_RECORD", "UNHELD_LOGINS", "ADOPTED_WITHOUT_OTHERS", "LOST_RECORD",
        "UNRECORDED_LONG_LEASES"]),
]
# States that must be reachable, so that no model is safe only because nothing happens in it.
GOALS = [
    ("fences", ["RING_BY_WITNESSES", "TAKEOVER_AFTER_RING"]),
    ("rosters", ["RING_BY_SUCCESSOR", "TAKEOVER_BY_RETIREMENT", "TAKEOVER_ON_BOTH_ROSTERS"]),
    ("retirements", ["FENCE_BEFORE_ROSTER_WAIT"]),
    ("leases", ["RING_DURING_DOWNTIME", "TAKEOVER_BY_EXPIRY"]),
    ("short_leases", ["RING_BY_SMALL_QUORUM", "RING_ON_LONG_LEASES", "END_BY_LATE_QUORUM"]),
    ("certificates", ["RING_AFTER_INHERITED_FENCE", "RING_BY_COPY"]),
    ("resumes", ["ORIGINAL_REPLACES_COPY"]),
    ("counters", ["CONFIRMATION_WITH_STALE_SIGNERS"]),
    ("restores", ["RING_ON_RESTORED_LOGIN", "TAKEOVER_AFTER_RESTORE"]),
    ("handovers", ["RING_BY_NEW_HISTORY", "TAKEOVER_BEFORE_EXPIRY", "SECOND_HANDOVER"]),
    ("records", ["LOGIN_WITHOUT_WAIT", "HANDOVER_BY_RECORD"]),
]


@pytest.mark.parametrize("model, definitions", CONFIGURATIONS)
def test_every_assertion_holds(tmp_path: Path, model: str, definitions: str) -> None:
    assert_exhaustive_pass(run_verifier(tmp_path, f"witnesses/{model}", *definitions.split(),
                                        optimize=True, depth_max=DEPTH_MAX))


@pytest.mark.parametrize("model, assertion, variant", [
    pytest.param(model, assertion, variant, id=variant)
    for model, assertion, variants in WEAKENED_RULES for variant in variants])
def test_weakened_rule_violates_its_assertion(tmp_path: Path, model: str, assertion: str,
                                              variant: str) -> None:
    output = run_verifier(tmp_path, f"witnesses/{model}", f"-D{variant}", depth_max=DEPTH_MAX)
    assert_violation(output, assertion)


@pytest.mark.parametrize("model, goal", [
    pytest.param(model, goal, id=goal) for model, goals in GOALS for goal in goals])
def test_goal_is_reachable(tmp_path: Path, model: str, goal: str) -> None:
    output = run_verifier(tmp_path, f"witnesses/{model}", f"-DGOAL={goal}", depth_max=DEPTH_MAX)
    assert_violation(output, "is_goal")
