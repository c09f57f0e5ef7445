"""The directory's service when the round trip between its replicas is long."""

import asyncio
import contextlib
import functools
import itertools
import signal
import threading
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

from cluster import (PEER_PORT, RECOVERY_TIMEOUT, UNUSED_PORT, Cluster, Replica, kill_replicas,
                     start_replicas, wait_until_serving)
from driver import Peer, run_cedarline, run_successfully, wait_until

PEER_PORT_COUNT = 3
CONSECUTIVE_WRITE_COUNT = 10


class DelayProxy(contextlib.ExitStack):
    """Carries the connections between the replicas. Those with an end in `distant` take
    `round_trip` seconds, half in each direction. Nothing is lost or reordered.
    """

    def __init__(self, cluster: Cluster, distant: list[Replica], round_trip: float) -> None:
        super().__init__()
        self.round_trip = round_trip
        self.handshake_duration = 0.0
        self._replicas = cluster.replicas
        self._distant = distant
        self._is_stopping = False
        for source in self._replicas:
            source.set_config_value("peer_addresses", [
                f"{target.host}:{self._get_first_port(source)}" for target in self._replicas])
        thread = threading.Thread(target=asyncio.run, args=[self._serve_connections()])
        thread.start()
        self.callback(thread.join)
        self.callback(setattr, self, "_is_stopping", True)

    def get_round_trip(self, ends: set[Replica]) -> float:
        return 0 if ends.isdisjoint(self._distant) else self.round_trip

    def _get_first_port(self, source: Replica) -> int:
        return UNUSED_PORT + PEER_PORT_COUNT * self._replicas.index(source)

    async def _serve_connections(self) -> None:
        with contextlib.ExitStack() as servers:
            for source, target, offset in itertools.product(self._replicas, self._replicas,
                                                            range(PEER_PORT_COUNT)):
                handler = functools.partial(self._forward_connection, target.host,
                                            PEER_PORT + offset, {source, target})
                server = await asyncio.start_server(handler, target.host,
                                                    self._get_first_port(source) + offset)
                servers.callback(server.close)
            while not self._is_stopping:
                await asyncio.sleep(0.05)

    async def _forward_connection(self, host: str, port: int, ends: set[Replica],
                                  reader: asyncio.StreamReader,
                                  writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            await asyncio.sleep(self.handshake_duration)
            remote_reader, remote_writer = await asyncio.open_connection(host, port)
            with contextlib.closing(remote_writer):
                await asyncio.gather(self._copy_stream(reader, remote_writer, ends),
                                     self._copy_stream(remote_reader, writer, ends))

    async def _copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter,
                           ends: set[Replica]) -> None:
        def write_data(data: bytes) -> None:
            if not writer.is_closing():
                writer.write(data)

        while data := await reader.read(65536):
            asyncio.get_running_loop().call_later(self.get_round_trip(ends) / 2, write_data, data)
        await asyncio.sleep(self.get_round_trip(ends) / 2)
        writer.close()


def wait_for_consecutive_writes(writer: Peer, timeout: float) -> None:
    deadline = time.monotonic() + timeout
    outcomes: list[bool] = []
    while outcomes[-CONSECUTIVE_WRITE_COUNT:] != [True] * CONSECUTIVE_WRITE_COUNT:
        outcomes.append(writer.try_command("update_profile", display_name="Ann")["ok"])
        assert outcomes[-1] or time.monotonic() < deadline, (
            f"{outcomes.count(False)} of {len(outcomes)} writes failed in {timeout} s")


