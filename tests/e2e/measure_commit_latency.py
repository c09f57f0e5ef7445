"""Prints the mean commit latency of each replica count: measure_commit_latency.py ROUND_COUNT.

The leader is always in region A. The counts alternate within each round.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster import Cluster, Replica, start_replicas, wait_until_serving
from driver import CEDARLINE, run_successfully
from test_replica_latency import DelayProxy

ROUND_TRIPS = {"AB": 0.02, "AC": 0.07, "AD": 0.09, "BC": 0.08, "BD": 0.10, "CD": 0.03}
# The region of each replica. With one region, there is no proxy.
LAYOUTS = ["AAA", "AAAA", "AAAAA", "AAAAAA", "ABC", "ABCD", "AABBC", "AABBCC"]
ACCOUNTS_OPTION = "--accounts=5000"
COUNTERS = ("commit_seconds_total", "proposed_entries_total")


class RegionProxy(DelayProxy):
    def __init__(self, cluster: Cluster, layout: str) -> None:
        self._regions = dict(zip(cluster.replicas, layout))
        super().__init__(cluster, [], 0)

    def get_round_trip(self, ends: set[Replica]) -> float:
        return ROUND_TRIPS.get("".join(sorted(self._regions[replica] for replica in ends)), 0)


def measure_layout(directory: Path, layout: str) -> dict[str, object]:
    with Cluster(directory, len(layout)) as cluster:
        if set(layout) != {"A"}:
            cluster.enter_context(RegionProxy(cluster, layout))
        run_successfully("load-import", ACCOUNTS_OPTION,
                         *(f"--config={replica.config_file}" for replica in cluster.replicas))
        start_replicas(cluster.replicas)
        while layout[cluster.replicas.index(leader := cluster.list_leader_first()[0])] != "A":
            leader.stop_process()
            start_replicas([leader])
        wait_until_serving(cluster.replicas)
        before = [leader.get_metric(name) for name in COUNTERS]
        output = subprocess.check_output(
            [CEDARLINE, "load", "--network", directory / "network.toml", ACCOUNTS_OPTION,
             "--users=1000", "--sign-ins=200", "--seconds=5"], text=True)
        seconds, entry_count = (leader.get_metric(name) - value
                                for name, value in zip(COUNTERS, before))
        measured, = (event for event in map(json.loads, output.splitlines())
                     if event["event"] == "measured")
        has_kept_leader = leader.get_health()["is_leader"]
    return {"layout": layout, "leader_commit_ms": round(1000 * seconds / entry_count, 1),
            "kept_leader": has_kept_leader, "sign_in_ms": measured["sign_in_latency_ms"]}


def main() -> None:
    for _ in range(int(sys.argv[1])):
        for layout in LAYOUTS:
            with tempfile.TemporaryDirectory() as directory:
                print(json.dumps(measure_layout(Path(directory), layout)), flush=True)


if __name__ == "__main__":
    main()
