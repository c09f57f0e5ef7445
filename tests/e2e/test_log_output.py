"""The process that reads a replica's standard error stalls or exits."""

import contextlib
import os
import socket
import subprocess

from cluster import PEER_PORT, Cluster, Replica, kill_replicas, wait_until_serving
from driver import CEDARLINE, wait_until

FORMATION_TIMEOUT = 15.0


def restart_with_log_pipe(replica: Replica, is_terminal: bool = False) -> int:
    """Return the read end of the pipe that is the replica's standard error."""
    replica.stop_process()
    read_end, write_end = os.openpty() if is_terminal else os.pipe()
    replica.process = subprocess.Popen([CEDARLINE, "directory", "--config", replica.config_file],
                                       stderr=write_end, start_new_session=True)
    os.close(write_end)
    wait_until_serving([replica])
    return read_end


def fill_pipe(read_end: int) -> None:
    """A separate open file description keeps O_NONBLOCK off the replica's descriptor."""
    write_end = os.open(f"/proc/self/fd/{read_end}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_end, b"\n")
    os.close(write_end)


def fail_handshakes(replica: Replica, count: int) -> None:
    """gRPC logs each, on the thread that finds the request."""
    for _ in range(count):
        with socket.create_connection((replica.host, PEER_PORT)) as connection:
            connection.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")


def restart_together(replicas: list[Replica]) -> None:
    kill_replicas(replicas)
    for replica in replicas:
        replica.start_process()


def are_serving(replicas: list[Replica]) -> bool:
    return all(replica.get_health().get("is_serving") for replica in replicas)


def test_stalled_log_reader_of_one_replica_blocks_no_formation(cluster: Cluster) -> None:
    first, *others = cluster.replicas
    read_end = restart_with_log_pipe(first)
    cluster.callback(os.close, read_end)
    fill_pipe(read_end)
    fail_handshakes(first, 20)
    restart_together(others)
    wait_until(lambda: are_serving(others), FORMATION_TIMEOUT)


def test_replica_rejoins_after_its_log_reader_has_exited(cluster: Cluster) -> None:
    first, *others = cluster.replicas
    os.close(restart_with_log_pipe(first))
    restart_together(others)
    wait_until_serving(others)
    wait_until(lambda: are_serving([first]), FORMATION_TIMEOUT)


def test_replica_rejoins_while_its_terminal_is_not_read(cluster: Cluster) -> None:
    first, *others = cluster.replicas
    cluster.callback(os.close, restart_with_log_pipe(first, is_terminal=True))
    fail_handshakes(first, 1000)
    restart_together(others)
    wait_until(lambda: are_serving(cluster.replicas), FORMATION_TIMEOUT)
