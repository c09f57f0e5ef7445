"""Compiles a model in models/ with spin, runs its verifier and checks the output."""

import subprocess
from pathlib import Path

MODEL_DIRECTORY = Path(__file__).resolve().parents[2] / "models"
TRUNCATED_SEARCH_MESSAGES = ["Search not completed", "depth too small", "out of memory",
                             "reached -DMEMLIM bound", "VECTORSZ"]


def run_verifier(directory: Path, model: str, *definitions: str, optimize: bool = False,
                 depth_max: int = 10_000) -> str:
    subprocess.run(["spin", *definitions, "-a", MODEL_DIRECTORY / f"{model}.pml"], cwd=directory,
                   check=True)
    # A weakened variant fails early, so most of its time is compilation.
    optimization = "-O1" if optimize or not definitions else "-O0"
    subprocess.run(["gcc", optimization, "-w", "-DSAFETY", "-o", "pan", "pan.c"], cwd=directory,
                   check=True)
    return subprocess.run(["./pan", f"-m{depth_max}"], cwd=directory, text=True,
                          capture_output=True, check=False).stdout


def assert_exhaustive_pass(output: str) -> None:
    assert "errors: 0" in output, output
    assert not any(message in output for message in TRUNCATED_SEARCH_MESSAGES), output


def assert_violation(output: str, assertion: str) -> None:
    assert any("assertion violated" in line and assertion in line
               for line in output.splitlines()), output
