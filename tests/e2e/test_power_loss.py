"""Power losses that drop every unsynced write of etcd, of the store and of a peer."""

import contextlib
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import Cluster, kill_replicas, start_replicas
from driver import Message, Network, Peer, make_password
from loop_disk import LoopDisk

COMMANDS_BEFORE_POWER_LOSS: list[tuple[str, Message]] = [
    ("get_status", {}),
    ("get_status", {}),  # After a resume, whose counter must not repeat.
    ("set_presence", {"presence": "invisible"}),
    ("change_password", {"old_password": make_password("ann"), "new_password": "new password"})]


def test_disk_keeps_only_what_was_synced(tmp_path: Path) -> None:
    with LoopDisk(tmp_path / "disk") as disk:
        path = tmp_path / "disk/file"
        path.write_text("synced")
        subprocess.check_call(["sync", path])
        with open(path, "r+") as file:
            file.write("not synced")
        disk.drop_unsynced_writes()
        assert path.read_text() == "synced"


@pytest.mark.parametrize("replica_count", [1, 3])
def test_directory_keeps_acknowledged_writes(tmp_path: Path, replica_count: int) -> None:
    with contextlib.ExitStack() as mounts, Cluster(tmp_path, replica_count) as cluster:
        disks = [mounts.enter_context(LoopDisk(replica.data_directory))
                 for replica in cluster.replicas]

        def restart_after_power_loss() -> None:
            kill_replicas(cluster.replicas)
            for disk in disks:
                disk.drop_unsynced_writes()
            start_replicas(cluster.replicas)

        cluster.import_accounts()
        restart_after_power_loss()
        for write_count in (1, 20, 5):
            cluster.write_contacts(cluster.replicas[-1], write_count)
            restart_after_power_loss()
            cluster.check_durability()


def test_peer_keeps_what_it_has_acknowledged(network: Network) -> None:
    network.start_user("bob")
    with LoopDisk(network.directory / "ann") as disk:
        def restart_after_power_loss(peer: Peer) -> Peer:
            peer.stop_process(signal.SIGKILL)
            disk.drop_unsynced_writes()
            return network.start_peer("ann")

        ann = network.start_user("ann")
        for command, arguments in COMMANDS_BEFORE_POWER_LOSS:
            ann.run_command(command, **arguments)
            ann = restart_after_power_loss(ann)
            ann.wait_for_event("signed_in")
        assert ann.get_status()["presence"] == "invisible"

        ann.run_command("list_contacts")
        ann.run_command("add_contact", user="bob")
        for replica in network.replicas:
            network.signal_node(replica)
        ann = restart_after_power_loss(ann)
        assert [contact["user"] for contact in ann.run_command("list_contacts")["contacts"]] == [
            "bob"]

        ann.run_command("sign_out")
        ann = restart_after_power_loss(ann)
        assert ann.try_command("list_contacts")["error"] == "not_signed_in"
