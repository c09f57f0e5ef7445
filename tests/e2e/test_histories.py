"""Disks, backups and imports of another network, time or history replace no data."""

import json
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import Cluster, Replica, kill_replicas, start_replicas, wait_until_serving
from driver import (CEDARLINE, Argument, make_epoch, make_password, run_cedarline, run_successfully,
                    wait_until)
from known_issues import mark_known_issue
from test_resize import grow_by_restore

FUTURE_FLOOR_OPTION = ["--epoch-floor", "2000000000"]


def create_backup(cluster: Cluster, name: str = "backup") -> Path:
    backup = cluster.directory / name
    run_successfully("backup", "--config", cluster.replicas[0].config_file, "--out", backup)
    return backup


def make_restore_command(replica: Replica, backup: Path) -> list[Argument]:
    return ["restore", "--config", replica.config_file, "--from", backup]


def get_new_epoch(cluster: Cluster) -> int:
    return int(cluster.start_peer(cluster.replicas[0]).sign_in("user1")["epoch"])


def test_data_and_backup_of_another_network_are_refused(cluster: Cluster, tmp_path: Path) -> None:
    *sound, mistaken = cluster.replicas
    cluster.write_contacts(mistaken)
    kill_replicas(cluster.replicas)
    with Cluster(tmp_path / "other") as other:
        for _ in range(2):
            kill_replicas(other.replicas)
            start_replicas(other.replicas)
        backup = create_backup(other)
    mistaken.wipe_disk()
    shutil.copytree(other.replicas[2].data_directory, mistaken.data_directory)
    foreign_generation = (mistaken.data_directory / "log/generation").read_bytes()
    mistaken.start_process()
    start_replicas(sound)
    mistaken.wait_for_state("data_dir belongs to another network")
    mistaken.stop_process()
    cluster.check_durability()
    assert (mistaken.data_directory / "log/generation").read_bytes() == foreign_generation

    mistaken.wipe_disk()
    result = run_cedarline(*make_restore_command(mistaken, backup))
    assert result.returncode == 2 and "another network" in result.stderr
    run_successfully(*make_restore_command(mistaken, backup), "--allow-other-network")


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_rolled_back_machine_does_not_serve_beside_the_quorum(cluster: Cluster) -> None:
    first, = cluster.replicas
    first.copy_disk()
    old_config = first.config_file.read_text()
    grow_by_restore(cluster, 3)
    cluster.write_contacts(first)
    first.roll_back_disk()
    wait_until_serving(cluster.replicas[1:])
    first.config_file.write_text(old_config)
    first.start_process()
    wait_until(lambda: re.search("lacks|serving", first.get_health().get("state", "")))
    cluster.check_unavailable([first])
    first.stop_process()
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_machine_restored_alone_replaces_no_larger_directory(cluster: Cluster) -> None:
    first, = cluster.replicas
    old_backup = create_backup(cluster, "old")
    old_config = first.config_file.read_text()
    old_revision = first.get_health()["applied_revision"]
    grow_by_restore(cluster, 3)
    others = cluster.replicas[1:]
    cluster.write_contacts(first)
    backup = create_backup(cluster)
    config = first.config_file.read_text()
    kill_replicas(cluster.replicas)
    first.config_file.write_text(old_config)
    # The data_dir shows the replica count, and then the backup.
    for source in (old_backup, backup):
        result = run_cedarline(*make_restore_command(first, source), "--replace")
        assert result.returncode == 2 and "had 3 replicas" in result.stderr
        first.wipe_disk()
    # Without the ledger and the signing key, nothing shows the count.
    signing_key = cluster.directory / "signing-key.toml"
    signing_key.rename(f"{signing_key}.away")
    shutil.rmtree(first.directory / "run")
    run_successfully(*make_restore_command(first, old_backup), "--epoch-floor", 1_000_000_000)
    Path(f"{signing_key}.away").rename(signing_key)
    first.start_process()
    # The running writer may fence it.
    wait_until(lambda: re.match("serving|fenced", first.get_health().get("state", "")))
    wait_until(lambda: first.get_health()["applied_revision"] > old_revision)
    first.stop_process()
    first.config_file.write_text(config)
    for replica in cluster.replicas:
        replica.start_process()
    for replica in cluster.replicas:
        replica.wait_for_state("has entries that replica 0 lacks")
    first.wipe_disk()
    first.start_process()
    wait_until_serving(others)
    cluster.check_durability()

    kill_replicas(cluster.replicas)
    first.config_file.write_text(old_config)
    run_successfully(*make_restore_command(first, backup), "--replace", "--single-replica")
    start_replicas([first])
    others[0].start_process()
    others[0].wait_for_state("not a member")
    assert first.get_health()["is_serving"]


