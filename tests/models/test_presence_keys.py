"""Checks that each weakened variant of models/presence_keys.pml leaks a presence."""

from pathlib import Path

import pytest
from spin_verifier import assert_violation, run_verifier


@pytest.mark.parametrize("variant", [
    "UNCHANGED_KEY_ON_GRANT", "HASHED_REVOCATION", "DIRECTORY_GIVES_OLD_KEY", "OWNER_GIVES_OLD_KEY",
    "PRESENCE_BEFORE_KEY", "UNPROVEN_STEP",
    "UNCHANGED_KEY_ON_TIMEOUT", "REPEATED_PROOF"])
def test_weakened_rule_leaks_a_presence(tmp_path: Path, variant: str) -> None:
    assert_violation(run_verifier(tmp_path, "presence_keys", f"-D{variant}"), "holders[key]")
