"""An operator's command is killed before each of its steps, and then repeated.

test_key_files.py also kills `init` and `rotate-keys` before each rename.
"""

import asyncio
import itertools
import json
import shutil
import signal
import ssl
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import CLIENT_PORT, Cluster, Replica, kill_replicas, replace_toml_value, start_replicas
from driver import CEDARLINE, Argument, run_cedarline, run_successfully, wait_until
from test_backup import check_restored_backup
from test_histories import create_backup, get_new_epoch, make_restore_command
from test_import import write_lines
from test_key_files import STEPS, is_reload_accepted
from test_replica_latency import DelayProxy
from test_resize import add_replicas

# Each file is either copied, or written under another name and renamed.
STEP_SYSTEM_CALLS = ("mkdir", "rename", "rmdir", "unlink", "unlinkat", "sendfile")


def run_until_killed(command: list[Argument], system_call: str, call_number: int,
                     *options: str) -> bool:
    """Kill the command before that call of its main thread. Return false if it makes fewer."""
    result = subprocess.run(
        ["strace", "--output=/dev/null", f"--trace={system_call}", *options,
         f"--inject={system_call}:signal=KILL:when={call_number}", CEDARLINE, *map(str, command)],
        capture_output=True, text=True, check=False)
    assert result.returncode in (0, -signal.SIGKILL), result.stderr
    return result.returncode != 0


def kill_at_each_step(command: list[Argument], *output_directories: Path) -> Iterator[None]:
    """Yield after each kill, unless an earlier one has left the same names outside the stores.

    Each run starts from the initial contents of `output_directories`.
    """
    for directory in filter(Path.exists, output_directories):
        subprocess.run(["cp", "--archive", directory, f"{directory}.initial"], check=True)
    layouts = set()
    for system_call in STEP_SYSTEM_CALLS:
        for call_number in itertools.count(1):
            for directory in output_directories:
                shutil.rmtree(directory, ignore_errors=True)
                if Path(f"{directory}.initial").exists():
                    subprocess.run(["cp", "--archive", f"{directory}.initial", directory],
                                   check=True)
            if not run_until_killed(command, system_call, call_number):
                break
            layout = frozenset(path for directory in output_directories
                               for path in directory.rglob("*") if path.parent.stem != "store")
            if layout not in layouts:
                layouts.add(layout)
                print(f"killed before {system_call} {call_number}")
                yield
    assert len(layouts) > 3


def kill_before_request(command: list[Argument], cluster: Cluster, request_number: int) -> None:
    """The main thread reads the TLS key once for each request that changes a replica."""
    assert run_until_killed(command, "openat", request_number,
                            f"--trace-path={cluster.replicas[0].directory}/keys/replica.key")


def repeat_command(command: list[Argument], completion_message: str) -> None:
    result = run_cedarline(*command)
    assert result.returncode == 0 or completion_message in result.stderr, result.stderr


def test_init(tmp_path: Path) -> None:
    accounts_file = tmp_path / "accounts.jsonl"
    accounts_file.write_text(json.dumps({"user": "ann", "password_verifier": 64 * "0"}))
    directory = tmp_path / "network"
    command: list[Argument] = ["init", "--dir", directory, "--replica", "127.0.0.1:7400"]
    for call_number in itertools.count(1):
        if not run_until_killed(command, "mkdir", call_number):
            break
        result = run_cedarline(*command)
        if result.returncode == 0:
            config = f"--config={directory}/replica-0/replica.toml"
            run_successfully("import", config, accounts_file)
            run_successfully("sign-network", config)
        else:
            assert "empty this one if an interrupted `init` wrote it" in result.stderr
        shutil.rmtree(directory)
    assert call_number > 3


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_rotate_keys(cluster: Cluster) -> None:
    """Each of the four file replacements writes once, and syncs before and after its rename."""
    replica, = cluster.replicas
    for system_call, call_count in (("write", 4), ("fsync", 8)):
        for call_number, step in itertools.product(range(1, call_count + 1), STEPS):
            command: list[Argument] = ["rotate-keys", step, "--config", replica.config_file]
            assert run_until_killed(command, system_call, call_number)
            run_successfully(*command)
            assert is_reload_accepted(replica)
    cluster.write_contacts(replica)


