"""Hosts in network namespaces of their own, around a router that drops and duplicates packets."""

import contextlib
import itertools
import os
import random
import subprocess
import time
from collections.abc import Iterable, Iterator

from nat_network import add_namespace, configure_root_namespace, make_command_prefix, run_command

HOST_MAC_ADDRESS = "02:00:00:00:00:02"
ROUTER_MAC_ADDRESS = "02:00:00:00:00:01"
MAX_UPTIME_AFTER_REBOOT = 20


def is_time_namespace_entered_at_exec() -> bool:
    link = "/proc/self/ns/time"
    probe = subprocess.run(["unshare", "--map-root-user", "--time", "readlink", link], text=True,
                           capture_output=True, check=False)
    return probe.returncode == 0 and probe.stdout.strip() != os.readlink(link)


class Host:
    def __init__(self, index: int) -> None:
        self.boot_clock_offset = 0
        self._monotonic_clock_offset = 0
        self._namespace = f"host{index}"
        subnet = f"198.{18 + index // 256}.{index % 256}"
        self.address = f"{subnet}.2"
        add_namespace(self._namespace, None, self._namespace, subnet)
        # The kernel limits dynamic ARP entries to 1,024 in all namespaces together.
        run_command(None, "ip -batch -", f"""
            link set {self._namespace} address {ROUTER_MAC_ADDRESS}
            neighbor replace {self.address} lladdr {HOST_MAC_ADDRESS} dev {self._namespace}""")
        run_command(self._namespace, "ip -batch -", f"""
            link set uplink address {HOST_MAC_ADDRESS}
            neighbor replace {subnet}.1 lladdr {ROUTER_MAC_ADDRESS} dev uplink""")

    def reset_clocks(self, generator: random.Random) -> None:
        """Give the processes that start from now on the clocks of a machine that just booted."""
        uptime = generator.randint(1, MAX_UPTIME_AFTER_REBOOT)
        self.boot_clock_offset = uptime - int(time.clock_gettime(time.CLOCK_BOOTTIME))
        self._monotonic_clock_offset = uptime - int(time.monotonic())

    def get_command_prefix(self) -> list[str]:
        return [*make_command_prefix(self._namespace), "unshare", "--time",
                f"--boottime={self.boot_clock_offset}",
                f"--monotonic={self._monotonic_clock_offset}"]


# A source and a destination.
Route = tuple[Host, Host]


def list_routes(sources: Iterable[Host], destinations: Iterable[Host]) -> list[Route]:
    return [route for route in itertools.product(sources, destinations) if route[0] is not route[1]]


def add_reverse_routes(routes: list[Route]) -> list[Route]:
    return routes + [(destination, source) for source, destination in routes]


class Router:
    """Configures the caller's network and mount namespaces, which must be new."""

    def __init__(self) -> None:
        configure_root_namespace()
        self.hosts: list[Host] = []
        self._table_indexes = itertools.count()

    def add_host(self) -> Host:
        self.hosts.append(Host(len(self.hosts) + 1))
        return self.hosts[-1]

    def drop_packets(self, routes: list[Route],
                     percent: int = 100) -> contextlib.AbstractContextManager[None]:
        if not routes:
            return contextlib.nullcontext()
        pairs = ", ".join({f"{source.address} . {target.address}" for source, target in routes})
        return self._apply_rule(
            0, f"ip saddr . ip daddr {{ {pairs} }} numgen random mod 100 <= {percent - 1} drop")

    def duplicate_packets(self, percent: int) -> contextlib.AbstractContextManager[None]:
        # A copy bypasses the forward hook, so it is made after every rule that drops.
        return self._apply_rule(1, f"numgen random mod 100 <= {percent - 1} dup to ip daddr")

    @contextlib.contextmanager
    def _apply_rule(self, priority: int, rule: str) -> Iterator[None]:
        table = f"table ip fault{next(self._table_indexes)}"
        run_command(None, "nft --file -", f"""{table} {{
            chain forward {{ type filter hook forward priority {priority}; {rule}; }}
        }}""")
        try:
            yield
        finally:
            run_command(None, f"nft delete {table}")
