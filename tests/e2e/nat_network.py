"""Calls between peers behind nftables NATs. test_nat.py runs this program in private namespaces.

It prints a JSON list of [caller's class, callee's class, caller's path, callee's path].

    directory and supernodes --- 198.18.N.2 [router N] 192.168.1.1 --- 192.168.1.2 [client N]
"""

import contextlib
import itertools
import json
import signal
import subprocess
import sys
from pathlib import Path

from driver import (CEDARLINE, START_TIMEOUT, Argument, Peer, connect_call, make_password,
                    run_cedarline, wait_for_audio, wait_until)

SERVER_ADDRESS = "198.18.0.1"
SUPERNODE_COUNT = 3
# One second of audio at each end in turn, which is many rounds of hole punching.
SETTLING_FRAME_COUNT = 50

# Without the input chain's drop, a punch that arrives early creates a conntrack entry that takes
# the port, and masquerading then maps the peer's own punch to another port.
ROUTER_RULES = """
table ip router {{
  chain input {{ type filter hook input priority filter; policy drop; }}
  chain forward {{
    type filter hook forward priority filter; policy drop;
    ct state established accept
    iifname "lan" meta l4proto {{ {protocols} }} accept
  }}
  chain postrouting {{ type nat hook postrouting priority srcnat; oifname "uplink" {action}; }}
}}
"""
RULES_BY_CLASS = {
    "public": None,
    "cone": ROUTER_RULES.format(protocols="tcp, udp", action="masquerade"),
    "symmetric": ROUTER_RULES.format(protocols="tcp, udp", action="masquerade fully-random"),
    "udp_blocked": ROUTER_RULES.format(protocols="tcp", action="masquerade"),
}


def make_command_prefix(namespace: str | None) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{namespace}"] if namespace else []


def run_command(namespace: str | None, command: str, input_text: str = "") -> None:
    subprocess.run(make_command_prefix(namespace) + command.split(), input=input_text, text=True,
                   stdout=subprocess.DEVNULL, check=True)


def add_namespace(name: str, parent: str | None, parent_interface: str, subnet: str) -> None:
    """Create namespace `name` at `subnet`.2, with a default route to `parent` at `subnet`.1."""
    run_command(None, f"ip netns add {name}")
    run_command(parent, "ip -batch -", f"""
        link add {parent_interface} up type veth peer name uplink netns {name}
        address add {subnet}.1/24 dev {parent_interface}""")
    run_command(name, "ip -batch -", f"""
        link set lo up
        link set uplink up
        address add {subnet}.2/24 dev uplink
        route add default via {subnet}.1""")


def enable_forwarding(namespace: str | None) -> None:
    run_command(namespace, "sysctl --write net.ipv4.ip_forward=1")


class NatNetwork(contextlib.ExitStack):
    """Closing it stops every process that it has started."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory
        self.network_file = directory / "network/network.toml"
        self.site_indices = itertools.count(1)

    def start_directory(self, port: int = 7000) -> None:
        self.create_files(f"{SERVER_ADDRESS}:{port}")
        self.start_replica(None, 0)
        self.wait_for_status("1 of 1 serving")

    def create_files(self, *replica_addresses: str) -> None:
        run_cedarline("init", "--dir", self.network_file.parent, "--password-memory-kib", 8,
                      "--replica", *replica_addresses).check_returncode()

    def start_process(self, namespace: str | None, *command: Argument) -> subprocess.Popen[bytes]:
        process = subprocess.Popen([*make_command_prefix(namespace), *map(str, command)],
                                   stdout=sys.stderr)
        self.callback(process.wait)
        self.callback(process.terminate)
        return process

    def start_replica(self, namespace: str | None, index: int) -> None:
        self.start_process(namespace, CEDARLINE, "directory", "--config",
                           self.network_file.parent / f"replica-{index}/replica.toml")

    def wait_for_status(self, text: str) -> None:
        wait_until(lambda: text in run_cedarline("status", "--network", self.network_file).stdout,
                   START_TIMEOUT)

    def start_servers(self) -> None:
        self.start_directory()
        self.start_supernodes()

    def start_supernodes(self) -> None:
        for index in range(SUPERNODE_COUNT):
            supernode = self.start_user(None, f"supernode{index}", "--supernode", "always",
                                        "--listen", f"{SERVER_ADDRESS}:{8000 + index}")
            supernode.wait_for_event("role_changed", role="supernode")

    def start_device(self, namespace: str | None, user: str, *options: str) -> Peer:
        peer = Peer(self.network_file, self.directory / user, *options,
                    command_prefix=make_command_prefix(namespace))
        self.callback(peer.stop_process, signal.SIGKILL)
        return peer

    def start_user(self, namespace: str | None, user: str, *options: str) -> Peer:
        peer = self.start_device(namespace, user, *options)
        peer.run_command("create_account", user=user, password=make_password(user))
        peer.sign_in(user)
        return peer

    def start_client(self, nat_class: str) -> Peer:
        index = next(self.site_indices)
        client, router = f"client{index}", f"router{index}"
        rules = RULES_BY_CLASS[nat_class]
        add_namespace(router if rules else client, None, f"site{index}", f"198.18.{index}")
        if rules:
            add_namespace(client, router, "lan", "192.168.1")
            enable_forwarding(router)
            run_command(router, "nft --file -", rules)
        return self.start_user(client, client, "--supernode", "never")


def measure_paths(caller: Peer, callee: Peer) -> list[str]:
    """Place a call with audio both ways, and return the media path that each end reports."""
    call_id = connect_call(caller, callee)
    for peer in (caller, callee):
        wait_for_audio(peer, SETTLING_FRAME_COUNT)
    paths = ["direct" if peer.get_status()["call_is_direct"] else "relayed"
             for peer in (caller, callee)]
    caller.run_command("hang_up", call_id=call_id)
    for peer in (caller, callee):
        peer.wait_for_event("call_ended", call_id=call_id)
    return paths


def configure_root_namespace() -> None:
    routes = subprocess.check_output(["ip", "route", "show", "table", "all"], text=True)
    assert not routes, f"expected a new network namespace, but it has routes: {routes}"
    run_command(None, "mount --types tmpfs tmpfs /run")
    run_command(None, "ip link set lo up")
    run_command(None, f"ip address add {SERVER_ADDRESS}/32 dev lo")
    enable_forwarding(None)


def main() -> None:
    configure_root_namespace()
    with NatNetwork(Path(sys.argv[1])) as network:
        network.start_servers()
        callers, callees = ({nat_class: network.start_client(nat_class)
                             for nat_class in RULES_BY_CLASS} for _ in range(2))
        print(json.dumps([[caller, callee, *measure_paths(callers[caller], callees[callee])]
                          for caller, callee in itertools.product(callers, callees)]))


if __name__ == "__main__":
    main()
