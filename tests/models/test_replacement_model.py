"""Each weakened variant of models/replacements.pml fails. test_models.py checks the model."""

from pathlib import Path

import pytest
from spin_verifier import assert_violation, run_verifier


@pytest.mark.parametrize("variant", ["CONTINUED_RINGS", "UNCHECKED_CALL", "EARLY_ANSWER"])
def test_weakened_rule_violates_its_assertion(tmp_path: Path, variant: str) -> None:
    assert_violation(run_verifier(tmp_path, "replacements", f"-D{variant}"), "has_call")
