"""Checks models/recovery.pml exhaustively with spin."""

import subprocess
from pathlib import Path

import pytest

MODEL = Path(__file__).resolve().parents[2] / "models/recovery.pml"


def run_verifier(directory: Path, *definitions: str) -> str:
    subprocess.run(["spin", *definitions, "-a", MODEL], cwd=directory, check=True)
    subprocess.run(["gcc", "-O1", "-w", "-DSAFETY", "-o", "pan", "pan.c"], cwd=directory,
                   check=True)
    return subprocess.run(["./pan"], cwd=directory, text=True, capture_output=True,
                          check=False).stdout


def test_no_acknowledged_write_is_lost(tmp_path: Path) -> None:
    output = run_verifier(tmp_path)
    assert "errors: 0" in output
    assert "Search not completed" not in output and "depth too small" not in output


@pytest.mark.parametrize("variant", ["UNGUARDED", "MAJORITY_OFFERS", "UNFENCED", "EARLY_DISCARD"])
def test_weakened_rules_lose_a_write(tmp_path: Path, variant: str) -> None:
    assert "assertion violated ((acknowledged" in run_verifier(tmp_path, f"-D{variant}")
