"""`simulate` catches each deliberately broken build of tests/mutants, and passes the product."""

import re
import subprocess
from pathlib import Path
from typing import Any

import pytest

from driver import CEDARLINE, REPOSITORY, SIMULATION_TIMEOUT, load_report

MUTANT_DIRECTORY = REPOSITORY / "tests/mutants"
PATCHES = sorted(MUTANT_DIRECTORY.glob("*/*.patch"))
INVITE_PATCHES = sorted(REPOSITORY.glob("tests/peer/call/mutants/*.patch"))


def get_scenario(patch: Path) -> str:
    match = re.search(r"^Scenario: (.+)$", patch.read_text(), re.MULTILINE)
    return match[1] if match else "scenario.toml"


def simulate_promises(program: Path, scenario: str, output_directory: Path,
                      expected_status: int) -> Any:
    result = subprocess.run(
        [program, "simulate", MUTANT_DIRECTORY / scenario, "--out", output_directory,
         "--no-history"], text=True, capture_output=True, timeout=SIMULATION_TIMEOUT, check=False)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return load_report(output_directory)["promises"]


@pytest.mark.parametrize("scenario", sorted(set(map(get_scenario, PATCHES))))
def test_unchanged_program_keeps_each_promise_that_has_a_mutant(
        tmp_path: Path, scenario: str) -> None:
    promises = simulate_promises(CEDARLINE, scenario, tmp_path, 0)
    assert {patch.parent.name: promises[patch.parent.name]["violations"] for patch in PATCHES} == {
        "durability": 0, "sign_in_deadline": 0, "single_session": 0, "no_stale_ring": 0}


@pytest.mark.parametrize("patch", PATCHES, ids=[patch.stem for patch in PATCHES])
def test_mutant_violates_its_promise(tmp_path: Path, patch: Path) -> None:
    promises = simulate_promises(CEDARLINE.parents[1] / "mutant-bin" / patch.stem,
                                 get_scenario(patch), tmp_path, 1)
    assert promises[patch.parent.name]["violations"] > 0


@pytest.mark.parametrize("patch", INVITE_PATCHES, ids=[patch.stem for patch in INVITE_PATCHES])
def test_mutant_rings_for_a_replayed_invite(patch: Path) -> None:
    result = subprocess.run(
        [CEDARLINE.parents[1] / "mutant-bin" / patch.stem, "--gtest_filter=DatedInviteTest.*"],
        text=True, capture_output=True, timeout=SIMULATION_TIMEOUT, check=False)
    assert "[  FAILED  ] DatedInviteTest." in result.stdout
