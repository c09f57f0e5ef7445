#!/usr/bin/python3
"""Measures a CPU-bound replica's goodput under real clients at a multiple of its peak rate.

A refused or unanswered client costs its generator far more than a grant costs the replica. So that
the generator keeps up, bench/throttle limits the replica's front end to a share of one core.
"""

import argparse
import contextlib
import json
import os
import statistics
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from single_replica import (CORES, THROTTLE_LIBRARY, SingleReplica, find_peak_rate,
                            list_grants_per_second)

CORE_SHARE_VARIABLE = "CEDARLINE_CORE_SHARE_FILE"
DEFAULT_BUFFERS_LIBRARY = THROTTLE_LIBRARY.with_name("libbench_default_buffers.so")
FRONT_END_CORE, *OTHER_CORES = CORES
PEAK_USER_COUNT = 10_000
PERMITS_PER_PEAK_RESUME = 0.05
PEAK_SECONDS = 3
COUNTER_NAMES = ("datagrams", "resumes", "overload_refusals", "cookies")
PEAK_RATE_FACTOR = 1.15
# The search must start below the peak.
INITIAL_RATE_PER_CORE = 40_000


def pin_front_end(pid: int) -> None:
    """On a core of its own, its caches stay warm while it sleeps."""
    [thread_id] = [int(task.name) for task in Path(f"/proc/{pid}/task").iterdir()
                   if (task / "comm").read_text() == "front-end\n"]
    os.sched_setaffinity(thread_id, {FRONT_END_CORE})


def set_core_share(core_share: float) -> None:
    with open(os.environ[CORE_SHARE_VARIABLE], "r+b") as file:
        file.write(struct.pack("d", core_share))


@contextlib.contextmanager
def throttle_front_end(core_share: float) -> Iterator[None]:
    set_core_share(core_share)
    try:
        yield
    finally:
        set_core_share(1)


def summarize_outcomes(counts: dict[str, Any]) -> dict[str, float]:
    return {**{key: counts[key] for key in ("offered", "succeeded", "refused")},
            "p99_ms": round(counts["latency_ms"]["p99"])}


def measure_overload(replica: SingleReplica, options: argparse.Namespace) -> dict[str, Any]:
    def offer_rate(rate: float, user_count: int, seconds: int, *flags: str) -> dict[str, Any]:
        with (replica.enrol_users(f"--users={user_count}", f"--sign-ins={rate}",
                                  f"--seconds={seconds}", *flags) as run_load,
              throttle_front_end(options.core_share)):
            return run_load()

    peak = options.peak or find_peak_rate(
        lambda rate: offer_rate(rate, PEAK_USER_COUNT, PEAK_SECONDS), PEAK_SECONDS,
        INITIAL_RATE_PER_CORE * options.core_share, PEAK_RATE_FACTOR)
    rate = options.factor * peak
    # The margin lets the last arrivals find an idle user.
    user_count = round(1.3 * rate * options.seconds)
    if options.open_loop:
        result = offer_rate(rate, min(user_count, options.accounts), options.seconds,
                            f"--permits={PERMITS_PER_PEAK_RESUME * peak}")
        return {"peak_per_second": round(peak), "offered_per_second": round(rate),
                "generator_lag_max_ms": result["generator_lag_ms"]["max"],
                **{kind: summarize_outcomes(result[kind]) for kind in ("resume", "permit")}}
    initial_counts = {name: replica.replica.get_metric(f"{name}_total") for name in COUNTER_NAMES}
    result = offer_rate(rate, user_count, options.seconds, "--real-clients")
    grants = list_grants_per_second(result)
    # A throttled front end that sleeps misses some of its turns, so the search can end too low.
    peak = max(peak, *(statistics.fmean(grants[second:second + PEAK_SECONDS])
                       for second in range(options.seconds)))
    return {"peak_per_second": round(peak), "offered_per_second": round(rate),
            "clients": result["resume"]["offered"],
            "goodput_share": round(statistics.fmean(grants[:options.seconds]) / peak, 2),
            "settled_goodput_share": round(statistics.fmean(grants[1:options.seconds]) / peak, 2),
            "drain_goodput_share": round(sum(grants) / result["elapsed_s"] / peak, 2),
            "generator_lag_max_ms": result["generator_lag_ms"]["max"],
            **{name: round(replica.replica.get_metric(f"{name}_total") - count)
               for name, count in initial_counts.items()},
            "grants_per_second": grants}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--core-share", type=float, default=0.02, help="of the front end")
    parser.add_argument("--factor", type=float, default=10, help="the load over the peak rate")
    parser.add_argument("--seconds", type=int, default=5, help="how long clients keep starting")
    parser.add_argument("--peak", type=float, help="resumes a second; by default it is measured")
    parser.add_argument("--open-loop", action="store_true",
                        help="one attempt for each resume, and permits beside them")
    parser.add_argument("--default-buffers", action="store_true",
                        help="limit the replica's socket buffers to 212,992 bytes")
    parser.add_argument("--accounts", type=int, default=400_000)
    parser.add_argument("--runs", type=int, default=3)
    return parser.parse_args()


def run_measurements(options: argparse.Namespace) -> None:
    with SingleReplica(options.accounts) as replica:
        share_file = replica.directory / "core-share"
        share_file.write_bytes(struct.pack("d", 1))
        os.environ[CORE_SHARE_VARIABLE] = str(share_file)
        libraries = [THROTTLE_LIBRARY, *[DEFAULT_BUFFERS_LIBRARY] * options.default_buffers]
        replica.replica.preload_libraries(libraries)
        for _ in range(options.runs):
            with replica.run_process(1, OTHER_CORES, OTHER_CORES) as pid:
                pin_front_end(pid)
                print(json.dumps(measure_overload(replica, options)), flush=True)


if __name__ == "__main__":
    run_measurements(parse_arguments())
