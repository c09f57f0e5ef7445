"""The operator's commands and procedures."""

import json
import re
import shutil
import signal
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import (CLIENT_PORT, HEALTH_PORT, PEER_PORT, Cluster, Replica, kill_replicas,
                     start_replicas)
from driver import Argument, run_cedarline, run_successfully, wait_until


def check_refusal(expected_message: str, *arguments: Argument) -> str:
    result = run_cedarline(*arguments)
    assert result.returncode == 2
    assert expected_message in result.stderr
    return result.stdout + result.stderr


def restart_in_turn(replicas: list[Replica]) -> None:
    for replica in replicas:
        assert replica.stop_process(signal.SIGTERM) == 0
        start_replicas([replica])


def test_rolling_restart_under_load(cluster: Cluster) -> None:
    writer = cluster.start_writer(cluster.replicas[0])
    with ThreadPoolExecutor() as executor:
        restart = executor.submit(restart_in_turn, cluster.replicas)
        wait_until(lambda: cluster.try_write(writer) and restart.done(), 120)
        restart.result()
    cluster.check_durability()
    assert cluster.replicas[0].get_health()["generation"] == 1


def test_machine_is_replaced_at_a_new_address(cluster: Cluster) -> None:
    replaced, other, _ = cluster.replicas
    cluster.write_contacts(replaced)
    replaced.wipe_disk()
    replaced.host = f"{cluster.subnet}.9"
    for key, port in {"clients": CLIENT_PORT, "peers": PEER_PORT, "health": HEALTH_PORT}.items():
        replaced.set_config_value(key, f"{replaced.host}:{port}")
    cluster.isolate_replicas([])
    start_replicas([replaced])
    other.stop_process()
    cluster.check_durability()


def test_empty_disks_wait_for_a_backup(cluster: Cluster, tmp_path: Path) -> None:
    first = cluster.replicas[0]
    backup = tmp_path / "backup"
    cluster.write_contacts(first)
    run_successfully("backup", "--config", first.config_file, "--out", backup)
    check_refusal("exists already", "backup", "--config", first.config_file, "--out", backup)
    saved_contacts = set(cluster.acknowledged_contacts)
    cluster.write_contacts(first)
    lost_epoch = cluster.start_peer(first).sign_in("user1")["epoch"]
    first.copy_disk()
    kill_replicas(cluster.replicas)
    check_refusal("holds data", "restore", "--config", first.config_file, "--from", backup)
    for replica in cluster.replicas:
        replica.wipe_disk()
        replica.start_process()
    first.wait_for_state("3 of 3 disks are empty or damaged")
    kill_replicas(cluster.replicas)
    for replica in cluster.replicas:
        run_successfully("restore", "--config", replica.config_file, "--from", backup)
    start_replicas(cluster.replicas)
    assert cluster.read_contacts(first) == saved_contacts
    assert cluster.start_peer(first).sign_in("user1")["epoch"] > lost_epoch

    # A disk from before the restore must not bring back the abandoned history.
    cluster.acknowledged_contacts = saved_contacts
    cluster.write_contacts(first)
    kill_replicas(cluster.replicas)
    first.roll_back_disk()
    start_replicas(cluster.replicas)
    cluster.check_durability()


def test_second_restore_of_one_backup_outranks_the_first(cluster: Cluster, tmp_path: Path) -> None:
    first = cluster.replicas[0]
    backup = tmp_path / "backup"
    run_successfully("backup", "--config", first.config_file, "--out", backup)

    def restore_and_sign_in() -> int:
        kill_replicas(cluster.replicas)
        for replica in cluster.replicas:
            replica.wipe_disk()
            run_successfully("restore", "--config", replica.config_file, "--from", backup)
        start_replicas(cluster.replicas)
        return int(cluster.start_peer(first).sign_in("user1")["epoch"])

    lost_epoch = restore_and_sign_in()
    kill_replicas(cluster.replicas)
    start_replicas(cluster.replicas)
    first.copy_disk()
    new_epoch = restore_and_sign_in()

    cluster.write_contacts(first)
    kill_replicas(cluster.replicas)
    first.roll_back_disk()
    start_replicas(cluster.replicas)
    cluster.check_durability()
    assert new_epoch > lost_epoch


@pytest.mark.parametrize("survivor_count", [1, 2])
def test_operator_proceeds_without_replicas(cluster: Cluster, survivor_count: int) -> None:
    survivors, missing = cluster.replicas[:survivor_count], cluster.replicas[survivor_count:]
    command: list[Argument] = ["recover", "--config", survivors[0].config_file]
    check_refusal("has a quorum", *command, "--accept-data-loss")
    cluster.write_contacts(survivors[0])
    kill_replicas(cluster.replicas[1:])
    for replica in survivors[1:]:
        replica.start_process()
    for replica in survivors:
        replica.wait_for_state("no quorum")
    check_refusal(f"--without {survivor_count}", *command)
    command += ["--without", *range(survivor_count, 3)]
    assert "may be lost" in check_refusal("--accept-data-loss", *command)
    run_successfully(*command, "--accept-data-loss")
    cluster.write_contacts(survivors[0])
    start_replicas(missing)
    cluster.check_durability()


