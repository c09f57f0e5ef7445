#!/usr/bin/python3
"""Measures one replica's peak rate of both kinds of sign-in, for several numbers of threads."""

import argparse
import json
from typing import Any

from single_replica import CORES, SingleReplica, find_peak_rate

ACCOUNT_COUNT = 300_000
SECONDS = 2
RATE_FACTOR = 1.2
# For etcd, and for the thread that applies the log.
LOG_CORE_COUNT = 2 if len(CORES) >= 8 else 1
# A user is busy while its sign-in is in flight, and every user's enrolment takes time.
USER_SECONDS = 0.2
# Of one thread, below its peak. Each later search starts near the previous peak.
INITIAL_RATES = {"resume": 60_000, "password_sign_in": 6000}


def measure_peak(replica: SingleReplica, kind: str, initial_rate: float) -> int:
    def offer_rate(rate: float) -> dict[str, Any]:
        user_count = min(max(round(rate * USER_SECONDS), 5000), ACCOUNT_COUNT)
        with replica.enrol_users(f"--users={user_count}", f"--sign-ins={rate}",
                                 f"--password-share={int(kind == 'password_sign_in')}",
                                 f"--seconds={SECONDS}") as run_load:
            return run_load()

    return find_peak_rate(offer_rate, SECONDS, initial_rate, RATE_FACTOR)


def run_measurements(thread_counts: list[int]) -> None:
    rates: dict[str, float] = dict(INITIAL_RATES)
    with SingleReplica(ACCOUNT_COUNT) as replica:
        for thread_count in thread_counts:
            core_count = thread_count + LOG_CORE_COUNT
            with replica.run_process(thread_count, CORES[:core_count], CORES[core_count:] or CORES):
                peaks = {kind: measure_peak(replica, kind, rate) for kind, rate in rates.items()}
            print(json.dumps({"threads": thread_count, "granted_per_second": peaks}), flush=True)
            rates = {kind: RATE_FACTOR * peak for kind, peak in peaks.items()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 2, 4, 8])
    run_measurements(parser.parse_args().threads)
