#!/usr/bin/python3
"""Measures a CPU-bound replica's goodput under real clients at a multiple of its peak rate.

A refused or unanswered client costs its generator far more than a grant costs the replica. So that
the generator keeps up, a busy loop leaves the replica's front end only a share of one core.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests" / "e2e"))

from cluster import Cluster  # noqa: E402
from driver import CEDARLINE, JsonProcess, Message, run_successfully, wait_until  # noqa: E402

TIMEOUT = 600.0
DUTY_PERIOD = 0.008
FRONT_END_CORE, *OTHER_CORES = sorted(os.sched_getaffinity(0))
PEAK_USER_COUNT = 10_000
PEAK_SECONDS = 3
PEAK_RATE_FACTOR = 1.15
# The search must start below the peak.
INITIAL_RATE_PER_CORE = 50_000


def occupy_core(free_share: float) -> None:
    os.sched_setaffinity(0, {FRONT_END_CORE})
    while True:
        end_time = time.monotonic() + DUTY_PERIOD * (1 - free_share)
        while time.monotonic() < end_time:
            pass
        time.sleep(DUTY_PERIOD * free_share)


@contextlib.contextmanager
def throttle_front_end(cluster: Cluster, core_share: float) -> Iterator[None]:
    assert (process := cluster.replicas[0].process)
    [thread_id] = [int(task.name) for task in Path(f"/proc/{process.pid}/task").iterdir()
                   if (task / "comm").read_text() == "front-end\n"]
    os.sched_setaffinity(thread_id, {FRONT_END_CORE})
    os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))
    busy_loop = multiprocessing.Process(target=occupy_core, args=(core_share,), daemon=True)
    busy_loop.start()
    try:
        yield
    finally:
        busy_loop.kill()
        busy_loop.join()


def run_load(cluster: Cluster, options: argparse.Namespace, *arguments: str) -> Message:
    generator = JsonProcess([CEDARLINE, "load", "--network=network.toml", "--wait-for-start",
                             f"--accounts={options.accounts}", f"--threads={len(OTHER_CORES)}",
                             *arguments], cluster.directory)
    try:
        generator.wait_for_event("enrolled", TIMEOUT)
        with throttle_front_end(cluster, options.core_share):
            generator.write_line(b"")
            result = generator.wait_for_event("measured", TIMEOUT)
    finally:
        generator.stop_process(signal.SIGKILL)
    if result["resume"]["wrong"] or result["skipped"]:
        raise RuntimeError(f"the load had wrong answers or skipped arrivals: {result}")
    return result


def list_grants_per_second(result: Message) -> list[int]:
    counts = dict(result["successes_by_end_interval"])
    return [counts.get(second, 0) for second in range(max(counts) + 1)]


def measure_peak(cluster: Cluster, options: argparse.Namespace) -> float:
    """Raise an open-loop rate until a tenth of it is refused, and return the best goodput."""
    rate = INITIAL_RATE_PER_CORE * options.core_share
    peak = 0.0
    while True:
        result = run_load(cluster, options, f"--users={PEAK_USER_COUNT}", f"--sign-ins={rate}",
                          f"--seconds={PEAK_SECONDS}")
        goodput = statistics.fmean(list_grants_per_second(result)[1:PEAK_SECONDS])
        print(f"{rate:.0f} resumes a second: {goodput:.0f} granted", file=sys.stderr)
        peak = max(peak, goodput)
        if goodput < 0.9 * rate:
            return peak
        rate *= PEAK_RATE_FACTOR


def measure_overload(cluster: Cluster, options: argparse.Namespace) -> Message:
    peak = options.peak or measure_peak(cluster, options)
    rate = options.factor * peak
    # The margin lets the last arrivals find an idle user.
    result = run_load(cluster, options, f"--users={round(1.3 * rate * options.seconds)}",
                      f"--sign-ins={rate}", f"--seconds={options.seconds}", "--real-clients")
    grants = list_grants_per_second(result)
    return {"peak_per_second": round(peak), "offered_per_second": round(rate),
            "clients": result["resume"]["offered"],
            "goodput_share": round(statistics.fmean(grants[:options.seconds]) / peak, 2),
            "drain_goodput_share": round(sum(grants) / result["elapsed_s"] / peak, 2),
            "generator_lag_max_ms": result["generator_lag_ms"]["max"],
            "grants_per_second": grants}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--core-share", type=float, default=0.04, help="of the front end")
    parser.add_argument("--factor", type=float, default=10, help="the load over the peak rate")
    parser.add_argument("--seconds", type=int, default=5, help="how long clients keep starting")
    parser.add_argument("--peak", type=float, help="resumes a second; by default it is measured")
    parser.add_argument("--accounts", type=int, default=400_000)
    parser.add_argument("--runs", type=int, default=3)
    return parser.parse_args()


def run_measurements(options: argparse.Namespace) -> None:
    os.sched_setaffinity(0, OTHER_CORES)
    with tempfile.TemporaryDirectory(dir="/var/tmp") as path, Cluster(Path(path), 1) as cluster:
        [replica] = cluster.replicas
        run_successfully("load-import", f"--config={replica.config_file}", "--contacts-mean=1",
                         f"--accounts={options.accounts}")
        for _ in range(options.runs):
            replica.start_process()
            wait_until(lambda: replica.get_health().get("is_serving", False), TIMEOUT)
            print(json.dumps(measure_overload(cluster, options)), flush=True)
            replica.stop_process()


if __name__ == "__main__":
    run_measurements(parse_arguments())
