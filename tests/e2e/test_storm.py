"""`cedarline storm` and `cedarline swarm` on real processes."""

import contextlib
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from driver import (CEDARLINE, REPOSITORY, START_TIMEOUT, Argument, get_subnet, is_running,
                    load_records, load_report, run_cedarline, run_successfully, wait_until)

DEMO = REPOSITORY / "scenarios/demo.toml"
SMALL_POPULATION = ["--set", "population.online=300", "--set", "population.eligible_fraction=0.06"]
SAFETY_PROMISES = ["durability", "sign_in_deadline", "single_session", "no_stale_ring"]
RUN_TIMEOUT = 400.0


@contextlib.contextmanager
def start_cedarline(*arguments: Argument) -> Iterator[subprocess.Popen[bytes]]:
    # A shell's background job ignores SIGINT, and its descendants inherit that.
    command = ["env", "--default-signal=INT", CEDARLINE, *arguments]
    with subprocess.Popen(list(map(str, command))) as process:
        try:
            yield process
        finally:
            process.kill()


def test_every_event_kind_keeps_the_safety_promises(tmp_path: Path) -> None:
    scenario = Path(__file__).with_name("every-event.toml")
    with start_cedarline("storm", scenario, "--out", tmp_path) as storm:
        assert storm.wait(RUN_TIMEOUT) == 0
    promises = load_report(tmp_path)["promises"]
    for promise in SAFETY_PROMISES:
        assert promises[promise]["checked"] > 0 and promises[promise]["violations"] == 0
    faults = Counter(record["fault"] for record in load_records(tmp_path) if "fault" in record)
    assert faults == {"pause": 2, "partition": 2, "wipe_disk": 2, "restore_old_disk": 2, "kill": 6}
    assert {path.name for path in tmp_path.iterdir()} == {
        "history.jsonl.zst", "logs", "report.html", "report.json"}


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT])
def test_no_process_outlives_the_storm(tmp_path: Path, signal_number: int) -> None:
    with start_cedarline("storm", DEMO, "--out", tmp_path, *SMALL_POPULATION) as storm:
        wait_until((tmp_path / "parts/shard-0.jsonl.zst").exists, START_TIMEOUT)
        descendants = psutil.Process(storm.pid).children(recursive=True)
        assert [process.name() for process in descendants].count("etcd") == 3
        second_run = run_cedarline("storm", DEMO, "--out", tmp_path)
        assert second_run.returncode == 2 and "in use" in second_run.stderr
        storm.send_signal(signal_number)
        assert storm.wait(RUN_TIMEOUT) != 0
    wait_until(lambda: not any(is_running(process.pid) for process in descendants))


def prepare_swarm(directory: Path, replica_count: int = 3) -> None:
    """Two loopback addresses that are unique to this test process stand for two machines."""
    run_successfully("prepare-swarm", "--dir", directory, "--replicas", replica_count,
                     "--hosts", f"{get_subnet()}.101,{get_subnet()}.102")


def test_swarm_hosts_merge_into_one_verdict(tmp_path: Path) -> None:
    """The later --start-at of host 1 is equivalent to a wall clock that is 3 s behind."""
    prepare_swarm(tmp_path / "prepared")
    start_time = int(time.time()) + 15
    outputs = [tmp_path / "host-0", tmp_path / "host-1"]
    with contextlib.ExitStack() as stack:
        hosts = [stack.enter_context(start_cedarline(
            "swarm", DEMO, *SMALL_POPULATION, "--dir", tmp_path / "prepared", "--out", output,
            "--host-index", index, "--host-count", 2, "--start-at", start_time + 3 * index))
            for index, output in enumerate(outputs)]
        assert [host.wait(RUN_TIMEOUT) for host in hosts] == [0, 0]
    run_successfully("check", *outputs, "--out", tmp_path / "merged")
    assert load_report(tmp_path / "merged")["promises"]["sign_in_deadline"]["checked"] > 300


def test_swarm_host_rejoins_after_all_its_processes_died(tmp_path: Path) -> None:
    prepare_swarm(tmp_path / "prepared", replica_count=1)
    start_time = int(time.time()) + 15
    outputs = [tmp_path / "host-0", tmp_path / "host-1"]
    commands: list[list[Argument]] = [[
        "swarm", REPOSITORY / "scenarios/external-faults.toml", "--set", "duration=40s",
        "--set", "directory.replicas=1", "--set", "population.accounts=3000", *SMALL_POPULATION,
        "--warm-up", "25s", "--dir", tmp_path / "prepared", "--out", output, "--host-index", index,
        "--host-count", 2, "--start-at", start_time] for index, output in enumerate(outputs)]
    assert "holds no interrupted run" in run_cedarline(*commands[1], "--rejoin").stderr
    with start_cedarline(*commands[0]) as survivor:
        with start_cedarline(*commands[1]):
            time.sleep(start_time + 35 - time.time())
        time.sleep(5)
        with start_cedarline(*commands[1], "--rejoin") as rejoined:
            assert [survivor.wait(RUN_TIMEOUT), rejoined.wait(RUN_TIMEOUT)] == [0, 0]
    fault_file = tmp_path / "faults.toml"
    fault_file.write_text('[[fault]]\nat = "30s"\nduration = "1s"\npartitioned_hosts = [1]\n')
    result = run_cedarline("check", *outputs, "--faults", fault_file, "--out", tmp_path / "merged")
    assert result.returncode != 2, result.stdout + result.stderr
    promises = load_report(tmp_path / "merged")["promises"]
    for promise in SAFETY_PROMISES:
        assert promises[promise]["checked"] > 0 and promises[promise]["violations"] == 0
    records = load_records(tmp_path / "merged")
    assert sum(record.get("cause") == "restart" for record in records) >= 2 * 140
    assert sum("is_cut_off" in record for record in records) >= 150


@pytest.mark.parametrize(("index", "count", "start_time", "cause"), [
    (0, 3, 3_000_000_000, "prepared for 2 hosts"),
    (2, 2, 3_000_000_000, "--host-index 2"),
    (0, 2, 1, "--start-at passed"),
])
def test_swarm_refuses_a_share_that_does_not_match(
        tmp_path: Path, index: int, count: int, start_time: int, cause: str) -> None:
    prepare_swarm(tmp_path / "prepared")
    result = run_cedarline("swarm", DEMO, "--dir", tmp_path / "prepared", "--out", tmp_path / "out",
                           "--host-index", index, "--host-count", count, "--start-at", start_time)
    assert result.returncode == 2 and cause in result.stderr
