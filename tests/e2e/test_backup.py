"""`backup` and `restore`, with lagging replicas, interruptions and unusual file systems."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import psutil
import pytest

from cluster import Cluster, kill_replicas, start_replicas
from driver import (CEDARLINE, REPOSITORY, WITHOUT_MODE_OVERRIDE, run_cedarline, run_successfully,
                    wait_until)


def check_restored_backup(cluster: Cluster, backup: Path) -> None:
    for replica in cluster.replicas:
        replica.wipe_disk()
        run_successfully("restore", "--config", replica.config_file, "--from", backup)
    start_replicas(cluster.replicas)
    cluster.check_durability()


def test_backup_has_the_writes_that_the_local_replica_lacks(cluster: Cluster) -> None:
    leader, follower, _ = cluster.list_leader_first()
    writer = cluster.start_writer(leader)
    for pid in follower.list_child_pids():
        psutil.Process(pid).suspend()
    assert all(cluster.try_write(writer) for _ in range(5))
    backup = cluster.directory / "backup"
    run_successfully("backup", "--config", follower.config_file, "--out", backup)
    kill_replicas(cluster.replicas)
    check_restored_backup(cluster, backup)


def test_replica_that_recovered_alone_is_backed_up(cluster: Cluster) -> None:
    survivor = cluster.replicas[0]
    kill_replicas(cluster.replicas)
    survivor.start_process()
    survivor.wait_for_state("waiting for replica")
    run_successfully("recover", "--config", survivor.config_file, "--accept-data-loss",
                     "--without", 1, 2)
    survivor.wait_for_state("serving")
    run_successfully("backup", "--config", survivor.config_file,
                     "--out", cluster.directory / "backup")


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_interrupted_backup_is_repeated(cluster: Cluster) -> None:
    replica, = cluster.replicas
    cluster.write_contacts(replica)
    backup = cluster.directory / "backup"
    partial_backup = cluster.directory / "backup.partial"
    command = ["backup", "--config", str(replica.config_file), "--out", str(backup)]
    # strace stops the command at its first write of a downloaded file.
    with subprocess.Popen(["strace", "-o", "/dev/null", "-e", "trace=sync_file_range", "-e",
                           "inject=sync_file_range:signal=SIGSTOP", CEDARLINE, *command],
                          start_new_session=True) as interrupted:
        try:
            wait_until(lambda: any(partial_backup.glob("scratch/store/*")))
            concurrent_result = run_cedarline(*command)
        finally:
            os.killpg(interrupted.pid, signal.SIGKILL)
    run_successfully(*command)
    assert concurrent_result.returncode == 2
    assert "in use by another process" in concurrent_result.stderr
    assert sorted(path.name for path in backup.iterdir()) == ["log", "store"]
    assert not partial_backup.exists()
    check_restored_backup(cluster, backup)


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_backup_keeps_other_files_at_its_partial_path(cluster: Cluster) -> None:
    notes = cluster.directory / "backup.partial/notes"
    notes.parent.mkdir()
    notes.touch()
    result = run_cedarline("backup", "--config", cluster.replicas[0].config_file,
                           "--out", cluster.directory / "backup")
    assert result.returncode == 2 and "backup.partial" in result.stderr
    assert list(notes.parent.iterdir()) == [notes]


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_write_protected_backup_is_restored(cluster: Cluster) -> None:
    replica, = cluster.replicas
    cluster.write_contacts(replica)
    backup = cluster.directory / "backup"
    run_successfully("backup", "--config", replica.config_file, "--out", backup)
    subprocess.run(["chmod", "-R", "a-w", backup], check=True)
    replica.wipe_disk()
    subprocess.run([*WITHOUT_MODE_OVERRIDE, CEDARLINE, "restore", "--config", replica.config_file,
                    "--from", backup], check=True)
    assert all(path.stat().st_mode & 0o200 for path in replica.data_directory.rglob("*"))
    start_replicas(cluster.replicas)
    cluster.check_durability()


def read_documented_restore() -> str:
    section = (REPOSITORY / "docs/operations.md").read_text().partition("\n## Restore\n")[2]
    return str(re.findall(r'ssh root@\$host "(.*?)" < backup\.tar', section, re.DOTALL)[0])


@pytest.mark.parametrize("cluster", [1], indirect=True)
@pytest.mark.parametrize("layout", ["mount_point", "symbolic_link"])
def test_documented_restore_keeps_the_data_on_its_volume(cluster: Cluster, layout: str) -> None:
    replica, = cluster.replicas
    cluster.write_contacts(replica)
    run_successfully("backup", "--config", replica.config_file,
                     "--out", cluster.directory / "backup")
    archive = subprocess.check_output(["tar", "-c", "-C", cluster.directory, "backup"])
    saved_contacts = set(cluster.acknowledged_contacts)
    cluster.write_contacts(replica)
    replica.stop_process(signal.SIGTERM)

    volume = replica.data_directory.rename(cluster.directory / "volume")
    attach_volume = (f"mkdir data && mount --bind {volume} data" if layout == "mount_point"
                     else f"ln -s {volume} data")
    subprocess.run(
        ["unshare", "--mount", "--map-root-user", "bash", "-ec",
         f"{attach_volume}\n{read_documented_restore()}"],
        input=archive, check=True, cwd=replica.directory,
        env={"replica_dir": str(replica.directory), "as_user": "",
             "PATH": f"{CEDARLINE.parent}:{os.environ['PATH']}"})
    replica.set_config_value("data_dir", str(volume))
    start_replicas(cluster.replicas)
    assert cluster.read_contacts(replica) == saved_contacts
    assert len(list(volume.glob("replaced-*/store/CURRENT"))) == 1


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_damaged_backup_replaces_nothing(cluster: Cluster) -> None:
    replica, = cluster.replicas
    backup = cluster.directory / "backup"
    run_successfully("backup", "--config", replica.config_file, "--out", backup)
    cluster.write_contacts(replica)
    replica.stop_process(signal.SIGTERM)
    shutil.move(next(backup.glob("store/*.sst")), cluster.directory)
    result = run_cedarline("restore", "--replace", "--config", replica.config_file,
                           "--from", backup)
    assert result.returncode == 2 and "Corruption" in result.stderr
    start_replicas(cluster.replicas)
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_commands_raise_their_soft_descriptor_limit(cluster: Cluster) -> None:
    """An open store holds a descriptor for each table file."""
    replica, = cluster.replicas
    for arguments in (["backup", "--out"], ["restore", "--from"]):
        subprocess.run(["prlimit", "--nofile=10:", CEDARLINE, *arguments,
                        cluster.directory / "backup", "--config", replica.config_file], check=True)
        replica.wipe_disk()
