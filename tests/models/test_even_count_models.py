"""Checks the recovery models with four and six replicas. test_models.py runs their defaults."""

from pathlib import Path

import pytest
from spin_verifier import assert_exhaustive_pass, assert_violation, run_verifier

DEPTH_MAX = 100_000


def check_model(directory: Path, model: str, definitions: str) -> str:
    return run_verifier(directory, model, *(f"-D{name}" for name in definitions.split()),
                        optimize=True, depth_max=DEPTH_MAX)


@pytest.mark.parametrize("model, definitions", [
    ("overlapping_plans", "N=6 NARROW"),
    ("resizing", "SMALL=3 LARGE=4"),
    ("resizing", "SMALL=4 LARGE=5"),
    ("resizing", "SMALL=6 LARGE=6"),
])
def test_every_assertion_holds(tmp_path: Path, model: str, definitions: str) -> None:
    assert_exhaustive_pass(check_model(tmp_path, model, definitions))


@pytest.mark.parametrize("model, definitions, assertion", [
    ("overlapping_plans", "REACCEPTED_PLAN N=6 NARROW", "acknowledged"),
    ("overlapping_plans", "TWO_MISSING N=6 NARROW", "acknowledged"),
    ("overlapping_plans", "SMALLER_QUORUM", "acknowledged"),
    ("overlapping_plans", "EARLY_LEARNER FIRST_LEARNER=0", "acknowledged"),
    ("resizing", "ABSENCE_IN_ADDITION SMALL=4 LARGE=5", "((faulty"),
    ("resizing", "UNANNOUNCED_REDUCTION SMALL=5 LARGE=6 ONLY_REDUCTION", "((faulty"),
    ("resizing", "RAISE_WITHOUT_VOTERS SMALL=5 LARGE=6", "((voters"),
    ("resizing", "UNBOUNDED_REMOVAL SMALL=6 LARGE=6", "((participants"),
])
def test_weakened_rule_violates_its_assertion(tmp_path: Path, model: str, definitions: str,
                                              assertion: str) -> None:
    assert_violation(check_model(tmp_path, model, definitions), assertion)
