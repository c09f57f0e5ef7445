"""What a rollback or a restore outdates: peer addresses, the roster record and tokens."""

import shutil
import signal
import subprocess
import time
import tomllib
from pathlib import Path

from administration import Admin
from cluster import CLIENT_PORT, Cluster, kill_replicas, start_replicas
from driver import Network, run_successfully, wait_until
from test_histories import create_backup, make_restore_command
from test_resize import remove_replicas, request_addition
from test_rosters import (SUPERNODE_COUNT, get_config_file, kill_nodes, start_takeover,
                          wait_for_coverage)

# A replica writes its roster record within a second.
RECORD_DELAY = 2.5


def test_machine_rolled_back_to_before_a_removal_shortens_its_addresses(tmp_path: Path) -> None:
    with Cluster(tmp_path, 5) as cluster:
        cluster.import_accounts(40)
        start_replicas(cluster.replicas)
        replica = cluster.replicas[2]
        replica.stop_process(signal.SIGTERM)
        subprocess.run(["cp", "--archive", replica.directory, tmp_path / "snapshot"], check=True)
        start_replicas([replica])
        kill_replicas(remove_replicas(cluster, 3))
        cluster.write_contacts(cluster.replicas[0])

        kill_replicas(cluster.replicas)
        shutil.rmtree(replica.directory)
        (tmp_path / "snapshot").rename(replica.directory)
        start_replicas(cluster.replicas)
        wait_until(lambda: replica.get_metric("target_replicas") == 3)
        assert len(tomllib.loads(replica.config_file.read_text())["peer_addresses"]) == 3
        wait_until(lambda: Admin(tmp_path).try_command("check-reboot", 0)["ok"])
        cluster.check_durability()


def test_restored_replica_keeps_its_roster_record_until_it_serves(tmp_path: Path) -> None:
    with Network(tmp_path, "--supernodes", SUPERNODE_COUNT) as network:
        network.start_user("ann")
        wait_for_coverage(network)
        run_successfully("backup", "--config", get_config_file(network.replicas[0]),
                         "--out", tmp_path / "backup")
        # Without witnesses, only the statement in the first replica's record ends the wait.
        kill_nodes(network, network.replicas + network.supernodes)
        for index, replica in enumerate(network.replicas):
            run_successfully("restore", "--replace", "--config", get_config_file(replica),
                             "--from", tmp_path / "backup",
                             *(["--witness-leases", "none"] if index == 0 else []))
        record_file = Path(get_config_file(network.replicas[0])).parent / "run/rosters"
        record = record_file.read_bytes()
        network.restart_node(network.replicas[0])
        time.sleep(RECORD_DELAY)
        assert record_file.read_bytes() == record
        for replica in network.replicas[1:]:
            network.restart_node(replica)
        start_takeover(network, "second").wait_for_event("signed_in")


def test_restore_voids_the_tokens_that_its_backup_holds(cluster: Cluster) -> None:
    admin = Admin(cluster.directory)
    token = admin.run_command("issue-token", "user1")["token"]
    backup = create_backup(cluster)
    cluster.start_peer(cluster.replicas[0]).run_command("sign_in", user="user1", token=token)
    kill_replicas(cluster.replicas)
    for replica in cluster.replicas:
        run_successfully(*make_restore_command(replica, backup), "--replace")
    start_replicas(cluster.replicas)
    peer = cluster.start_peer(cluster.replicas[0])
    assert peer.try_command("sign_in", user="user1", token=token).get("error") == "invalid_token"
    peer.run_command("sign_in", user="user1",
                     token=admin.run_command("issue-token", "user1")["token"])


def test_repeated_addition_corrects_the_list_of_a_replica_that_has_joined(cluster: Cluster) -> None:
    joined, _ = request_addition(cluster, 5)
    start_replicas([joined])
    run_successfully("add-replicas", "--config", cluster.replicas[0].config_file, "--dir",
                     cluster.directory / "second", "--replica", f"{joined.host}:{CLIENT_PORT}")
    wait_until(lambda: joined.get_metric("replicas") == 4)
