"""Writes the archive that test_upgrade.py opens. Run it with the program of the older release:

    CEDARLINE=OLD/cedarline python3 tests/e2e/create_upgrade_fixture.py fixtures/VERSION.tar.zst

If the archive's name contains "-changed", it holds a network after `add-replicas`, during a key
rotation. Create that one in a new network namespace, because its addresses are signed.
With "-rotation", it holds a network of release 0.1 during a key rotation. With "-witnesses", it
holds the directory of `cedarline up` with a roster, and two devices.

The archive's keys protect nothing but its own test accounts.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import unicodedata
from pathlib import Path

from cluster import Cluster, kill_replicas, start_replicas, wait_until_serving
from driver import Network, Peer, connect_call, make_password, run_successfully, wait_until
from overlay import Overlay
from test_resize import add_replicas
from test_rosters import SUPERNODE_COUNT, kill_nodes, wait_for_coverage

IMPORTED_USERS = [f"user{index}" for index in range(40)]
BACKED_UP_CONTACTS = {"bob", *IMPORTED_USERS[:10]}
FINAL_CONTACTS = {"bob", *IMPORTED_USERS[:20]}
RECOVERED_CONTACTS = {"bob", *IMPORTED_USERS[:25]}
DECOMPOSED_PASSWORD = unicodedata.normalize("NFD", "crème brûlée")
SCENARIO = ("duration = '20s'\npopulation = {accounts = 200, online = 60, eligible_fraction = 0.1, "
            "contacts_mean = 3}\ntraffic.calls_per_user_hour = 20\n")


def write_directory_and_peers(root: Path) -> None:
    with Cluster(root) as cluster:
        cluster.import_accounts(len(IMPORTED_USERS))
        start_replicas(cluster.replicas)
        ann, bob = map(Overlay(cluster).start_device, ("ann", "bob"))
        for user, peer in {"ann": ann, "bob": bob}.items():
            peer.run_command("create_account", user=user, password=make_password(user))
            peer.sign_in(user)
            wait_until((root / user / "supernode-cache").exists, 120)
        ann.run_command("create_account", user="zoe", password=DECOMPOSED_PASSWORD)
        ann.run_command("update_profile", display_name="Ann Äpfel")
        ann.run_command("block_user", user="zoe")
        bob.run_command("add_contact", user="ann")
        bob.run_command("set_presence", presence="invisible")
        bob.run_command("change_password", old_password=make_password("bob"), new_password="second")
        for contact in sorted(BACKED_UP_CONTACTS):
            ann.run_command("add_contact", user=contact)
        run_successfully("backup", "--config", cluster.replicas[0].config_file,
                         "--out", root / "backup")
        # Each replica keeps its store from here, so that only the logs hold the later writes.
        for replica in cluster.replicas:
            replica.copy_disk()
        for contact in sorted(FINAL_CONTACTS - BACKED_UP_CONTACTS):
            ann.run_command("add_contact", user=contact)
        kill_replicas(cluster.replicas)
    for replica in cluster.replicas:
        shutil.rmtree(replica.data_directory / "store")
        (replica.directory / "data-copy/store").rename(replica.data_directory / "store")
    with cluster:
        cluster.callback(kill_replicas, cluster.replicas)
        write_operator_results(cluster)


def write_operator_results(cluster: Cluster) -> None:
    """Beside each data_dir, write the result of `restore`, and for replica 2 that of `recover`."""
    for replica in cluster.replicas:
        replica.data_directory.rename(replica.directory / "data-kept")
        run_successfully("restore", "--config", replica.config_file,
                         "--from", cluster.directory / "backup")
        replica.data_directory.rename(replica.directory / "data-restored")
    survivor = cluster.replicas[2]
    shutil.copytree(survivor.directory / "data-kept", survivor.data_directory)
    survivor.start_process()
    survivor.wait_for_state("waiting for replica 0")
    run_successfully("recover", "--config", survivor.config_file, "--without", 0, 1,
                     "--accept-data-loss")
    wait_until_serving([survivor])
    peer = cluster.start_peer(survivor)
    peer.sign_in("ann")
    for contact in sorted(RECOVERED_CONTACTS - FINAL_CONTACTS):
        peer.run_command("add_contact", user=contact)
    survivor.stop_process()
    survivor.data_directory.rename(survivor.directory / "data-recovered")
    for replica in cluster.replicas:
        (replica.directory / "data-kept").rename(replica.data_directory)
        # It holds the history of the last command, which would fence the other data.
        shutil.rmtree(replica.directory / "run")


def write_changed_network(root: Path) -> None:
    """Two logs started as learners, and the device holds a signed configuration."""
    with Cluster(root) as cluster:
        cluster.import_accounts(len(IMPORTED_USERS))
        start_replicas(cluster.replicas)
        overlay = Overlay(cluster)
        peer = overlay.start_user("user0")
        add_replicas(cluster, 5)
        for contact in IMPORTED_USERS[1:10]:
            peer.run_command("add_contact", user=contact)
        overlay.publish("rotate-keys", "begin")
        overlay.publish("rotate-keys", "activate")
        overlay.stop_device("user0")


def write_rotation_of_0_1(root: Path) -> None:
    """The files after `begin`, and beside them the key file after `activate`."""
    with Cluster(root) as cluster:
        cluster.import_accounts(len(IMPORTED_USERS))
        start_replicas(cluster.replicas)
        peer = Peer(root / "network.toml", root / "user0")
        peer.sign_in("user0")
        peer.run_command("add_contact", user="user1")
        peer.stop_process()
    first = cluster.replicas[0]
    key_file = first.directory / "keys/directory.toml"
    run_successfully("rotate-keys", "begin", "--config", first.config_file)
    shutil.copy(first.directory / "network.toml", root)
    for replica in cluster.replicas[1:]:
        shutil.copy(key_file, replica.directory / "keys")
    run_successfully("rotate-keys", "activate", "--config", first.config_file)
    key_file.rename(root / "activated-keys.toml")
    shutil.copy(cluster.replicas[1].directory / "keys/directory.toml", key_file)


def write_witnesses(root: Path) -> None:
    """Each device has every kind of record, and ann's has a report that it could not send."""
    with Network(root, "--supernodes", SUPERNODE_COUNT) as network:
        wait_for_coverage(network)
        ann, bob, zoe = map(network.start_user, ("ann", "bob", "zoe"))
        zoe.run_command("sign_out")
        bob.run_command("update_profile", display_name="Bob")
        ann.run_command("add_contact", user="bob")
        bob.run_command("add_contact", user="ann")
        bob.run_command("block_user", user="zoe")
        bob.run_command("set_presence", presence="invisible")
        ann.run_command("list_contacts")
        ann.run_command("hang_up", call_id=connect_call(ann, bob))
        for user in ("ann", "bob"):
            wait_until((root / user / "supernode-cache").exists, 120)
        kill_nodes(network, network.replicas)
        assert not ann.try_command("call", user="zoe")["ok"]
        wait_until((root / "ann/missed-calls").exists)
        for peer in (ann, bob):
            peer.stop_process()
    # A witness discards the key of a state directory that comes from an archive.
    for path in [root / "zoe", *root.glob("network/supernode-*/"), *root.glob("network/probe-*/")]:
        if path.is_dir():
            shutil.rmtree(path)


