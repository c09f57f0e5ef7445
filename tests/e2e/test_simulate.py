"""`cedarline simulate`: determinism and random fault schedules."""

import json
import os
import signal
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from driver import (CEDARLINE, DEFAULT_TIMEOUT, REPOSITORY, Argument, Message, load_records,
                    load_report, run_cedarline, run_successfully, wait_until)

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
    run_successfully("simulate", RANDOM_FAULTS, "--out", tmp_path,
                     "--random-faults", schedule_count)
    lines = (tmp_path / "schedules.jsonl").read_text().splitlines()
    assert len(lines) == schedule_count
    for line in lines:
        assert min(json.loads(line)["checked"].values()) > 0, line


def test_random_outages_keep_the_safety_promises_through_witnesses(tmp_path: Path) -> None:
    run_successfully("simulate", REPOSITORY / "scenarios/random-outages.toml", "--out", tmp_path,
                     "--threads", 2, "--random-faults", 8, "--outages")
    coverages = [json.loads(line)["coverage"]
                 for line in (tmp_path / "schedules.jsonl").read_text().splitlines()]
    assert all(coverage["witness_floor_acknowledgements"] for coverage in coverages)
    for counter in coverages[0]:
        assert any(coverage[counter] for coverage in coverages), counter


def test_a_muted_call_that_goes_silent_is_dropped(tmp_path: Path) -> None:
    """The loss ends before the peers give up on their calls, so only the silence shows it."""
    scenario = tmp_path / "silence.toml"
    scenario.write_text("""
        duration = "20s"
        population = {accounts = 500, online = 100, eligible_fraction = 0.1}
        traffic = {calls_per_user_hour = 30, call_duration_mean = "60s"}
        event = [{at = "1s", kind = "degrade", fraction = 0.3, duration = "10.5s", loss = 1.0}]
        """)
    assert run_cedarline("simulate", scenario, "--out", tmp_path,
                         "--media-sample", 0).returncode == 1
    report = load_report(tmp_path)
    assert not report["expectations"]["dropped_calls_max"]["met"]
    assert "silent_for_10s" in [group["outcome"] for group in report["causes"]["dropped_calls"]]


def test_a_probe_does_not_displace_a_dial_on_a_busy_machine(tmp_path: Path) -> None:
    scenario = tmp_path / "busy.toml"
    scenario.write_text("""
        duration = "30s"
        population = {accounts = 1500, online = 300, eligible_fraction = 0.1}
        traffic = {calls_per_user_hour = 3600, activity_zipf = 0}
        # Only region 0 dials and restarts, and the other region's hosts probe it.
        [[event]]
        at = "0s"
        kind = "call_surge"
        region = 1
        multiplier = 0
        duration = "30s"
        [[event]]
        at = "10s"
        kind = "restart"
        region = 0
        fraction = 1.0
        window = "15s"
        downtime = "1s"
        busy_period = "10s"
        busy_delay = "240ms"
        """)
    run_cedarline("simulate", scenario, "--out", tmp_path, "--probe-sample", 1,
                  "--set=population.regions=2", "--set=traffic.call_duration_mean=1s")
    records = [record for record in load_records(tmp_path) if "call" in record]
    probes = {record["call"] for record in records if record.get("purpose") == "start_probe"}
    last_rings = {}
    for record in records:
        if record["type"] == "ringing":
            last_rings[record["device"]] = record["call"]
        elif record.get("error") == "limit_exceeded":
            assert last_rings[record["device"]] not in probes
    assert any(record.get("kind") == "reject" for record in records)


def test_a_random_storm_is_repeated_by_its_scenario_file(tmp_path: Path) -> None:
    result = run_cedarline("simulate", RANDOM_FAULTS, "--out", tmp_path, "--random-faults", 2,
                           "--random-settings", "--storms-only", "--presence-sample", 1,
                           "--threads", 1, "--set=population.online=300")
    scenario = tmp_path / "seed-1/scenario.toml"
    assert str(scenario) in result.stdout.partition("Worst storms")[2]
    run_cedarline("simulate", scenario, "--out", tmp_path / "again", "--presence-sample", 1)
    first_storm = json.loads((tmp_path / "schedules.jsonl").read_text().splitlines()[0])
    assert load_report(tmp_path / "again")["metrics"] == first_storm["metrics"]


