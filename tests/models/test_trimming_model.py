"""Each weakened variant of models/trimming.pml fails. test_models.py checks the model."""

from pathlib import Path

import pytest
from spin_verifier import assert_violation, run_verifier


@pytest.mark.parametrize("variant", ["MINORITY_CLAIM", "UNSYNCED_CLAIM"])
def test_weakened_rule_violates_its_assertion(tmp_path: Path, variant: str) -> None:
    assert_violation(run_verifier(tmp_path, "trimming", f"-D{variant}"), "sound_follower_count")