def test_near_and_distant_replica_serve_without_the_third(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster, DelayProxy(cluster, cluster.replicas[2:], 0.4):
        *near, distant = cluster.replicas
        cluster.import_accounts(1)
        start_replicas(cluster.replicas)
        distant.stop_process()
        wait_until(lambda: any(event["participants"] == [0, 1]
                               for event in near[0].list_events("configuration_stored")))
        for replica in near:
            replica.stop_process(signal.SIGTERM)
            replica.start_process()
            wait_until_serving(near)
        start_replicas([distant])
        leader = cluster.list_leader_first()[0]
        writer = cluster.start_writer(distant)
        wait_for_consecutive_writes(writer, 10)
        leader.stop_process()
        wait_for_consecutive_writes(writer, 20)


def test_directory_serves_after_the_round_trip_has_grown(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster, DelayProxy(cluster, cluster.replicas, 0) as proxy:
        cluster.import_accounts(1)
        start_replicas(cluster.replicas)
        writer = cluster.start_writer(cluster.replicas[0])
        leader = cluster.list_leader_first()[0]
        proxy.round_trip = 0.54
        # The longer round trip alone starts an election only in some runs.
        leader.signal_group(signal.SIGSTOP)
        time.sleep(1)
        leader.signal_group(signal.SIGCONT)
        # A member that has had no leader for 60 s restarts.
        wait_for_consecutive_writes(writer, 90)


def test_replicas_connect_although_the_handshakes_outlast_three_polls(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster, DelayProxy(cluster, cluster.replicas, 0.85) as proxy:
        proxy.handshake_duration = proxy.round_trip
        for replica in cluster.replicas:
            replica.start_process()
        for replica in cluster.replicas:
            wait_until(replica.get_health)
            wait_until(lambda: replica.get_metric("reachable_replicas") == 3)


def test_recover_counts_a_distant_replica_as_running(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster, DelayProxy(cluster, cluster.replicas[2:], 0.85) as proxy:
        proxy.handshake_duration = proxy.round_trip
        first, _, distant = cluster.replicas
        for replica in (first, distant):
            replica.start_process()
            wait_until(replica.get_health)
        result = run_cedarline("recover", "--config", first.config_file, "--without", 1)
        assert "--accept-data-loss" in result.stderr, result.stderr


def test_recover_sends_the_overrides_concurrently(tmp_path: Path) -> None:
    """An override expires after 10 s, less than the handshakes with four distant replicas."""
    with Cluster(tmp_path) as cluster, DelayProxy(cluster, [], 0) as proxy:
        survivors = cluster.replicas[:2]
        cluster.import_accounts(1)
        start_replicas(cluster.replicas)
        kill_replicas(cluster.replicas)
        for replica in survivors:
            replica.start_process()
        for replica in survivors:
            replica.wait_for_state("waiting for replica 2")
        proxy.handshake_duration = 1.0
        run_successfully("recover", "--config", survivors[0].config_file, "--without", 2,
                         "--accept-data-loss")
        first_time, second_time = (
            datetime.fromisoformat(replica.list_events("override_set")[0]["time"])
            for replica in survivors)
        assert abs(second_time - first_time).total_seconds() < proxy.handshake_duration


@contextlib.contextmanager
def slow_down_follower_link(directory: Path) -> Iterator[tuple[Cluster, list[Replica]]]:
    """Yield the two other replicas, once the first member has stopped for the round trip."""
    distant: list[Replica] = []
    with Cluster(directory) as cluster, DelayProxy(cluster, distant, 0.54):
        cluster.import_accounts(1)
        start_replicas(cluster.replicas)
        *near, follower = cluster.list_leader_first()
        distant.append(follower)
        wait_until(lambda: any(replica.count_events("member_stopped")
                               for replica in cluster.replicas), RECOVERY_TIMEOUT)
        yield cluster, near


def test_slow_link_of_one_follower_stops_no_other_member(tmp_path: Path) -> None:
    with slow_down_follower_link(tmp_path) as (cluster, near):
        wait_for_consecutive_writes(cluster.start_writer(near[0]), 0)
        assert not any(replica.count_events("member_stopped") for replica in near)


def test_slow_link_carries_the_quorum_after_a_crash(tmp_path: Path) -> None:
    with slow_down_follower_link(tmp_path) as (cluster, (leader, remaining)):
        wait_until(lambda: sum(replica.count_events("member_started")
                               for replica in cluster.replicas) > len(cluster.replicas))
        wait_until_serving(cluster.replicas)
        writer = cluster.start_writer(remaining)
        leader.stop_process()
        wait_for_consecutive_writes(writer, 20)
