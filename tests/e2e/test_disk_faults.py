"""Damage to one replica's files loses no write, and is repaired with no operator."""

import contextlib
import os
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import RECOVERY_TIMEOUT, Cluster, Replica, kill_replicas, start_replicas
from driver import REPOSITORY, run_cedarline, run_successfully, wait_until
from mock_disk import TEST_PROGRAMS, MockDisk, cut_power

ETCD_DATABASE = "log/member/snap/db"


@pytest.fixture
def stopped_cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path) as cluster:
        cluster.import_accounts()
        yield cluster


def flip_bit_after(path: Path, text: bytes, distance: int = 0) -> None:
    """In place, `distance` bytes after each occurrence of `text`."""
    contents = path.read_bytes()
    offsets = [match.end() + distance for match in re.finditer(text, contents)]
    assert offsets
    with open(path, "r+b") as file:
        for offset in offsets:
            os.pwrite(file.fileno(), bytes([contents[offset] ^ 1]), offset)


def find_account_table(replica: Replica) -> Path:
    return max(replica.data_directory.glob("store/*.sst"), key=os.path.getsize)


def wait_for_counter(replica: Replica, name: str) -> None:
    wait_until(lambda: replica.get_metric(f"{name}_total") > 0, RECOVERY_TIMEOUT)


@pytest.mark.parametrize("fault", ["consistent_index", "read", "write", "sync"])
def test_power_loss_with_a_faulty_seed_source(stopped_cluster: Cluster, fault: str) -> None:
    disks = {replica: MockDisk(replica) for replica in stopped_cluster.replicas}
    start_replicas(stopped_cluster.replicas)
    leader, *followers = stopped_cluster.list_leader_first()
    disk = disks[leader]
    database_file = disk.data_directory / ETCD_DATABASE
    writer = stopped_cluster.start_writer(leader)
    # Right after a commit of etcd's database, the next writes are only in the WALs.
    writer.run_command("update_profile", display_name="committed")
    wait_until(lambda: b"committed" in database_file.read_bytes())
    assert all(stopped_cluster.try_write(writer) for _ in range(3))
    # An entry that reaches no follower makes the leader's log the longest.
    for follower in followers:
        follower.signal_group(signal.SIGSTOP)
    writer.send_request("update_profile", display_name="uncommitted")
    time.sleep(0.1)
    cut_power(list(disks.values()))
    writer.process.kill()
    if fault == "consistent_index":
        flip_bit_after(database_file, b"consistent_index", 4)
    else:
        disk.fail_operation(fault, database_file if fault == "read" else disk.data_directory)
    leader.start_process()
    start_replicas(followers)
    disk.clear_fault()
    stopped_cluster.check_durability()


def test_store_with_an_unreadable_sector_is_replaced(stopped_cluster: Cluster) -> None:
    faulty = stopped_cluster.replicas[0]
    MockDisk(faulty).fail_operation("read", find_account_table(faulty), 16_000)
    start_replicas(stopped_cluster.replicas)
    wait_until(lambda: faulty.count_events("transfer_finished"))
    stopped_cluster.write_contacts(faulty)
    stopped_cluster.check_durability()


def test_transient_read_error_on_every_disk(stopped_cluster: Cluster) -> None:
    disks = [MockDisk(replica) for replica in stopped_cluster.replicas]
    start_replicas(stopped_cluster.replicas)
    stopped_cluster.write_contacts(stopped_cluster.replicas[0])
    cut_power(disks)
    for disk in disks:
        disk.fail_operation("read", disk.data_directory)
        disk.replica.start_process()
    for disk in disks:
        disk.replica.wait_for_state("empty or damaged")
    for disk in disks:
        disk.clear_fault()
    stopped_cluster.check_durability()


