"""Outdated, damaged and leftover key files, for `init`, the signing commands and a replica."""

import json
import os
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path

import pytest

from cluster import (CLIENT_PORT, PEER_PORT, UNUSED_PORT, Cluster, Replica, kill_replicas,
                     replace_toml_value, start_replicas)
from driver import (CEDARLINE, Argument, Network, make_password, run_cedarline, run_successfully,
                    wait_until)
from test_directory_operations import check_refusal

KEY_FILE = "keys/directory.toml"
STEPS = ("begin", "activate", "finish")


def rotate_keys(replica: Replica, *steps: str) -> None:
    for step in steps:
        run_successfully("rotate-keys", "--config", replica.config_file, step)


def is_reload_accepted(replica: Replica) -> bool:
    def count_results() -> tuple[int, int]:
        return replica.count_events("config_reloaded"), replica.count_events("config_rejected")

    counts = count_results()
    assert replica.process
    replica.process.send_signal(signal.SIGHUP)
    wait_until(lambda: count_results() != counts)
    return count_results()[1] == counts[1]


def publish_files(source: Replica, replicas: list[Replica]) -> None:
    for replica in replicas:
        for name in (KEY_FILE, "network.toml"):
            shutil.copy(source.directory / name, replica.directory / name)
    assert all(map(is_reload_accepted, [source, *replicas] if source.process else replicas))


def run_until_killed(command: list[Argument], rename_number: int) -> bool:
    """Kill the command before that rename. Return false if it has fewer."""
    return subprocess.run(
        ["strace", "-o", "/dev/null", "-e", "trace=rename", "-e",
         f"inject=rename:signal=SIGKILL:when={rename_number}", CEDARLINE, *map(str, command)],
        stdout=subprocess.DEVNULL, check=False).returncode != 0


@pytest.mark.parametrize("outdated_step_count", [0, 1])
def test_outdated_key_file_is_not_signed(tmp_path: Path, outdated_step_count: int) -> None:
    replica, = Cluster(tmp_path, 1).replicas
    rotate_keys(replica, *STEPS[:outdated_step_count])
    outdated_keys = (replica.directory / KEY_FILE).read_text()
    rotate_keys(replica, *STEPS[outdated_step_count:])
    (replica.directory / KEY_FILE).write_text(outdated_keys)
    for command in (["rotate-keys", "begin"], ["sign-network"]):
        check_refusal("copy both files", *command, "--config", replica.config_file)


def test_finished_rotation_is_not_activated_again(tmp_path: Path) -> None:
    replica, = Cluster(tmp_path, 1).replicas
    rotate_keys(replica, "begin", "activate")
    outdated_keys = (replica.directory / KEY_FILE).read_text()
    rotate_keys(replica, "finish")
    (replica.directory / KEY_FILE).write_text(outdated_keys)
    check_refusal("no rotation has begun", "rotate-keys", "activate",
                  "--config", replica.config_file)


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_damaged_seed_is_rejected(cluster: Cluster) -> None:
    replica, = cluster.replicas
    key_file = replica.directory / KEY_FILE
    for key, step in zip(("seed", "next_seed", "previous_seed"), STEPS):
        text = key_file.read_text()
        key_file.write_text(replace_toml_value(text, key, tomllib.loads(text)[key][::-1]))
        assert not is_reload_accepted(replica), key
        key_file.write_text(text)
        rotate_keys(replica, step)
        assert is_reload_accepted(replica)
    cluster.write_contacts(replica)


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_files_from_before_a_rotation_are_rejected(cluster: Cluster) -> None:
    replica, = cluster.replicas
    outdated_files = {path: path.read_text() for path in
                      (replica.directory / KEY_FILE, replica.directory / "network.toml")}
    rotate_keys(replica, *STEPS)
    assert is_reload_accepted(replica)
    for path, text in outdated_files.items():
        path.write_text(text)
    assert not is_reload_accepted(replica)


