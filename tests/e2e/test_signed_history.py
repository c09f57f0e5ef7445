"""A signed history stops replicas whose data an operator has abandoned or outgrown."""

import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import (CLIENT_PORT, RECOVERY_TIMEOUT, Cluster, Replica, kill_replicas,
                     replace_toml_value, start_replicas, wait_until_serving)
from driver import Peer, run_cedarline, run_successfully, wait_until
from overlay import Overlay
from test_histories import create_backup, get_new_epoch, make_restore_command
from test_resize import add_replicas, announce_replicas, grow_by_restore


def sign_history(replicas: list[Replica]) -> str:
    """Return a history for `replicas`, signed with the key beside the first."""
    nonces = [run_successfully("request-history", "--config", replica.config_file)
              for replica in replicas]
    return run_successfully("sign-history", "--config", replicas[0].config_file, "--nonce", *nonces)


def copy_machine(replica: Replica) -> Path:
    """Every file of the stopped replica, as in the snapshot of a virtual machine."""
    assert not replica.process
    snapshot = Path(f"{replica.directory}-snapshot")
    # shutil cannot copy the sockets of runtime_dir.
    subprocess.run(["cp", "-a", replica.directory, snapshot], check=True)
    return snapshot


def roll_back_machine(replica: Replica, snapshot: Path) -> None:
    assert not replica.process
    shutil.rmtree(replica.directory)
    snapshot.rename(replica.directory)


def remove_absent_replica(cluster: Cluster, replica: Replica) -> None:
    replica.stop_process()
    others = [other for other in cluster.replicas if other is not replica]
    for other in others:
        wait_until(lambda: other.list_events("configuration_stored")[-1:] and len(
            other.list_events("configuration_stored")[-1]["participants"]) == len(others),
            RECOVERY_TIMEOUT)


def read_stored_network(cluster: Cluster, device: str) -> bytes:
    path = cluster.directory / device / "network"
    return path.read_bytes() if path.exists() else b""


def start_informed_user(cluster: Cluster, user: str) -> Peer:
    """A client with the first network.toml, which has since had one reply of the directory."""
    peer = Peer(cluster.directory / "network.toml", cluster.directory / user)
    cluster.callback(peer.stop_process, signal.SIGKILL)
    peer.sign_in(user)
    wait_until(lambda: read_stored_network(cluster, user))
    return peer


def check_fencing(cluster: Cluster, peer: Peer, stale_replicas: list[Replica]) -> None:
    """Start the stale replicas alone. They serve until `peer` reaches one, and keep their data."""
    for replica in stale_replicas:
        replica.start_process()
    for replica in stale_replicas:
        wait_until(lambda: replica.get_health().get("state", "").startswith(("serving", "fenced")),
                   RECOVERY_TIMEOUT)
    # The first write needs no session, which a stale replica may lack.
    for reply in (peer.try_command("create_account", user="informed", password="a long password"),
                  peer.try_command("add_contact", user="user1500")):
        assert not reply["ok"], "a stale replica acknowledged a write"
    for replica in stale_replicas:
        replica.wait_for_state("fenced")
        assert (replica.data_directory / "store/CURRENT").exists()
        wait_until((replica.directory / "run/signed-history").exists)
    # It outlasts a restart, and holds for a client that knows no history.
    kill_replicas(stale_replicas)
    for replica in stale_replicas:
        replica.start_process()
    for replica in stale_replicas:
        replica.wait_for_state("fenced")
    assert not cluster.start_peer(stale_replicas[0]).try_command(
        "create_account", user="newcomer", password="a long password")["ok"]
    kill_replicas(stale_replicas)


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_single_machine_rolled_back_to_before_its_growth_is_fenced(cluster: Cluster) -> None:
    first, = cluster.replicas
    first.stop_process()
    snapshot = copy_machine(first)
    start_replicas([first])
    grow_by_restore(cluster, 3)
    cluster.write_contacts(first)
    peer = start_informed_user(cluster, "user1")
    kill_replicas(cluster.replicas)
    peer.stop_process()
    roll_back_machine(first, snapshot)
    restarted_peer = Peer(cluster.directory / "network.toml", cluster.directory / "user1")
    cluster.callback(restarted_peer.stop_process, signal.SIGKILL)
    check_fencing(cluster, restarted_peer, [first])


