"""What the replicas' machines and the generators' machines have in common."""

import argparse
import contextlib
import itertools
import json
import subprocess
import threading
import time
from typing import Any

from large_directory.barrier import Barrier
from large_directory.usage import UsageRecorder, Values

Json = dict[str, Any]


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


class Machine(contextlib.ExitStack):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__()
        self.options = options
        self.host: str = (options.replica_hosts + options.load_hosts)[options.index]
        self.barrier = Barrier(self.host, options.barrier_port)
        self.usage = UsageRecorder()
        self.summary: Json = {"options": vars(options)}
        self.phase_start_times: dict[str, float] = {}
        self.lock = threading.Lock()

    def run_phases(self) -> None:
        raise NotImplementedError

    def read_gauges(self) -> Values:
        raise NotImplementedError

    def start_process(self, arguments: list[str], log_name: str) -> subprocess.Popen[str]:
        with open(self.options.output_directory / log_name, "a") as log:
            process = self.enter_context(subprocess.Popen(
                [self.options.cedarline, *arguments], stdin=subprocess.PIPE,
                stdout=subprocess.PIPE, stderr=log, text=True))
        self.callback(process.kill)
        return process

    def start_phase(self, name: str) -> None:
        self.phase_start_times[name] = time.time()
        print(f"{time.time() - self.options.start_at:.0f} s: {name}", flush=True)

    def wait_for_measurement(self) -> float:
        """Return its start time, on which all machines agree."""
        start_time: float = (self.barrier.wait_for_phase("enrolment", self.options.load_hosts)
                             + self.options.warm_up_seconds)
        self.start_phase("warm_up")
        sleep_until(start_time)
        self.start_phase("measurement")
        return start_time

    def sample_periodically(self) -> None:
        while True:
            self.usage.add_sample(self.read_gauges())
            self.write_summary()
            time.sleep(self.options.sample_seconds)

    def write_summary(self) -> None:
        with self.lock:
            origin = self.options.start_at
            boundaries = [*list(self.phase_start_times.items()), ("", time.time())]
            phases = {name: {"start_s": round(start - origin), "seconds": round(end - start, 1),
                             "per_second": self.usage.compute_rates(start, end)}
                      for (name, start), (_, end) in itertools.pairwise(boundaries)}
            for name, content in (
                    ("summary", {**self.summary, "phases": phases, "peaks": self.usage.peaks}),
                    ("samples", self.usage.samples)):
                path = self.options.output_directory / f"{name}-{self.options.index}.json"
                path.with_suffix(".tmp").write_text(json.dumps(content, default=str) + "\n")
                path.with_suffix(".tmp").replace(path)
