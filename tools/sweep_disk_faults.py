#!/usr/bin/python3
"""Damages a minority of a real directory's disks, once for each seed.

Each result is appended to results.jsonl in the output directory, and a seed that has one is not run
again. Exits with 0 if every trial lost no write and needed no operator, and with 1 otherwise.
"""

import argparse
import collections
import functools
import json
import multiprocessing
import signal
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from disk_sweep.trial import run_trial  # noqa: E402


def initialize_worker() -> None:
    """Let a trial stop its replicas when an interrupt terminates the pool."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="the output directory")
    parser.add_argument("--first-seed", type=int, default=1, help="[1]")
    parser.add_argument("--trials", type=int, default=1000, help="[1000]")
    parser.add_argument("--jobs", type=int, default=8, choices=range(1, 65), metavar="1..64",
                        help="concurrent trials, each with up to 1 GB of files [8]")
    parser.add_argument("--replicas", type=int, choices=[3, 4, 5, 6], help="[3 or 5, by the seed]")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.trials)
    with (open(arguments.out / "results.jsonl", "a+", buffering=1) as results_file,
          multiprocessing.Pool(arguments.jobs, initialize_worker) as pool):
        results_file.seek(0)
        outcomes = {result["seed"]: result["outcome"] for result in map(json.loads, results_file)}
        run_seed = functools.partial(run_trial, arguments.out.resolve(), arguments.replicas)
        for result in pool.imap_unordered(run_seed,
                                          [seed for seed in seeds if seed not in outcomes]):
            print(json.dumps(result), file=results_file)
            outcomes[result["seed"]] = result["outcome"]
            if result["outcome"] != "passed":
                print(f"seed {result['seed']}: {result['outcome']}", flush=True)
    counts = collections.Counter(outcomes[seed] for seed in seeds)
    print(dict(counts))
    return 0 if counts["passed"] == len(seeds) else 1


if __name__ == "__main__":
    sys.exit(main())