def write_history(root: Path) -> None:
    (root / "scenario.toml").write_text(SCENARIO)
    run_successfully("simulate", root / "scenario.toml", "--out", root / "history", "--threads", 1)
    report = json.loads((root / "history/report.json").read_text())
    (root / "expected-report.json").write_text(
        json.dumps({key: report[key] for key in ("metrics", "samples", "promises")}))


def write_archive(root: Path, archive: Path) -> None:
    excluded = ["data-copy", "replica.log", "replica-?.log", "supernode-*.log", "report.*", "*.tmp",
                "LOG", "LOG.old.*", "device-*"]
    subprocess.run(["tar", "--create", "--sparse", "--warning=no-file-ignored",
                    "--use-compress-program=zstd -19 --long",
                    *(f"--exclude={pattern}" for pattern in excluded), "--numeric-owner",
                    "--file", archive, "--directory", root, "."], check=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as root:
        if "-changed" in Path(sys.argv[1]).name:
            write_changed_network(Path(root))
        elif "-rotation" in Path(sys.argv[1]).name:
            write_rotation_of_0_1(Path(root))
        elif "-witnesses" in Path(sys.argv[1]).name:
            write_witnesses(Path(root))
        else:
            write_directory_and_peers(Path(root))
            write_history(Path(root))
        write_archive(Path(root), Path(sys.argv[1]))


if __name__ == "__main__":
    main()
