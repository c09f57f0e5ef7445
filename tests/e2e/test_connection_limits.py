"""Connections that need no certificate take neither a replica's descriptors nor its memory."""

import contextlib
import resource
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from cluster import (CLIENT_PORT, HEALTH_PORT, PEER_PORT, RECOVERY_TIMEOUT, Cluster, Replica,
                     start_replicas)
from driver import Network, get_subnet, make_password, wait_until

OPEN_FILE_LIMIT = 1024
IDLE_CONNECTION_COUNT = 1100


@contextlib.contextmanager
def hold_idle_connections(host: str, port: int) -> Iterator[None]:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as stack:
        for _ in range(IDLE_CONNECTION_COUNT):
            connection = stack.enter_context(socket.socket())
            connection.setblocking(False)
            connection.connect_ex((host, port))
        yield


def get_process(replica: Replica) -> psutil.Process:
    assert replica.process
    return psutil.Process(replica.process.pid)


@pytest.mark.parametrize("port", [CLIENT_PORT, PEER_PORT, PEER_PORT + 1, HEALTH_PORT])
def test_idle_connections_stop_neither_the_store_nor_a_join(tmp_path: Path, port: int) -> None:
    with Cluster(tmp_path) as cluster:
        limited, _, restarted = cluster.replicas
        limited.command_prefix = ["prlimit", f"--nofile={OPEN_FILE_LIMIT}"]
        limited.set_config_value("scrub_interval_seconds", 1)
        start_replicas(cluster.replicas)
        with hold_idle_connections(limited.host, port):
            restarted.stop_process()
            start_replicas([restarted])
            scrub_count = limited.get_metric("store_scrubs_total")
            wait_until(lambda: limited.get_metric("store_scrubs_total") > scrub_count + 1,
                       RECOVERY_TIMEOUT)
            assert get_process(limited).num_fds() < 0.6 * OPEN_FILE_LIMIT
        assert not limited.list_events("store_failed")


def test_peer_port_accepts_again_after_a_lack_of_descriptors(cluster: Cluster) -> None:
    limited, _, restarted = cluster.replicas
    process = get_process(limited)
    limits = process.rlimit(psutil.RLIMIT_NOFILE)
    process.rlimit(psutil.RLIMIT_NOFILE, (3, limits[1]))
    with socket.create_connection((limited.host, PEER_PORT)):
        time.sleep(0.5)
    process.rlimit(psutil.RLIMIT_NOFILE, limits)
    restarted.stop_process()
    start_replicas([restarted])
    wait_until(lambda: restarted.get_metric("reachable_replicas") == 3)


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_health_port_reads_and_writes_a_limited_size(cluster: Cluster) -> None:
    replica, = cluster.replicas
    page_size = len(replica.fetch_page("/metrics"))
    for head in (b"GET /health", b"POST /health HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                 b"8000000\r\n"):
        with socket.create_connection((replica.host, HEALTH_PORT)) as connection:
            with pytest.raises(ConnectionError):
                connection.sendall(head + b"a" * 2**26)
    with socket.create_connection((replica.host, HEALTH_PORT)) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\nRange: bytes=" + b"0-," * 99 + b"0-\r\n\r\n")
        assert page_size / 2 < len(connection.makefile("rb").read()) < 2 * page_size


def test_idle_connections_leave_a_supernode_descriptors(network: Network) -> None:
    host = f"{get_subnet()}.60"
    peer = network.start_peer("limited", "--supernode=always", f"--listen={host}:{CLIENT_PORT}",
                              command_prefix=["prlimit", f"--nofile={OPEN_FILE_LIMIT}"])
    peer.run_command("create_account", user="ann", password=make_password("ann"))
    peer.sign_in("ann")
    process = psutil.Process(peer.process.pid)
    with hold_idle_connections(host, CLIENT_PORT):
        wait_until(lambda: process.num_fds() > OPEN_FILE_LIMIT / 2)
        time.sleep(0.5)
        peer.run_command("set_presence", presence="away")
        assert process.num_fds() < 0.9 * OPEN_FILE_LIMIT
