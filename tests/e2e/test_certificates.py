"""The replacement of the replicas' certificates, as docs/replica.md describes it."""

import shutil

from cluster import CLIENT_PORT, Cluster
from test_directory_operations import check_refusal, restart_in_turn


def test_certificates_are_replaced_while_the_directory_serves(cluster: Cluster) -> None:
    key_directories = [(source.directory / "keys", replica.directory / "keys") for source, replica
                       in zip(Cluster(cluster.directory / "new").replicas, cluster.replicas)]
    for source, target in key_directories:
        with open(target / "authority.crt", "a") as authorities:
            authorities.write((source / "authority.crt").read_text())
    restart_in_turn(cluster.replicas)
    for pattern in ("replica.*", "authority.*"):
        check_refusal("finish replacing the certificates", "add-replicas", "--config",
                      cluster.replicas[0].config_file, "--dir", cluster.directory, "--replica",
                      *(f"{cluster.subnet}.{number}:{CLIENT_PORT}" for number in (4, 5)))
        for source, target in key_directories:
            for path in source.glob(pattern):
                shutil.copy(path, target)
        restart_in_turn(cluster.replicas)
        cluster.write_contacts(cluster.replicas[0])
    cluster.check_durability()
    assert cluster.replicas[0].get_health()["generation"] == 1
