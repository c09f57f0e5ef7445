"""Runs one machine's generators, and sums their results."""

import argparse
import collections
import json
import subprocess
import threading
import time

from large_directory.barrier import POLL_INTERVAL, get_listen_ip
from large_directory.machine import Json, Machine
from large_directory.usage import Values

COUNTS = ("offered", "succeeded", "refused", "timed_out", "wrong")
TOTALS = ("skipped", "takeover_notices", "witness_directives")


def divide_evenly(total: int, count: int, index: int) -> int:
    return (total + count - 1 - index) // count


def merge_events(events: list[Json]) -> Json:
    """Counts are summed. A latency is that of the worst generator."""
    merged: Json = {name: sum(event[name] for event in events) for name in TOTALS}
    merged["generator_lag_ms"] = max(event["generator_lag_ms"]["p99"] for event in events)
    results = collections.defaultdict(list)
    for event in events:
        for kind, result in event.items():
            if isinstance(result, dict) and "offered" in result:
                results[kind].append(result)
    for kind, parts in results.items():
        merged[kind] = {name: sum(part[name] for part in parts) for name in COUNTS}
        for quantile in ("p50", "p99", "max"):
            merged[kind][f"{quantile}_ms"] = max(part["latency_ms"][quantile] for part in parts)
    return merged


class LoadMachine(Machine):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options)
        self.generators: list[subprocess.Popen[str]] = []
        self.readers: list[threading.Thread] = []
        self.events: dict[str, list[Json]] = collections.defaultdict(list)

    def read_gauges(self) -> Values:
        return self.usage.record_processes("generator", [item.pid for item in self.generators])

    def start_generator(self, local_index: int) -> None:
        options = self.options
        count = options.generators * len(options.load_hosts)
        index = options.generators * options.load_hosts.index(self.host) + local_index
        first_port, last_port = options.supernode_ports
        port_count = (last_port + 1 - first_port) // options.generators
        first_port += local_index * port_count
        generator = self.start_process([
            "load", f"--network={options.prepared_directory / 'network.toml'}",
            f"--accounts={options.accounts}", f"--instances={count}", f"--instance={index}",
            *(f"--{name}={divide_evenly(vars(options)[name], count, index)}"
              for name in ("users", "supernodes", "candidates")),
            f"--supernode-ip={get_listen_ip(self.host)}",
            "--supernode-ports", str(first_port), str(first_port + port_count - 1),
            f"--sign-ins={options.resumes / options.seconds / count}",
            f"--seconds={options.seconds}", f"--interval-seconds={options.sample_seconds}",
            f"--enrolment-seconds={options.enrolment_seconds}",
            f"--read-back-share={options.read_back_share}", "--wait-for-start",
            *options.load_arguments], "load.log")
        self.generators.append(generator)
        self.readers.append(threading.Thread(target=self.read_events, args=[generator]))
        self.readers[-1].start()

    def read_events(self, generator: subprocess.Popen[str]) -> None:
        assert generator.stdout
        for event in map(json.loads, generator.stdout):
            name = event["event"]
            with self.lock:
                events = self.events[f"{name} {event['start_s']}" if name == "interval" else name]
                events.append(event)
                if name == "interval" and len(events) == self.options.generators:
                    self.summary.setdefault("intervals", {})[event["start_s"]] = merge_events(
                        events)
                elif name not in ("interval", "started"):
                    self.summary[name] = merge_events(events)

    def wait_for_event(self, name: str) -> None:
        while len(self.events[name]) < self.options.generators:
            if any(generator.poll() for generator in self.generators):
                raise RuntimeError(f"a generator has failed before event {name}; see load.log")
            time.sleep(POLL_INTERVAL)

    def run_phases(self) -> None:
        self.start_phase("wait_for_replicas")
        self.barrier.wait_for_phase("start", self.options.replica_hosts)
        self.start_phase("enrolment")
        for local_index in range(self.options.generators):
            self.start_generator(local_index)
        self.wait_for_event("enrolled")
        self.barrier.publish_completion("enrolment")
        self.wait_for_measurement()
        for generator in self.generators:
            print(file=generator.stdin, flush=True)
        self.wait_for_event("measured")
        self.start_phase("read_back")
        for reader in self.readers:
            reader.join()
        if any(statuses := [generator.wait() for generator in self.generators]):
            raise RuntimeError(f"the generators exited with {statuses}; see load.log")
