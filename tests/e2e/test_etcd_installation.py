"""A replica runs only a supported etcd, and no port of the log answers without a certificate."""

import contextlib
import os
import shutil
import socket
import ssl
import subprocess
from pathlib import Path

import psutil
import pytest

from cluster import CLIENT_PORT, HEALTH_PORT, PEER_PORT, Cluster, Replica, start_replicas
from driver import CEDARLINE, DEFAULT_TIMEOUT

HTTP_REQUEST = b"GET /version HTTP/1.0\r\n\r\n"
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
TLS_ALERT = b"\x15\3"


def install_mock(directory: Path, program: str, version_line: str) -> None:
    """The mock reports another version, and otherwise runs the installed program."""
    path = directory / program
    path.write_text(f'#!/bin/sh\ncase $1 in --version|version) echo "{version_line}"; exit; esac\n'
                    f'exec {shutil.which(program)} "$@"\n')
    path.chmod(0o755)


@pytest.mark.parametrize("program, version_line", [
    ("etcd", "etcd Version: 3.6.0"), ("etcd", "etcd Version: 3.5.15"),
    ("etcd", "etcd Version: 3.4.22"), ("etcd", "unknown"),
    ("etcdctl", "etcdctl version: 3.6.23")])
def test_unsupported_version_is_refused(tmp_path: Path, program: str, version_line: str) -> None:
    replica, = Cluster(tmp_path / "cluster", 1).replicas
    install_mock(tmp_path, program, version_line)
    result = subprocess.run(["env", f"PATH={tmp_path}:{os.environ['PATH']}", CEDARLINE,
                             "directory", "--config", replica.config_file],
                            capture_output=True, text=True, timeout=DEFAULT_TIMEOUT, check=False)
    assert result.returncode == 2
    assert version_line in result.stderr
    assert "3.4 from 3.4.23 and 3.5 from 3.5.16" in result.stderr


def test_upgrade_of_etcd_under_a_running_replica_is_refused(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", 1) as cluster:
        replica, = cluster.replicas
        replica.command_prefix = ["env", f"PATH={tmp_path}:{os.environ['PATH']}"]
        start_replicas([replica])
        install_mock(tmp_path, "etcd", "etcd Version: 3.6.0")
        member_pid, = replica.list_child_pids()
        psutil.Process(member_pid).kill()
        assert replica.process and replica.process.wait(DEFAULT_TIMEOUT) == 2
        assert "3.6.0" in replica.log_file.read_text()


def exchange_bytes(connection: socket.socket, request: bytes) -> bytes:
    with connection, contextlib.suppress(ConnectionError, ssl.SSLError):
        connection.sendall(request)
        return connection.recv(4096)
    return b""


def connect_to_port(replica: Replica, port: int) -> socket.socket:
    return socket.create_connection((replica.host, port), DEFAULT_TIMEOUT)


def list_listening_ports(pid: int) -> set[int]:
    return {entry.laddr.port for entry in psutil.Process(pid).connections("tcp")
            if entry.status == psutil.CONN_LISTEN}


def make_client_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context


def test_no_port_of_the_log_answers_without_a_certificate(cluster: Cluster) -> None:
    context = make_client_context()
    context.set_alpn_protocols(["h2", "http/1.1"])
    # A restarted replica's member has the second slot, and so the second port.
    cluster.replicas[2].stop_process()
    start_replicas(cluster.replicas[2:])
    for replica in cluster.replicas:
        assert replica.process
        assert not any(map(list_listening_ports, replica.list_child_pids()))
        ports = list_listening_ports(replica.process.pid) - {CLIENT_PORT, HEALTH_PORT}
        assert ports == {PEER_PORT, PEER_PORT + 1, PEER_PORT + 2}
        for port in ports:
            for request in (HTTP_REQUEST, HTTP2_PREFACE):
                reply = exchange_bytes(connect_to_port(replica, port), request)
                assert reply[:2] in (b"", TLS_ALERT)
                with contextlib.suppress(ConnectionError, ssl.SSLError):
                    connection = context.wrap_socket(connect_to_port(replica, port))
                    assert not exchange_bytes(connection, request)


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_only_a_replica_of_this_network_reaches_etcd(cluster: Cluster, tmp_path: Path) -> None:
    replica, = cluster.replicas
    foreign_replica, = Cluster(tmp_path / "foreign", 1).replicas

    def request_version(certificate_owner: Replica | None) -> bytes:
        context = make_client_context()
        if certificate_owner:
            keys = certificate_owner.directory / "keys"
            context.load_cert_chain(keys / "replica.crt", keys / "replica.key")
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            connection = context.wrap_socket(connect_to_port(replica, PEER_PORT + 1))
            return exchange_bytes(connection, HTTP_REQUEST)
        return b""

    assert b"etcdserver" in request_version(replica)
    assert not request_version(foreign_replica)
    assert not request_version(None)
    plaintext_reply = exchange_bytes(connect_to_port(replica, PEER_PORT + 1), HTTP_REQUEST)
    assert plaintext_reply[:2] in (b"", TLS_ALERT)
