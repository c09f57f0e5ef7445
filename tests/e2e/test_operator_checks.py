"""The operator's checks, alerts and messages report the real state."""

import contextlib
import json
import shutil
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest

from administration import Admin
from cluster import PEER_PORT, Cluster, Replica
from driver import read_clock, run_cedarline, wait_until
from test_import import write_lines
from test_key_files import publish_files, rotate_keys
from test_resize import remove_replicas

ALERT_RULES = Path(__file__).parents[2] / "packaging/prometheus-alerts.yml"
# Seconds in which a replica must notice that a link is down.
DETECTION_DURATION = 5


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65_536):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)
    source.close()


def forward_control_port(cluster: Cluster, target: Replica) -> str:
    """Return a peer address of `target` whose Raft ports are closed."""
    host = f"{cluster.subnet}.{100 + cluster.replicas.index(target)}"
    listener = cluster.enter_context(socket.create_server((host, PEER_PORT)))
    cluster.callback(listener.shutdown, socket.SHUT_RDWR)

    def forward_connections() -> None:
        with contextlib.suppress(OSError):
            while True:
                accepted, _ = listener.accept()
                outgoing = socket.create_connection((target.host, PEER_PORT))
                for pair in ((accepted, outgoing), (outgoing, accepted)):
                    threading.Thread(target=copy_stream, args=pair, daemon=True).start()

    threading.Thread(target=forward_connections, daemon=True).start()
    return f"{host}:{PEER_PORT}"


def test_reboot_is_refused_if_the_other_replicas_have_no_raft_link(cluster: Cluster) -> None:
    leader, *followers = cluster.list_leader_first()
    for source, target in (followers, followers[::-1]):
        source.set_config_value("peer_addresses", [
            forward_control_port(cluster, target) if replica is target
            else f"{replica.host}:{PEER_PORT}" for replica in cluster.replicas])
    time.sleep(DETECTION_DURATION)
    deadline = read_clock() + 30
    while read_clock() < deadline:
        if Admin(cluster.directory).try_command("check-reboot",
                                                cluster.replicas.index(leader))["ok"]:
            pytest.fail("check-reboot passes")
        time.sleep(0.5)
    for follower in followers:
        wait_until(lambda: follower.get_metric("silent_raft_links") == 1)
    if not leader.get_health()["is_leader"]:
        pytest.skip("the leader has changed, which alone makes check-reboot refuse")


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_removed_replicas_confirm_no_configuration(cluster: Cluster) -> None:
    operator = Replica(cluster.directory / "operator", cluster.replicas[0].host)
    shutil.copytree(cluster.replicas[0].directory, operator.directory,
                    ignore=shutil.ignore_patterns("data", "run"))
    removed = remove_replicas(cluster, 3)
    rotate_keys(operator, "begin")
    publish_files(operator, removed)
    result = run_cedarline("confirm-network", "--config", operator.config_file)
    if result.returncode == 0:
        pytest.fail(f"no member has the configuration, but the output is: {result.stdout}")
    assert "is not in force" in result.stderr


def test_replica_that_crashes_every_minute_fires_an_alert(tmp_path: Path) -> None:
    def is_alert_firing(serving_values: str) -> bool:
        test = {"interval": "15s", "input_series": [
            {"series": 'up{instance="0"}', "values": "1 1 0 0 " * 10},
            {"series": 'cedarline_directory_serving{instance="0"}', "values": serving_values * 10}],
            "promql_expr_test": [{"expr": 'count(ALERTS{alertname="ReplicaUnstable"})',
                                  "eval_time": "9m",
                                  "exp_samples": [{"labels": "{}", "value": 1}]}]}
        (tmp_path / "test.yml").write_text(json.dumps(
            {"rule_files": [str(ALERT_RULES)], "evaluation_interval": "15s", "tests": [test]}))
        return subprocess.call(["promtool", "test", "rules", tmp_path / "test.yml"]) == 0

    assert is_alert_firing("1 1 0 0 ")
    if not is_alert_firing("1 1 stale _ "):
        pytest.fail("ReplicaUnstable does not fire for a replica that exports nothing while down")


def test_import_accepts_or_names_utf16(tmp_path: Path) -> None:
    command = write_lines(Cluster(tmp_path, 1), [{"user": "ann", "password": "x"}])
    accounts_file = tmp_path / "accounts.jsonl"
    accounts_file.write_text(accounts_file.read_text(), encoding="utf-16")
    result = run_cedarline(*command)
    if result.returncode != 0 and "UTF-16" not in result.stderr:
        assert "accounts.jsonl:1: " in result.stderr
        pytest.fail(result.stderr)