def test_scrub_repairs_files_that_nothing_else_reads(stopped_cluster: Cluster) -> None:
    faulty = stopped_cluster.replicas[0]
    faulty.set_config_value("scrub_interval_seconds", 1)
    start_replicas(stopped_cluster.replicas)
    stopped_cluster.write_contacts(faulty)
    wait_for_counter(faulty, "store_scrubs")
    flip_bit_after(find_account_table(faulty), b"user1999")
    flip_bit_after(next(faulty.data_directory.glob("log/member/wal/*.wal")), b"log/entry")
    wait_until(lambda: faulty.count_events("transfer_finished")
               and faulty.count_events("member_started") == 2)
    stopped_cluster.check_durability()
    stopped_cluster.start_peer(faulty).sign_in("user1999")
    assert faulty.get_metric("damaged_logs_total") > 0
    assert faulty.get_metric("damaged_stores_total") == 1


def test_scrub_reads_the_meta_pages_of_the_database(stopped_cluster: Cluster) -> None:
    disk = MockDisk(stopped_cluster.replicas[0])
    disk.replica.set_config_value("scrub_interval_seconds", 1)
    start_replicas(stopped_cluster.replicas)
    stopped_cluster.write_contacts(disk.replica)
    disk.fail_operation("read", disk.data_directory / ETCD_DATABASE, 100)
    wait_until(lambda: disk.replica.count_events("member_started") == 2)
    stopped_cluster.check_durability()


def test_learner_does_not_keep_a_copy_of_a_damaged_database(cluster: Cluster) -> None:
    leader, _, absent = cluster.list_leader_first()
    absent.stop_process()
    cluster.write_contacts(leader)
    database_file = leader.data_directory / ETCD_DATABASE
    wait_until(lambda: b"user10" in database_file.read_bytes())
    with MockDisk(leader).pause_replica():
        flip_bit_after(database_file, b"user")
    absent.start_process()
    wait_until(lambda: leader.count_events("member_started") == 2, RECOVERY_TIMEOUT)
    cluster.check_durability()
    assert leader.get_health()["generation"] == 1
    assert absent.get_metric("damaged_logs_total") == 0


def test_replica_joins_while_the_leader_cannot_read_its_disk(stopped_cluster: Cluster) -> None:
    disks = {replica: MockDisk(replica) for replica in stopped_cluster.replicas}
    for replica in disks:
        replica.set_config_value("scrub_interval_seconds", 1)
    start_replicas(stopped_cluster.replicas)
    leader, follower, joining = stopped_cluster.list_leader_first()
    stopped_cluster.write_contacts(follower)
    joining.stop_process()
    disks[leader].fail_operation("read", disks[leader].data_directory)
    wait_for_counter(leader, "damaged_stores")
    start_replicas([joining])
    disks[leader].clear_fault()
    stopped_cluster.check_durability()


@pytest.mark.parametrize("is_needed_for_quorum", [False, True])
def test_etcd_that_hangs_on_a_damaged_database_is_replaced(cluster: Cluster,
                                                           is_needed_for_quorum: bool) -> None:
    _, faulty, other = cluster.list_leader_first()
    cluster.write_contacts(faulty)
    etcd_pid, = faulty.list_child_pids()
    os.kill(etcd_pid, signal.SIGSTOP)
    (faulty.data_directory / ETCD_DATABASE).unlink()
    if is_needed_for_quorum:
        other.stop_process()
        other.start_process()

    def pause_etcd_until_stopped() -> int:
        with contextlib.suppress(ProcessLookupError):
            os.kill(etcd_pid, signal.SIGSTOP)  # The scrub resumes it.
        return faulty.count_events("member_stopped")

    wait_until(pause_etcd_until_stopped)
    assert faulty.list_events("member_stopped")[0]["reason"] == "its log is damaged"
    cluster.check_durability()


def test_store_that_differs_from_the_majority_is_replaced(cluster: Cluster) -> None:
    faulty, *others = cluster.replicas
    cluster.write_contacts(faulty)
    faulty.stop_process()
    subprocess.check_call([TEST_PROGRAMS / "erase_account", faulty.data_directory / "store",
                           "user1999"])
    start_replicas([faulty])
    wait_until(lambda: faulty.count_events("transfer_finished"))
    assert "majority" in faulty.list_events("store_corrupt")[0]["cause"]
    cluster.check_durability()
    cluster.start_peer(faulty).sign_in("user1999")
    assert not any(replica.get_metric("damaged_stores_total") for replica in others)


