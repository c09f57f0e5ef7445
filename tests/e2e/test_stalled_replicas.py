"""A replica whose disk, log output or etcd stalls stops no other, and takes no damage from one."""

import contextlib
import fcntl
import os
import re
import signal
import subprocess
from pathlib import Path

import psutil
import pytest

from cluster import RECOVERY_TIMEOUT, Cluster, kill_replicas, start_replicas
from driver import CEDARLINE, run_successfully, wait_until
from mock_disk import MockDisk
from test_absent_replicas import wait_for_removal
from test_disk_faults import ETCD_DATABASE, flip_bit_after

# etcd keeps between 5,000 and 7,000 entries in memory, and then sends its database.
LAG_ENTRY_COUNT = 8000
LAG_TIMEOUT = 240.0
ACCOUNTS_OPTION = "--accounts=2000"
# A log revision is this plus etcd's revision.
IMPORTED_REVISION = 1
VARINT = rb"[\x80-\xff]*[\x00-\x7f]"


@pytest.mark.parametrize("hung_path", [".", "log/member/wal", ETCD_DATABASE, "store", "../run"])
def test_replica_whose_disk_hangs_is_removed(tmp_path: Path, hung_path: str) -> None:
    with Cluster(tmp_path) as cluster:
        _, restarted, hung = cluster.replicas
        disk = MockDisk(hung)
        start_replicas(cluster.replicas)
        disk.hang_operations(hung.data_directory / hung_path)
        wait_for_removal(cluster, 2)
        hung.wait_for_state("the disk does not respond")
        restarted.stop_process()
        start_replicas([restarted])


@pytest.mark.parametrize("hung_path", [ETCD_DATABASE, "store"])
def test_leader_whose_disk_hangs_is_removed(tmp_path: Path, hung_path: str) -> None:
    with Cluster(tmp_path) as cluster:
        disks = {replica: MockDisk(replica) for replica in cluster.replicas}
        start_replicas(cluster.replicas)
        leader, *followers = cluster.list_leader_first()
        disks[leader].hang_operations(leader.data_directory / hung_path)
        expected_participants = sorted(map(cluster.replicas.index, followers))
        wait_until(lambda: any(event["participants"] == expected_participants
                               for event in followers[0].list_events("configuration_stored")),
                   RECOVERY_TIMEOUT)


def has_exited(process: psutil.Process) -> bool:
    try:
        return bool(process.status() == psutil.STATUS_ZOMBIE)
    except psutil.NoSuchProcess:
        return True


