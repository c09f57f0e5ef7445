"""Replicas are added and removed while the directory serves."""

import contextlib
import itertools
import os
import re
import shutil
import signal
import socket
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import (CLIENT_PORT, PEER_PORT, RECOVERY_TIMEOUT, Cluster, Replica, kill_replicas,
                     start_replicas, wait_until_serving)
from driver import Peer, connect_call, run_cedarline, run_successfully, wait_for_audio, wait_until
from overlay import Overlay
from test_absent_replicas import query_status

# Keeps each user below the directory's rate limits.
OPERATION_INTERVAL = 0.5
WIRE_VERSION = 3


def request_addition(cluster: Cluster, replica_count: int, *options: str) -> list[Replica]:
    """Return the added replicas, which have not started."""
    added = [Replica(cluster.directory / f"replica-{index}", f"{cluster.subnet}.{index + 1}")
             for index in range(len(cluster.replicas), replica_count)]
    run_successfully("add-replicas", "--config", cluster.replicas[0].config_file,
                     "--dir", cluster.directory, *options,
                     "--replica", *(f"{replica.host}:{CLIENT_PORT}" for replica in added))
    cluster.replicas += added
    cluster.callback(kill_replicas, added)
    return added


def add_replicas(cluster: Cluster, replica_count: int) -> None:
    start_replicas(request_addition(cluster, replica_count))
    for replica in cluster.replicas:
        wait_until(lambda: replica.list_events("configuration_stored")[-1]["replica_count"]
                   == replica_count, RECOVERY_TIMEOUT)


def remove_replicas(cluster: Cluster, remaining_count: int) -> list[Replica]:
    """Return the removed replicas, which still run."""
    run_successfully("remove-replicas", "--config", cluster.replicas[0].config_file,
                     "--keep", remaining_count)
    removed = cluster.replicas[remaining_count:]
    del cluster.replicas[remaining_count:]
    cluster.callback(kill_replicas, removed)
    return removed


def restore_last_backup(cluster: Cluster, replica_count: int, *options: str) -> None:
    """Back up a directory that has stopped serving, and start `replica_count` replicas from it."""
    backup = cluster.directory / "resize-backup"
    shutil.rmtree(backup, ignore_errors=True)
    run_successfully("backup", "--config", cluster.replicas[0].config_file, "--out", backup)
    kill_replicas(cluster.replicas)
    if replica_count == 1:
        del cluster.replicas[1:]
        config_file = cluster.replicas[0].config_file
        config_file.write_text(re.sub(r'(?m)^(peer_addresses ?= ?\[[^"]*"[^"]*")[^]]*', r"\1",
                                      config_file.read_text()))
    for replica in cluster.replicas:
        run_successfully("restore", "--replace", "--config", replica.config_file, "--from", backup,
                         *options)
    start_replicas(cluster.replicas)


def grow_by_restore(cluster: Cluster, replica_count: int) -> None:
    request_addition(cluster, replica_count, "--for-restore")
    restore_last_backup(cluster, replica_count)


def shrink_by_restore(cluster: Cluster) -> list[Replica]:
    """Return the removed replicas, which are stopped."""
    removed = cluster.replicas[1:]
    cluster.callback(kill_replicas, removed)
    run_successfully("remove-replicas", "--config", cluster.replicas[0].config_file, "--keep", 1,
                     "--for-restore")
    restore_last_backup(cluster, 1, "--single-replica")
    return removed


def announce_replicas(overlay: Overlay) -> None:
    overlay.publish("sign-network", "--replica",
                    *(f"{replica.host}:{CLIENT_PORT}" for replica in overlay.cluster.replicas))