def test_backup_passes_over_a_damaged_source(cluster: Cluster, tmp_path: Path) -> None:
    faulty = cluster.replicas[0]
    cluster.write_contacts(faulty)
    flip_bit_after(find_account_table(faulty), b"user1999")
    run_successfully("backup", "--config", faulty.config_file, "--out", tmp_path / "backup")
    for replica in cluster.replicas:
        replica.wipe_disk()
        run_successfully("restore", "--config", replica.config_file, "--from", tmp_path / "backup")
    start_replicas(cluster.replicas)
    cluster.check_durability()
    cluster.start_peer(faulty).sign_in("user1999")


def test_recover_replaces_no_store(cluster: Cluster) -> None:
    """One store reaches the loss marker, and is reopened, while the other is still behind it."""
    newer, lagging, lost = cluster.replicas
    lagging.stop_process()
    cluster.write_contacts(newer, 40)
    kill_replicas([newer, lost])
    for replica in (newer, lagging):
        replica.start_process()
        replica.wait_for_state("waiting for replica")
    run_successfully("recover", "--config", newer.config_file, "--without", 2, "--accept-data-loss")
    cluster.check_durability()
    assert not any(replica.count_events("transfer_started") for replica in (newer, lagging))


def test_etcd_whose_mapped_database_cannot_be_read_is_replaced(cluster: Cluster) -> None:
    """A read of a mapped page raises SIGBUS after a truncation, as it does after EIO."""
    leader, follower, _ = cluster.list_leader_first()
    cluster.write_contacts(follower)
    os.truncate(leader.data_directory / ETCD_DATABASE, 0)
    wait_until(lambda: leader.count_events("member_started") == 2, RECOVERY_TIMEOUT)
    assert "SIGBUS" in leader.log_file.read_text()
    cluster.check_durability()


def test_replica_with_damaged_files_needs_no_operator(cluster: Cluster) -> None:
    replica = cluster.replicas[0]
    replica.set_config_value("sign_in_capacity", 5000)
    replica.stop_process()
    paths = [replica.directory / name for name in (
        "replica.toml", "network.toml", "keys/directory.toml", "keys/authority.crt",
        "keys/replica.crt", "keys/replica.key")]
    expected_files = [(path.read_bytes(), path.stat().st_mode) for path in paths]
    for path in paths:
        path.write_bytes(bytes(512))
    start_replicas([replica])
    assert [(path.read_bytes(), path.stat().st_mode) for path in paths] == expected_files
    assert replica.count_events("file_repaired") == len(paths)
    replica.stop_process()
    replica.config_file.write_text("treads = 2\n" + replica.config_file.read_text())
    result = run_cedarline("directory", "--config", replica.config_file)
    assert result.returncode == 2 and "treads" in result.stderr


def test_replica_refuses_a_damaged_root_secret(stopped_cluster: Cluster) -> None:
    replica = stopped_cluster.replicas[0]
    key_file = replica.directory / "keys/directory.toml"
    key_file.write_text(re.sub('(?<=root_secret = ").', lambda digit: "01"[digit[0] == "0"],
                               key_file.read_text()))
    result = run_cedarline("directory", "--config", replica.config_file)
    assert result.returncode == 2 and "root_secret is damaged" in result.stderr


def test_sweep(tmp_path: Path) -> None:
    result = subprocess.run([REPOSITORY / "tools/sweep_disk_faults.py", "--out", tmp_path,
                             "--trials", "6", "--jobs", "3"], check=False)
    results = (tmp_path / "results.jsonl").read_text()
    assert result.returncode == 0 and results.count('"passed"') == 6, results


def test_store_whose_footer_names_a_huge_block_is_replaced(stopped_cluster: Cluster) -> None:
    """One flipped bit multiplies a size by 128, which exceeds the memory for a large table."""
    faulty = stopped_cluster.replicas[0]
    with open(find_account_table(faulty), "r+b") as file:
        # The offset and size of the metaindex block and of the index block, as varints.
        file.seek(-52, os.SEEK_END)
        file.write(2 * (b"\0" + 7 * b"\xff" + b"\1"))
    start_replicas(stopped_cluster.replicas)
    assert faulty.get_metric("damaged_stores_total") == 1
    stopped_cluster.start_peer(faulty).sign_in("user1999")
