"""`cedarline simulate`: determinism and random fault schedules."""

import json
import signal
import subprocess
from pathlib import Path

import pytest
from driver import CEDARLINE, DEFAULT_TIMEOUT, REPOSITORY, Argument, run_successfully, wait_until

EVERY_EVENT = Path(__file__).with_name("every-event.toml")
RANDOM_FAULTS = REPOSITORY / "scenarios/random-faults.toml"


def simulate_history(output_directory: Path, *arguments: Argument) -> bytes:
    run_successfully("simulate", EVERY_EVENT, "--out", output_directory, *arguments)
    return (output_directory / "history.jsonl.zst").read_bytes()


def test_history_depends_on_the_seed_and_not_on_the_thread_count(tmp_path: Path) -> None:
    history = simulate_history(tmp_path / "first", "--seed", 1, "--threads", 1)
    assert simulate_history(tmp_path / "second", "--seed", 1, "--threads", 3) == history
    assert simulate_history(tmp_path / "third", "--seed", 2, "--threads", 1) != history


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_ends_the_run_with_an_invalid_report(tmp_path: Path, signal_number: int) -> None:
    output_directory = tmp_path / "out"
    with subprocess.Popen([CEDARLINE, "simulate", EVERY_EVENT, "--out", output_directory,
                           "--set=duration=1h"]) as process:
        try:
            wait_until(output_directory.exists)
            process.send_signal(signal_number)
            assert process.wait(DEFAULT_TIMEOUT) == 2
        finally:
            process.kill()
    report = json.loads((output_directory / "report.json").read_text())
    assert report["verdict"] == "invalid"
    assert "the history ends before the run finished" in report["invalid_reasons"]
    assert not json.loads((output_directory / "resources.json").read_text())["is_complete"]


def test_random_fault_schedules_keep_the_safety_promises(tmp_path: Path) -> None:
    schedule_count = 40
    run_successfully("simulate", RANDOM_FAULTS, "--out", tmp_path, "--threads", 2,
                     "--random-faults", schedule_count)
    lines = (tmp_path / "schedules.jsonl").read_text().splitlines()
    assert len(lines) == schedule_count
    for line in lines:
        assert min(json.loads(line)["checked"].values()) > 0, line


def test_supernodes_that_are_short_of_cpu_time_do_not_collapse(tmp_path: Path) -> None:
    """Without load shedding, 7% of these calls fail and the amplification is above 5."""
    overrides = ["population.online=3000", "population.accounts=15000", "duration=120s",
                 "traffic.calls_per_user_hour=10", "traffic.call_duration_mean=10s"]
    run_successfully("simulate", REPOSITORY / "scenarios/sharp-storm.toml", "--out", tmp_path,
                     "--no-history", "--supernode-cpu", "0.04",
                     *(f"--set={override}" for override in overrides))
    assert json.loads((tmp_path / "report.json").read_text())["verdict"] == "pass"