def test_recover_claims_no_safety_for_an_import_into_the_excluded_replica(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        for replica in cluster.replicas[1:]:
            replica.start_process()
        for replica in cluster.replicas[1:]:
            replica.wait_for_state("waiting for replica 0")
        output = run_cedarline("recover", "--config", cluster.replicas[1].config_file,
                               "--without", 0).stdout
        assert "an import into another replica will be lost" in output
        assert "none is lost" not in output


@pytest.mark.parametrize("users, expected_state",
                         [(["ann", "ann", "ann"], "serving"), (["ann", "bob"], "has entries that")])
def test_separate_imports_serve_only_if_they_are_equal(tmp_path: Path, users: list[str],
                                                       expected_state: str) -> None:
    with Cluster(tmp_path) as cluster:
        accounts = tmp_path / "accounts.jsonl"
        for replica, user in zip(cluster.replicas, users):
            accounts.write_text(json.dumps({"user": user, "password": make_password(user)}))
            run_successfully("import", "--config", replica.config_file, accounts)
        for replica in cluster.replicas:
            replica.start_process()
        for replica in cluster.replicas:
            replica.wait_for_state(expected_state)


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_restore_refuses_an_epoch_floor_behind_the_data(cluster: Cluster) -> None:
    replica, = cluster.replicas
    first_backup = create_backup(cluster)
    replica.wipe_disk()
    run_successfully(*make_restore_command(replica, first_backup), *FUTURE_FLOOR_OPTION)
    start_replicas([replica])
    lost_epoch = get_new_epoch(cluster)
    second_backup = create_backup(cluster, "second-backup")
    replica.stop_process()
    # The data_dir shows the floor, and then the backup.
    for backup in (first_backup, second_backup):
        (cluster.directory / "history-ledger.toml").unlink(missing_ok=True)
        shutil.rmtree(replica.directory / "run")
        command = [*make_restore_command(replica, backup), "--replace"]
        result = run_cedarline(*command, *FUTURE_FLOOR_OPTION)
        assert result.returncode == 2 and "--epoch-floor" in result.stderr
        replica.wipe_disk()
    run_successfully(*command, "--epoch-floor", lost_epoch)
    start_replicas([replica])
    assert get_new_epoch(cluster) == lost_epoch + make_epoch(1)


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_epochs_rise_with_each_restore_onto_a_new_machine_whatever_its_clock(
        cluster: Cluster) -> None:
    replica, = cluster.replicas
    command = make_restore_command(replica, create_backup(cluster))
    epochs = [get_new_epoch(cluster)]
    for clock_offset in ("+80y", "-20y", "+1d", "+0"):
        options = FUTURE_FLOOR_OPTION if clock_offset == "+1d" else []
        replica.wipe_disk()
        shutil.rmtree(replica.directory / "run")
        subprocess.run(
            ["env", f"LD_PRELOAD={next(Path('/usr/lib').glob('*/faketime/libfaketimeMT.so.1'))}",
             f"FAKETIME={clock_offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1", CEDARLINE,
             *map(str, command), *options], check=True)
        start_replicas([replica])
        epochs.append(get_new_epoch(cluster))
    assert epochs == sorted(set(epochs))


@mark_known_issue("K8")
@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_epochs_rise_although_the_ledger_is_lost_with_every_disk(cluster: Cluster) -> None:
    replica, = cluster.replicas
    command = make_restore_command(replica, create_backup(cluster))
    epochs = []
    for _ in range(2):
        replica.wipe_disk()
        shutil.rmtree(replica.directory / "run")
        (cluster.directory / "history-ledger.toml").unlink(missing_ok=True)
        run_successfully(*command)
        start_replicas([replica])
        epochs.append(get_new_epoch(cluster))
    if epochs[1] <= epochs[0]:
        pytest.fail(f"the epochs of two restores are {epochs}")


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_restore_that_is_killed_at_any_step_is_repeated(cluster: Cluster) -> None:
    replica, = cluster.replicas
    cluster.write_contacts(replica)
    command = [*make_restore_command(replica, create_backup(cluster)), "--replace"]
    lost_epoch = get_new_epoch(cluster)
    replica.stop_process()
    data_directory = replica.data_directory
    # Each creates or moves the directory or the file that it names.
    for system_call, path in [("mkdir", "scratch/store"), ("rename", "log"), ("rename", "store"),
                              ("rename", "scratch/store"), ("mkdir", "log"),
                              ("rename", "log/generation.tmp")]:
        result = subprocess.run(
            ["strace", "--follow-forks", "--output=/dev/null", f"--trace={system_call}",
             f"--trace-path={data_directory / path}", f"--inject={system_call}:signal=KILL",
             CEDARLINE, *map(str, command)], check=False)
        assert result.returncode == -signal.SIGKILL, path
        run_successfully(*command)
        start_replicas([replica])
        cluster.check_durability()
        assert (epoch := get_new_epoch(cluster)) > lost_epoch
        lost_epoch = epoch
        replica.stop_process()
