"""Partitions, packet loss, delay and duplication between the hosts of nodes and devices."""

import time

from audit.deployment import list_hosts
from audit.faults import LONG_FAULT_DURATIONS, Fault, FaultInjector
from audit.topology import Host, Route, add_reverse_routes, list_routes

LIGHT_LOSS_PERCENT = 3
HEAVY_LOSS_PERCENTS = (10, 30, 60)
DUPLICATE_PERCENTS = (20, 100)
LIGHT_MAX_DELAY = 0.03
# Seconds. The last exceeds a permit's duration and a request's deadline.
HEAVY_MAX_DELAYS = (0.3, 1.5, 6.0)
# On both sides of etcd's election timeout.
FLAP_INTERVAL_RANGE = (0.1, 1.5)
FLAP_COUNT = 6


class NetworkFaults:
    def __init__(self, injector: FaultInjector, device_hosts: list[Host]) -> None:
        self._injector = injector
        self._random = injector.random
        self._router = injector.deployment.router
        self._replica_hosts = list_hosts(injector.deployment.replicas)
        self._hosts = list_hosts(injector.deployment.nodes) + device_hosts
        self.minor_faults: list[Fault] = [
            self._isolate_minority, self._cut_minority_one_way, self._cut_minority_partially,
            self._duplicate_packets, self._reorder_packets]
        self.major_faults: list[Fault] = [
            self._partition_symmetrically, self._partition_one_way, self._partition_partially,
            self._flap_partition, self._lose_packets, self._delay_packets]

    def _choose_minority_routes(self, hosts: list[Host]) -> list[Route]:
        """Return the routes from a minority of the replicas to the rest of `hosts`."""
        minority = list_hosts(self._injector.choose_minority())
        return list_routes(minority, [host for host in hosts if host not in minority])

    def _choose_partition(self) -> list[Route]:
        """Return the routes from a side with a minority of the replicas to the other side."""
        side = list_hosts(self._injector.choose_minority()) + [
            host for host in self._hosts
            if host not in self._replica_hosts and self._random.random() < 0.5]
        return list_routes(side, [host for host in self._hosts if host not in side])

    def _choose_direction(self, routes: list[Route]) -> list[Route]:
        return self._random.choice([routes, [(target, source) for source, target in routes]])

    def _cut_minority_routes(self, routes: list[Route]) -> None:
        with self._router.drop_packets(routes):
            self._injector.check_service_during_fault()

    def _cut_routes(self, routes: list[Route], percent: int = 100) -> None:
        with self._router.drop_packets(routes, percent):
            self._injector.wait_during_fault(LONG_FAULT_DURATIONS[2:])

    def _isolate_minority(self) -> None:
        """Half the time, clients still reach the minority."""
        hosts = self._random.choice([self._hosts, self._replica_hosts])
        self._cut_minority_routes(add_reverse_routes(self._choose_minority_routes(hosts)))

    def _cut_minority_one_way(self) -> None:
        hosts = self._random.choice([self._hosts, self._replica_hosts])
        self._cut_minority_routes(self._choose_direction(self._choose_minority_routes(hosts)))

    def _cut_minority_partially(self) -> None:
        routes = self._choose_minority_routes(self._replica_hosts)
        self._cut_minority_routes(add_reverse_routes(self._random.sample(routes, len(routes) // 2)))

    def _duplicate_packets(self) -> None:
        with (self._router.duplicate_packets(self._random.choice(DUPLICATE_PERCENTS)),
              self._router.drop_packets(list_routes(self._hosts, self._hosts), LIGHT_LOSS_PERCENT)):
            self._injector.check_service_during_fault()

    def _reorder_packets(self) -> None:
        with self._router.delay_packets(list_routes(self._hosts, self._hosts), LIGHT_MAX_DELAY,
                                        self._random.random()):
            self._injector.check_service_during_fault()

    def _delay_packets(self) -> None:
        routes = add_reverse_routes(self._choose_partition())
        max_delay = self._random.choice(HEAVY_MAX_DELAYS)
        self._injector.periods[-1].max_delay = max_delay
        with self._router.delay_packets(routes, max_delay, self._random.random()):
            self._injector.wait_during_fault(LONG_FAULT_DURATIONS[2:])

    def _partition_symmetrically(self) -> None:
        self._cut_routes(add_reverse_routes(self._choose_partition()))

    def _partition_one_way(self) -> None:
        self._cut_routes(self._choose_direction(self._choose_partition()))

    def _partition_partially(self) -> None:
        routes = list_routes(self._hosts, self._hosts)
        self._cut_routes(self._random.sample(routes, len(routes) // 3))

    def _flap_partition(self) -> None:
        partitions = [add_reverse_routes(self._choose_partition()) for _ in range(2)]
        for _ in range(FLAP_COUNT):
            with self._router.drop_packets(self._random.choice(partitions)):
                time.sleep(self._random.uniform(*FLAP_INTERVAL_RANGE))
            time.sleep(self._random.uniform(*FLAP_INTERVAL_RANGE))

    def _lose_packets(self) -> None:
        with self._router.duplicate_packets(DUPLICATE_PERCENTS[0]):
            self._cut_routes(list_routes(self._hosts, self._hosts),
                             self._random.choice(HEAVY_LOSS_PERCENTS))