def test_two_machines_rolled_back_to_before_an_addition_are_fenced(cluster: Cluster) -> None:
    *rolled_back, third = cluster.replicas
    remove_absent_replica(cluster, third)
    kill_replicas(rolled_back)
    snapshots = [copy_machine(replica) for replica in rolled_back]
    start_replicas(cluster.replicas)
    add_replicas(cluster, 5)
    overlay = Overlay(cluster)
    announce_replicas(overlay)
    peer = overlay.start_user("user1")
    history = (rolled_back[0].directory / "network.toml").read_text().split('history = "')[1]
    wait_until(lambda: bytes.fromhex(history.split('"')[0])
               in read_stored_network(cluster, "user1"))
    kill_replicas(cluster.replicas)
    for replica, snapshot in zip(rolled_back, snapshots):
        roll_back_machine(replica, snapshot)
    check_fencing(cluster, peer, rolled_back)


def test_excluded_replicas_are_fenced_by_a_client_that_only_a_supernode_told(
        cluster: Cluster) -> None:
    *excluded, survivor = cluster.replicas
    overlay = Overlay(cluster)
    # It has no address of the survivor.
    network_file = cluster.directory / "partial-network.toml"
    network_file.write_text(replace_toml_value(
        (cluster.directory / "network.toml").read_text(), "replicas",
        [f"{replica.host}:{CLIENT_PORT}" for replica in excluded]))
    peer = Peer(network_file, cluster.directory / "user1")
    cluster.callback(peer.stop_process, signal.SIGKILL)
    peer.sign_in("user1")
    wait_until(lambda: peer.get_status()["supernodes"])
    cluster.write_contacts(survivor)
    remove_absent_replica(cluster, survivor)
    kill_replicas(excluded)
    survivor.start_process()
    survivor.wait_for_state("waiting for replica")
    run_successfully("recover", "--config", survivor.config_file, "--without", 0, 1,
                     "--accept-data-loss")
    wait_until(lambda: read_stored_network(cluster, "user1"), 60)
    survivor.stop_process()
    for device in list(overlay.peers):
        overlay.stop_device(device)
    check_fencing(cluster, peer, excluded)
    start_replicas(cluster.replicas)
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_machine_restored_alone_is_refused_or_fenced(cluster: Cluster) -> None:
    first, = cluster.replicas
    old_backup = create_backup(cluster, "old")
    first.stop_process()
    snapshot = copy_machine(first)
    start_replicas([first])
    grow_by_restore(cluster, 3)
    cluster.write_contacts(first)
    peer = start_informed_user(cluster, "user1")
    kill_replicas(cluster.replicas)
    config = first.config_file.read_text()
    roll_back_machine(first, snapshot)
    first.wipe_disk()
    command = make_restore_command(first, old_backup)
    result = run_cedarline(*command)
    assert result.returncode == 2 and "had 3 replicas" in result.stderr
    (cluster.directory / "signing-key.toml").unlink()
    result = run_cedarline(*command)
    assert result.returncode == 2 and "sign-history" in result.stderr
    # A higher number that nobody has signed counts for nothing.
    assert "unsigned" in run_successfully(*command, "--epoch-floor", 2_000_000_000)
    check_fencing(cluster, peer, [first])
    first.config_file.write_text(config)
    first.wipe_disk()
    start_replicas(cluster.replicas)
    cluster.check_durability()


@pytest.mark.parametrize("restored_indexes", [(1, 2), (2, 1)])
def test_restore_of_a_majority_with_a_late_replica_is_not_undone(
        cluster: Cluster, restored_indexes: tuple[int, int]) -> None:
    missed, early, late = cluster.replicas
    cluster.write_contacts(missed)
    backup = create_backup(cluster)
    remove_absent_replica(cluster, late)
    kill_replicas(cluster.replicas)
    outputs = [run_successfully(*make_restore_command(cluster.replicas[index], backup), "--replace")
               for index in restored_indexes]
    assert "staged on 1 of 3" in outputs[0] and "in force" in outputs[1]
    missed.start_process()
    early.start_process()
    wait_until(lambda: missed.get_health().get("state", "").startswith(("serving", "fenced")),
               RECOVERY_TIMEOUT)
    assert missed.get_health()["state"].startswith("fenced")
    late.start_process()
    for replica in cluster.replicas:
        replica.wait_for_state("fenced")
    status = run_cedarline("status", "--network", cluster.directory / "network.toml").stdout
    assert "Recovery:  The running replicas are fenced" in status and "--accept" not in status
    kill_replicas(cluster.replicas)
    for replica in cluster.replicas:
        run_successfully(*make_restore_command(replica, backup), "--replace")
    start_replicas(cluster.replicas)
    cluster.check_durability()


