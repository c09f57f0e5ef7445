"""Checks the models in models/ exhaustively with spin."""

import subprocess
from pathlib import Path

import pytest

MODEL_DIRECTORY = Path(__file__).resolve().parents[2] / "models"
BROKEN_VARIANTS = {
    "recovery": ["UNGUARDED", "MAJORITY_OFFERS", "UNFENCED", "EARLY_DISCARD"],
    "sessions": ["UNCONDITIONAL_LOGIN", "UNCONDITIONAL_RESUME", "NO_PERMIT_WAIT",
                 "NO_RESTART_WAIT", "PERMIT_FROM_RECEIPT"],
}


def run_verifier(directory: Path, model: str, *definitions: str) -> str:
    subprocess.run(["spin", *definitions, "-a", MODEL_DIRECTORY / f"{model}.pml"], cwd=directory,
                   check=True)
    subprocess.run(["gcc", "-O1", "-w", "-DSAFETY", "-o", "pan", "pan.c"], cwd=directory,
                   check=True)
    return subprocess.run(["./pan"], cwd=directory, text=True, capture_output=True,
                          check=False).stdout


@pytest.mark.parametrize("model", BROKEN_VARIANTS)
def test_rules_keep_the_promises(tmp_path: Path, model: str) -> None:
    output = run_verifier(tmp_path, model)
    assert "errors: 0" in output
    assert "Search not completed" not in output and "depth too small" not in output


@pytest.mark.parametrize("model, variant", [
    (model, variant) for model, variants in BROKEN_VARIANTS.items() for variant in variants])
def test_weakened_rules_break_a_promise(tmp_path: Path, model: str, variant: str) -> None:
    assert "pan:1: assertion violated" in run_verifier(tmp_path, model, f"-D{variant}")
