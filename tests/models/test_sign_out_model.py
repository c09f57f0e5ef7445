"""Each weakened variant of models/sign_outs.pml fails. test_models.py checks the model."""

from pathlib import Path

import pytest
from spin_verifier import assert_violation, run_verifier


@pytest.mark.parametrize("variant", ["ACKNOWLEDGED_ERASURE", "SEPARATE_WRITE", "UNCHECKED_REPLY"])
def test_weakened_rule_violates_its_assertion(tmp_path: Path, variant: str) -> None:
    assert_violation(run_verifier(tmp_path, "sign_outs", f"-D{variant}"), "is_acknowledged")