def test_change_from_3_to_5_replicas_and_back_fails_no_call_or_write(cluster: Cluster) -> None:
    overlay = Overlay(cluster)
    peers = [overlay.start_user(f"user{1900 + index}") for index in range(10)]
    connect_call(peers[0], peers[1])

    def change_replicas() -> None:
        add_replicas(cluster, 5)
        announce_replicas(overlay)
        # Only five voters have a quorum without these two.
        kill_replicas(stopped := cluster.replicas[:2])
        cluster.write_contacts(cluster.replicas[4])
        start_replicas(stopped)
        removed = remove_replicas(cluster, 3)
        announce_replicas(overlay)
        kill_replicas(removed)
        time.sleep(4 * OPERATION_INTERVAL)

    def run_load(caller: Peer, callee: Peer, change: Future[None]) -> set[str]:
        contacts = set()
        for index in itertools.takewhile(lambda _: not change.done(), itertools.count(1)):
            call_id = connect_call(caller, callee)
            caller.run_command("add_contact", user=f"user{index}")
            contacts.add(f"user{index}")
            caller.run_command("hang_up", call_id=call_id)
            callee.wait_for_event("call_ended", call_id=call_id)
            time.sleep(OPERATION_INTERVAL)
        return contacts

    with ThreadPoolExecutor(len(peers)) as executor:
        change = executor.submit(change_replicas)
        loads = {caller: executor.submit(run_load, caller, callee, change)
                 for caller, callee in zip(peers[2::2], peers[3::2])}
        change.result()
    assert not peers[0].list_events("call_ended") + peers[1].list_events("call_ended")
    wait_for_audio(peers[1])
    assert cluster.replicas[0].get_health()["generation"] == 1

    kill_replicas(cluster.replicas)
    start_replicas(cluster.replicas)
    cluster.replicas[0].stop_process()
    cluster.check_durability()
    for caller, load in loads.items():
        reply = caller.run_command("list_contacts")
        assert not reply.get("cached")
        assert {contact["user"] for contact in reply["contacts"]} == load.result() != set()


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_count_changes_from_and_to_one_only_by_a_restore_that_loses_no_write(
        cluster: Cluster) -> None:
    first, = cluster.replicas
    # A rewrite must keep the comments around an array that spans lines.
    first.config_file.write_text(first.config_file.read_text().replace(
        "peer_addresses = [", "# peer_addresses = [old]\r\npeer_addresses=[  # [first]\r\n  "))
    result = run_cedarline("add-replicas", "--config", first.config_file, "--dir",
                           cluster.directory, "--replica",
                           *(f"{cluster.subnet}.{number}:{CLIENT_PORT}" for number in (2, 3)))
    assert result.returncode == 2 and "`backup`, and `restore`" in result.stderr
    writer = cluster.start_writer(first)
    assert cluster.try_write(writer)
    request_addition(cluster, 3, "--for-restore")
    assert "# peer_addresses = [old]" in first.config_file.read_text()
    assert not cluster.try_write(writer)
    first.stop_process()
    first.start_process()
    first.wait_for_state("waiting for `backup` and `restore`")
    restore_last_backup(cluster, 3)
    cluster.check_durability()
    first.set_config_value("sign_in_capacity", 900)
    wait_until(lambda: first.get_metric("admission_rate") == 300)

    cluster.write_contacts(first)
    result = run_cedarline("remove-replicas", "--config", first.config_file, "--keep", 1)
    assert result.returncode == 2 and "--for-restore" in result.stderr
    shrink_by_restore(cluster)
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_growth_from_one_is_cancelled(cluster: Cluster) -> None:
    cluster.write_contacts(cluster.replicas[0])
    request_addition(cluster, 3, "--for-restore")
    remove_replicas(cluster, 1)
    cluster.check_durability()


