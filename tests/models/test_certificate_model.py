"""Each weakened variant of models/certificates.pml fails. test_models.py checks the model."""

from pathlib import Path

import pytest
from spin_verifier import assert_violation, run_verifier

WRONG_CERTIFICATE = "stores[i].own"
WRONG_ANSWER = "is_unlogged"


@pytest.mark.parametrize("variant, assertion", [
    ("VOTING_COPY", WRONG_CERTIFICATE), ("COPIES_VOTE_ALONE", WRONG_CERTIFICATE),
    ("EARLY_CERTIFICATE", WRONG_CERTIFICATE), ("TRIMMED_ROUND", WRONG_CERTIFICATE),
    ("UNCHECKED_SUM", WRONG_ANSWER), ("VOLATILE_ROUNDS", WRONG_ANSWER),
    ("VOLATILE_DISPUTE", WRONG_ANSWER)])
def test_weakened_rule_violates_its_assertion(tmp_path: Path, variant: str, assertion: str) -> None:
    assert_violation(run_verifier(tmp_path, "certificates", f"-D{variant}"), assertion)
