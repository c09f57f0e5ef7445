"""No acknowledged write is lost, and service returns with no operator."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import psutil
import pytest

from cluster import PEER_PORT, Cluster, Replica, kill_replicas, start_replicas, wait_until_serving
from driver import wait_until

Fault = Callable[[Replica], object]


def make_file_fault(pattern: str, damage: Callable[[Path], object]) -> Fault:
    def damage_files(replica: Replica) -> None:
        replica.stop_process()
        paths = list(replica.data_directory.glob(pattern))
        assert paths
        for path in paths:
            damage(path)
    return damage_files


def truncate_file(path: Path) -> None:
    os.truncate(path, len(path.read_bytes().rstrip(b"\0")) // 2)


def corrupt_file(path: Path) -> None:
    with open(path, "r+b") as file:
        file.seek(len(file.read().rstrip(b"\0")) // 2)
        file.write(b"\xa5" * 8)


DISK_LOSSES: dict[str, Fault] = {"wiped": Replica.wipe_disk, "rolled_back": Replica.roll_back_disk}
FILE_FAULTS = {
    "truncated_wal": make_file_fault("log/member/wal/*.wal", truncate_file),
    "corrupt_wal": make_file_fault("log/member/wal/*.wal", corrupt_file),
    "truncated_etcd_database": make_file_fault("log/member/snap/db",
                                               lambda path: os.truncate(path, 5000)),
    "corrupt_generation": make_file_fault("log/generation", corrupt_file),
    "corrupt_table": make_file_fault("store/*.sst", corrupt_file),
    "truncated_table": make_file_fault("store/*.sst", truncate_file),
    "truncated_store_wal": make_file_fault("store/*.log", truncate_file),
    "missing_manifest": make_file_fault("store/MANIFEST-*", Path.unlink),
}
FAULTS: dict[str, Fault] = {"intact": Replica.stop_process, **DISK_LOSSES, **FILE_FAULTS}


@pytest.mark.parametrize("fault", DISK_LOSSES)
def test_faulty_and_lagging_replicas_wait_for_the_paused_one(cluster: Cluster, fault: str) -> None:
    """Unguarded etcd loses acknowledged writes in this sequence."""
    leader, faulty, lagging = cluster.list_leader_first()
    faulty.copy_disk()
    lagging.stop_process()
    cluster.write_contacts(leader)
    leader.signal_group(signal.SIGSTOP)
    FAULTS[fault](faulty)
    faulty.start_process()
    lagging.start_process()
    cluster.check_unavailable([faulty, lagging])
    leader.signal_group(signal.SIGCONT)
    wait_until_serving([faulty, lagging])
    cluster.check_durability()


@pytest.mark.parametrize("fault", DISK_LOSSES)
def test_faulty_replica_does_not_elect_a_running_lagging_one(cluster: Cluster, fault: str) -> None:
    leader, faulty, lagging = cluster.list_leader_first()
    faulty.copy_disk()
    cluster.isolate_replicas([lagging])
    cluster.write_contacts(leader)
    kill_replicas([leader, faulty])
    FAULTS[fault](faulty)
    cluster.isolate_replicas([])
    faulty.start_process()
    cluster.check_unavailable([faulty, lagging])
    leader.start_process()
    cluster.check_durability()


@pytest.mark.parametrize("fault", ["intact", "corrupt_table", *DISK_LOSSES])
def test_leader_rejoins_the_running_generation(cluster: Cluster, fault: str) -> None:
    leader, follower, _ = cluster.list_leader_first()
    leader.copy_disk()
    cluster.write_contacts(leader)
    FAULTS[fault](leader)
    cluster.write_contacts(follower)
    start_replicas([leader])
    assert leader.get_health()["generation"] == 1
    follower.stop_process()
    cluster.check_durability()


@pytest.mark.parametrize("fault", FAULTS)
def test_all_replicas_crash_and_one_disk_is_faulty(cluster: Cluster, fault: str) -> None:
    """The faulty replica is 0, which is the seed's source if the logs are equally long."""
    faulty, _, lagging = cluster.replicas
    faulty.copy_disk()
    lagging.stop_process()
    cluster.write_contacts(faulty)
    kill_replicas(cluster.replicas)
    FAULTS[fault](faulty)
    start_replicas(cluster.replicas)
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [1, 5], indirect=True)
def test_all_replicas_crash_repeatedly(cluster: Cluster) -> None:
    for _ in range(3):
        cluster.write_contacts(cluster.replicas[-1])
        kill_replicas(cluster.replicas)
        start_replicas(cluster.replicas)
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_store_that_is_ahead_of_every_log_is_kept(cluster: Cluster) -> None:
    replica, = cluster.replicas
    replica.copy_disk()
    cluster.write_contacts(replica)
    replica.stop_process()
    shutil.rmtree(replica.data_directory / "log")
    (replica.directory / "data-copy/log").rename(replica.data_directory / "log")
    replica.start_process()
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_two_wiped_replicas_rejoin_together(cluster: Cluster) -> None:
    replicas = cluster.list_leader_first()
    cluster.write_contacts(replicas[0])
    for replica in replicas[:2]:
        replica.wipe_disk()
    start_replicas(replicas[:2])
    kill_replicas(replicas[3:])
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_replicas_rejoin_while_one_is_permanently_missing(cluster: Cluster) -> None:
    missing, *others = cluster.replicas
    missing.stop_process()
    missing.start_process()
    wait_until(lambda: missing.count_events("member_started") == 2)
    missing.signal_group(signal.SIGSTOP)
    for replica in others:
        cluster.write_contacts(replica)
        replica.wipe_disk()
        start_replicas([replica])
    missing.stop_process()
    cluster.check_durability()


