"""Replicas that an earlier version stopped at different revisions serve, and have every write.

create_load_fixture.py made the archives. Version 0.2 had at most five replicas.
"""

import json
from pathlib import Path

import pytest

from administration import Admin
from cluster import Cluster, start_replicas
from driver import Message, run_successfully
from test_upgrade import open_archive, start_device


def add_admin_key(cluster: Cluster) -> None:
    """Follow the changelog's step for a network of 0.2."""
    if not (key_file := cluster.directory / "admin-key.toml").exists():
        table = run_successfully("create-admin-key", "--out", key_file)
        for replica in cluster.replicas:
            replica.config_file.write_text(replica.config_file.read_text() + table)


def check_accounts(cluster: Cluster) -> None:
    accounts: dict[str, Message] = json.loads((cluster.directory / "accounts.json").read_text())
    resident = start_device(cluster, "user0")
    resident.wait_for_event("signed_in")
    resident.run_command("update_profile", display_name="after the upgrade")
    peers = [cluster.start_peer(replica) for replica in cluster.replicas]
    for index, (user, expected) in enumerate(accounts.items()):
        passwords = expected.pop("password")
        account = Admin(cluster.directory).try_command("export-account", user)
        if not account["ok"]:
            assert account["error"] == "unknown_user" and None in passwords, user
            continue
        for field, values in expected.items():
            value = account[field]
            if isinstance(value, list):
                value = sorted(item["user"] if isinstance(item, dict) else item for item in value)
            assert value in values, (user, field)
        peer = peers[index % len(peers)]
        assert account["suspended"] or any(
            peer.try_command("sign_in", user=user, password=password)["ok"]
            for password in passwords if password), user


@pytest.mark.parametrize("archive", ["0.2-load-3", "0.2-load-5", "0.3-load-3", "0.3-load-6"])
def test_stores_of_different_revisions_reach_one_state(tmp_path: Path, archive: str) -> None:
    with open_archive(tmp_path, archive) as cluster:
        add_admin_key(cluster)
        start_replicas(cluster.replicas)
        assert len({replica.list_events("store_opened")[0]["revision"]
                    for replica in cluster.replicas}) > 1
        check_accounts(cluster)
        for replica in cluster.replicas:
            for event in ("digest_mismatch", "store_corrupt", "transfer_started"):
                assert not replica.list_events(event)


def test_stores_that_version_0_3_has_split_serve_again(tmp_path: Path) -> None:
    with open_archive(tmp_path, "0.3-split") as cluster:
        add_admin_key(cluster)
        start_replicas(cluster.replicas)
        assert any(replica.count_events("presence_keys_merged") for replica in cluster.replicas)
        check_accounts(cluster)
