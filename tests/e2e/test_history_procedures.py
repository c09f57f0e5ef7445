"""The procedures around a signed history, with a replica, a ledger or a machine missing."""

import shutil
import signal

import pytest

from cluster import Cluster, start_replicas, wait_until_serving
from driver import Argument, run_cedarline, run_successfully, wait_until
from test_histories import create_backup, get_new_epoch, make_restore_command
from test_signed_history import (check_fencing, copy_machine, remove_absent_replica,
                                 roll_back_machine, start_informed_user)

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


@pytest.mark.xfail(strict=False, reason="it may serve before it sees the target of the others")
def test_replica_that_is_paused_during_a_shrink_acknowledges_no_write(cluster: Cluster) -> None:
    paused = next(replica for replica in reversed(cluster.list_leader_first())
                  if replica is not cluster.replicas[0])
    writer = cluster.start_writer(paused)
    paused.signal_group(signal.SIGSTOP)
    run_successfully(*make_command(cluster, "remove-replicas", "--keep", 1, "--for-restore"))
    request_id = writer.send_request("add_contact", user="user1")
    paused.signal_group(signal.SIGCONT)
    assert not writer.wait_for_reply(request_id)["ok"]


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


@pytest.mark.xfail(strict=True, reason="no file of a new machine shows that the history was used")
@single_replica
def test_history_that_is_reused_on_a_new_machine_repeats_no_epoch(cluster: Cluster) -> None:
    replica, = cluster.replicas
    history = run_successfully(*make_command(cluster, "sign-history"))
    command = [*make_restore_command(replica, create_backup(cluster)), "--history", history]
    epochs = []
    for _ in range(2):
        erase_machine(cluster)
        if run_cedarline(*command).returncode == 0:
            start_replicas([replica])
            epochs.append(get_new_epoch(cluster))
    assert len(set(epochs)) == len(epochs)
