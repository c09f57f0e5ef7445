"""Cores and CPU accounting. Each server is pinned to one core; the load has others."""

import contextlib
import os
import signal
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import psutil

from driver import (CEDARLINE, REPOSITORY, START_TIMEOUT, Argument, JsonProcess, get_claim_index,
                    run_process_group)

Figures = dict[str, Any]
Command = Sequence[Argument]
Process = subprocess.Popen[bytes]

PEER_FILES = REPOSITORY / "bench/peers"
BENCH_LOAD = CEDARLINE.with_name("bench_load")

REPLICA_COUNT = 3
# Enough for SIPp to offer OVERLOAD_RATE, with retransmissions, and read every response.
LOAD_CORE_COUNT_MAX = 12
CORES = sorted(os.sched_getaffinity(0))
# Where the machine allows it, each replica has a core, as each peer's single worker does.
SERVER_CORES = CORES[:REPLICA_COUNT if len(CORES) >= 8 else 1]
LOAD_CORES = CORES[len(SERVER_CORES):][-LOAD_CORE_COUNT_MAX:] or CORES
# A call costs its two ends about eight times what it costs the servers.
CALL_LOAD_CORES = CORES[len(SERVER_CORES):][-8 * len(SERVER_CORES):] or CORES
# 1, 2 or 4, so that users and packets divide evenly.
GENERATOR_COUNT = max(count for count in (1, 2, 4) if count <= len(LOAD_CORES))

ACCOUNT_COUNT = 50_000
OVERLOAD_RATE = 72_000
PACKETS_IN_FLIGHT = 200
RING_SECONDS = 10
# Of a generator's 200 users, 20 stay idle, so that the pairs vary.
RINGING_CALLS_PER_GENERATOR = 90


def pin_command(cores: list[int], command: Command) -> Command:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]


def list_process_tree(process: Process) -> list[psutil.Process]:
    if process.poll() is not None:
        raise RuntimeError(f"{process.args!r} exited with status {process.returncode}")
    root = psutil.Process(process.pid)
    return [root, *root.children(recursive=True)]


class Testbed(contextlib.ExitStack):
    """The files, addresses and processes of one run. Closing it removes them."""

    def __init__(self, seconds: float, parent_directory: Path = Path("/var/tmp")) -> None:
        """The default `parent_directory` is on a disk, so a replica's fsync is real."""
        super().__init__()
        self.seconds = seconds
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir=parent_directory)))
        # The end-to-end tests use 127.1.0.0/16.
        self.subnet = f"127.{2 + get_claim_index()}"
        self.server_ip = f"{self.subnet}.0.1"
        self.load_cores = LOAD_CORES
        self._servers: list[tuple[str, Process]] = []
        self._log_file = self.directory / "output.log"
        self._log_file.touch()
        self.push(self._print_log_on_error)

    def _print_log_on_error(self, error_type: object, *_: object) -> None:
        if error_type:
            print(self._log_file.read_text(errors="replace")[-3000:])

    def start_process(self, cores: list[int], command: Command) -> Process:
        return self.enter_context(
            run_process_group(pin_command(cores, command), self._log_file, self.directory))

    def start_generator(self, command: Command) -> JsonProcess:
        generator = JsonProcess(
            pin_command(self.load_cores, [*command, f"--seconds={self.seconds}"]), self.directory)
        self.callback(generator.stop_process, signal.SIGKILL)
        return generator

    def run_command(self, command: Command) -> None:
        check_exit_status(self.start_process(LOAD_CORES, command))

    def start_server(self, name: str, command: Command, core_index: int = 0,
                     core_count: int = 1) -> None:
        """Start a process whose CPU time counts, under `name`."""
        cores = SERVER_CORES[core_index % len(SERVER_CORES):][:core_count]
        self._servers.append((name, self.start_process(cores, command)))

    def read_cpu_seconds(self) -> dict[str, float]:
        totals: dict[str, float] = {}
        for server_name, server in self._servers:
            for process in list_process_tree(server):
                name = "etcd" if process.name() == "etcd" else server_name
                times = process.cpu_times()
                totals[name] = totals.get(name, 0) + times.user + times.system
        return totals

    def measure_load(self, generate_load: Callable[[], Figures]) -> Figures:
        """Add the servers' CPU time to the `offered` and `succeeded` counts of `generate_load`."""
        initial_seconds = self.read_cpu_seconds()
        figures = generate_load()
        cpu_seconds = {name: round(seconds - initial_seconds[name], 2)
                       for name, seconds in self.read_cpu_seconds().items()}
        if not figures["succeeded"]:
            raise RuntimeError(f"no operation succeeded: {figures}")
        return {"cpu_us_per_operation": 1e6 * sum(cpu_seconds.values()) / figures["succeeded"],
                "offered_per_second": round(figures["offered"] / self.seconds),
                "cpu_seconds": cpu_seconds, **figures}

    def measure_generators(self, commands: list[Command],
                           summarize: Callable[[list[Figures]], Figures]) -> Figures:
        """Run generators that behave like `cedarline load --wait-for-start`."""
        generators = list(map(self.start_generator, commands))
        for generator in generators:
            generator.wait_for_event("enrolled", START_TIMEOUT)

        def generate_load() -> Figures:
            for generator in generators:
                generator.write_line(b"")
            return summarize([generator.wait_for_event("measured", START_TIMEOUT)
                              for generator in generators])

        figures = self.measure_load(generate_load)
        for generator in generators:
            check_exit_status(generator.process)
        return figures

    def measure_bench_load(self, arguments: Command, generator_count: int = GENERATOR_COUNT,
                           **totals: int) -> Figures:
        """Run `bench_load`. Its options in `totals` are divided among the generators."""
        shares = {name: total // generator_count for name, total in totals.items()}
        options = [f"--{name.replace('_', '-')}={share}" for name, share in shares.items()]
        return self.measure_generators(
            [[BENCH_LOAD, *arguments, *options, f"--first-ip={self.subnet}.{8 * (index + 2)}.1",
              f"--first-account={index * shares['users']}"] for index in range(generator_count)],
            sum_results)


def check_exit_status(process: Process) -> None:
    if process.wait(START_TIMEOUT) != 0:
        raise subprocess.CalledProcessError(process.returncode, process.args)


def sum_results(results: list[Figures]) -> Figures:
    return {"offered": sum(result["offered"] for result in results),
            "succeeded": sum(result["succeeded"] for result in results),
            "server_datagrams": sum(result.get("server_datagrams", 0) for result in results),
            "p99_ms": round(max(result["latency_ms"]["p99"] for result in results), 2)}
