"""A client keeps the network.toml that `rotate-keys begin` of release 0.1 wrote."""

import secrets
import tomllib
from pathlib import Path

from cluster import CLIENT_PORT, replace_toml_value
from driver import run_successfully
from test_upgrade import open_archive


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
