"""Runs Cedarline and its peers alternately on the same cores; see docs/performance.md."""

import argparse
import json
import os
import statistics
from collections.abc import Callable
from pathlib import Path

from bench import peer_paths, product_paths
from bench.testbed import LOAD_CORES, SERVER_CORES, Figures, Testbed
from driver import REPOSITORY

PATHS: dict[str, dict[str, Callable[[Testbed], Figures]]] = {
    "resume": {"peer": peer_paths.measure_udp_register, "cedarline": product_paths.measure_resume},
    "password_sign_in": {"peer": peer_paths.measure_tls_register,
                         "cedarline": product_paths.measure_password_sign_in},
    "call_setup": {"peer": peer_paths.measure_invite,
                   "peer_all_cores": peer_paths.measure_invite_on_all_cores,
                   "cedarline": product_paths.measure_warm_calls,
                   "cedarline_relayed": product_paths.measure_relayed_calls,
                   "cedarline_cold": product_paths.measure_cold_calls},
    "ringing_call": {"peer": peer_paths.measure_ringing_invite,
                     "cedarline": product_paths.measure_ringing_calls,
                     "cedarline_relayed": product_paths.measure_relayed_ringing_calls},
    "relay": {"peer": peer_paths.measure_turn_relay, "cedarline": product_paths.measure_relay,
              "roofline": peer_paths.measure_udp_echo},
    "overload": {"peer": peer_paths.measure_register_overload,
                 "cedarline": product_paths.measure_resume_overload},
}

# Each system's runs of one path.
PathRuns = dict[str, list[Figures]]


def list_costs(runs: list[Figures]) -> list[float]:
    return [run["cpu_us_per_operation"] for run in runs]


def make_report(runs: dict[str, PathRuns]) -> Figures:
    costs = {path: (list_costs(systems["peer"]), list_costs(systems["cedarline"]))
             for path, systems in runs.items()
             if path != "overload" and {"peer", "cedarline"} <= systems.keys()}
    return {
        "ratios": {path: round(statistics.median(peer) / statistics.median(product), 3)
                   for path, (peer, product) in costs.items()},
        "worst_ratios": {path: round(min(peer) / max(product), 3)
                         for path, (peer, product) in costs.items()},
        "overload": {system: {key: min(run[key] for run in system_runs)
                              for key in ("offered_per_second", "answered_within_5s", "succeeded")}
                     for system, system_runs in runs.get("overload", {}).items()},
        "runs": runs,
    }


def format_run(figures: Figures) -> str:
    cpu_times = ", ".join(f"{name} {seconds} s" for name, seconds in figures["cpu_seconds"].items())
    datagram_count = figures.get("server_datagrams", 0) / figures["succeeded"]
    datagrams = f"{datagram_count:.1f} datagrams, " if datagram_count else ""
    return (f"{figures['cpu_us_per_operation']:.2f} us, {figures['offered_per_second']}/s offered, "
            f"{figures['succeeded'] / figures['offered']:.2%} succeeded, {datagrams}"
            f"p99 {figures['p99_ms']:.1f} ms; {cpu_times}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench", description=__doc__)
    parser.add_argument("--paths", nargs="+", choices=PATHS, default=list(PATHS))
    systems = sorted({system for path in PATHS.values() for system in path})
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems)
    parser.add_argument("--runs", type=int, choices=range(1, 21), default=3, metavar="1..20")
    parser.add_argument("--seconds", type=int, choices=range(1, 31), default=8, metavar="1..30",
                        help="the duration of each load")
    parser.add_argument("--out", type=Path, default=REPOSITORY / "build/bench.json")
    return parser.parse_args()


def run_benchmark(options: argparse.Namespace) -> None:
    runs: dict[str, PathRuns] = {path: {} for path in options.paths}
    conditions = {"server_cores": SERVER_CORES, "load_cores": LOAD_CORES,
                  "seconds": options.seconds, "initial_load_average": os.getloadavg()[0]}
    for path in options.paths * options.runs:
        for system, measure_system in PATHS[path].items():
            if system not in options.systems:
                continue
            with Testbed(options.seconds) as testbed:
                figures = measure_system(testbed)
            runs[path].setdefault(system, []).append(figures)
            print(f"{path}, {system}: {format_run(figures)}", flush=True)
    report = {**make_report(runs), "conditions": conditions}
    options.out.write_text(json.dumps(report, indent=2) + "\n")
    print(json.dumps({key: report[key] for key in ("ratios", "overload")}))
    print(f"Report: {options.out}")


if __name__ == "__main__":
    run_benchmark(parse_arguments())