def test_import(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        command = write_lines(cluster, [{"user": "ann", "password": "password of ann"}])
        command += ["--config", cluster.replicas[1].config_file]
        for _ in kill_at_each_step(
                command, *(replica.data_directory for replica in cluster.replicas)):
            repeat_command(command, "start the replicas")
            start_replicas(cluster.replicas)
            cluster.start_peer(cluster.replicas[1]).sign_in("ann")
            kill_replicas(cluster.replicas)


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_backup(cluster: Cluster) -> None:
    replica, = cluster.replicas
    cluster.write_contacts(replica)
    backup = cluster.directory / "backup"
    command: list[Argument] = ["backup", "--config", replica.config_file, "--out", backup]
    for _ in kill_at_each_step(command, backup, backup.with_suffix(".partial")):
        repeat_command(command, "is a complete backup")
        check_restored_backup(cluster, backup)


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_restore(cluster: Cluster) -> None:
    replica, = cluster.replicas
    cluster.write_contacts(replica)
    command = [*make_restore_command(replica, create_backup(cluster)), "--replace"]
    lost_epoch = get_new_epoch(cluster)
    replica.stop_process()
    for _ in kill_at_each_step(command, replica.data_directory):
        run_successfully(*command)
        assert any(replica.data_directory.glob("replaced-*/log/member"))
        start_replicas([replica])
        cluster.check_durability()
        assert get_new_epoch(cluster) > lost_epoch
        replica.stop_process()


class OverrideProxy(DelayProxy):
    """Forwards only the first connection from `source` to each of `blocked_replicas`.

    `recover` opens one connection for the status, and then another for the override.
    """

    def __init__(self, cluster: Cluster, source: Replica, blocked_replicas: list[Replica]) -> None:
        self.connection_counts = {replica.host: 0 for replica in blocked_replicas}
        self._source = source
        super().__init__(cluster, [], 0)

    async def _forward_connection(self, host: str, port: int, ends: set[Replica],
                                  reader: asyncio.StreamReader,
                                  writer: asyncio.StreamWriter) -> None:
        if self._source in ends and host in self.connection_counts:
            self.connection_counts[host] += 1
            if self.connection_counts[host] > 1:
                writer.close()
                return
        await super()._forward_connection(host, port, ends, reader, writer)


@pytest.mark.parametrize("override_counts", [(0, 0), (1, 0), (0, 1)], ids=str)
def test_recover(cluster: Cluster, override_counts: tuple[int, int]) -> None:
    """The requests are concurrent, so a kill can leave the override on any subset."""
    *survivors, lost = cluster.replicas
    cluster.write_contacts(survivors[0])
    kill_replicas(cluster.replicas)
    blocked_replicas = [replica for replica, count in zip(survivors, override_counts) if not count]
    proxy = cluster.enter_context(OverrideProxy(cluster, lost, blocked_replicas))
    for replica in survivors:
        replica.start_process()
        replica.wait_for_state("waiting for replica")
    # The first run uses the proxy ports of the lost replica, to which nothing else connects.
    first_config_file = survivors[0].directory / "first-run.toml"
    first_config_file.write_text(replace_toml_value(
        survivors[0].config_file.read_text(), "peer_addresses",
        tomllib.loads(lost.config_file.read_text())["peer_addresses"]))
    command: list[Argument] = ["recover", "--without", 2, "--accept-data-loss", "--config"]

    def count_overrides() -> tuple[int, ...]:
        return tuple(replica.count_events("override_set") for replica in survivors)

    with subprocess.Popen([CEDARLINE, *map(str, command), first_config_file]) as process:
        try:
            wait_until(lambda: min(proxy.connection_counts.values()) > 1
                       and count_overrides() == override_counts)
        finally:
            process.kill()
    assert process.returncode == -signal.SIGKILL
    assert count_overrides() == override_counts
    command.append(survivors[0].config_file)
    run_successfully(*command)
    # After its last request, the command only waits.
    repeat_command(command, "needs no recovery")
    cluster.check_durability()


def test_add_replicas(cluster: Cluster) -> None:
    cluster.write_contacts(cluster.replicas[0])
    command: list[Argument] = [
        "add-replicas", "--config", cluster.replicas[0].config_file, "--dir", cluster.directory,
        "--replica", *(f"{cluster.subnet}.{number}:{CLIENT_PORT}" for number in (4, 5))]
    # A first run has this file. Later ones wait 2 s for the added replicas, which do not run yet.
    first_command = command.copy()
    first_command[2] = shutil.copy(str(command[2]), f"{command[2]}.initial")
    for index, replica in enumerate(cluster.replicas):
        kill_before_request(command, cluster, index + 1)
        assert cluster.replicas[0].count_events("resize_requested") == index
        assert not replica.count_events("resize_requested")
    directories = [cluster.directory / f"replica-{index}" for index in (3, 4)]
    for _ in kill_at_each_step(first_command, *directories):
        run_successfully(*command)
        for directory in directories:
            assert (directory / "replica.toml").exists()
            assert ((directory / "network.toml").read_text()
                    == (cluster.directory / "network.toml").read_text())
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(
                directory / "keys/replica.crt", directory / "keys/replica.key")
    add_replicas(cluster, 5)
    cluster.check_durability()
