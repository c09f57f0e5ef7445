"""Faults of the nodes of `cedarline up`. At most a minority of disks is faulty at a time."""

import contextlib
import random
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from driver import Message, Network, is_running, read_clock, wait_until

RECOVERY_TIMEOUT = 90.0
FAULT_DURATIONS = (0.3, 1.0, 3.0, 6.0)


def list_process_tree(node: Message) -> list[psutil.Process]:
    """Return the node's process, and then its children."""
    process = psutil.Process(node["pid"])
    assert not has_exited(process), f"the node exited by itself; see {node['log']}"
    return [process, *process.children(recursive=True)]


def signal_processes(processes: list[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def has_exited(process: psutil.Process) -> bool:
    return not is_running(process.pid)


def measure_written_size(path: Path) -> int:
    """Ignore trailing zeros. One scan of a whole log would hold the GIL and delay the recorder."""
    size = 0
    with path.open("rb") as file:
        while chunk := file.read(1 << 20):
            if chunk != bytes(len(chunk)):
                size = file.tell() - len(chunk) + len(chunk.rstrip(b"\0"))
    return size


class FaultInjector(contextlib.ExitStack):
    """Runs a network in `directory`. Closing it stops every node."""

    def __init__(self, directory: Path, replica_count: int, seed: int) -> None:
        super().__init__()
        self.log: list[tuple[float, str]] = []
        self.network = self.enter_context(Network(directory, "--replicas", replica_count))
        self._random = random.Random(seed)
        for replica in self.network.replicas:
            self._copy_disk(replica)

    def run_faults(self, duration: float) -> None:
        """Inject every kind of fault in a shuffled order, repeatedly, for `duration` seconds."""
        faults = [self._kill_minority, self._kill_all_replicas, self._kill_etcd, self._pause_etcd,
                  self._pause_supervisors, self._pause_replicas, self._kill_supernodes,
                  self._pause_supernodes, self._interrupt_recovery, self._restart_up,
                  self._fail_minority, self._fail_minority, self._fail_minority_in_outage,
                  self._fail_minority_in_outage]
        end_time = read_clock() + duration
        while True:
            for inject_fault in self._random.sample(faults, len(faults)):
                time.sleep(self._random.uniform(1, 4))
                if read_clock() > end_time:
                    return
                self._run_logged(inject_fault)
                self._wait_for_recovery()

    def kill_supernode_share(self, fraction: float) -> None:
        """Kill `fraction` of the supernodes, and at least one. They stay down."""
        nodes = self.network.supernodes
        self._run_logged(self._kill_nodes,
                         self._random.sample(nodes, max(1, int(fraction * len(nodes)))))

    def _run_logged(self, function: Callable[..., None], *arguments: object) -> None:
        self.log.append((read_clock(), function.__name__.lstrip("_")))
        function(*arguments)

    def _wait_for_recovery(self) -> None:
        wait_until(lambda: self.network.get_status()["serving_replicas"]
                   == len(self.network.replicas), RECOVERY_TIMEOUT)

    def _wait_during_fault(self) -> None:
        time.sleep(self._random.choice(FAULT_DURATIONS))

    def _choose_minority(self) -> list[Message]:
        return self._random.sample(self.network.replicas, len(self.network.replicas) // 2)

    def _choose_subset(self, nodes: list[Message]) -> list[Message]:
        return self._random.sample(nodes, self._random.randint(1, len(nodes)))

    def _choose_etcd_processes(self) -> list[psutil.Process]:
        return [process for replica in self._choose_subset(self.network.replicas)
                for process in list_process_tree(replica)[1:]]

    def _kill_nodes(self, nodes: list[Message]) -> None:
        """Kill only the pids of the ready line, as an outside tool does."""
        trees = [list_process_tree(node) for node in nodes]
        signal_processes([tree[0] for tree in trees], signal.SIGKILL)
        wait_until(lambda: all(has_exited(process) for tree in trees for process in tree))

    def _restart_nodes(self, nodes: list[Message], faulty_replicas: list[Message]) -> None:
        self._kill_nodes(nodes)
        for replica in faulty_replicas:
            disk_fault = self._random.choice([self._wipe_disk, self._roll_back_disk,
                                             self._truncate_files, self._corrupt_files])
            self._run_logged(disk_fault, Path(replica["data_dir"]))
        self._wait_during_fault()
        for node in nodes:
            self.network.restart_node(node)

    def _pause_processes(self, processes: list[psutil.Process]) -> None:
        signal_processes(processes, signal.SIGSTOP)
        self._wait_during_fault()
        signal_processes(processes, signal.SIGCONT)

    def _kill_minority(self) -> None:
        self._restart_nodes(self._choose_minority(), [])

    def _kill_all_replicas(self) -> None:
        self._restart_nodes(self.network.replicas, [])

    def _kill_supernodes(self) -> None:
        self._restart_nodes(self._choose_subset(self.network.supernodes), [])

    def _kill_etcd(self) -> None:
        signal_processes(self._choose_etcd_processes(), signal.SIGKILL)
        self._wait_during_fault()

    def _pause_etcd(self) -> None:
        self._pause_processes(self._choose_etcd_processes())

    def _pause_supervisors(self) -> None:
        self._pause_processes([list_process_tree(replica)[0]
                               for replica in self._choose_subset(self.network.replicas)])

    def _pause_replicas(self) -> None:
        replicas = self._choose_subset(self.network.replicas)
        self._copy_disk(replicas[0])
        self._pause_processes([process for replica in replicas
                               for process in list_process_tree(replica)])

    def _pause_supernodes(self) -> None:
        self._pause_processes([list_process_tree(node)[0]
                               for node in self._choose_subset(self.network.supernodes)])

    def _fail_minority(self) -> None:
        minority = self._choose_minority()
        self._restart_nodes(minority, minority)

    def _fail_minority_in_outage(self) -> None:
        self._restart_nodes(self.network.replicas, self._choose_minority())

    def _interrupt_recovery(self) -> None:
        self._random.choice([self._fail_minority, self._fail_minority_in_outage])()
        time.sleep(self._random.uniform(0.05, 0.8))
        self._restart_nodes(self._choose_subset(self.network.replicas), [])

    def _restart_up(self) -> None:
        processes = [process for node in self.network.replicas + self.network.supernodes
                     for process in list_process_tree(node)]
        self.network.up.process.kill()
        self.network.close()
        wait_until(lambda: all(map(has_exited, processes)))
        self.network = self.enter_context(Network(self.network.directory))

    def _copy_disk(self, replica: Message) -> None:
        copy_directory = f"{replica['data_dir']}-copy"
        shutil.rmtree(copy_directory, ignore_errors=True)
        self.network.signal_node(replica, signal.SIGSTOP)
        shutil.copytree(replica["data_dir"], copy_directory,
                        ignore=lambda parent, names: [name for name in names
                                                      if Path(parent, name).is_socket()])
        self.network.signal_node(replica, signal.SIGCONT)

    def _wipe_disk(self, data_directory: Path) -> None:
        shutil.rmtree(data_directory)

    def _roll_back_disk(self, data_directory: Path) -> None:
        shutil.rmtree(data_directory)
        shutil.copytree(f"{data_directory}-copy", data_directory)

    def _choose_files(self, data_directory: Path) -> list[tuple[Path, int]]:
        """Return some files, each with an offset that precedes its preallocated zeros."""
        sizes = {path: measure_written_size(path)
                 for path in sorted(data_directory.rglob("*")) if path.is_file()}
        paths = [path for path, size in sizes.items() if size]
        # The large files hold the data; damage to a small one is usually detected at once.
        chosen_paths = self._random.choices(paths, [sizes[path] ** 0.5 for path in paths],
                                            k=self._random.choice([1, 3, 20]))
        return [(path, int(self._random.random() * sizes[path]))
                for path in sorted(set(chosen_paths))]

    def _truncate_files(self, data_directory: Path) -> None:
        for path, offset in self._choose_files(data_directory):
            with path.open("r+b") as file:
                file.truncate(offset)

    def _corrupt_files(self, data_directory: Path) -> None:
        for path, offset in self._choose_files(data_directory):
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(b"corrupt")
