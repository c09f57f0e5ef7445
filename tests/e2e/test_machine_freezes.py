"""`cedarline swarm` records a freeze only if its idle monitor stopped too."""

import json
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from driver import START_TIMEOUT, wait_until
from test_storm import DEMO, SMALL_POPULATION, prepare_swarm, start_cedarline

STOP_SECONDS = 2


def stop_processes(processes: list[psutil.Process]) -> None:
    for process in processes:
        process.suspend()
    time.sleep(STOP_SECONDS)
    for process in processes:
        process.resume()


def list_long_durations(part: Path, field: str) -> list[int]:
    """The part is still open, so zstdcat fails at its end."""
    text = subprocess.run(["zstdcat", part], capture_output=True).stdout
    durations = [json.loads(line).get(field, 0) for line in text.split(b"\n")[1:-1]]
    return [duration for duration in durations if duration > 1000 * STOP_SECONDS * 0.7]


@pytest.mark.skipif(subprocess.run(["chrt", "--fifo", "1", "true"]).returncode != 0,
                    reason="needs CAP_SYS_NICE")
def test_stopped_worker_is_lag_and_stopped_machine_is_a_freeze(tmp_path: Path) -> None:
    prepare_swarm(tmp_path / "prepared", replica_count=1)
    freeze_part = tmp_path / "out/parts/freezes.jsonl.zst"
    shard_part = tmp_path / "out/parts/shard-0.jsonl.zst"
    start_time = int(time.time()) + 15
    with start_cedarline("swarm", DEMO, *SMALL_POPULATION, "--set", "directory.replicas=1",
                         "--dir", tmp_path / "prepared", "--out", tmp_path / "out",
                         "--host-index", 0, "--host-count", 2, "--start-at", start_time) as swarm:
        wait_until(lambda: time.time() > start_time + 5 and freeze_part.exists(), START_TIMEOUT)
        processes = {process.name(): process
                     for process in psutil.Process(swarm.pid).children(recursive=True)}
        stop_processes([processes["shard-0"]])
        wait_until(lambda: list_long_durations(shard_part, "lag_ms"))
        assert list_long_durations(freeze_part, "duration_ms") == []
        stop_processes([processes["shard-0"], processes["freeze-monitor"]])
        wait_until(lambda: list_long_durations(freeze_part, "duration_ms"))
