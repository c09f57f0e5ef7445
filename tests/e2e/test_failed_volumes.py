"""One replica's read-only or deleted file system does not stop the directory."""

import os
import shutil
import signal

import pytest

from cluster import RECOVERY_TIMEOUT, Cluster, kill_replicas, start_replicas, wait_until_serving
from driver import wait_until


@pytest.mark.parametrize("path", ["data", "."])
def test_others_form_with_the_log_of_a_read_only_disk(cluster: Cluster, path: str) -> None:
    """With ".", runtime_dir is on the same file system, as `init` has it."""
    *healthy, faulty = cluster.replicas
    cluster.write_contacts(faulty)
    kill_replicas(cluster.replicas)
    faulty.command_prefix = ["unshare", "--mount", "--map-root-user", "sh", "-ec",
                             'mount --bind -o ro "$0" "$0"; exec "$@"', faulty.directory / path]
    faulty.start_process()
    start_replicas(healthy)
    faulty.stop_process(signal.SIGTERM)
    cluster.check_durability()


def test_replica_whose_data_dir_is_deleted_while_it_runs_rejoins(cluster: Cluster) -> None:
    first, _, wiped = cluster.replicas
    cluster.write_contacts(first)
    # The running replica may create a file meanwhile, so the directory is moved first.
    shutil.rmtree(wiped.data_directory.rename(wiped.directory / "deleted"), ignore_errors=True)
    start_count = wiped.count_events("member_started")
    # etcd would notice only at its next purge of old files.
    for pid in wiped.list_child_pids():
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: wiped.count_events("member_started") > start_count)
    wait_until_serving([wiped])
    cluster.check_durability()


def test_replica_whose_runtime_dir_is_deleted_exits_and_rejoins(cluster: Cluster) -> None:
    leader, follower, _ = cluster.list_leader_first()
    cluster.write_contacts(leader)
    shutil.rmtree(leader.directory / "run")
    assert leader.process and leader.process.wait(RECOVERY_TIMEOUT) == 2
    assert "runtime_dir was deleted" in leader.log_file.read_text()
    # The service manager does this.
    leader.process = None
    start_replicas([leader])
    follower.stop_process()
    start_replicas([follower])
    cluster.check_durability()
