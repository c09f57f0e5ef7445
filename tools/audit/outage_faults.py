"""Outages of the directory and splits of the network that outlast every permit."""

import contextlib
import itertools
import time
from collections.abc import Iterator

from audit.deployment import list_hosts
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
                                    self._stop_directory_in_storm, self._split_network]
        for peer, contact in itertools.permutations(contacts):
            peer.run_command("add_contact", user=contact.record.user)

    def _stop_directory(self) -> None:
        with self._run_outage(self._process_faults.stop_nodes(self._deployment.replicas, [])):
            pass

    def _cut_off_directory(self) -> None:
        replicas, router = self._deployment.replicas, self._deployment.router
        routes = add_reverse_routes(list_routes(list_hosts(replicas), router.hosts))
        with self._run_outage(router.drop_packets(routes) if self._random.random() < 0.5
                              else pause_processes(list_processes(replicas))):
            pass

    def _stop_directory_in_storm(self) -> None:
        supernodes = self._deployment.supernodes
        victims = self._random.sample(supernodes, int(STORM_FRACTION * len(supernodes)))
        with (self._run_outage(self._process_faults.stop_nodes(self._deployment.replicas, [])),
              self._process_faults.stop_nodes(victims, [])):
            self._injector.wait_during_fault()

    def _split_network(self) -> None:
        """The island has up to half of the replicas. At exactly half, neither side has a quorum."""
        replicas, supernodes = self._deployment.replicas, self._deployment.supernodes
        nodes = (self._random.sample(replicas, self._random.randint(0, len(replicas) // 2))
                 + self._random.sample(supernodes,
                                       int(self._random.choice(ISLAND_SHARES) * len(supernodes))))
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

    @contextlib.contextmanager
    def _run_outage(self, outage: contextlib.AbstractContextManager[None]) -> Iterator[None]:
        """Run the block in `outage`, and then check that calls and presence go on."""
        # Witnesses that have restarted since the last renewal of their leases cannot vouch.
        has_witnesses = self._deployment.has_witness_coverage()
        with outage, self._announce_outage():
            start_time = read_clock()
            end_time = start_time + self._random.choice(OUTAGE_DURATIONS)
            yield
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
