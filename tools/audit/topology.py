"""Hosts in their own network namespaces, around a router that drops, delays and repeats packets."""

import contextlib
import itertools
import os
import random
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator

from audit import delay_device
from audit.stalls import Stall
from nat_network import add_namespace, configure_root_namespace, make_command_prefix, run_command

HOST_MAC_ADDRESS = "02:00:00:00:00:02"
ROUTER_MAC_ADDRESS = "02:00:00:00:00:01"
MAX_UPTIME_AFTER_REBOOT = 20
DELAY_DEVICE = "delay"
# Also the number of the routing table of the packets that have this mark.
DELAY_MARK = 1
ROUTE_MATCH = "ip saddr . ip daddr @routes"
# The routes that fit one netlink message.
MAX_BATCH_SIZE = 5000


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


def format_route_additions(table: str, routes: Iterable[Route]) -> list[str]:
    """Return the nft commands that fill the set of ROUTE_MATCH."""
    pairs = list({f"{source.address} . {target.address}" for source, target in routes})
    return [f"add element {table} routes {{ {', '.join(pairs[index:index + MAX_BATCH_SIZE])} }}\n"
            for index in range(0, len(pairs), MAX_BATCH_SIZE)]


class Router:
    """Configures the caller's network and mount namespaces, which must be new."""

    def __init__(self) -> None:
        configure_root_namespace()
        run_command(None, "ip -batch -", f"""
            tuntap add {DELAY_DEVICE} mode tun
            link set {DELAY_DEVICE} up txqueuelen 10000
            route add default dev {DELAY_DEVICE} table {DELAY_MARK}
            rule add fwmark {DELAY_MARK} table {DELAY_MARK}""")
        for device in ("all", DELAY_DEVICE):
            run_command(None, f"sysctl --write net.ipv4.conf.{device}.rp_filter=0")
        self.hosts: list[Host] = []
        # Packets that `delay_packets` delayed by more than it had drawn.
        self.stalls: list[Stall] = []
        self._table_indexes = itertools.count()

    def add_host(self) -> Host:
        self.hosts.append(Host(len(self.hosts) + 1))
        return self.hosts[-1]

    def drop_packets(self, routes: list[Route],
                     percent: int = 100) -> contextlib.AbstractContextManager[None]:
        if not routes:
            return contextlib.nullcontext()
        return self._apply_rule(
            0, f"{ROUTE_MATCH} numgen random mod 100 <= {percent - 1} drop", routes)

    def duplicate_packets(self, percent: int) -> contextlib.AbstractContextManager[None]:
        # A copy bypasses the forward hook, so it is made after every rule that drops.
        return self._apply_rule(1, f"numgen random mod 100 <= {percent - 1} dup to ip daddr")

    @contextlib.contextmanager
    def delay_packets(self, routes: list[Route], max_delay: float, seed: float) -> Iterator[None]:
        """Delay each packet by a random time of up to `max_delay` seconds."""
        command = [sys.executable, delay_device.__file__, DELAY_DEVICE, str(max_delay), str(seed)]
        rule = f"iifname != {DELAY_DEVICE} {ROUTE_MATCH} meta mark set {DELAY_MARK}"
        # A session is a scheduler autogroup, so it does not share one CPU quota with all devices.
        with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as process:
            try:
                assert process.stdout and process.stdout.readline()
                with self._apply_rule(0, rule, routes, "prerouting"):
                    yield
                time.sleep(max_delay)
                assert process.poll() is None
            finally:
                process.kill()
            for due_time, excess_delay in map(bytes.split, process.stdout):
                self.stalls.append((float(due_time), float(excess_delay)))

    @contextlib.contextmanager
    def _apply_rule(self, priority: int, rule: str, routes: Iterable[Route] = (),
                    hook: str = "forward") -> Iterator[None]:
        table = f"ip fault{next(self._table_indexes)}"
        batches = format_route_additions(table, routes) or [""]
        batches[0] = (f"table {table} {{ set routes {{ type ipv4_addr . ipv4_addr; }}; }}\n"
                      + batches[0])
        # The rule comes last, so that all routes fail at once.
        batches[-1] += f"""table {table} {{
            chain {hook} {{ type filter hook {hook} priority {priority}; {rule}; }}
        }}"""
        for batch in batches:
            run_command(None, "nft --file -", batch)
        try:
            yield
        finally:
            run_command(None, f"nft delete table {table}")
