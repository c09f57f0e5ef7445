"""The harness splits regions and loses replicas, in virtual time and on real processes."""

import subprocess
from collections import Counter
from pathlib import Path

import pytest

from driver import CEDARLINE, START_TIMEOUT, load_records, load_report, run_cedarline

SCENARIO = Path(__file__).with_name("region-split.toml")


@pytest.mark.parametrize("runner", ["simulate", "storm"])
def test_no_call_crosses_a_split_and_a_lost_replica_stays_away(tmp_path: Path, runner: str) -> None:
    subprocess.run([CEDARLINE, runner, SCENARIO, "--out", tmp_path], timeout=START_TIMEOUT,
                   check=False)
    records = load_records(tmp_path)
    island = {record["device"] for record in records if "island" in record}
    assert 30 < len(island) < 70
    is_island_user = {record["user"]: record["device"] in island
                      for record in records if record["type"] == "started"}
    is_isolated, crossing_calls, rung_calls = {}, set(), set()
    for record in records:
        if record["type"] == "impairment_changed":
            is_isolated[record["device"]] = "island" in record
        elif record["type"] == "call_dialed" and is_isolated.get(record["device"]):
            if not is_island_user.get(record["user"], True):
                crossing_calls.add(record["call"])
        elif record["type"] == "ringing" and all(map(is_isolated.get, island)):
            rung_calls.add(record["call"])
    assert crossing_calls and not crossing_calls & rung_calls
    changes = Counter((record["fault"], "is_active" in record)
                      for record in records if "fault" in record)
    assert changes == {("partition", True): 1, ("partition", False): 1,
                       ("pause", True): 2, ("pause", False): 1}


@pytest.mark.parametrize("replica_count, lost_count, returns",
                         [(3, 0, True), (5, 1, False), (4, 1, True), (6, 1, True), (6, 2, False)])
def test_simulated_directory_forms_only_with_the_replicas_that_a_real_one_needs(
        tmp_path: Path, replica_count: int, lost_count: int, returns: bool) -> None:
    overrides = [f"directory.replicas={replica_count}", "event.1.fault=kill", "event.1.target=all",
                 f"event.1.lost_count={lost_count}", "duration=40s",
                 "traffic.second_device_logins_per_user_hour=20"]
    run_cedarline("simulate", SCENARIO, "--out", tmp_path,
                  *(f"--set={override}" for override in overrides))
    assert (load_report(tmp_path)["metrics"]["takeover_wait_max"] is not None) == returns
