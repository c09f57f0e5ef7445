"""The files that release 0.1 wrote during a key rotation."""

import secrets
import shutil
import tomllib
from pathlib import Path

import pytest

from cluster import CLIENT_PORT, replace_toml_value, start_replicas
from driver import run_successfully
from test_key_files import KEY_FILE, STEPS, publish_files, rotate_keys
from test_upgrade import open_archive, start_device


def test_client_accepts_the_first_signed_configuration(tmp_path: Path) -> None:
    with open_archive(tmp_path, "0.1") as cluster:
        address = f"{cluster.replicas[0].host}:{CLIENT_PORT}"
    # That file differs from the one of `finish` only in the retired key, which it lists first.
    network_file = tmp_path / "network.toml"
    text = network_file.read_text()
    text = replace_toml_value(
        text, "ticket_keys", [secrets.token_hex(32), *tomllib.loads(text)["ticket_keys"]])
    run_successfully("sign-network", "--config", tmp_path / "replica-0/replica.toml",
                     "--replica", address)
    signed_form = tomllib.loads((tmp_path / "replica-0/network.toml").read_text())["signed"]
    network_file.write_text(f'signed = "{signed_form}"\n{text}')
    run_successfully("peer", "--network", network_file, "--state-dir", tmp_path / "new")


@pytest.mark.parametrize("completed_step_count, is_signed_first",
                         [(1, False), (1, True), (2, True)])
def test_unfinished_rotation_serves_and_is_finished(tmp_path: Path, completed_step_count: int,
                                                    is_signed_first: bool) -> None:
    with open_archive(tmp_path, "0.1-rotation") as cluster:
        first, *others = cluster.replicas
        if completed_step_count == 2:
            for replica in cluster.replicas:
                shutil.copy(tmp_path / "activated-keys.toml", replica.directory / KEY_FILE)
        start_replicas(cluster.replicas)
        start_device(cluster, "user0").wait_for_event("signed_in", 10)
        cluster.acknowledged_contacts.add("user1")
        cluster.check_durability()
        if is_signed_first:
            run_successfully("sign-network", "--config", first.config_file)
            publish_files(first, others)
        for step in STEPS[completed_step_count:]:
            rotate_keys(first, step)
            publish_files(first, others)
        cluster.check_durability()
        # The device has the network.toml of `begin`, so it must accept a signed one to sign in.
        rotate_keys(first, *STEPS)
        publish_files(first, others)
        cluster.check_durability()
