"""The procedures around a signed history, with a replica, a ledger or a machine missing."""

import shutil
import signal
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import CLIENT_PORT, Cluster, kill_replicas, start_replicas, wait_until_serving
from driver import Argument, run_cedarline, run_successfully, wait_until
from test_histories import create_backup, get_new_epoch, make_restore_command
from test_signed_history import (check_fencing, copy_machine, remove_absent_replica,
                                 roll_back_machine, sign_history, start_informed_user)

single_replica = pytest.mark.parametrize("cluster", [1], indirect=True)


def make_command(cluster: Cluster, *arguments: Argument) -> list[Argument]:
    return [*arguments, "--config", cluster.replicas[0].config_file]


def erase_machine(cluster: Cluster) -> None:
    """Leave replica 0 with the files of the operator's copy."""
    cluster.replicas[0].wipe_disk()
    shutil.rmtree(cluster.replicas[0].directory / "run")


@pytest.mark.parametrize("was_absent", [True, False])
def test_replica_that_starts_during_a_shrink_acknowledges_no_write(cluster: Cluster,
                                                                   was_absent: bool) -> None:
    late = cluster.replicas[2]
    writer = cluster.start_writer(late)
    assert cluster.try_write(writer)
    if was_absent:
        remove_absent_replica(cluster, late)
    run_successfully(*make_command(cluster, "remove-replicas", "--keep", 1, "--for-restore"))
    late.stop_process()
    late.start_process()
    wait_until(lambda: late.get_health().get("state", "").startswith(
        ("serving", "waiting for `backup`")))
    assert not cluster.try_write(writer)
    run_successfully(*make_command(cluster, "remove-replicas", "--keep", 3))
    wait_until_serving(cluster.replicas)
    cluster.check_durability()


def test_replica_that_is_paused_during_a_shrink_acknowledges_no_write(cluster: Cluster) -> None:
    paused = next(replica for replica in reversed(cluster.list_leader_first())
                  if replica is not cluster.replicas[0])
    writer = cluster.start_writer(paused)
    paused.signal_group(signal.SIGSTOP)
    run_successfully(*make_command(cluster, "remove-replicas", "--keep", 1, "--for-restore"))
    request_id = writer.send_request("add_contact", user="user1")
    paused.signal_group(signal.SIGCONT)
    assert not writer.wait_for_reply(request_id)["ok"]


def test_restart_of_every_replica_does_not_cancel_a_shrink(cluster: Cluster) -> None:
    writer = cluster.start_writer(cluster.replicas[0])
    output = run_successfully(*make_command(cluster, "remove-replicas", "--keep", 1,
                                            "--for-restore"))
    assert "even after a restart" in output
    kill_replicas(cluster.replicas)
    for replica in cluster.replicas:
        replica.start_process()
    for replica in cluster.replicas:
        replica.wait_for_state("waiting for `backup`")
    assert not cluster.try_write(writer)


@single_replica
def test_sign_network_refuses_a_history_that_the_ledger_lacks(cluster: Cluster) -> None:
    """It could sign no resize of that history, and the next restore would repeat its epochs."""
    replica, = cluster.replicas
    command = make_restore_command(replica, create_backup(cluster))
    replica.stop_process()
    run_successfully(*command, "--replace", "--epoch-floor", 1_800_000_000)
    start_replicas([replica])
    lost_epoch = get_new_epoch(cluster)
    (cluster.directory / "history-ledger.toml").unlink()
    operator_copy = cluster.directory / "operator-copy"
    shutil.copytree(replica.directory, operator_copy, ignore=shutil.ignore_patterns("data", "run"))
    options = ("--config", operator_copy / "replica.toml")
    result = run_cedarline("sign-network", *options)
    assert result.returncode == 2 and "sign-history --epoch-floor 1800000000" in result.stderr
    run_successfully("sign-history", "--epoch-floor", 1_800_000_000, *options)
    run_successfully("sign-network", *options)
    assert 'history = "' in (operator_copy / "network.toml").read_text()
    # A signed history in the replica's files needs no such confirmation.
    (cluster.directory / "history-ledger.toml").unlink()
    run_successfully("sign-network", *options)
    erase_machine(cluster)
    run_successfully(*command)
    start_replicas([replica])
    assert get_new_epoch(cluster) > lost_epoch


@single_replica
def test_replacement_of_the_signing_key_keeps_the_history(cluster: Cluster) -> None:
    replica, = cluster.replicas
    backup = create_backup(cluster)
    replica.stop_process()
    snapshot = copy_machine(replica)
    run_successfully(*make_restore_command(replica, backup), "--replace")
    start_replicas([replica])
    peer = start_informed_user(cluster, "user1")
    replica.stop_process()
    # The snapshot has no signed history, like the operator's copy of the files.
    result = run_cedarline("sign-network", "--replace-signing-key",
                           "--config", snapshot / "replica.toml")
    assert result.returncode == 2 and "start the replicas" in result.stderr
    run_successfully(*make_command(cluster, "sign-network", "--replace-signing-key"))
    assert 'history = "' in (replica.directory / "network.toml").read_text()
    start_replicas([replica])
    peer.run_command("add_contact", user="user2")
    replica.stop_process()
    roll_back_machine(replica, snapshot)
    check_fencing(cluster, peer, [replica])


@single_replica
def test_history_that_is_reused_on_a_new_machine_repeats_no_epoch(cluster: Cluster) -> None:
    replica, = cluster.replicas
    command = [*make_restore_command(replica, create_backup(cluster)), "--history"]
    erase_machine(cluster)
    history = sign_history([replica])
    run_successfully(*command, history)
    start_replicas([replica])
    lost_epoch = get_new_epoch(cluster)
    erase_machine(cluster)
    for _ in range(2):  # Without a nonce, and with a new one.
        result = run_cedarline(*command, history)
        assert result.returncode == 2 and "request-history" in result.stderr
        next_history = sign_history([replica])
    run_successfully(*command, next_history)
    start_replicas([replica])
    assert get_new_epoch(cluster) > lost_epoch
    for nonces in ((), ("--nonce", "12"), ("--nonce", "x" * 16)):
        result = run_cedarline(*make_command(cluster, "sign-history", *nonces))
        assert result.returncode == 2 and "--nonce" in result.stderr


@single_replica
def test_sign_network_ignores_an_altered_status_reply(cluster: Cluster) -> None:
    """A signed resize count that no log has would fence every replica."""
    replica, = cluster.replicas
    with socket.socket(type=socket.SOCK_DGRAM) as proxy, ThreadPoolExecutor(1) as executor:
        proxy.bind((f"{cluster.subnet}.9", CLIENT_PORT))
        proxy.settimeout(0.1)
        command = executor.submit(run_successfully, *make_command(
            cluster, "sign-network", "--replica", f"{replica.host}:{CLIENT_PORT}",
            f"{cluster.subnet}.9:{CLIENT_PORT}"))
        altered_count = 0
        while not command.done():
            try:
                datagram, source = proxy.recvfrom(2000)
            except TimeoutError:
                continue
            if source[0] != replica.host or source[1] != CLIENT_PORT:
                client_address = source
                proxy.sendto(datagram, (replica.host, CLIENT_PORT))
                continue
            # The history number, the resize count and the replica count.
            parts = datagram.rsplit(struct.pack("<IIB", 1, 0, 1), 1)
            proxy.sendto(struct.pack("<IIB", 1, 7, 1).join(parts), client_address)
            altered_count += len(parts) - 1
        command.result()
    assert altered_count > 0
    assert 'history = "' not in (replica.directory / "network.toml").read_text()