def test_unsigned_restore_of_a_majority_waits_for_its_late_replica(cluster: Cluster) -> None:
    missed, early, late = cluster.replicas
    backup = create_backup(cluster)
    remove_absent_replica(cluster, late)
    kill_replicas(cluster.replicas)
    (cluster.directory / "signing-key.toml").unlink()
    for replica in (early, late):
        assert "unsigned" in run_successfully(*make_restore_command(replica, backup), "--replace",
                                              "--epoch-floor", 1 << 28)
    missed.start_process()
    early.start_process()
    wait_until(lambda: missed.get_health().get("state", "").endswith(("serving", "a majority")))
    assert "waiting for replica 2" in missed.get_health()["state"]
    late.start_process()
    missed.wait_for_state("missed the restore")


def test_running_replica_learns_that_the_restore_has_reached_a_majority(cluster: Cluster) -> None:
    missed, early, late = cluster.replicas
    backup = create_backup(cluster)
    remove_absent_replica(cluster, late)
    kill_replicas(cluster.replicas)
    run_successfully(*make_restore_command(early, backup), "--replace")
    early.start_process()
    early.wait_for_state("no quorum")
    run_successfully(*make_restore_command(late, backup), "--replace")
    missed.start_process()
    wait_until(lambda: missed.get_health().get("state", "").startswith(("serving", "fenced")))
    assert missed.get_health()["state"].startswith("fenced")


def test_mistaken_restores_of_one_replica_at_a_time_fence_nothing(cluster: Cluster) -> None:
    backup = create_backup(cluster)
    for replica in cluster.replicas:
        cluster.write_contacts(replica, 2)
        replica.stop_process()
        assert "staged" in run_successfully(*make_restore_command(replica, backup), "--replace")
        start_replicas([replica])
    wait_until_serving(cluster.replicas)
    cluster.check_durability()


def test_fenced_data_is_kept_by_a_backup_and_a_later_history(cluster: Cluster) -> None:
    """The way back from a history that was signed by mistake."""
    mistaken, *others = cluster.replicas
    old_backup = create_backup(cluster, "old")
    cluster.write_contacts(mistaken)
    history = sign_history([mistaken])
    mistaken.stop_process()
    run_successfully(*make_restore_command(mistaken, old_backup), "--replace", "--history", history)
    mistaken.start_process()
    for replica in cluster.replicas:
        replica.wait_for_state("fenced")
    backup = cluster.directory / "fenced"
    result = run_cedarline("backup", "--config", mistaken.config_file, "--out", backup)
    assert result.returncode == 0 and "is fenced" in result.stderr
    kill_replicas(cluster.replicas)
    result = run_cedarline(*make_restore_command(mistaken, backup), "--replace",
                           "--history", history)
    assert result.returncode == 2 and "not above" in result.stderr
    history = sign_history(cluster.replicas)
    (cluster.directory / "signing-key.toml").unlink()
    for replica in cluster.replicas:
        run_successfully(*make_restore_command(replica, backup), "--replace", "--history", history)
    start_replicas(cluster.replicas)
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_history_that_another_key_signed_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    replica, = cluster.replicas
    command = [*make_restore_command(replica, create_backup(cluster)), "--replace", "--history"]
    cluster.write_contacts(replica)
    replica.stop_process()
    other, = Cluster(tmp_path / "other", 1).replicas
    for history in (sign_history([other, replica]), "0g", "1"):
        result = run_cedarline(*command, history)
        assert result.returncode == 2 and "--history: expected" in result.stderr
    start_replicas([replica])
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_client_with_a_history_is_served_after_the_signing_key_is_replaced(
        cluster: Cluster) -> None:
    replica, = cluster.replicas
    command = [*make_restore_command(replica, create_backup(cluster)), "--replace"]
    replica.stop_process()
    run_successfully(*command)
    start_replicas([replica])
    peer = start_informed_user(cluster, "user1")
    replica.stop_process()
    run_successfully("sign-network", "--replace-signing-key", "--config", replica.config_file)
    start_replicas([replica])
    peer.run_command("add_contact", user="user2")
    lost_epoch = get_new_epoch(cluster)
    replica.stop_process()
    run_successfully(*command)
    start_replicas([replica])
    assert get_new_epoch(cluster) > lost_epoch
