"""Moves a directory from Debian 12 and etcd 3.4 to Debian 13 and etcd 3.5, under load.

It needs both systems, so only tools/test_debian_13.sh runs it.
"""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psutil
import pytest

from cluster import Cluster, Replica, kill_replicas, start_replicas
from driver import Peer, wait_until

WRITES_PER_STEP = 30


def get_etcd_version(replica: Replica) -> str:
    program, = {f"/proc/{pid}/exe" for pid in replica.list_child_pids()
                if psutil.Process(pid).name() == "etcd"}
    return subprocess.check_output([program, "--version"], text=True).split()[2]


def write_until_stopped(cluster: Cluster, writer: Peer, stop_event: Event) -> None:
    while not stop_event.wait(0.02):
        cluster.try_write(writer)


@pytest.mark.parametrize("fault", ["none", "wiped_disk", "power_loss"])
@pytest.mark.parametrize("cluster", [3, 5], indirect=True)
def test_upgrade_of_one_host_at_a_time_loses_nothing(cluster: Cluster, fault: str) -> None:
    """After each host, `fault` makes the two versions exchange a checkpoint or a seed."""
    writer = Peer(cluster.directory / "network.toml", cluster.directory / "writer")
    cluster.callback(writer.stop_process, signal.SIGKILL)
    writer.sign_in("user0")
    stop_event = Event()

    def wait_for_writes() -> None:
        expected_count = len(cluster.acknowledged_contacts) + WRITES_PER_STEP
        wait_until(lambda: len(cluster.acknowledged_contacts) >= expected_count)

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(write_until_stopped, cluster, writer, stop_event)
        try:
            for replica in cluster.replicas:
                assert get_etcd_version(replica).startswith("3.4.")
                replica.stop_process(signal.SIGTERM)
                wait_for_writes()
                replica.command_prefix = ["chroot", os.environ["CEDARLINE_DEBIAN_13_ROOT"]]
                start_replicas([replica])
                assert get_etcd_version(replica).startswith("3.5.")
                if fault == "wiped_disk":
                    cluster.replicas[-1].wipe_disk()
                    start_replicas(cluster.replicas[-1:])
                elif fault == "power_loss":
                    kill_replicas(cluster.replicas)
                    start_replicas(cluster.replicas)
                wait_for_writes()
        finally:
            stop_event.set()
        load.result()
    cluster.check_durability()