def test_etcd_that_dies_alone_returns_as_a_learner(cluster: Cluster) -> None:
    leader = cluster.list_leader_first()[0]
    cluster.write_contacts(leader)
    etcd_pid, = leader.list_child_pids()
    assert leader.process and os.getpgid(etcd_pid) == leader.process.pid
    os.kill(etcd_pid, signal.SIGKILL)
    wait_until(lambda: leader.list_events("member_started")[-1]["is_learner"])
    cluster.check_durability()


def test_partitioned_leader_stops_serving_and_keeps_its_member(cluster: Cluster) -> None:
    leader, follower, _ = cluster.list_leader_first()
    cluster.isolate_replicas([leader])
    cluster.write_contacts(follower)
    leader.wait_for_state("no quorum")
    cluster.check_unavailable([leader])
    cluster.isolate_replicas([])
    cluster.check_durability()
    assert leader.count_events("member_started") == 1


def test_replica_behind_the_trimmed_log_downloads_a_checkpoint(cluster: Cluster) -> None:
    leader, follower, _ = cluster.list_leader_first()
    follower.copy_disk()
    cluster.write_contacts(leader)
    revision = leader.get_health()["applied_revision"]
    wait_until(lambda: leader.get_metric("trimmed_revision") >= revision)
    follower.roll_back_disk()
    follower.start_process()
    cluster.check_durability()
    assert follower.count_events("transfer_finished") == 1


@pytest.mark.parametrize("victim", ["receiver", "source"])
def test_state_transfer_is_cut_part_way(tmp_path: Path, victim: str) -> None:
    with Cluster(tmp_path) as cluster:
        receiver = cluster.replicas[0]
        receiver.set_config_value("transfer_mib_per_second", 1)
        cluster.import_accounts(50_000)
        start_replicas(cluster.replicas)
        cluster.write_contacts(receiver)
        receiver.wipe_disk()
        receiver.start_process()
        wait_until(lambda: any(path.stat().st_size > 500_000
                               for path in receiver.data_directory.glob("scratch/store/*.sst")))
        source = cluster.replicas[receiver.list_events("transfer_started")[0]["source_replica"]]
        assert not receiver.get_health()["is_voter"]
        killed = receiver if victim == "receiver" else source
        killed.stop_process()
        assert not (receiver.data_directory / "store").exists()
        killed.start_process()
        cluster.check_durability()
        assert receiver.count_events("transfer_started") > 1
        assert receiver.count_events("transfer_finished") == 1
        cluster.start_peer(receiver).sign_in("user49999")


def test_replica_with_a_full_disk_returns_when_there_is_space(tmp_path: Path) -> None:
    with contextlib.ExitStack() as cleanup, Cluster(tmp_path) as cluster:
        full, other, _ = cluster.replicas
        cluster.import_accounts()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", full.data_directory],
                          capture_output=True, check=False).returncode != 0:
            pytest.skip("mounting a small file system is not permitted")
        cleanup.callback(subprocess.check_call, ["umount", "--lazy", full.data_directory])
        start_replicas(cluster.replicas)
        filler = full.data_directory / "filler"
        with open(filler, "wb", buffering=0) as file, contextlib.suppress(OSError):
            while True:
                file.write(bytes(1 << 20))
        while not full.count_events("store_failed") + full.count_events("member_stopped"):
            cluster.write_contacts(other)
        cluster.write_contacts(other)
        # The replica tries to reopen its store several times meanwhile.
        time.sleep(2.0)
        assert full.get_health()
        filler.unlink()
        cluster.check_durability()


@pytest.mark.parametrize("cluster", [3, 5], indirect=True)
def test_faults_during_recovery(cluster: Cluster) -> None:
    generator = random.Random(len(cluster.replicas))
    for replica in cluster.replicas:
        replica.copy_disk()
    for _ in range(3):
        cluster.write_contacts(generator.choice(cluster.replicas))
        faulty = generator.sample(cluster.replicas, len(cluster.replicas) // 2)
        for _ in range(6):
            victims = generator.sample(cluster.replicas, generator.randint(1, len(faulty) * 2 + 1))
            kill_replicas(victims)
            for replica in victims:
                if replica in faulty:
                    generator.choice(list(DISK_LOSSES.values()))(replica)
                replica.start_process()
            time.sleep(generator.uniform(0.1, 1.0))
        for replica in cluster.replicas:
            wait_until_serving([replica])
        cluster.check_durability()


def test_silent_connections_to_an_unreachable_replica_are_closed(cluster: Cluster) -> None:
    """They would stay in TCP's retransmission back-off after a partition has healed."""
    leader, follower, _ = cluster.list_leader_first()
    assert leader.process
    supervisor = psutil.Process(leader.process.pid)

    def count_member_connections() -> int:
        return sum(connection.raddr in [(follower.host, PEER_PORT + slot) for slot in (1, 2)]
                   for connection in supervisor.connections("tcp"))

    assert count_member_connections() > 0
    failure_count = leader.count_events("replica_unreachable")
    follower.signal_group(signal.SIGSTOP)
    wait_until(lambda: leader.count_events("replica_unreachable") > failure_count)
    # etcd closes them itself only after 5 s of silence.
    wait_until(lambda: count_member_connections() == 0, timeout=2.0)
