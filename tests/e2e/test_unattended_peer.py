"""A peer with --account-file, after its session has ended."""

import shutil
import signal

import pytest

from cluster import Cluster, start_replicas
from driver import DEFAULT_TIMEOUT, REPOSITORY, Peer, make_password, run_successfully

pytestmark = pytest.mark.parametrize("cluster", [1], indirect=True)


def start_unattended_peer(cluster: Cluster) -> Peer:
    account_file = cluster.directory / "account.toml"
    account_file.write_text(f'user = "relay"\npassword = "{make_password("relay")}"\n')
    account_file.chmod(0o600)
    peer = Peer(cluster.directory / "network.toml", cluster.directory / "relay",
                "--account-file", account_file, "--supernode", "always",
                "--listen", f"{cluster.subnet}.21:7500")
    cluster.callback(peer.stop_process, signal.SIGKILL)
    return peer


def start_supernode(cluster: Cluster) -> Peer:
    peer = start_unattended_peer(cluster)
    peer.wait_for_event("signed_in")
    peer.wait_for_event("role_changed", role="supernode")
    return peer


def test_supernode_that_a_backup_lacks_serves_again(cluster: Cluster) -> None:
    replica, = cluster.replicas
    backup = cluster.directory / "backup"
    run_successfully("backup", "--config", replica.config_file, "--out", backup)
    supernode = start_supernode(cluster)
    replica.wipe_disk()
    run_successfully("restore", "--config", replica.config_file, "--from", backup)
    start_replicas([replica])
    supernode.wait_for_event("signed_in")
    supernode.wait_for_event("role_changed", role="supernode")


def test_superseded_supernode_exits_and_displaces_nobody(cluster: Cluster) -> None:
    supernode = start_supernode(cluster)
    successor = cluster.start_peer(cluster.replicas[0])
    successor.sign_in("relay")
    exit_status = supernode.process.wait(DEFAULT_TIMEOUT)
    unit = (REPOSITORY / "packaging/cedarline-supernode.service").read_text()
    assert f"RestartPreventExitStatus={exit_status}\n" in unit
    successor.run_command("get_profile")


def test_supernode_whose_resume_is_superseded_exits_once(cluster: Cluster) -> None:
    start_supernode(cluster).stop_process(signal.SIGKILL)
    successor = cluster.start_peer(cluster.replicas[0])
    successor.sign_in("relay")
    assert start_unattended_peer(cluster).process.wait(DEFAULT_TIMEOUT) == 3
    successor.run_command("get_profile")
    start_supernode(cluster)


def create_outdated_snapshot(cluster: Cluster) -> None:
    start_supernode(cluster).stop_process(signal.SIGKILL)
    shutil.copytree(cluster.directory / "relay", cluster.directory / "snapshot")
    start_supernode(cluster).stop_process(signal.SIGKILL)


def restore_snapshot(cluster: Cluster) -> None:
    shutil.rmtree(cluster.directory / "relay")
    shutil.copytree(cluster.directory / "snapshot", cluster.directory / "relay")


def test_supernode_that_is_restored_from_a_snapshot_serves_again(cluster: Cluster) -> None:
    create_outdated_snapshot(cluster)
    restore_snapshot(cluster)
    supernode = start_supernode(cluster)
    supernode.wait_for_event("sign_in_refused", error="stale_state")
    assert not supernode.list_events("superseded")


def test_supernode_that_is_restored_twice_from_one_snapshot_serves_again(cluster: Cluster) -> None:
    create_outdated_snapshot(cluster)
    restore_snapshot(cluster)
    start_supernode(cluster).stop_process(signal.SIGKILL)
    restore_snapshot(cluster)
    start_supernode(cluster)
