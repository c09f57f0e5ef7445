"""Injects one fault at a time, and checks that the directory serves wherever it must.

A minor fault leaves a directory majority, the supernodes and the devices running and connected.
Any other fault is major.
"""

import random
import time
from collections.abc import Callable
from typing import TypeVar

from audit.deployment import Deployment, Node
from audit.record import FaultPeriod
from audit.verdict import Verdict
from driver import Peer, is_running, read_clock, wait_until

RECOVERY_TIMEOUT = 90.0
SERVICE_DEADLINE = 15.0
SERVICE_CHECK_INTERVAL = 0.1
FAULT_DURATIONS = (0.3, 1.0, 3.0, 6.0)
# On both sides of the removal of an absent replica, which is after 10 to 12 s.
LONG_FAULT_DURATIONS = (*FAULT_DURATIONS, 12.0, 16.0)

Fault = Callable[[], None]
Element = TypeVar("Element")


class FaultInjector:
    def __init__(self, deployment: Deployment, writer: Peer, verdict: Verdict, seed: int) -> None:
        """`writer` is signed in, on a host that no fault cuts off."""
        self.deployment = deployment
        self.random = random.Random(seed)
        self.periods: list[FaultPeriod] = []
        self.steps: list[tuple[float, str, list[str]]] = []
        self._writer = writer
        self._nodes_without_clock: list[Node] = []
        self._verdict = verdict

    def run_faults(self, minor_faults: list[Fault], major_faults: list[Fault],
                   duration: float, min_interval: float = 1.0) -> None:
        """Inject the faults in a shuffled order, repeatedly, for `duration` seconds."""
        faults = minor_faults + major_faults
        end_time = read_clock() + duration
        while True:
            for inject_fault in self.random.sample(faults, len(faults)):
                time.sleep(min_interval + self.random.uniform(0, 3))
                if read_clock() > end_time:
                    return
                self.periods.append(FaultPeriod(inject_fault.__name__.lstrip("_"),
                                                inject_fault in major_faults, read_clock()))
                self._nodes_without_clock.clear()
                inject_fault()
                self.check_service("after_fault")
                wait_until(self.deployment.are_all_replicas_serving, RECOVERY_TIMEOUT)
                self.periods[-1].end_time = read_clock()

    def log_step(self, name: str, nodes: list[Node]) -> None:
        self.steps.append((read_clock(), name, [node.host.address for node in nodes]))

    def log_clock_loss(self, nodes: list[Node]) -> None:
        """`nodes` have started after a reboot, or on a damaged disk."""
        self._nodes_without_clock += nodes
        if all(replica in self._nodes_without_clock or not is_running(replica.pid)
               for replica in self.deployment.replicas):
            self.periods[-1].clock_loss_time = min(self.periods[-1].clock_loss_time, read_clock())

    def check_service(self, case: str) -> None:
        """Check that a write is acknowledged within SERVICE_DEADLINE."""
        start_time = read_clock()
        while (not self._writer.try_command("update_profile", display_name=str(read_clock()))["ok"]
               and read_clock() - start_time <= SERVICE_DEADLINE):
            time.sleep(SERVICE_CHECK_INTERVAL)
        self._verdict.check_delay(f"availability.{case}", read_clock() - start_time,
                                  SERVICE_DEADLINE, "from", start_time, self.periods[-1])

    def wait_during_fault(self, durations: tuple[float, ...] = FAULT_DURATIONS) -> None:
        time.sleep(self.random.choice(durations))

    def check_service_during_fault(self) -> None:
        end_time = read_clock() + self.random.choice(LONG_FAULT_DURATIONS)
        while read_clock() < end_time:
            self.check_service("in_minor_fault")
            time.sleep(SERVICE_CHECK_INTERVAL)

    def choose_minority(self) -> list[Node]:
        """Return a largest minority of replicas. It has the leader at least half the time."""
        replicas = self.random.sample(self.deployment.replicas, len(self.deployment.replicas))
        if self.random.random() < 0.5:
            leader = self.deployment.find_leader()
            replicas.sort(key=lambda replica: replica is not leader)
        minority = replicas[:(len(replicas) - 1) // 2]
        self.log_step("choose_minority", minority)
        return minority

    def choose_subset(self, elements: list[Element]) -> list[Element]:
        return self.random.sample(elements, self.random.randint(1, len(elements)))