@pytest.mark.parametrize("rename_number", [1, 2, 3, 4])
def test_interrupted_rotation_step_is_repeated(tmp_path: Path, rename_number: int) -> None:
    with Cluster(tmp_path, 1) as cluster:
        replica, = cluster.replicas
        cluster.import_accounts(20)
        for step in STEPS:
            assert run_until_killed(["rotate-keys", "--config", replica.config_file, step],
                                    rename_number)
            rotate_keys(replica, step)
        start_replicas([replica])
        cluster.write_contacts(replica)


@pytest.mark.parametrize("kept_name", ["signing-key.toml", "replica-0/keys", "replica-0/data"])
def test_init_replaces_no_file_of_another_network(tmp_path: Path, kept_name: str) -> None:
    Cluster(tmp_path / "first", 1)
    kept_path = tmp_path / "second" / kept_name
    kept_path.parent.mkdir(parents=True)
    shutil.move(tmp_path / "first" / kept_name, kept_path)
    check_refusal("exists already", "init", "--dir", tmp_path / "second",
                  "--replica", "127.0.0.1:7400")


def test_interrupted_init_is_repeated_or_says_what_to_do(tmp_path: Path) -> None:
    repeated_count = 0
    for rename_number in range(1, 100):
        directory = tmp_path / str(rename_number)
        command: list[Argument] = ["init", "--dir", directory, "--replica", "127.0.0.1:7400"]
        if not run_until_killed(command, rename_number):
            break
        result = run_cedarline(*command)
        if result.returncode == 0:
            repeated_count += 1
            run_successfully("sign-network", "--config", directory / "replica-0/replica.toml")
        else:
            assert "interrupted" in result.stderr
    # Only replica.toml, signing-key.toml and network.toml make the output usable.
    assert repeated_count >= rename_number - 1 - 3 > 0


def test_signing_writes_through_symbolic_links(tmp_path: Path) -> None:
    replica, = Cluster(tmp_path / "network", 1).replicas
    links = [tmp_path / "network/signing-key.toml", replica.directory / KEY_FILE,
             replica.directory / "network.toml"]
    for link in links:
        link.symlink_to(link.rename(tmp_path / link.name))
    run_successfully("sign-network", "--config", replica.config_file, "--replace-signing-key")
    run_successfully("rotate-keys", "begin", "--config", replica.config_file,
                     "--signing-key", tmp_path / "signing-key.toml")
    assert all(link.is_symlink() for link in links)


def test_rotation_retires_the_seed_of_an_abandoned_one(tmp_path: Path) -> None:
    replica, = Cluster(tmp_path, 1).replicas
    rotate_keys(replica, "begin")
    leaked_keys = (replica.directory / KEY_FILE).read_text()
    rotate_keys(replica, *STEPS)
    assert tomllib.loads((replica.directory / KEY_FILE).read_text())["seed"] not in leaked_keys


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_list_without_a_running_replica_is_not_signed(cluster: Cluster) -> None:
    replica, = cluster.replicas
    config = f"--config={replica.config_file}"
    mistyped_address = f"{replica.host}:{PEER_PORT}"
    check_refusal("no replica answers", "sign-network", config, "--replica", mistyped_address)
    run_successfully("sign-network", config,
                     "--replica", f"{replica.host}:{CLIENT_PORT}", mistyped_address)
    network_file = replica.directory / "network.toml"
    network_file.write_text(
        replace_toml_value(network_file.read_text(), "replicas", [mistyped_address]))
    check_refusal("no replica answers", "rotate-keys", "begin", config)


def test_list_of_another_network_is_not_signed(cluster: Cluster, tmp_path: Path) -> None:
    with Network(tmp_path / "other", "--replicas", 1, "--supernodes", 1) as other:
        check_refusal("no replica answers", "sign-network",
                      f"--config={cluster.replicas[0].config_file}",
                      "--replica", other.replicas[0]["address"])


