"""Four and six replicas serve with no operator although a host never returns."""

import signal
import time
from pathlib import Path

import pytest

from administration import Admin
from cluster import (RECOVERY_TIMEOUT, Cluster, Replica, kill_replicas, start_replicas,
                     wait_until_serving)
from driver import Network, wait_until
from test_absent_replicas import query_status
from test_resize import add_replicas, remove_replicas

SERVICE_DEADLINE = 10.0


def start_within_deadline(replicas: list[Replica]) -> None:
    for replica in replicas:
        replica.start_process()
    wait_until(lambda: all(replica.get_health().get("is_serving") for replica in replicas),
               SERVICE_DEADLINE)


@pytest.mark.parametrize("replica_count", [4, 6])
def test_up_starts_an_even_count(tmp_path: Path, replica_count: int) -> None:
    with Network(tmp_path, "--replicas", replica_count, "--supernodes", 1) as network:
        wait_until(lambda: network.get_status()["serving_replicas"] == replica_count)


@pytest.mark.parametrize("cluster", [4, 6], indirect=True)
def test_write_survives_a_lost_host_and_a_minority_of_rollbacks(cluster: Cluster) -> None:
    """The last writes are left on one running disk."""
    replica_count = len(cluster.replicas)
    minority_size = (replica_count - 1) // 2
    lost, sound, *others = cluster.list_leader_first()
    rolled_back, lagging = others[:minority_size], others[minority_size:]
    for replica in rolled_back:
        replica.copy_disk()
    kill_replicas(lagging)
    cluster.write_contacts(sound)
    kill_replicas(cluster.replicas)
    for replica in rolled_back:
        replica.roll_back_disk()
    start_within_deadline([sound, *others])
    cluster.write_contacts(lagging[0])
    start_replicas([lost])
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [4], indirect=True)
def test_hosts_that_stop_seconds_apart_serve_without_the_last(cluster: Cluster) -> None:
    cluster.write_contacts(cluster.replicas[0])
    for replica in cluster.replicas:
        replica.stop_process(signal.SIGTERM)
        time.sleep(0 if replica is cluster.replicas[-1] else 3)
    start_within_deadline(cluster.replicas[:-1])
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [6], indirect=True)
def test_six_replicas_serve_and_restart_without_a_site(cluster: Cluster) -> None:
    leader, neighbour, *remaining = cluster.list_leader_first()
    cluster.write_contacts(leader)
    kill_replicas([leader, neighbour])
    writer = cluster.start_writer(remaining[0])
    wait_until(lambda: cluster.try_write(writer))
    for replica in remaining:
        wait_until(lambda: replica.get_metric("participants") == 5, RECOVERY_TIMEOUT)
    kill_replicas(remaining)
    start_within_deadline(remaining)
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [4], indirect=True)
def test_two_empty_disks_wait_for_the_missing_replica(cluster: Cluster) -> None:
    sound, *emptied, missing = cluster.replicas
    sound.stop_process()
    cluster.write_contacts(missing)
    kill_replicas(cluster.replicas)
    for replica in emptied:
        replica.wipe_disk()
    for replica in (sound, *emptied):
        replica.start_process()
    wait_until(lambda: (query_status(cluster)["recovery"] or {}).get("missing_replicas") == [3])
    assert query_status(cluster)["recovery"]["command"] is None
    start_replicas([missing])
    cluster.check_durability()


@pytest.mark.parametrize("cluster", [4], indirect=True)
def test_check_reboot_passes_only_if_a_majority_remains(cluster: Cluster) -> None:
    admin = Admin(cluster.directory)
    wait_until(lambda: all(admin.try_command("check-reboot", index)["ok"] for index in range(4)))
    result = admin.run_program("check-reboot", 4)
    assert result.returncode == 2 and "lists 4 replicas" in result.stderr
    cluster.replicas[3].stop_process()
    for index in range(3):
        assert "a write needs 3" in admin.try_command("check-reboot", index)["message"]
    wait_until(lambda: admin.try_command("check-reboot", 3)["ok"])
    kill_replicas(cluster.replicas)
    assert not admin.try_command("check-reboot", 3)["ok"]


@pytest.mark.parametrize("cluster", [3, 5], indirect=True)
def test_count_rises_by_one_and_falls_again_within_one_generation(cluster: Cluster) -> None:
    replica_count = len(cluster.replicas)
    first = cluster.replicas[0]
    cluster.write_contacts(first)
    add_replicas(cluster, replica_count + 1)
    cluster.write_contacts(cluster.replicas[-1])
    kill_replicas(remove_replicas(cluster, replica_count))
    wait_until_serving(cluster.replicas)
    assert first.get_metric("replicas") == replica_count
    assert first.count_events("formation_started") == 1
    cluster.check_durability()