def test_excluded_replicas_discard_the_history_that_was_lost(cluster: Cluster) -> None:
    survivor, *missing = cluster.replicas
    cluster.write_contacts(survivor)
    cluster.isolate_replicas([survivor])
    cluster.start_writer(missing[0]).run_command("add_contact", user="user1999")
    lost_epoch = cluster.start_peer(missing[0]).sign_in("user1")["epoch"]
    kill_replicas(missing)
    survivor.wait_for_state("no quorum")
    run_successfully("recover", "--config", survivor.config_file, "--without", 1, 2,
                     "--accept-data-loss")
    cluster.write_contacts(survivor, 30)
    assert cluster.start_peer(survivor).sign_in("user1")["epoch"] > lost_epoch
    cluster.isolate_replicas([])
    start_replicas(missing)
    cluster.check_durability()


def test_keys_are_rotated(cluster: Cluster) -> None:
    first = cluster.replicas[0]
    network_file = cluster.directory / "network.toml"
    old_keys = re.findall("[0-9a-f]{64}", network_file.read_text())
    for step in ("begin", "activate", "finish"):
        run_successfully("rotate-keys", "--config", first.config_file, step)
        if step != "finish":
            for replica in cluster.replicas[1:]:
                shutil.copy(first.directory / "keys/directory.toml", replica.directory / "keys")
            restart_in_turn(cluster.replicas)
        cluster.write_contacts(first)
        shutil.copy(first.directory / "network.toml", network_file)
    cluster.check_durability()
    # The directory key and the ticket key are replaced, and the signing key is not.
    assert [key in network_file.read_text() for key in old_keys] == [False, False, True]


def test_import_into_one_replica_reaches_the_others(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        accounts = tmp_path / "accounts.jsonl"
        command: list[Argument] = ["import", "--config", cluster.replicas[1].config_file, accounts]
        ann = '{"user": " Ann ", "password": "password of ann", "contacts": ["BOB"]}'
        for second_line, message in [(ann, 'same user id ("ann")'),
                                     ('{"password": "secret', ":2: expected a JSON object"),
                                     ('{"name": "bob"}', ':2: unknown key "name"')]:
            accounts.write_text(f"{ann}\n{second_line}\n")
            assert "secret" not in check_refusal(message, *command)
        accounts.write_bytes(f'\ufeff{ann}\r\n\r\n{{"user": "bob", "password": "b"}}'.encode())
        assert run_successfully(*command) == "Imported 2 accounts.\n"
        check_refusal("only once", *command)
        start_replicas(cluster.replicas)
        peer = cluster.start_peer(cluster.replicas[0])
        peer.sign_in("ann")
        assert [entry["user"] for entry in peer.run_command("list_contacts")["contacts"]] == ["bob"]


def test_bad_arguments_and_configurations_are_refused(cluster: Cluster, tmp_path: Path) -> None:
    replica = cluster.replicas[0]
    addresses = [f"{replica.host}:{port}" for port in (8000, 8004, 8010)]
    check_refusal("exists already", "init", "--dir", tmp_path, "--replica", addresses[0])
    check_refusal("1 or 3 to 6", "init", "--dir", tmp_path / "new", "--replica", *addresses[:2])
    check_refusal("consecutive ports", "init", "--dir", tmp_path / "new", "--replica", *addresses)
    check_refusal(str(replica.directory / "run"), "directory", "--config", replica.config_file)
    replica.config_file.write_text("thread = 2\n" + replica.config_file.read_text())
    check_refusal("replica.toml:1: thread", "directory", "--config", replica.config_file)
    replica.signal_group(signal.SIGHUP)
    wait_until(lambda: replica.count_events("config_rejected"))
    cluster.write_contacts(replica)
    assert replica.count_events("member_started") == 1


def is_client_accepted(replica: Replica, port: int, key_directory: Path | None) -> bool:
    context = ssl.create_default_context(cafile=replica.directory / "keys/authority.crt")
    context.set_alpn_protocols(["h2" if port == PEER_PORT else "http/1.1"])
    if key_directory:
        context.load_cert_chain(key_directory / "replica.crt", key_directory / "replica.key")
    with socket.create_connection((replica.host, port), 5) as connection:
        try:
            with context.wrap_socket(connection, server_hostname=replica.directory.name) as stream:
                if port != PEER_PORT:
                    stream.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                return bool(stream.recv(1))
        except (ssl.SSLError, ConnectionError):
            return False


def test_peer_ports_need_a_certificate_of_this_cluster(cluster: Cluster, tmp_path: Path) -> None:
    server, client, _ = cluster.replicas
    foreign_replica, = Cluster(tmp_path / "foreign", 1).replicas
    for port in (PEER_PORT, PEER_PORT + 1):
        assert is_client_accepted(server, port, client.directory / "keys")
        assert not is_client_accepted(server, port, None)
        assert not is_client_accepted(server, port, foreign_replica.directory / "keys")


def test_secrets_are_private_and_not_logged(cluster: Cluster) -> None:
    replica = cluster.replicas[0]
    cluster.write_contacts(replica)
    key_directory = replica.directory / "keys"
    assert {path.stat().st_mode & 0o777 for path in key_directory.iterdir()} == {0o600}
    output = replica.log_file.read_text() + replica.fetch_page("/metrics")
    for secret in ["password of", *(key_directory / "directory.toml").read_text().split('"')[1::2]]:
        assert secret not in output
    assert json.loads(output.splitlines()[0])["event"] == "replica_started"


def test_client_switch_in_a_replica_file_is_rejected(cluster: Cluster) -> None:
    replica = cluster.replicas[0]
    replica.config_file.write_text(replica.config_file.read_text() + "draining = false\n")
    check_refusal("draining", "directory", "--config", replica.config_file)
    replica.signal_group(signal.SIGHUP)
    wait_until(lambda: replica.count_events("config_rejected"))
    assert replica.count_events("config_reloaded") == 0