@pytest.mark.parametrize("received_step_count", [0, 2])
def test_replica_that_missed_a_step_refuses_the_retired_keys(cluster: Cluster,
                                                             received_step_count: int) -> None:
    first, second, outdated = cluster.replicas
    rotate_keys(first, *STEPS[:received_step_count])
    publish_files(first, [second, outdated])
    outdated.stop_process()
    rotate_keys(first, *STEPS[received_step_count:])
    publish_files(first, [second])
    outdated.start_process()
    wait_until(lambda: outdated.get_health().get("state", "").startswith(("serving", "retired")))

    # The device has the first network.toml, so it must fetch a newer one to sign in.
    reply = cluster.start_peer(outdated).try_command("sign_in", user="user1",
                                                     password=make_password("user1"))
    assert reply["ok"] == (received_step_count > 0)
    assert not reply["ok"] or list(cluster.directory.glob("device-*/network"))
    publish_files(first, [outdated])
    cluster.write_contacts(outdated)


def list_replicas_that_need_files(network_file: Path) -> list[int]:
    status = json.loads(run_cedarline("status", "--json", "--network", network_file).stdout)
    return [replica["index"] for replica in status["replicas"] if replica["needs_files"]]


def test_replica_that_missed_begin_is_reported_and_stops_at_activate(cluster: Cluster) -> None:
    first, second, outdated = cluster.replicas
    for step, state in (("begin", "serving, but it needs"), ("activate", "retired keys")):
        rotate_keys(first, step)
        publish_files(first, [second])
        wait_until(lambda: outdated.get_health()["state"].startswith(state), 5)
        assert outdated.get_health()["is_serving"] == (step == "begin")
        wait_until(lambda: [replica.get_metric("needs_files") for replica in cluster.replicas]
                   == [0, 0, 1])
        assert list_replicas_that_need_files(cluster.directory / "network.toml") == [2]
    publish_files(first, [outdated])
    wait_until(lambda: outdated.get_health()["state"] == "serving")
    rotate_keys(first, "finish")
    assert list_replicas_that_need_files(first.directory / "network.toml") == [0, 1, 2]


def test_replica_without_a_store_reports_its_keys(cluster: Cluster) -> None:
    first, *others = cluster.replicas
    first.stop_process()
    rotate_keys(first, *STEPS)
    # It cannot download a store, because it dials nobody. The others still ask for its status.
    first.wipe_disk()
    first.set_config_value("peer_addresses", [f"{replica.host}:{UNUSED_PORT}"
                                              for replica in cluster.replicas])
    first.start_process()
    for replica in others:
        wait_until(lambda: replica.get_health()["state"].startswith("retired keys"), 10)


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_removal_keeps_no_replica_that_missed_a_step(cluster: Cluster) -> None:
    outdated, second, *others = cluster.replicas
    rotate_keys(second, *STEPS)
    publish_files(second, others)
    outdated.wait_for_state("retired keys")
    command: list[Argument] = ["remove-replicas", "--config", second.config_file, "--keep", 3]
    check_refusal("replica 0 needs the newest key file", *command)
    publish_files(second, [outdated])
    outdated.wait_for_state("serving")
    run_successfully(*command)
    cluster.write_contacts(outdated)


def test_rotation_is_confirmed_only_once_no_quorum_can_use_the_retired_keys(
        cluster: Cluster) -> None:
    first, second, third = cluster.replicas
    rotate_keys(first, *STEPS)
    publish_files(first, [])
    result = run_cedarline("confirm-network", "--config", first.config_file)
    assert result.returncode != 0 and "1 of 3 replicas" in result.stderr
    third.stop_process()
    publish_files(first, [second])
    run_successfully("confirm-network", "--config", first.config_file)
    (third.directory / "run/newer-keys").unlink(missing_ok=True)
    third.start_process()
    third.wait_for_state("retired keys")


def test_withdrawn_files_retire_no_key(cluster: Cluster) -> None:
    first, *others = cluster.replicas
    rotate_keys(first, *STEPS)
    publish_files(first, [])
    for replica in others:
        replica.wait_for_state("retired keys")
    first.stop_process()
    for name in (KEY_FILE, "network.toml"):
        shutil.copy(others[0].directory / name, first.directory / name)
    start_replicas([first])
    cluster.write_contacts(others[0])


