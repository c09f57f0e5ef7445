#!/usr/bin/python3
"""Times each command on small and large inputs. See docs/performance.md."""

import argparse
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests" / "e2e"))

from command_timing import (account_commands, client_commands, inbox_commands,  # noqa: E402
                            program_commands)

# The function that times each group, what its sizes count, and their defaults.
GROUPS = {
    "client": (client_commands.time_client_commands, "contacts", [10, 2000]),
    "account": (account_commands.time_account_commands, "contacts", [10, 5000]),
    "inbox": (inbox_commands.time_inbox_commands, "contacts", [10, 5000]),
    "operator": (program_commands.time_operator_commands, "accounts", [1000, 500_000]),
    "harness": (program_commands.time_harness_commands, "clients", [800, 8000]),
    "up": (program_commands.time_local_network, "supernodes", [4, 64]),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    for name, (time_group, unit, default_sizes) in GROUPS.items():
        subparser = subparsers.add_parser(name)
        subparser.add_argument(f"--{unit}", dest="sizes", type=int, nargs="+",
                               default=default_sizes)
        subparser.add_argument("--repeat", type=int, default=3)
        subparser.set_defaults(time_group=time_group)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        table = arguments.time_group(Path(directory), arguments.sizes, arguments.repeat)
    print(table.format_markdown(), end="")


if __name__ == "__main__":
    main()