def test_two_of_five_acknowledge_no_write_after_an_addition_with_an_absent_replica(
        cluster: Cluster) -> None:
    added = request_addition(cluster, 5)
    assert cluster.replicas[0].get_metric("replicas") == 3
    cluster.replicas[2].stop_process()
    start_replicas(added)
    wait_until(lambda: added[0].get_metric("replicas") == 5, RECOVERY_TIMEOUT)
    cluster.replicas[1].stop_process()
    wait_until(lambda: added[0].get_metric("participants") == 3, RECOVERY_TIMEOUT)
    cluster.write_contacts(added[0])
    cluster.replicas[0].stop_process()
    cluster.check_unavailable(added)


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_removed_replicas_do_not_say_that_recover_loses_nothing(cluster: Cluster) -> None:
    removed = remove_replicas(cluster, 3)
    kill_replicas(cluster.replicas)
    for replica in removed:
        replica.wait_for_state("waiting for replica 0")
    assert query_status(cluster)["recovery"] is None
    # A restart forgets the removal's target.
    kill_replicas(removed)
    for replica in removed:
        replica.start_process()
        replica.wait_for_state("waiting for replica 0")
    wait_until(lambda: query_status(cluster)["recovery"] is not None)
    assert "only the missing replicas hold" in query_status(cluster)["recovery"]["loss_condition"]


def test_addition_is_repeated_after_each_of_its_steps(cluster: Cluster) -> None:
    first = cluster.replicas[0]
    original_text = first.config_file.read_text()
    arguments = ["add-replicas", "--config", str(first.config_file), "--replica",
                 *(f"{cluster.subnet}.{number}:{CLIENT_PORT}" for number in (4, 5)), "--dir"]
    assert run_cedarline(*arguments, first.config_file / "new").returncode == 2
    assert first.config_file.read_text() == original_text
    # As if it was killed before it had named either replica.toml, and then between the two.
    for indexes in ((3, 4), (4,)):
        run_successfully(*arguments, cluster.directory)
        for index in indexes:
            config_file = cluster.directory / f"replica-{index}/replica.toml"
            config_file.rename(f"{config_file}.pending")
        first.stop_process()
        start_replicas([first])
    add_replicas(cluster, 5)


def test_restore_during_a_pending_addition_keeps_the_count(cluster: Cluster) -> None:
    original = list(cluster.replicas)
    cluster.write_contacts(original[0])
    added = request_addition(cluster, 5)
    backup = cluster.directory / "backup"
    run_successfully("backup", "--config", original[0].config_file, "--out", backup)
    kill_replicas(original)
    for replica in original:
        run_successfully("restore", "--replace", "--config", replica.config_file, "--from", backup)
    start_replicas(original)
    assert original[0].get_metric("replicas") == 3
    start_replicas(added)
    wait_until(lambda: added[0].get_metric("replicas") == 5, RECOVERY_TIMEOUT)
    cluster.check_durability()


def test_recover_during_a_pending_addition_keeps_the_count(cluster: Cluster) -> None:
    survivors = cluster.replicas[:2]
    cluster.write_contacts(survivors[0])
    request_addition(cluster, 5)
    kill_replicas(cluster.replicas)
    for replica in survivors:
        replica.start_process()
    for replica in survivors:
        replica.wait_for_state("waiting for replica 2")
    run_successfully("recover", "--config", survivors[0].config_file, "--without", 2, 3, 4,
                     "--accept-data-loss")
    assert survivors[0].get_metric("replicas") == 3
    cluster.check_durability()


