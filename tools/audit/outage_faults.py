"""Outages of the directory and splits of the network that outlast every permit."""

import contextlib
import itertools
import time
from collections.abc import Iterator

from audit.deployment import Node, list_hosts
from audit.faults import SERVICE_CHECK_INTERVAL, SERVICE_DEADLINE, Fault, FaultInjector
from audit.process_faults import ProcessFaults, list_processes, pause_processes
from audit.recorder import RecordedPeer
from audit.topology import Host, add_reverse_routes, list_routes
from audit.verdict import Verdict
from driver import PRESENCE_DEADLINE, read_clock

# A witness permit lasts 15 s, and a takeover waits 15.9 s for it.
OUTAGE_DURATIONS = (20.0, 30.0)
# Of 31 witnesses, a ring needs 13 and a takeover 21. These shares lie on both sides of each.
ISLAND_SHARES = (0.2, 0.33, 0.45, 0.7)
STORM_FRACTION = 0.3


class OutageFaults:
    def __init__(self, injector: FaultInjector, process_faults: ProcessFaults,
                 device_hosts: list[Host], contacts: list[RecordedPeer], verdict: Verdict) -> None:
        """`contacts` are two signed-in peers that no fault stops or cuts off."""
        self._injector = injector
        self._process_faults = process_faults
        self._random = injector.random
        self._deployment = injector.deployment
        self._device_hosts = device_hosts
        self._contacts = contacts
        self._verdict = verdict
        self._presences = itertools.cycle(["away", "online"])
        self._call_directions = itertools.cycle(itertools.permutations(contacts))
        # The periods in which no replica served.
        self.outages: list[tuple[float, float]] = []
        self.faults: list[Fault] = [self._stop_directory, self._cut_off_directory,
                                    self._stop_directory_in_storm, self._split_network,
                                    self._stop_directory_and_pool]
        for peer, contact in itertools.permutations(contacts):
            peer.run_command("add_contact", user=contact.record.user)

    def _stop_directory(self) -> None:
        self._run_outage(self._process_faults.stop_nodes(self._deployment.replicas, []), [])

    def _cut_off_directory(self) -> None:
        replicas, router = self._deployment.replicas, self._deployment.router
        routes = add_reverse_routes(list_routes(list_hosts(replicas), router.hosts))
        self._run_outage(router.drop_packets(routes) if self._random.random() < 0.5
                         else pause_processes(list_processes(replicas)), [])

    def _stop_directory_in_storm(self) -> None:
        self._run_outage(self._process_faults.stop_nodes(self._deployment.replicas, []),
                         self._choose_peers(STORM_FRACTION))

    def _stop_directory_and_pool(self) -> None:
        """The supernodes lose their takeover notices, so only witnesses know of a replacement."""
        self._run_outage(self._process_faults.stop_nodes(self._deployment.replicas, []),
                         self._deployment.list_serving_peers())

    def _choose_peers(self, share: float) -> list[Node]:
        return [node for nodes in (self._deployment.supernodes, self._deployment.candidates)
                for node in self._random.sample(nodes, int(share * len(nodes)))]

    def _split_network(self) -> None:
        """The island has up to half of the replicas. At exactly half, neither side has a quorum."""
        replicas = self._deployment.replicas
        nodes = (self._random.sample(replicas, self._random.randint(0, len(replicas) // 2))
                 + self._choose_peers(self._random.choice(ISLAND_SHARES)))
        self._injector.log_step("island", nodes)
        island = list_hosts(nodes) + [host for host in self._device_hosts
                                      if self._random.random() < 0.5]
        rest = [host for host in list_hosts(self._deployment.nodes) + self._device_hosts
                if host not in island]
        with (self._deployment.router.drop_packets(add_reverse_routes(list_routes(island, rest))),
              self._announce_outage()):
            time.sleep(self._random.choice(OUTAGE_DURATIONS))

    @contextlib.contextmanager
    def _announce_outage(self) -> Iterator[None]:
        self._deployment.outage_event.set()
        yield
        self._deployment.outage_event.clear()

    def _run_outage(self, outage: contextlib.AbstractContextManager[None],
                    restarted_nodes: list[Node]) -> None:
        """Check that calls and presence go on during `outage`."""
        # Witnesses that have restarted since the last renewal of their leases cannot vouch.
        has_witnesses = self._deployment.has_witness_coverage()
        with outage:
            start_time = read_clock()
            end_time = start_time + self._random.choice(OUTAGE_DURATIONS)
            if restarted_nodes:
                with self._process_faults.stop_nodes(restarted_nodes, []):
                    self._injector.wait_during_fault()
            with self._announce_outage():
                self._check_presence()
                while read_clock() < end_time:
                    if has_witnesses:
                        self._check_ring()
                    time.sleep(1)
            self.outages.append((start_time, read_clock()))

    def _check_presence(self) -> None:
        owner, watcher = self._contacts
        presence = next(self._presences)
        start_time = read_clock()
        owner.run_command("set_presence", presence=presence)
        watcher.wait_for_match(
            lambda message: message.get("event") == "presence_changed"
            and message["presence"] == presence and watcher.get_event_time(message) > start_time,
            PRESENCE_DEADLINE)
        self._verdict.check_delay("presence_lag.without_directory", read_clock() - start_time,
                                  PRESENCE_DEADLINE, "from", start_time)

    def _check_ring(self) -> None:
        caller, callee = next(self._call_directions)
        start_time = read_clock()
        while (not (reply := caller.try_command("call", user=callee.record.user))["ok"]
               and read_clock() - start_time <= SERVICE_DEADLINE):
            time.sleep(SERVICE_CHECK_INTERVAL)
        self._verdict.check_delay("availability.ring_without_directory", read_clock() - start_time,
                                  SERVICE_DEADLINE, "from", start_time, reply)
        if reply["ok"]:
            for peer in (callee, caller):
                peer.try_command("hang_up", call_id=reply["call_id"])
