"""Prints how long the directory takes to recover: measure_recovery.py REPLICA_COUNT TRIAL_COUNT."""

import itertools
import signal
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from cluster import Cluster, Replica, kill_replicas, start_replicas
from driver import wait_until


def measure_trial(cluster: Cluster, fault: str) -> dict[str, float]:
    leader, follower, *_ = cluster.list_leader_first()
    writer = cluster.start_writer(follower)
    if fault == "all restarted":
        kill_replicas(cluster.replicas)
    start_time = time.monotonic()
    if fault == "all restarted":
        start_replicas(cluster.replicas)
    elif fault == "leader partitioned":
        cluster.isolate_replicas([leader])
    else:
        leader.signal_group(signal.SIGSTOP if fault == "leader paused" else signal.SIGKILL)
    wait_until(lambda: cluster.try_write(writer))
    durations = {f"{fault}, until a write": time.monotonic() - start_time}

    if fault == "leader killed":
        leader.wipe_disk()
        start_time = time.monotonic()
        start_replicas([leader])
        durations["wiped replica started, until it serves"] = time.monotonic() - start_time
    leader.signal_group(signal.SIGCONT)
    cluster.isolate_replicas([])
    writer.stop_process()
    time.sleep(1.5)
    return durations


def measure_lost_host(cluster: Cluster, lost: Replica, stop_interval: float) -> float:
    """Return the time from the start of the others until each of them serves."""
    cluster.write_contacts(lost, 3)
    for replica in cluster.replicas:
        replica.stop_process(signal.SIGTERM)
        time.sleep(stop_interval)
    start_time = time.monotonic()
    start_replicas([replica for replica in cluster.replicas if replica is not lost])
    duration = time.monotonic() - start_time
    start_replicas([lost])
    return duration


def print_measurements(replica_count: int, trial_count: int) -> None:
    samples = defaultdict(list)
    with tempfile.TemporaryDirectory() as path, Cluster(Path(path), replica_count) as cluster:
        cluster.import_accounts()
        start_replicas(cluster.replicas)
        faults = ["leader killed", "leader paused", "leader partitioned", "all restarted"]
        for fault in faults * trial_count:
            for name, duration in measure_trial(cluster, fault).items():
                samples[name].append(duration)
        if replica_count % 2 == 0:
            for lost, stop_interval in itertools.product(cluster.replicas, (0, 3)):
                samples[f"stops {stop_interval} s apart and one lost, until all serve"].append(
                    measure_lost_host(cluster, lost, stop_interval))
        cluster.check_durability()
    for name, values in samples.items():
        print(f"{name}: min {min(values):.2f} s, median {statistics.median(values):.2f} s, "
              f"max {max(values):.2f} s")


if __name__ == "__main__":
    print_measurements(int(sys.argv[1]), int(sys.argv[2]))
