"""Process control and CPU accounting. Each server is pinned to one core; the load has others."""

import contextlib
import json
import os
import secrets
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import psutil

Figures = dict[str, Any]
Command = Sequence[object]
Process = subprocess.Popen[str]

REPOSITORY = Path(__file__).resolve().parent.parent
PEER_FILES = REPOSITORY / "bench/peers"
CEDARLINE = Path(os.environ.get("CEDARLINE", REPOSITORY / "build/release/bin/cedarline")).resolve()
BENCH_LOAD = REPOSITORY / "build/release/bin/bench_load"

REPLICA_COUNT = 3
# Enough for SIPp to offer OVERLOAD_RATE, with retransmissions, and read every response.
LOAD_CORE_COUNT_MAX = 12
CORES = sorted(os.sched_getaffinity(0))
# Where the machine allows it, each replica has a core, as each peer's single worker does.
SERVER_CORES = CORES[:REPLICA_COUNT if len(CORES) >= 8 else 1]
LOAD_CORES = CORES[len(SERVER_CORES):][-LOAD_CORE_COUNT_MAX:] or CORES
# 1, 2 or 4, so that users and packets divide evenly.
GENERATOR_COUNT = max(count for count in (1, 2, 4) if count <= len(LOAD_CORES))

ACCOUNT_COUNT = 50_000
OVERLOAD_RATE = 72_000
PACKETS_IN_FLIGHT = 200
REPLY_DEADLINE = 5.0
START_TIMEOUT = 90.0


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + START_TIMEOUT
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {START_TIMEOUT} s for {description}")
        time.sleep(0.1)


def list_process_tree(process: Process) -> list[psutil.Process]:
    if process.poll() is not None:
        raise RuntimeError(f"{process.args!r} exited with status {process.returncode}")
    root = psutil.Process(process.pid)
    return [root, *root.children(recursive=True)]


def read_event(generator: Process, name: str) -> Figures:
    assert generator.stdout
    for line in generator.stdout:
        if (message := json.loads(line))["event"] == name:
            return dict(message)
    raise RuntimeError(f"{generator.args!r} exited before its {name} event")


class Testbed(contextlib.ExitStack):
    """The files, addresses and processes of one run. Closing it removes them."""

    def __init__(self, seconds: float) -> None:
        super().__init__()
        self.seconds = seconds
        # /var/tmp is on a disk, so a replica's fsync is real.
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        # The end-to-end tests use 127.1.0.0/16.
        self.subnet = f"127.{2 + secrets.randbelow(253)}"
        self.server_ip = f"{self.subnet}.0.1"
        self._servers: list[tuple[str, Process]] = []
        self._log = self.enter_context(open(self.directory / "output.log", "a"))
        self.push(self._print_log_on_error)

    def _print_log_on_error(self, error_type: object, *_: object) -> None:
        if error_type:
            print(Path(self._log.name).read_text(errors="replace")[-3000:])

    def start_process(self, cores: list[int], command: Command, has_pipes: bool = False) -> Process:
        process = self.enter_context(subprocess.Popen(
            ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)],
            cwd=self.directory, text=True, process_group=0, stderr=self._log,
            stdin=subprocess.PIPE if has_pipes else subprocess.DEVNULL,
            stdout=subprocess.PIPE if has_pipes else self._log))

        def kill_group() -> None:
            if process.returncode is None:
                os.killpg(process.pid, signal.SIGKILL)

        self.callback(kill_group)
        return process

    def run_command(self, command: Command) -> None:
        check_exit_status(self.start_process(LOAD_CORES, command))

    def start_server(self, name: str, command: Command, core_index: int = 0) -> None:
        """Start a process whose CPU time counts, under `name`."""
        core = SERVER_CORES[core_index % len(SERVER_CORES)]
        self._servers.append((name, self.start_process([core], command)))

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
        generators = [self.start_process(LOAD_CORES, [*command, "--seconds", self.seconds], True)
                      for command in commands]
        for generator in generators:
            read_event(generator, "enrolled")

        def generate_load() -> Figures:
            for generator in generators:
                print(file=generator.stdin, flush=True)
            return summarize([read_event(generator, "measured") for generator in generators])

        figures = self.measure_load(generate_load)
        for generator in generators:
            check_exit_status(generator)
        return figures

    def measure_bench_load(self, arguments: Command, **totals: int) -> Figures:
        """Run `bench_load`. Its options in `totals` are divided among the generators."""
        shares = {name: total // GENERATOR_COUNT for name, total in totals.items()}
        options = [f"--{name.replace('_', '-')}={share}" for name, share in shares.items()]
        return self.measure_generators(
            [[BENCH_LOAD, *arguments, *options, f"--first-ip={self.subnet}.{32 * (index + 1)}.1",
              f"--first-account={index * shares['users']}"] for index in range(GENERATOR_COUNT)],
            sum_results)


def check_exit_status(process: Process) -> None:
    if process.wait(START_TIMEOUT) != 0:
        raise subprocess.CalledProcessError(process.returncode, process.args)


def sum_results(results: list[Figures]) -> Figures:
    return {"offered": sum(result["offered"] for result in results),
            "succeeded": sum(result["succeeded"] for result in results),
            "p99_ms": round(max(result["latency_ms"]["p99"] for result in results), 2)}
