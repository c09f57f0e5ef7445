"""tools/measure_large_directory.py, with each machine on a loopback address."""

import contextlib
import json
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster
from driver import CEDARLINE, REPOSITORY

USER_COUNT = 1000
SUPERNODE_COUNT = 80


def test_machines_measure_resumes_and_a_rebuild_while_supernodes_report(tmp_path: Path) -> None:
    with Cluster(tmp_path / "prepared") as cluster, contextlib.ExitStack() as stack:
        command = [
            "setpriv", "--pdeathsig=TERM",
            sys.executable, str(REPOSITORY / "tools/measure_large_directory.py"),
            f"--replica-hosts={','.join(replica.host for replica in cluster.replicas)}",
            f"--load-hosts={cluster.subnet}.10", f"--start-at={time.time()}", "--timeout=300",
            f"--cedarline={CEDARLINE}", f"--prepared-directory={cluster.directory}",
            f"--work-directory={tmp_path}", f"--output-directory={tmp_path}", "--accounts=4000",
            f"--users={USER_COUNT}", f"--supernodes={SUPERNODE_COUNT}", "--candidates=10",
            "--generators=2", "--warm-up-seconds=2", "--resumes=1200", "--seconds=6",
            "--wipe-at=3", "--sample-seconds=1", "--read-back-share=1"]
        machines = [stack.enter_context(subprocess.Popen([*command, f"--index={index}"]))
                    for index in range(4)]
        for machine in machines:
            stack.callback(machine.terminate)
        assert [machine.wait() for machine in machines] == [0] * 4
    first_replica, _, wiped_replica, load = (
        json.loads((tmp_path / f"summary-{index}.json").read_text()) for index in range(4))
    assert first_replica["peaks"]["supernodes"] > 0
    assert first_replica["peaks"]["replica_peak_rss_mib"] > 0
    assert wiped_replica["wipe"]["rebuild_s"] > 0
    assert load["enrolled"]["password_sign_in"]["succeeded"] == USER_COUNT - SUPERNODE_COUNT - 10
    assert load["measured"]["resume"]["succeeded"] > 0
    assert load["measured"]["role_report"]["succeeded"] > 0
    assert load["read_back"]["session_read"]["succeeded"] > 0
