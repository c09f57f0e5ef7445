"""A failed test leaves no replica behind, which would hold the ports of a later test."""

import signal
import sys
from pathlib import Path

import pytest

from cluster import Cluster, Replica, start_replicas
from driver import JsonProcess, is_running, wait_until

START_SCRIPT = """
import json, pathlib, sys
from cluster import Cluster, start_replicas
replicas = Cluster(pathlib.Path(sys.argv[1]), 1).replicas
start_replicas(replicas)
print(json.dumps({"event": "ready", "pid": replicas[0].process.pid}), flush=True)
sys.stdin.read()
"""


def test_failure_to_stop_one_replica_leaves_none_running(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def raise_error(_: Replica) -> list[int]:
        raise OSError("injected")

    with pytest.raises(OSError, match="injected"), Cluster(tmp_path) as cluster:
        start_replicas(cluster.replicas)
        pids = [pid for replica in cluster.replicas if replica.process
                for pid in (replica.process.pid, *replica.list_child_pids())]
        monkeypatch.setattr(Replica, "list_child_pids", raise_error)
    wait_until(lambda: not any(map(is_running, pids)))


def test_replica_ends_with_a_killed_test_process(tmp_path: Path) -> None:
    process = JsonProcess([sys.executable, "-c", START_SCRIPT, tmp_path], Path(__file__).parent)
    try:
        pid = process.wait_for_event("ready")["pid"]
    finally:
        process.stop_process(signal.SIGKILL)
    wait_until(lambda: not is_running(pid))
