#!/usr/bin/python3
"""One machine's part in measuring a directory of full size. It needs only the standard library.

Run the same command on every machine, each with its --index. Arguments that are not listed here go
to each `cedarline load`. docs/directory-load.md describes the phases and the output.
"""

import argparse
import signal
import sys
import threading
import time
from pathlib import Path

from large_directory.load_machine import LoadMachine
from large_directory.machine import sleep_until
from large_directory.replica_machine import ReplicaMachine


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_option = parser.add_argument
    for name in ("--replica-hosts", "--load-hosts"):
        add_option(name, type=lambda text: text.split(","), required=True, metavar="IP,IP")
    add_option("--index", type=int, required=True, help="in the replica hosts, then the load hosts")
    add_option("--start-at", type=float, required=True, metavar="UNIX_TIME")
    add_option("--timeout", type=float, default=1800, help="seconds from --start-at")
    add_option("--prepared-directory", type=Path, required=True, help="written by `cedarline init`")
    add_option("--work-directory", type=Path, required=True, help="for the replica's data")
    add_option("--output-directory", type=Path, required=True)
    add_option("--cedarline", default="cedarline", help="the program")
    add_option("--barrier-port", type=int, default=2900, help="TCP, on every machine")
    add_option("--set", action="append", default=[], metavar="KEY=VALUE", help="of replica.toml")
    add_option("--accounts", type=int, required=True)
    add_option("--contacts-mean", type=float, default=50, help="of an account's list")
    add_option("--users", type=int, required=True, help="the accounts that sign in")
    add_option("--supernodes", type=int, default=0, help="among the users")
    add_option("--candidates", type=int, default=0, help="among the users")
    add_option("--supernode-ports", type=int, nargs=2, default=[3000, 16383],
               metavar=("FIRST", "LAST"), help="further supernodes take ephemeral ports")
    add_option("--generators", type=int, default=3,
               help="processes on each load machine, with two threads each")
    add_option("--enrolment-seconds", type=float, default=480, help="later users take no part")
    add_option("--warm-up-seconds", type=float, default=120, help="rosters are created from then")
    add_option("--resumes", type=int, required=True, help="offered during the measurement")
    add_option("--seconds", type=float, default=600, help="of the measurement")
    add_option("--wipe-at", type=float, metavar="SECONDS", help="of the last replica")
    add_option("--read-back-share", type=float, default=0.05, help="of the sessions")
    add_option("--sample-seconds", type=float, default=10, help="between samples")
    options, load_arguments = parser.parse_known_args()
    options.load_arguments = load_arguments
    if not 0 <= options.index < (count := len(options.replica_hosts + options.load_hosts)):
        parser.error(f"--index is {options.index}; it must be from 0 to {count - 1}")
    return options


def raise_interruption(signal_number: int, frame: object) -> None:
    raise RuntimeError("--timeout has passed" if signal_number == signal.SIGALRM else "terminated")


def run_machine(options: argparse.Namespace) -> int:
    for directory in (options.work_directory, options.output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    for signal_number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(signal_number, raise_interruption)
    signal.alarm(max(round(options.start_at + options.timeout - time.time()), 1))
    is_replica = options.index < len(options.replica_hosts)
    with (ReplicaMachine if is_replica else LoadMachine)(options) as machine:
        sleep_until(options.start_at)
        threading.Thread(target=machine.sample_periodically, daemon=True).start()
        try:
            machine.run_phases()
        except (OSError, RuntimeError) as error:
            machine.summary["error"] = str(error)
            print(error, file=sys.stderr)
        signal.alarm(0)
        machine.write_summary()
    return int("error" in machine.summary)


if __name__ == "__main__":
    sys.exit(run_machine(parse_arguments()))
