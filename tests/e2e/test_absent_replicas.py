"""A majority serves with no operator once the absent replicas have been removed."""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cluster import (PEER_PORT, RECOVERY_TIMEOUT, UNUSED_PORT, Cluster, Replica, kill_replicas,
                     start_replicas)
from driver import CEDARLINE, REPOSITORY, Message, run_cedarline, wait_until
from namespaces import run_in_namespaces

SERVICE_DEADLINE = 15.0
MEMBER_STALL_TIMEOUT = 60.0


def wait_for_removal(cluster: Cluster, remaining_count: int) -> list[Replica]:
    """Return the first `remaining_count` replicas, once they have removed the others."""
    remaining = cluster.replicas[:remaining_count]
    for replica in remaining:
        wait_until(lambda: any(event["participants"] == list(range(remaining_count))
                               for event in replica.list_events("configuration_stored")),
                   RECOVERY_TIMEOUT)
    return remaining


def wait_for_service(replicas: list[Replica]) -> None:
    wait_until(lambda: all(replica.get_health().get("is_serving") for replica in replicas),
               SERVICE_DEADLINE)


@pytest.mark.parametrize("cluster, remaining_count", [(3, 2), (5, 4), (5, 3)], indirect=["cluster"])
def test_remaining_replicas_restart_with_old_disks(cluster: Cluster, remaining_count: int) -> None:
    restarted = cluster.replicas[:len(cluster.replicas) // 2]
    for replica in restarted:
        replica.copy_disk()
    kill_replicas(cluster.replicas[remaining_count:])
    remaining = wait_for_removal(cluster, remaining_count)
    for rollback_count in (0, len(restarted)):
        cluster.write_contacts(remaining[-1])
        kill_replicas(restarted)
        for replica in restarted[:rollback_count]:
            replica.roll_back_disk()
        for replica in restarted:
            replica.start_process()
        wait_for_service(remaining)
    start_replicas(cluster.replicas[remaining_count:])
    kill_replicas(restarted)
    cluster.check_durability()


def test_rollback_to_before_a_return_waits_for_the_returned_replica(cluster: Cluster) -> None:
    faulty, lagging, returned = cluster.replicas
    returned.signal_group(signal.SIGSTOP)
    wait_for_removal(cluster, 2)
    faulty.copy_disk()
    returned.signal_group(signal.SIGCONT)
    wait_until(lambda: returned.count_events("member_started") > 1, SERVICE_DEADLINE)
    wait_for_service([returned])
    lagging.stop_process()
    cluster.write_contacts(faulty)
    kill_replicas(cluster.replicas)
    faulty.roll_back_disk()
    faulty.start_process()
    lagging.start_process()
    cluster.check_unavailable([faulty, lagging])
    returned.start_process()
    cluster.check_durability()


def test_removal_of_a_cut_off_follower_fails_no_write(tmp_path: Path) -> None:
    run_in_namespaces("env", f"PYTHONPATH={REPOSITORY / 'tools'}", sys.executable,
                      Path(__file__).with_name("cut_follower.py"), tmp_path)


def query_status(cluster: Cluster) -> Message:
    result = run_cedarline("status", "--network", cluster.directory / "network.toml", "--json")
    assert result.returncode == 1, "no supernode serves"
    return dict(json.loads(result.stdout))


@pytest.mark.parametrize("missing_indexes, expected_condition",
                         [([2], "unless at least 1"), ([1, 2], "only the missing replicas hold")])
def test_recover_is_not_advised_for_missing_replicas_but_works(
        cluster: Cluster, missing_indexes: list[int], expected_condition: str) -> None:
    first = cluster.replicas[0]
    cluster.write_contacts(first)
    assert query_status(cluster)["recovery"] is None
    kill_replicas(cluster.replicas[1:])
    for replica in cluster.replicas[1:missing_indexes[0]]:
        replica.start_process()
        replica.wait_for_state("waiting for replica 2")
    wait_until(lambda: (query_status(cluster)["recovery"] or {}).get("missing_replicas")
               == missing_indexes)
    advice = query_status(cluster)["recovery"]
    assert expected_condition in advice["loss_condition"]
    assert advice["command"] is None
    wait_until(lambda: "waits for replica" in first.fetch_page("/metrics"))
    text = run_cedarline("status", "--network", cluster.directory / "network.toml").stdout
    assert "waits for replica" in text
    assert "cedarline recover" not in text + first.fetch_page("/metrics")
    # The manual's procedure for machines that are lost.
    subprocess.run([CEDARLINE, "recover", "--config", "replica.toml", "--accept-data-loss",
                    "--without", *map(str, missing_indexes)], cwd=first.directory, check=True)
    cluster.check_durability()


def test_status_and_metrics_give_a_recover_command_when_waiting_cannot_help(
        cluster: Cluster) -> None:
    first, *others = cluster.replicas
    cluster.write_contacts(first)
    kill_replicas(cluster.replicas)
    for replica in others:
        replica.wipe_disk()
    for replica in cluster.replicas:
        replica.start_process()
    wait_until(lambda: (query_status(cluster)["recovery"] or {}).get("command"))
    command = query_status(cluster)["recovery"]["command"]
    wait_until(lambda: f'command="{command}"' in first.fetch_page("/metrics"))
    assert command in run_cedarline("status", "--network",
                                    cluster.directory / "network.toml").stdout
    subprocess.run([CEDARLINE, *command.split()[1:]], cwd=first.directory, check=True)
    cluster.check_durability()


def test_status_states_no_capacity_that_was_not_measured(cluster: Cluster) -> None:
    assert query_status(cluster)["admission"]["sign_ins_per_second"] is None


def test_follower_with_a_cut_link_keeps_its_vote(cluster: Cluster) -> None:
    leader, follower, other = cluster.list_leader_first()
    for replica, target in ((leader, follower), (follower, leader)):
        replica.set_config_value("peer_addresses", [
            f"{peer.host}:{UNUSED_PORT if peer is target else PEER_PORT}"
            for peer in cluster.replicas])
    cluster.write_contacts(other)
    time.sleep(MEMBER_STALL_TIMEOUT + 5)
    leader.stop_process()
    cluster.check_durability()
    assert follower.count_events("member_started") == 1


def test_status_names_the_replica_that_empty_ones_wait_for(cluster: Cluster) -> None:
    kill_replicas(cluster.replicas)
    for replica in cluster.replicas[:2]:
        replica.wipe_disk()
        replica.start_process()
    wait_until(lambda: (query_status(cluster)["recovery"] or {}).get("missing_replicas") == [2])
    wait_until(lambda: [replica["state"] for replica in query_status(cluster)["replicas"]]
               == ["not_serving", "not_serving", "unreachable"])
    assert "only the missing replicas hold" in query_status(cluster)["recovery"]["loss_condition"]
