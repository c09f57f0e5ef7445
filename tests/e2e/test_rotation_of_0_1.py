"""A client keeps the network.toml that `rotate-keys begin` of release 0.1 wrote."""

import secrets
import subprocess
import tomllib
from pathlib import Path

from cluster import replace_toml_value
from driver import run_successfully

FIXTURE = Path(__file__).parent / "fixtures/0.1.tar.zst"


def test_client_accepts_the_first_signed_configuration(tmp_path: Path) -> None:
    subprocess.run(["tar", "-xf", FIXTURE, "-C", tmp_path], check=True)
    # That file differs from the one of `finish` only in the retired key, which it lists first.
    network_file = tmp_path / "network.toml"
    text = network_file.read_text()
    text = replace_toml_value(
        text, "ticket_keys", [secrets.token_hex(32), *tomllib.loads(text)["ticket_keys"]])
    run_successfully("sign-network", "--config", tmp_path / "replica-0/replica.toml",
                     "--replica", "127.0.0.1:7400")
    signed_form = tomllib.loads((tmp_path / "replica-0/network.toml").read_text())["signed"]
    network_file.write_text(f'signed = "{signed_form}"\n{text}')
    run_successfully("peer", "--network", network_file, "--state-dir", tmp_path / "new")
