"""Crashes, reboots and pauses of nodes. At most a minority of disks is faulty at a time."""

import contextlib
import signal
import time
from collections.abc import Iterator

import psutil

from audit.deployment import Node
from audit.disk_faults import DiskFaults, copy_disk
from audit.faults import Fault, FaultInjector
from cluster import wait_until_stopped
from driver import is_running, wait_until

# A quorum removes a replica that has been absent for 10 s.
REMOVAL_DELAY = 15.0


def list_process_tree(node: Node) -> list[psutil.Process]:
    """Return the node's process, and then its children."""
    assert is_running(node.pid), f"the node exited by itself; see {node.log_file}"
    process = psutil.Process(node.pid)
    return [process, *process.children(recursive=True)]


def list_processes(nodes: list[Node]) -> list[psutil.Process]:
    return [process for node in nodes for process in list_process_tree(node)]


def signal_processes(processes: list[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


@contextlib.contextmanager
def pause_processes(processes: list[psutil.Process]) -> Iterator[None]:
    signal_processes(processes, signal.SIGSTOP)
    yield
    signal_processes(processes, signal.SIGCONT)


class ProcessFaults:
    def __init__(self, injector: FaultInjector) -> None:
        self._injector = injector
        self._random = injector.random
        self._replicas = injector.deployment.replicas
        self._supernodes = injector.deployment.supernodes
        self.minor_faults: list[Fault] = [self._kill_minority, self._pause_minority,
                                          self._fail_minority, self._fail_minority]
        self.major_faults: list[Fault] = [
            self._kill_all_replicas, self._reboot_all_replicas, self._reboot_all_replicas,
            self._restart_all_nodes, self._kill_etcd, self._pause_etcd, self._pause_supervisors,
            self._pause_replicas, self._kill_supernodes, self._pause_supernodes,
            self._interrupt_recovery, self._fail_minority_in_outage, self._fail_minority_in_outage,
            self._restart_without_absent_replicas]
        if injector.deployment.candidates:
            self.major_faults += [self._kill_candidates, self._pause_candidates]
        if len(self._replicas) % 2 == 0:
            self.major_faults.append(self._restart_all_but_one_replica)
        for replica in self._replicas:
            self._copy_disk(replica)

    def kill_supernode_share(self, fraction: float) -> None:
        """Kill `fraction` of the supernodes. They stay down."""
        self._kill_nodes(self._random.sample(self._supernodes,
                                             int(fraction * len(self._supernodes))))

    def _choose_etcd_processes(self) -> list[psutil.Process]:
        return [process for replica in self._injector.choose_subset(self._replicas)
                for process in list_process_tree(replica)[1:]]

    def _kill_nodes(self, nodes: list[Node]) -> None:
        """Kill only each node's own process, as an outside tool does."""
        trees = [list_process_tree(node) for node in nodes]
        self._injector.log_step("kill", nodes)
        signal_processes([tree[0] for tree in trees], signal.SIGKILL)
        wait_until(lambda: not any(is_running(process.pid) for tree in trees for process in tree))

    @contextlib.contextmanager
    def stop_nodes(self, nodes: list[Node], faulty_replicas: list[Node],
                   reboot_probability: float = 0.5) -> Iterator[None]:
        self._kill_nodes(nodes)
        for replica in faulty_replicas:
            self._injector.log_step(DiskFaults(self._random).damage_disk(replica.data_directory),
                                    [replica])
        yield
        rebooted = [node for node in nodes if self._random.random() < reboot_probability]
        for node in nodes:
            if node in rebooted:
                node.host.reset_clocks(self._random)
            self._injector.log_step("boot" if node in rebooted else "start", [node])
            self._injector.deployment.start_node(node)
        self._injector.log_clock_loss(rebooted + faulty_replicas)

    def _restart_nodes(self, nodes: list[Node], faulty_replicas: list[Node]) -> None:
        with self.stop_nodes(nodes, faulty_replicas):
            self._injector.wait_during_fault()

    def _pause_processes(self, processes: list[psutil.Process]) -> None:
        with pause_processes(processes):
            self._injector.wait_during_fault()

    def _kill_minority(self) -> None:
        with self.stop_nodes(self._injector.choose_minority(), []):
            self._injector.check_service_during_fault()

    def _pause_minority(self) -> None:
        with pause_processes(list_processes(self._injector.choose_minority())):
            self._injector.check_service_during_fault()

    def _kill_all_replicas(self) -> None:
        self._restart_nodes(self._replicas, [])

    def _reboot_all_replicas(self) -> None:
        with self.stop_nodes(self._replicas, [], reboot_probability=1):
            time.sleep(self._random.uniform(1, 12))

    def _restart_all_nodes(self) -> None:
        with self.stop_nodes(self._replicas + self._supernodes, []):
            pass

    def _kill_supernodes(self) -> None:
        self._restart_nodes(self._injector.choose_subset(self._supernodes), [])

    def _kill_candidates(self) -> None:
        self._restart_nodes(self._injector.choose_subset(self._injector.deployment.candidates), [])

    def _pause_candidates(self) -> None:
        self._pause_processes(
            list_processes(self._injector.choose_subset(self._injector.deployment.candidates)))

    def _kill_etcd(self) -> None:
        signal_processes(self._choose_etcd_processes(), signal.SIGKILL)
        self._injector.wait_during_fault()

    def _pause_etcd(self) -> None:
        self._pause_processes(self._choose_etcd_processes())

    def _pause_supervisors(self) -> None:
        self._pause_processes([list_process_tree(replica)[0]
                               for replica in self._injector.choose_subset(self._replicas)])

    def _pause_replicas(self) -> None:
        replicas = self._injector.choose_subset(self._replicas)
        self._copy_disk(replicas[0])
        self._pause_processes(list_processes(replicas))

    def _pause_supernodes(self) -> None:
        self._pause_processes(list_processes(self._injector.choose_subset(self._supernodes)))

    def _fail_minority(self) -> None:
        minority = self._injector.choose_minority()
        self._restart_nodes(minority, minority)

    def _fail_minority_in_outage(self) -> None:
        self._restart_nodes(self._replicas, self._injector.choose_minority())

    def _interrupt_recovery(self) -> None:
        self._random.choice([self._fail_minority, self._fail_minority_in_outage])()
        time.sleep(self._random.uniform(0.05, 0.8))
        self._restart_nodes(self._injector.choose_subset(self._replicas), [])

    def _restart_without_absent_replicas(self) -> None:
        absent = self._injector.choose_subset(self._injector.choose_minority())
        restarted = self._injector.choose_subset(
            [replica for replica in self._replicas if replica not in absent])
        faulty_count = self._random.randint(0, (len(self._replicas) - 1) // 2)
        with self.stop_nodes(absent, []):
            time.sleep(REMOVAL_DELAY)
            self._restart_nodes(restarted, restarted[:faulty_count])
            self._injector.check_service("without_absent_replicas")

    def _restart_all_but_one_replica(self) -> None:
        """All fail at once. The missing replica counts as a faulty disk."""
        absent, *faulty_replicas = self._injector.choose_minority()
        others = [replica for replica in self._replicas if replica is not absent]
        with contextlib.ExitStack() as absence:
            with self.stop_nodes(others, faulty_replicas):
                absence.enter_context(self.stop_nodes([absent], []))
            self._injector.check_service("without_one_replica")

    def _copy_disk(self, replica: Node) -> None:
        processes = list_process_tree(replica)
        with pause_processes(processes):
            wait_until_stopped([process.pid for process in processes])
            copy_disk(replica.data_directory)
