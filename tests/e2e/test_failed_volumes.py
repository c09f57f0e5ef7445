"""One replica's read-only or deleted file system does not stop the directory."""

import os
import shutil
import signal

import pytest

from cluster import RECOVERY_TIMEOUT, Cluster, kill_replicas, start_replicas, wait_until_serving
from driver import run_successfully, wait_until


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


def test_abandoned_store_is_kept_on_a_disk_without_room_for_two(cluster: Cluster) -> None:
    survivor, _, excluded = cluster.replicas
    survivor.stop_process()
    cluster.write_contacts(excluded)
    kill_replicas(cluster.replicas)
    survivor.start_process()
    survivor.wait_for_state("waiting for")
    run_successfully("recover", "--config", survivor.config_file, "--without", 1, 2,
                     "--accept-data-loss")
    # The working directory stays on the file system that the mount covers.
    excluded.command_prefix = [
        "unshare", "--mount", "--map-root-user", "sh", "-ec",
        'cd "$0"; mount -t tmpfs -o size=300m tmpfs "$0"; cp -r log store "$0"; exec "$@"',
        excluded.data_directory]
    excluded.start_process()
    wait_until(lambda: excluded.count_events("transfer_finished")
               or "abandoned store" in str(excluded.list_events("store_failed")))
    assert not excluded.count_events("transfer_finished")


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
