"""A replica's restart while only the link between the leader and another follower is cut."""

import signal

import pytest

from cluster import PEER_PORT, UNUSED_PORT, Cluster, Replica
from driver import wait_until

REJOIN_TIMEOUT = 20.0


def cut_link(cluster: Cluster, first: Replica, second: Replica) -> None:
    for source, unreachable in ((first, second), (second, first)):
        source.set_config_value("peer_addresses", [
            f"{target.host}:{UNUSED_PORT if target is unreachable else PEER_PORT}"
            for target in cluster.replicas])


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_connected_replica_rejoins_while_a_follower_is_cut(cluster: Cluster) -> None:
    # A learner asks the member with the lowest index first, so that one must be a follower.
    while (leader := cluster.list_leader_first()[0]) is cluster.replicas[0]:
        leader.stop_process(signal.SIGTERM)
        leader.start_process()
    cut, *_, connected = (replica for replica in cluster.replicas if replica is not leader)
    cut_link(cluster, leader, cut)
    wait_until(lambda: not cut.get_health()["is_serving"])

    connected.stop_process(signal.SIGTERM)
    connected.start_process()
    wait_until(lambda: connected.get_health().get("is_serving"), REJOIN_TIMEOUT)