def test_hung_scrub_does_not_keep_a_stopped_member_running(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        hung = cluster.replicas[2]
        hung.set_config_value("scrub_interval_seconds", 1)
        disk = MockDisk(hung)
        start_replicas(cluster.replicas)
        etcd, = map(psutil.Process, hung.list_child_pids())
        disk.hang_operations(hung.data_directory / ETCD_DATABASE)
        wait_until(lambda: hung.count_events("member_stopped"), RECOVERY_TIMEOUT)
        wait_until(lambda: has_exited(etcd))


@pytest.mark.parametrize("offset", [0, 16384])
def test_hung_read_of_a_table_file_is_detected(tmp_path: Path, offset: int) -> None:
    with Cluster(tmp_path) as cluster:
        cluster.import_accounts()
        hung = cluster.replicas[2]
        hung.set_config_value("scrub_interval_seconds", 1)
        disk = MockDisk(hung)
        start_replicas(cluster.replicas)
        table_file = max(hung.data_directory.glob("store/*.sst"), key=os.path.getsize)
        assert table_file.stat().st_size > offset
        disk.hang_reads(table_file, offset)
        wait_until(lambda: "the disk does not respond" in hung.get_health().get("state", ""))


def test_replica_whose_log_file_hangs_is_removed(cluster: Cluster) -> None:
    hung = cluster.replicas[2]
    hung.stop_process()
    MockDisk(hung).hang_operations(hung.log_file)
    hung.start_process()
    wait_for_removal(cluster, 2)


def test_replica_whose_standard_error_is_full_blocks_no_formation(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        *others, blocked = cluster.replicas
        os.mkfifo(blocked.log_file)
        pipe = os.open(blocked.log_file, os.O_RDWR)
        cluster.callback(os.close, pipe)
        os.write(pipe, bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        blocked.start_process()
        start_replicas(others)


def flip_bit_of_entry(database_file: Path, etcd_revision: int) -> bytes:
    """Return the start of the damaged record."""
    varint = bytes(etcd_revision >> shift & 0x7f | (0x80 if etcd_revision >> shift + 7 else 0)
                   for shift in range(0, etcd_revision.bit_length(), 7))
    # etcd's KeyValue message: key, create_revision, mod_revision, version and the value's size.
    pattern = rb"log/entry(\x10%b)?\x18%b\x20%b\x2a%b" % (VARINT, re.escape(varint), VARINT, VARINT)
    flip_bit_after(database_file, pattern)
    match = re.search(pattern + b".", database_file.read_bytes(), re.DOTALL)
    assert match
    return match[0]


@pytest.mark.parametrize("is_damaged", [False, True])
def test_voter_verifies_the_database_that_the_leader_sends(tmp_path: Path,
                                                           is_damaged: bool) -> None:
    with Cluster(tmp_path) as cluster:
        run_successfully("load-import", ACCOUNTS_OPTION,
                         *(f"--config={replica.config_file}" for replica in cluster.replicas))
        for replica in cluster.replicas:
            replica.set_config_value("batch_interval_ms", 1)
        start_replicas(cluster.replicas)
        _, follower, _ = cluster.list_leader_first()
        etcd_pid, = follower.list_child_pids()
        # A scrub resumes a paused etcd, and the next waits ten times as long as it took. During the
        # lag, one would let the leader start to send its database before the damage.
        scrub_count = follower.get_metric("log_scrubs_total")
        os.kill(etcd_pid, signal.SIGSTOP)
        wait_until(lambda: follower.get_metric("log_scrubs_total") > scrub_count, RECOVERY_TIMEOUT)
        follower.wait_for_state("serving")
        load = cluster.enter_context(subprocess.Popen(
            [CEDARLINE, "load", f"--network={tmp_path / 'network.toml'}", ACCOUNTS_OPTION,
             "--users=1000", "--sign-ins=2000", f"--seconds={LAG_TIMEOUT:.0f}"],
            stdout=subprocess.DEVNULL))
        cluster.callback(load.kill)
        wait_until(lambda: follower.get_metric("applied_revision") > 100, LAG_TIMEOUT)
        leader, _, _ = cluster.list_leader_first()
        start_revision = 0.0

        def pause_follower_and_get_lag() -> float:
            nonlocal start_revision
            # The scrub resumes it, and it can then catch up before it is paused again.
            if psutil.Process(etcd_pid).status() != psutil.STATUS_STOPPED:
                os.kill(etcd_pid, signal.SIGSTOP)
                start_revision = leader.get_metric("applied_revision")
            return leader.get_metric("applied_revision") - start_revision

        wait_until(lambda: pause_follower_and_get_lag() > LAG_ENTRY_COUNT, LAG_TIMEOUT)
        load.kill()
        if not is_damaged:
            os.kill(etcd_pid, signal.SIGCONT)
            wait_until(lambda: follower.count_events("snapshot_verified"), RECOVERY_TIMEOUT)
            wait_until(lambda: follower.get_metric("applied_revision")
                       > start_revision + LAG_ENTRY_COUNT, RECOVERY_TIMEOUT)
            assert follower.count_events("member_started") == 1
            return
        # The log is kept from the follower's last entry, which it will not read again.
        record = flip_bit_of_entry(leader.data_directory / ETCD_DATABASE,
                                   follower.get_health()["applied_revision"] - IMPORTED_REVISION)
        os.kill(etcd_pid, signal.SIGCONT)
        with contextlib.suppress(FileNotFoundError):
            wait_until(lambda: follower.count_events("member_failed") or
                       record in (follower.data_directory / ETCD_DATABASE).read_bytes(),
                       RECOVERY_TIMEOUT)
        kill_replicas(cluster.replicas)
        start_replicas(cluster.replicas)
