#!/usr/bin/python3
"""Records real peers while nodes fail under load, and checks the record against the promises.

Exits with 0 if every rule holds, 1 if one does not, and 2 on bad input.
"""

import argparse
import gc
import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from audit.runner import Audit  # noqa: E402
from audit.topology import is_time_namespace_entered_at_exec  # noqa: E402
from namespaces import UNSHARE  # noqa: E402

MAX_USER_COUNT = 100


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a new output directory")
    parser.add_argument("--seed", type=int, default=1, help="of the actions and faults [1]")
    parser.add_argument("--seconds", type=float, default=360, help="the fault period [360]")
    parser.add_argument("--users", type=int, default=12, help="each has three devices [12]")
    parser.add_argument("--replicas", type=int, choices=[3, 4, 5, 6], default=3)
    parser.add_argument("--no-witnesses", action="store_true",
                        help="run no candidates, and so no witnesses and no long directory outages")
    parser.add_argument("--in-namespaces", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not 2 <= arguments.users <= MAX_USER_COUNT:
        parser.error(f"--users must be from 2 to {MAX_USER_COUNT}, not {arguments.users}")
    if arguments.out.exists():
        parser.error(f"--out {arguments.out} exists")
    if not arguments.in_namespaces:
        os.environ["PATH"] += ":/usr/sbin"
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv, "--in-namespaces"])
    if not is_time_namespace_entered_at_exec():
        parser.error("resetting a host's clocks needs the time namespaces of Linux 6.2 or later")
    # A full collection of the growing record stops every thread for over a second.
    gc.disable()
    audit = Audit(arguments.out.resolve(), arguments.seed, arguments.replicas,
                  has_witnesses=not arguments.no_witnesses)
    print(audit.run_and_check(arguments.seconds, arguments.users))
    return 1 if audit.verdict.violations else 0


if __name__ == "__main__":
    sys.exit(main())