def test_supernodes_that_are_short_of_cpu_time_do_not_collapse(tmp_path: Path) -> None:
    """Without load shedding, 7% of these calls fail and the amplification is above 5."""
    overrides = ["population.online=3000", "population.accounts=15000", "duration=120s",
                 "traffic.calls_per_user_hour=10", "traffic.call_duration_mean=10s"]
    run_successfully("simulate", REPOSITORY / "scenarios/sharp-storm.toml", "--out", tmp_path,
                     "--no-history", "--supernode-cpu", "0.04",
                     *(f"--set={override}" for override in overrides))
    assert json.loads((tmp_path / "report.json").read_text())["verdict"] == "pass"


@pytest.fixture(scope="module")
def pool_restart_failure_rate(tmp_path_factory: pytest.TempPathFactory) -> float:
    """Of eight seeds together, because one run has only about 200 calls."""
    directory = tmp_path_factory.mktemp("pool-restart")
    settings = ("population.online=1000", "population.accounts=5000", "duration=50s",
                "traffic.calls_per_user_hour=30")

    def simulate_report(seed: int) -> Message:
        run_cedarline("simulate", REPOSITORY / "scenarios/cases/split-group-presence.toml",
                      "--out", directory / str(seed), "--no-history", "--media-sample", "0.1",
                      "--seed", seed, *(f"--set={setting}" for setting in settings))
        return load_report(directory / str(seed))

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        reports = list(pool.map(simulate_report, [738646, *range(1, 8)]))
    return statistics.fmean([report["metrics"]["call_failure_rate"] for report in reports],
                            [report["samples"]["call_failure_rate"] for report in reports])


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="journal/bugs/pool-restart-fails-one-percent.md")
def test_restart_of_every_supernode_fails_few_calls(pool_restart_failure_rate: float) -> None:
    assert pool_restart_failure_rate <= 0.01


def test_restart_of_every_supernode_fails_at_most_two_percent(
        pool_restart_failure_rate: float) -> None:
    assert pool_restart_failure_rate <= 0.02


def test_timeouts_everywhere_promote_at_most_half_of_the_candidates(tmp_path: Path) -> None:
    event = ('event=[{at="5s", kind="degrade", fraction=1.0, duration="45s", loss=0.35, '
             'extra_delay=["500ms", "3s"]}]')
    settings = ("population.online=600", "population.accounts=3000", "duration=50s",
                "population.eligible_fraction=0.1", event)
    run_cedarline("simulate", REPOSITORY / "scenarios/cold-start.toml", "--out", tmp_path,
                  "--probe-sample", "0.01", *(f"--set={setting}" for setting in settings))
    promoted = {record["device"] for record in load_records(tmp_path)
                if record.get("role") == "supernode" and record["time_us"] > 0}
    assert len(promoted) <= 30


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/presence-after-mass-failures.md")
def test_loss_of_most_of_a_slow_pool_keeps_its_bounds(tmp_path: Path) -> None:
    settings = ("population.online=1500", "population.accounts=7500", "duration=90s",
                "supernode.uplink_kbps=1000", "event.0.supernode_fraction=0.9")
    run_cedarline("simulate", REPOSITORY / "scenarios/pool-loss.toml", "--out", tmp_path,
                  "--no-history", "--media-sample", "0.1", "--presence-sample", "1",
                  *(f"--set={setting}" for setting in settings))
    metrics = load_report(tmp_path)["metrics"]
    assert metrics["presence_lag_max"] <= 60
    assert metrics["orphan_recovery_p99"] <= 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/K16.md")
def test_storm_on_quarter_megabit_uplinks_fails_few_calls(tmp_path: Path) -> None:
    settings = ("population.online=800", "population.accounts=4000", "supernode.uplink_kbps=256",
                "duration=80s", "traffic.calls_per_user_hour=10")
    run_cedarline("simulate", REPOSITORY / "scenarios/sharp-storm.toml", "--out", tmp_path,
                  "--media-sample", "0.1", *(f"--set={setting}" for setting in settings))
    assert load_report(tmp_path)["metrics"]["call_failure_rate"] <= 0.01
