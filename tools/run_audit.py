#!/usr/bin/python3
"""Records real peers while nodes fail under load, and checks the record against the promises.

Exits with 0 if every rule holds, 1 if one does not, and 2 on bad input.
"""

import argparse
import collections
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from audit.runner import run_audit  # noqa: E402

MAX_USER_COUNT = 100


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a new output directory")
    parser.add_argument("--seed", type=int, default=1, help="of the actions and faults [1]")
    parser.add_argument("--seconds", type=float, default=240, help="the fault period [240]")
    parser.add_argument("--users", type=int, default=12, help="each has three devices [12]")
    parser.add_argument("--replicas", type=int, choices=[3, 5], default=3)
    arguments = parser.parse_args()
    if not 2 <= arguments.users <= MAX_USER_COUNT:
        parser.error(f"--users must be from 2 to {MAX_USER_COUNT}, not {arguments.users}")
    if arguments.out.exists():
        parser.error(f"--out {arguments.out} exists")
    verdict, faults = run_audit(arguments.out.resolve(), arguments.seed, arguments.seconds,
                                arguments.users, arguments.replicas)
    print("Faults:", dict(collections.Counter(sorted(faults))))
    print(verdict.format_table())
    return 1 if verdict.violations else 0


if __name__ == "__main__":
    sys.exit(main())
