"""Writes the archive that test_upgrade.py opens. Run it with the program of the older release:

    CEDARLINE=OLD/cedarline python3 tests/e2e/create_upgrade_fixture.py fixtures/VERSION.tar.zst

If the archive's name contains "-changed", it holds a network after `add-replicas`, during a key
rotation. Create that one in a new network namespace, because its addresses are signed.
With "-rotation", it holds a network of release 0.1 during a key rotation.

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
from driver import Peer, make_password, run_successfully, wait_until
from overlay import Overlay
from test_resize import add_replicas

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


def write_changed_network(root: Path) -> None:
    """Two logs started as learners, and the device holds a signed configuration."""
    with Cluster(root, 1) as cluster:
        cluster.import_accounts(len(IMPORTED_USERS))
        start_replicas(cluster.replicas)
        overlay = Overlay(cluster)
        peer = overlay.start_user("user0")
        add_replicas(cluster, 3)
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


def write_history(root: Path) -> None:
    (root / "scenario.toml").write_text(SCENARIO)
    run_successfully("simulate", root / "scenario.toml", "--out", root / "history", "--threads", 1)
    report = json.loads((root / "history/report.json").read_text())
    (root / "expected-report.json").write_text(
        json.dumps({key: report[key] for key in ("metrics", "samples", "promises")}))


def main() -> None:
    with tempfile.TemporaryDirectory() as root:
        if "-changed" in Path(sys.argv[1]).name:
            write_changed_network(Path(root))
        elif "-rotation" in Path(sys.argv[1]).name:
            write_rotation_of_0_1(Path(root))
        else:
            write_directory_and_peers(Path(root))
            write_history(Path(root))
        excluded = ["data-copy", "run", "replica.log", "report.*", "*.tmp", "LOG", "LOG.old.*",
                    "device-*"]
        subprocess.run(["tar", "--create", "--sparse", "--use-compress-program=zstd -19",
                        *(f"--exclude={pattern}" for pattern in excluded), "--numeric-owner",
                        "--file", sys.argv[1], "--directory", root, "."], check=True)


if __name__ == "__main__":
    main()