def test_keys_stay_retired_while_the_replica_with_new_ones_is_down(cluster: Cluster) -> None:
    rotated, informed, uninformed = cluster.replicas
    cluster.write_contacts(rotated)
    rotate_keys(rotated, *STEPS)
    # It keeps its vote, but learns nothing.
    uninformed.set_config_value("peer_addresses", [
        f"{replica.host}:{UNUSED_PORT if replica is rotated else PEER_PORT}"
        for replica in cluster.replicas])
    publish_files(rotated, [])
    informed.wait_for_state("retired keys")
    rotated.stop_process()
    wait_until(lambda: all(replica.get_metric("participants") == 2
                           for replica in (informed, uninformed)))
    kill_replicas(cluster.replicas)
    for replica in (informed, uninformed):
        replica.start_process()
    for replica in (informed, uninformed):
        wait_until(lambda: replica.get_health().get("state", "").startswith(("serving", "retired")))
        assert not replica.get_health()["is_serving"]
    publish_files(rotated, [informed, uninformed])
    cluster.write_contacts(uninformed)


def test_signing_lists_the_key_file_of_an_interrupted_rotation_step(tmp_path: Path) -> None:
    replica, = Cluster(tmp_path, 1).replicas
    assert run_until_killed(["rotate-keys", "--config", replica.config_file, "begin"], 3)
    assert "next_seed" in (replica.directory / KEY_FILE).read_text()
    assert KEY_FILE in run_successfully("sign-network", "--config", replica.config_file)


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_replica_serves_and_reports_a_damaged_network_file(cluster: Cluster) -> None:
    replica, = cluster.replicas
    network_file = replica.directory / "network.toml"
    rotate_keys(replica, *STEPS)
    run_successfully("sign-network", "--config", replica.config_file)
    text = network_file.read_text()
    network_file.write_bytes(bytes(512))
    assert not is_reload_accepted(replica)
    replica.stop_process()
    (replica.directory / ".network.toml.copy").unlink()
    replica.start_process()
    wait_until(lambda: replica.get_health().get("state", "").startswith("serving, but"), 10)
    # The device has the first network.toml, so it must fetch the key file's configuration.
    cluster.write_contacts(replica)
    assert list_replicas_that_need_files(cluster.directory / "network.toml") == [0]
    assert is_reload_accepted(replica) and replica.get_metric("needs_files") == 1
    network_file.write_text(text)
    assert is_reload_accepted(replica)
    wait_until(lambda: replica.get_health()["state"] == "serving")


@pytest.mark.parametrize("step_count", [2, 3])
def test_key_file_that_is_not_safe_alone_needs_the_network_file(tmp_path: Path,
                                                                step_count: int) -> None:
    """It holds a previous seed, which may be retired, or its seed is damaged."""
    replica, = Cluster(tmp_path, 1).replicas
    rotate_keys(replica, *STEPS[:step_count])
    if step_count == len(STEPS):
        key_file = replica.directory / KEY_FILE
        key_file.write_text(replace_toml_value(key_file.read_text(), "seed", "ab" * 32))
    (replica.directory / "network.toml").write_bytes(bytes(512))
    check_refusal("network.toml", "directory", "--config", replica.config_file)


def test_signing_commands_do_not_overlap(tmp_path: Path) -> None:
    first, second, _ = Cluster(tmp_path).replicas
    # strace stops the command at its third file, when it has written the key file.
    with subprocess.Popen(["strace", "-o", "/dev/null", "-e", "trace=unlink", "-e",
                           "inject=unlink:signal=SIGSTOP:when=3", CEDARLINE, "rotate-keys", "begin",
                           "--config", first.config_file], start_new_session=True) as stopped:
        try:
            wait_until(lambda: "next_seed" in (first.directory / KEY_FILE).read_text())
            for replica in (first, second):
                check_refusal("another command is signing", "rotate-keys", "begin",
                              "--config", replica.config_file)
        finally:
            os.killpg(stopped.pid, signal.SIGKILL)
