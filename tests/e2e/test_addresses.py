"""Addresses that only some hosts reach: of supernodes, of replicas' names, and behind NATs."""

import json
import signal
import sys
from pathlib import Path

import pytest

from driver import START_TIMEOUT, connect_call, run_cedarline, wait_until
from namespaces import run_in_namespaces
from nat_network import SERVER_ADDRESS, NatNetwork, configure_root_namespace, run_command
from test_host_networks import DnsServer, drop_packets, isolate_resolver

SUPERNODE_PORT = 8000
# An address of the servers' host to which the clients' packets are dropped.
BACKEND_ADDRESS = "198.18.250.1"
# They have a route, and answer nothing.
DEAD_ADDRESSES = ("198.18.0.2", "198.18.0.3", "198.18.0.4")
CLIENT_DROP_RULES = f"""
table ip backend {{
  chain input {{
    type filter hook input priority filter;
    iifname "site*" ip daddr {BACKEND_ADDRESS} drop
  }}
}}
"""


def read_pool(network: NatNetwork) -> tuple[int, dict[str, int]]:
    result = run_cedarline("status", "--network", network.network_file, "--json")
    return result.returncode, json.loads(result.stdout)["pool"]


def start_backend_supernode(network: NatNetwork, *options: str) -> None:
    """The replica sees its requests come from BACKEND_ADDRESS."""
    run_command(None, f"ip address add {BACKEND_ADDRESS}/32 dev lo")
    run_command(None, "nft --file -", CLIENT_DROP_RULES)
    network.start_directory()
    run_command(None, f"ip route replace local {SERVER_ADDRESS} dev lo table local "
                      f"src {BACKEND_ADDRESS}")
    supernode = network.start_user(None, "supernode", "--supernode", "always",
                                   "--listen", f"0.0.0.0:{SUPERNODE_PORT}", *options)
    supernode.wait_for_event("role_changed", role="supernode")


def check_unreachable_supernode_fails_status(network: NatNetwork) -> None:
    start_backend_supernode(network)
    for _ in range(2):
        network.start_client("cone")
    wait_until(lambda: read_pool(network)[0] == 1, 120)
    assert read_pool(network)[1]["unreachable_supernodes"] == 1
    assert "--advertise" in run_cedarline("status", "--network", network.network_file).stdout


def check_advertised_supernode_carries_calls(network: NatNetwork) -> None:
    start_backend_supernode(network, "--advertise", f"{SERVER_ADDRESS}:{SUPERNODE_PORT}")
    caller, callee = (network.start_client("symmetric") for _ in range(2))
    wait_until(lambda: caller.get_status()["supernodes"] and callee.get_status()["supernodes"])
    connect_call(caller, callee)
    assert read_pool(network)[0] == 0


def check_replica_name_with_dead_addresses(network: NatNetwork) -> None:
    run_command(None, "ip link add dead up type veth peer name dead_peer")
    run_command(None, "ip route add 198.18.0.0/28 dev dead")
    # Spaces make one line of the hosts file for each address.
    DnsServer(network, {"directory.test" + " " * index: address for index, address in enumerate(
        (*DEAD_ADDRESSES, SERVER_ADDRESS))})
    network.create_files("directory.test:7000")
    network.start_replica(None, 0)
    wait_until(lambda: "1 of 1 serving" in run_cedarline(
        "status", "--network", network.network_file).stdout, START_TIMEOUT)
    # The server rotates its records, so these get each order.
    for _ in range(4):
        network.start_client("public")
    drop_packets("site5", "udp dport 7000")
    network.start_client("public")


def check_replica_tests_the_last_eligible_peer(network: NatNetwork) -> None:
    network.start_directory()
    network.start_supernodes()
    peers = {}
    for nat_class in ("cone", "public"):
        client = network.start_client(nat_class)
        user = client.get_status()["user"]
        client.stop_process(signal.SIGKILL)
        peers[nat_class] = network.start_device(user, user, "--supernode", "automatic")
    wait_until(lambda: peers["public"].get_status()["role"] == "supernode", 120)
    assert peers["cone"].get_status()["role"] == "client"


CHECKS = {check.__name__.removeprefix("check_"): check for check in (
    check_unreachable_supernode_fails_status, check_advertised_supernode_carries_calls,
    check_replica_name_with_dead_addresses, check_replica_tests_the_last_eligible_peer)}


@pytest.mark.parametrize("check_name", CHECKS)
def test_addresses(tmp_path: Path, check_name: str) -> None:
    print(run_in_namespaces(sys.executable, __file__, check_name, tmp_path).decode())


if __name__ == "__main__":
    configure_root_namespace()
    with NatNetwork(Path(sys.argv[2])) as nat_network:
        isolate_resolver(nat_network)
        CHECKS[sys.argv[1]](nat_network)
