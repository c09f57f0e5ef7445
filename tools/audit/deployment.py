"""Replicas and supernodes, each on its own host, set up with the documented commands."""

import contextlib
import hashlib
import json
import re
import struct
import threading
from dataclasses import dataclass
from pathlib import Path

from audit.topology import Host, Router
from cluster import CLIENT_PORT, HEALTH_PORT, Replica
from driver import (CEDARLINE, START_TIMEOUT, Argument, run_cedarline, run_process_group,
                    run_successfully, wait_until)

# A client attaches to three, so that two clients often share none.
SUPERNODE_COUNT = 8
# A roster has 31 members, and prefers candidates to supernodes.
CANDIDATE_COUNT = 32
SUPERNODE_PORT = 7500
PASSWORD_MEMORY_KIB = 16_384


@dataclass
class Node:
    host: Host
    arguments: list[Argument]
    data_directory: Path
    log_file: Path
    pid: int = 0


def list_hosts(nodes: list[Node]) -> list[Host]:
    return [node.host for node in nodes]


def write_uptime_history(state_directory: Path) -> None:
    """Store four clean runs of ten days, which make a reachable peer a candidate."""
    runs = [struct.pack("<I?", 10 * 86_400, False)] * 4
    record = struct.pack("<B11xB", 3, len(runs)) + b"".join(runs) + bytes(11)
    state_directory.mkdir(0o700)
    (state_directory / "uptime-history").write_bytes(
        record + hashlib.blake2b(record, digest_size=32).digest())


class Deployment(contextlib.ExitStack):
    """Closing it stops every node."""

    def __init__(self, directory: Path, replica_count: int, has_witnesses: bool = False) -> None:
        super().__init__()
        self.router = Router()
        self.network_file = directory / "network.toml"
        self.has_witnesses = has_witnesses
        # Set while the directory is away from all hosts, or from an island.
        self.outage_event = threading.Event()
        self.replicas: list[Node] = []
        self._health_endpoints: list[Replica] = []
        hosts = [self.router.add_host() for _ in range(replica_count)]
        run_successfully("init", "--dir", directory, "--password-memory-kib", PASSWORD_MEMORY_KIB,
                         "--replica", *(f"{host.address}:{CLIENT_PORT}" for host in hosts))
        for index, host in enumerate(hosts):
            replica = Replica(directory / f"replica-{index}", host.address)
            replica.set_config_value("health", f"{host.address}:{HEALTH_PORT}")
            self._health_endpoints.append(replica)
            self.replicas.append(Node(host, ["directory", "--config", replica.config_file],
                                      replica.data_directory, replica.log_file))
        self.supernodes = [self._configure_peer(directory / f"supernode-{index}", "always")
                           for index in range(SUPERNODE_COUNT)]
        self.candidates = [self._configure_peer(directory / f"candidate-{index}", "automatic")
                           for index in range(CANDIDATE_COUNT if has_witnesses else 0)]
        for node in self.candidates:
            write_uptime_history(node.data_directory)
        self.nodes = self.replicas + self.supernodes + self.candidates

    def start_replicas(self) -> None:
        for node in self.replicas:
            self.start_node(node)
        wait_until(self.are_all_replicas_serving, START_TIMEOUT)

    def start_supernodes(self) -> None:
        for node in self.supernodes:
            self.start_node(node)
        wait_until(lambda: all('"role":"supernode"' in node.log_file.read_text()
                               for node in self.supernodes), START_TIMEOUT)
        for node in self.candidates:
            self.start_node(node)
        if self.has_witnesses:
            wait_until(self.has_witness_coverage, START_TIMEOUT)

    def start_node(self, node: Node) -> None:
        command = [*node.host.get_command_prefix(), str(CEDARLINE), *node.arguments]
        node.pid = self.enter_context(run_process_group(command, node.log_file, Path("/"))).pid

    def are_all_replicas_serving(self) -> bool:
        return all(endpoint.get_health().get("is_serving") for endpoint in self._health_endpoints)

    def has_witness_coverage(self) -> bool:
        status = run_cedarline("status", "--network", self.network_file, "--json")
        return bool(json.loads(status.stdout)["witness_coverage"] == 1)

    def list_serving_peers(self) -> list[Node]:
        return self.supernodes + [
            node for node in self.candidates
            if re.findall(r'"role":"(\w+)"', node.log_file.read_text())[-1:] == ["supernode"]]

    def find_leader(self) -> Node:
        """Return the first replica if none leads."""
        return next((node for node, endpoint in zip(self.replicas, self._health_endpoints)
                     if endpoint.get_health().get("is_leader")), self.replicas[0])

    def _configure_peer(self, state_directory: Path, supernode_mode: str) -> Node:
        host = self.router.add_host()
        account_file = state_directory.with_suffix(".toml")
        account_file.touch(0o600)
        account_file.write_text(f'user = "{state_directory.name}"\npassword = "supernode"\n')
        return Node(host, ["peer", "--json", "--network", self.network_file, "--state-dir",
                           state_directory, "--account-file", account_file, "--supernode",
                           supernode_mode, "--listen", f"{host.address}:{SUPERNODE_PORT}"],
                    state_directory, state_directory.with_suffix(".log"))
