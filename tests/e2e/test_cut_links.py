"""Two replicas reach each other only through the third."""

import signal

from cluster import PEER_PORT, UNUSED_PORT, Cluster, start_replicas
from driver import wait_until


def test_directory_serves_after_the_only_connected_replica_has_restarted(cluster: Cluster) -> None:
    leader, cut, connected = cluster.list_leader_first()
    for source, unreachable in ((leader, cut), (cut, leader)):
        source.set_config_value("peer_addresses", [
            f"{target.host}:{UNUSED_PORT if target is unreachable else PEER_PORT}"
            for target in cluster.replicas])
    wait_until(lambda: not cut.get_health()["is_serving"])
    cluster.write_contacts(connected)
    connected.stop_process(signal.SIGTERM)
    start_replicas([connected])
    assert cluster.read_contacts(connected) == cluster.acknowledged_contacts
