#!/usr/bin/python3
"""Imports accounts into local replicas, and measures them under `cedarline load`.

Arguments that are not listed here go to `cedarline load`. docs/directory-load.md describes
the output, and journal/results/results-0.1.md has examples.
"""

import argparse
import contextlib
import json
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests" / "e2e"))

from cluster import Cluster, Replica  # noqa: E402
from driver import CEDARLINE, Message  # noqa: E402

START_TIMEOUT = 1200.0
POLL_INTERVAL = 0.02
SAMPLE_INTERVAL = 2.0
MIB = 1 << 20
SUBNET_FILE_NAME = "subnet"
LOG_LINE_COUNT = 5


class ReplicaError(Exception):
    pass


def print_event(event: str, **fields: object) -> None:
    sys.stdout.write(json.dumps({"event": event, **fields}) + "\n")
    sys.stdout.flush()


def parse_cores(text: str) -> set[int]:
    first, _, last = text.partition("-")
    return set(range(int(first), int(last or first) + 1))


@contextlib.contextmanager
def pin_children(cores: set[int] | None) -> Iterator[None]:
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores or previous_cores)
    yield
    os.sched_setaffinity(0, previous_cores)


def get_directory_size(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*"))


def link_or_copy_file(source: str, destination: str) -> None:
    """RocksDB never modifies a table file, so the replicas can share its disk space."""
    if source.endswith(".sst"):
        os.link(source, destination)
    else:
        shutil.copy(source, destination)


def import_accounts(image: Path, account_count: int, replica_count: int) -> None:
    """A store belongs to its network, so `image` holds that network's keys and settings too."""
    with tempfile.TemporaryDirectory(dir=image.parent) as path, \
            Cluster(Path(path) / "network", replica_count) as cluster:
        replica = cluster.replicas[0]
        start_time = time.monotonic()
        subprocess.run([CEDARLINE, "load-import", f"--config={replica.config_file}",
                        f"--accounts={account_count}"], check=True, stdout=sys.stderr)
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        print_event("imported", elapsed_s=time.monotonic() - start_time,
                    cpu_s=usage.ru_utime + usage.ru_stime, peak_rss_mib=usage.ru_maxrss // 1024,
                    store_mib=get_directory_size(replica.data_directory) // MIB)
        for other in cluster.replicas[1:]:
            other.wipe_disk()
            shutil.copytree(replica.data_directory, other.data_directory,
                            copy_function=link_or_copy_file)
        (cluster.directory / SUBNET_FILE_NAME).write_text(cluster.subnet)
        cluster.directory.rename(image)


def install_image(image: Path, cluster: Cluster) -> None:
    """Replace the cluster's network with that of `image`, on the cluster's addresses."""
    shutil.rmtree(cluster.directory)
    shutil.copytree(image, cluster.directory, copy_function=link_or_copy_file)
    image_subnet = (image / SUBNET_FILE_NAME).read_text()
    for path in [*cluster.directory.rglob("network.toml"),
                 *cluster.directory.rglob("replica.toml")]:
        path.write_text(path.read_text().replace(f'"{image_subnet}.', f'"{cluster.subnet}.'))


def describe_failure(replica: Replica, problem: str) -> str:
    last_lines = replica.log_file.read_text().splitlines()[-LOG_LINE_COUNT:]
    return "\n".join([f"{replica.directory.name} {problem}. Its log ends with:", *last_lines])


def list_processes(replica: Replica) -> list[psutil.Process]:
    if not (process := replica.process):
        return []
    supervisor = psutil.Process(process.pid)
    return [supervisor, *supervisor.children()]


def sample_sizes(replica: Replica) -> dict[str, int]:
    """Return nothing if the replica is not running, or a file disappears meanwhile."""
    with contextlib.suppress(OSError, psutil.Error):
        return {"rss_mib": sum(child.memory_info().rss for child in list_processes(replica)) // MIB,
                "etcd_in_use_mib": int(replica.get_metric("log_bytes")) // MIB,
                "etcd_files_mib": get_directory_size(replica.data_directory / "log") // MIB,
                "store_mib": get_directory_size(replica.data_directory / "store") // MIB}
    return {}


class Measurement:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.options = options
        self.start_time = time.monotonic()
        self.has_ended = threading.Event()
        # Held while a replica is stopped on purpose.
        self.process_lock = threading.Lock()

    def get_elapsed_time(self) -> float:
        return round(time.monotonic() - self.start_time, 2)

    def start_replicas(self, replicas: list[Replica]) -> None:
        for replica in replicas:
            cores = self.options.replica_cores
            with pin_children(cores[self.cluster.replicas.index(replica) % len(cores)]):
                replica.start_process()
        deadline = time.monotonic() + self.options.start_timeout
        for replica in replicas:
            while not (health := replica.get_health()).get("is_serving", False):
                self.check_replicas_running()
                if time.monotonic() > deadline:
                    raise ReplicaError(describe_failure(
                        replica, f"does not serve after {self.options.start_timeout} s, and its "
                        f"state is: {health.get('state', 'unknown')}"))
                time.sleep(POLL_INTERVAL)

    def check_replicas_running(self) -> None:
        with self.process_lock:
            for replica in self.cluster.replicas:
                if replica.process and (status := replica.process.poll()) is not None:
                    raise ReplicaError(describe_failure(replica, f"exited with status {status}"))

    def watch_replicas(self, generator: subprocess.Popen[bytes]) -> None:
        """End the load if a replica exits: its enrolment would wait for a day."""
        try:
            while not self.has_ended.wait(POLL_INTERVAL):
                self.check_replicas_running()
        except ReplicaError:
            generator.kill()
            raise

    def read_cpu_times(self) -> dict[str, float]:
        totals = {"replicas": 0.0, "etcd": 0.0}
        for replica in self.cluster.replicas:
            for process in list_processes(replica):
                times = process.cpu_times()
                name = "etcd" if process.name() == "etcd" else "replicas"
                totals[name] += times.user + times.system
        return totals

    def sample_periodically(self) -> None:
        while not self.has_ended.wait(SAMPLE_INTERVAL):
            print_event("sizes", time_s=self.get_elapsed_time(),
                        replicas=list(map(sample_sizes, self.cluster.replicas)))

    def inject_faults(self) -> None:
        faults = [(seconds, "leader_killed") for seconds in self.options.kill_leader_at]
        faults += [(seconds, "replica_wiped") for seconds in self.options.wipe_at]
        for seconds, fault in sorted(faults):
            if self.has_ended.wait(seconds - self.get_elapsed_time()):
                return
            replica = self.cluster.list_leader_first()[0 if fault == "leader_killed" else 1]
            fault_time = self.get_elapsed_time()
            print_event(fault, time_s=fault_time, replica=self.cluster.replicas.index(replica))
            with self.process_lock:
                replica.stop_process()
            if fault == "replica_wiped":
                replica.wipe_disk()
                if self.options.rebuild_directory:
                    replica.data_directory = self.options.rebuild_directory / replica.directory.name
                    replica.set_config_value("data_dir", str(replica.data_directory))
            self.start_replicas([replica])
            print_event("replica_serving", elapsed_s=self.get_elapsed_time() - fault_time)

    def run_load(self, arguments: list[str]) -> int:
        with pin_children(self.options.load_cores):
            generator = subprocess.Popen(
                [CEDARLINE, "load", f"--network={self.cluster.directory / 'network.toml'}",
                 f"--accounts={self.options.accounts}", *arguments], stdout=subprocess.PIPE)
        assert generator.stdout
        with generator, ThreadPoolExecutor() as executor, contextlib.ExitStack() as cleanup:
            cleanup.callback(generator.kill)
            cleanup.callback(self.has_ended.set)
            tasks = [executor.submit(self.watch_replicas, generator)]
            for message in map(json.loads, generator.stdout):
                if message["event"] == "started":
                    self.start_time = time.monotonic()
                    initial_cpu_times = self.read_cpu_times()
                    tasks += [executor.submit(self.sample_periodically),
                              executor.submit(self.inject_faults)]
                if message["event"] == "measured":
                    self.add_cpu_times(message, initial_cpu_times)
                    self.has_ended.set()
                    for task in tasks:
                        task.result()
                print_event(**message)
            generator.wait()
            self.check_replicas_running()
        return generator.returncode

    def add_cpu_times(self, message: Message, initial_cpu_times: dict[str, float]) -> None:
        # A process takes its CPU time with it.
        if not self.options.kill_leader_at and not self.options.wipe_at:
            message["cpu_s"] = {name: round(total - initial_cpu_times[name], 2)
                                for name, total in self.read_cpu_times().items()}


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--work-directory", type=Path, required=True,
                        help="keeps the imported store for later runs")
    parser.add_argument("--accounts", type=int, required=True)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=NUMBER",
                        help="a value of replica.toml, such as threads=4")
    parser.add_argument("--replica-cores", type=parse_cores, nargs="+", default=[None],
                        metavar="FIRST-LAST", help="one range for all replicas, or one for each")
    parser.add_argument("--load-cores", type=parse_cores, metavar="FIRST-LAST")
    for name in ("--kill-leader-at", "--wipe-at"):
        parser.add_argument(name, type=float, nargs="+", default=[], metavar="SECONDS")
    parser.add_argument("--rebuild-directory", type=Path,
                        help="where a wiped replica keeps its data, if the work disk is too small")
    parser.add_argument("--start-timeout", type=float, default=START_TIMEOUT, metavar="SECONDS",
                        help="how long a replica may take to serve")
    return parser.parse_known_args()


def run_measurement(options: argparse.Namespace, load_arguments: list[str]) -> int:
    options.work_directory.mkdir(parents=True, exist_ok=True)
    image = options.work_directory / f"accounts-{options.accounts}-replicas-{options.replicas}"
    if not image.exists():
        import_accounts(image, options.accounts, options.replicas)
    with contextlib.ExitStack() as stack:
        def create_temporary_directory(parent: Path) -> Path:
            return Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent.resolve())))

        if options.rebuild_directory:
            options.rebuild_directory = create_temporary_directory(options.rebuild_directory)
        cluster = stack.enter_context(
            Cluster(create_temporary_directory(options.work_directory), options.replicas))
        install_image(image, cluster)
        for replica in cluster.replicas:
            for key, value in (setting.split("=") for setting in options.set):
                replica.set_config_value(key, int(value))
        measurement = Measurement(cluster, options)
        measurement.start_replicas(cluster.replicas)
        print_event("serving", elapsed_s=measurement.get_elapsed_time())
        exit_status = measurement.run_load(load_arguments)
    return exit_status


if __name__ == "__main__":
    try:
        sys.exit(run_measurement(*parse_arguments()))
    except ReplicaError as error:
        sys.exit(f"measure_directory.py: {error}")
