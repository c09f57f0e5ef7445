"""SIGHUP revokes an admin key that replica.toml no longer lists, whatever else it rejects."""

import re
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest

from administration import Admin
from cluster import CLIENT_PORT, Cluster, Replica, start_replicas
from driver import Argument, run_cedarline, run_successfully, wait_until
from test_key_files import KEY_FILE, is_reload_accepted, rotate_keys


def append_to_config(text: str) -> Callable[[Replica], object]:
    return lambda replica: replica.config_file.write_text(replica.config_file.read_text() + text)


FAULTS: dict[str, Callable[[Replica], object]] = {
    "damaged_key_file": lambda replica: (replica.directory / KEY_FILE).write_text("version ="),
    "missing_network_file": lambda replica: (replica.directory / "network.toml").unlink(),
    "unknown_key": append_to_config("misspelled = 1\n"),
    "syntax_error": append_to_config("[admin_keys\n"),
}


def is_authorized(admin: Admin) -> bool:
    return bool(admin.try_command("get-account", "nobody")["error"] == "unknown_user")


@pytest.mark.parametrize("fault", FAULTS)
def test_rejected_reload_revokes_the_key_and_keeps_the_others(tmp_path: Path, fault: str) -> None:
    with Cluster(tmp_path, 1) as cluster:
        replica, = cluster.replicas
        key_file = tmp_path / "kim-key.toml"
        line = run_successfully("create-admin-key", "--out", key_file,
                                "--name", "kim").strip().splitlines()[-1]
        text = replica.config_file.read_text().replace("\n[admin_keys]", f"\n[admin_keys]\n{line}")
        replica.config_file.write_text(text)
        start_replicas([replica])
        kim = Admin(tmp_path, key_file)
        assert is_authorized(kim)

        replica.config_file.write_text(text.replace(line, f"# {line}"))
        FAULTS[fault](replica)
        assert not is_reload_accepted(replica)
        wait_until(lambda: not is_authorized(kim), 2)
        assert is_authorized(Admin(tmp_path))
        # A repair of replica.toml uses this copy.
        assert f"# {line}".encode() in (replica.directory / ".replica.toml.copy").read_bytes()


def test_invalid_replica_file_delays_no_key_rotation(tmp_path: Path) -> None:
    with Cluster(tmp_path, 1) as cluster:
        replica, = cluster.replicas
        start_replicas([replica])
        rotate_keys(replica, "begin")
        valid_config_file = replica.directory / "valid.toml"
        valid_config_file.write_text(replica.config_file.read_text())
        FAULTS["syntax_error"](replica)
        assert not is_reload_accepted(replica)
        run_successfully("confirm-network", "--config", valid_config_file)


def test_rolled_back_machine_neither_reinstates_a_key_nor_blocks_a_new_one(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        table = run_successfully("create-admin-key", "--out", tmp_path / "new.toml")
        for replica in cluster.replicas[1:]:
            text = replica.config_file.read_text()
            replica.config_file.write_text(re.sub(r'\n\[admin_keys\]\s+"admin".*', table, text))
        start_replicas(cluster.replicas)
        assert is_authorized(Admin(tmp_path, tmp_path / "new.toml"))
        assert not is_authorized(Admin(tmp_path))

        # Neither may a change of the replica count give its keys a majority.
        addition: list[Argument] = [
            "add-replicas", "--dir", tmp_path / "added", "--replica",
            *(f"{cluster.subnet}.{number}:{CLIENT_PORT}" for number in (4, 5))]
        removal: list[Argument] = ["remove-replicas", "--keep", 1, "--for-restore"]
        for command in (addition, removal):
            result = run_cedarline(*command, "--config", cluster.replicas[0].config_file)
            assert result.returncode != 0 and "[admin_keys]" in result.stderr
        assert not (tmp_path / "added").exists()
        config_file, key_line = cluster.replicas[0].config_file, table.strip().splitlines()[-1]
        key_line = key_line.replace('"admin"', '"new"')
        config_file.write_text(
            config_file.read_text().replace("\n[admin_keys]", f"\n[admin_keys]\n{key_line}"))
        run_successfully(*addition, "--config", config_file)
        added_text = (tmp_path / "added/replica-3/replica.toml").read_text()
        assert list(tomllib.loads(added_text)["admin_keys"]) == ["new"]