def test_recover_refuses_peer_addresses_of_different_lengths(cluster: Cluster) -> None:
    first, second, _ = cluster.replicas
    cluster.write_contacts(first)
    original_text = second.config_file.read_text()
    request_addition(cluster, 5)
    kill_replicas(cluster.replicas)
    # As if `add-replicas` had not reached it.
    second.config_file.write_text(original_text)
    for replica in (first, second):
        replica.start_process()
    for replica in (first, second):
        replica.wait_for_state("waiting for replica 2")
    arguments = ["recover", "--config", str(second.config_file), "--accept-data-loss", "--without"]
    for excluded_indexes in ([2], [2, 3, 4]):
        result = run_cedarline(*arguments, *excluded_indexes)
        assert result.returncode == 2, result
        assert "peer_addresses has 5 entries on replica 0, but 3 on replica 1" in result.stderr
    second.stop_process()
    second.set_config_value("peer_addresses",
                            [f"{replica.host}:{PEER_PORT}" for replica in cluster.replicas])
    second.start_process()
    second.wait_for_state("waiting for replica 2")
    run_successfully(*arguments, 2, 3, 4)
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_removed_replica_redirects_a_tunnelled_request(cluster: Cluster) -> None:
    removed = remove_replicas(cluster, 3)[0]
    nonce, route = b"12345678", b"tunnel-route"
    probe_request = bytes([WIRE_VERSION, 0, 3]) + nonce + bytes(24)
    with socket.socket(type=socket.SOCK_DGRAM) as supernode:
        supernode.settimeout(0.2)

        def is_redirected() -> bool:
            supernode.sendto(bytes([WIRE_VERSION, 1, 0]) + route + probe_request,
                             (removed.host, CLIENT_PORT))
            with contextlib.suppress(TimeoutError):
                return supernode.recv(1500) == (bytes([WIRE_VERSION, 1, 1]) + route +
                                                bytes([WIRE_VERSION, 0, 9]) + nonce + bytes([0]))
            return False

        wait_until(is_redirected)


def test_replica_whose_file_predates_an_addition_gets_the_added_addresses(cluster: Cluster) -> None:
    replaced = cluster.replicas[0]
    old_text = replaced.config_file.read_text()
    add_replicas(cluster, 5)
    new_text = replaced.config_file.read_text()
    replaced.wipe_disk()
    replaced.config_file.write_text(old_text)
    start_replicas([replaced])
    kill_replicas(cluster.replicas)
    start_replicas(cluster.replicas)
    assert replaced.config_file.read_text() == new_text


def test_removal_continues_after_a_remaining_replica_restarts(tmp_path: Path) -> None:
    with Cluster(tmp_path, 5) as cluster, ThreadPoolExecutor() as executor:
        cluster.import_accounts(1)
        start_replicas(cluster.replicas)
        restarted = cluster.replicas[2]
        restarted.stop_process()
        # While its etcd fails, it answers but never votes, so the removal waits.
        (tmp_path / "etcd").symlink_to("/usr/bin/false")
        restarted.command_prefix = ["env", f"PATH={tmp_path}:{os.environ['PATH']}"]
        restarted.start_process()
        wait_until(restarted.get_health)
        removal = executor.submit(remove_replicas, cluster, 3)
        wait_until(lambda: cluster.replicas[-1].count_events("resize_requested"))
        restarted.stop_process()
        restarted.command_prefix = []
        restarted.start_process()
        removal.result()
        wait_until_serving(cluster.replicas)
        assert [replica.get_metric("replicas") for replica in cluster.replicas] == [3, 3, 3]


def test_unsafe_changes_are_refused(cluster: Cluster, tmp_path: Path) -> None:
    first = cluster.replicas[0]
    original_text = first.config_file.read_text()
    hosts = [f"{cluster.subnet}.{number}" for number in (4, 5)]

    def check_refusal(expected_message: str, added_hosts: list[str]) -> None:
        result = run_cedarline("add-replicas", "--config", first.config_file, "--dir", tmp_path,
                               "--replica", *(f"{host}:{CLIENT_PORT}" for host in added_hosts))
        assert result.returncode == 2 and expected_message in result.stderr, result.stderr
        assert first.config_file.read_text() == original_text

    check_refusal("1 or 3 to 6", [f"{cluster.subnet}.{number}" for number in range(4, 8)])
    check_refusal("consecutive ports", [hosts[0], first.host])
    follower = cluster.list_leader_first()[-1]
    follower.stop_process()
    check_refusal(f"replica {cluster.replicas.index(follower)} does not answer", hosts)
    (first.directory / "keys/authority.key").unlink()
    check_refusal("replace the certificates", hosts)

    first.config_file.write_text(original_text.replace(
        "".join(f', "{replica.host}:{PEER_PORT}"' for replica in cluster.replicas[1:]), ""))
    first.signal_group(signal.SIGHUP)
    wait_until(lambda: "remove-replicas" in str(first.list_events("config_rejected")))
