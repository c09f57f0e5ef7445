"""`cedarline swarm` and `cedarline load` share replicas that neither of them started."""

import subprocess
import time
from pathlib import Path

from cluster import Cluster, start_replicas
from driver import CEDARLINE, Argument, get_subnet, load_records, run_cedarline, run_successfully

SCENARIO = 'duration = "60s"\n[population]\naccounts = 400\nonline = 100\neligible_fraction = 0.1\n'
DIRECTORY_FAULT = 'event=[{at="1s",kind="directory_fault",fault="kill",target="all",duration="1s"}]'


def test_load_leaves_the_users_of_a_concurrent_swarm_alone(tmp_path: Path) -> None:
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(SCENARIO)
    network_file = tmp_path / "tier/network.toml"
    with Cluster(tmp_path / "tier") as cluster:
        run_successfully("load-import", "--scenario", scenario,
                         *(f"--config={replica.config_file}" for replica in cluster.replicas))
        start_replicas(cluster.replicas)
        run_successfully("prepare-swarm", "--dir", tmp_path / "prepared", "--network", network_file,
                         "--hosts", f"{get_subnet()}.200")
        arguments: list[Argument] = [
            "swarm", scenario, "--dir", tmp_path / "prepared", "--out", tmp_path / "out",
            "--host-index=0", "--host-count=1", "--warm-up=5s", "--start-at", int(time.time()) + 8]
        assert "external directory" in run_cedarline(*arguments, "--set", DIRECTORY_FAULT).stderr
        swarm = cluster.enter_context(subprocess.Popen([CEDARLINE, *map(str, arguments)]))
        cluster.callback(swarm.kill)
        run_successfully("load", "--network", network_file, "--accounts=400", "--users=400",
                         "--concurrent-scenario", scenario, "--writes=50", "--seconds=18")
        swarm.terminate()
        swarm.wait()
    run_cedarline("check", tmp_path / "out")
    record_types = [record["type"] for record in load_records(tmp_path / "out")]
    assert record_types.count("signed_in") >= 100 and "superseded" not in record_types
