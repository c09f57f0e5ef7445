"""Addresses that only some hosts reach: of supernodes, of replicas' names, and behind NATs."""

import json
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from driver import (CEDARLINE, START_TIMEOUT, Peer, connect_call, run_cedarline, run_successfully,
                    wait_until)
from namespaces import run_in_namespaces
from nat_network import (SERVER_ADDRESS, NatNetwork, add_namespace, configure_root_namespace,
                         run_command)
from test_host_networks import DnsServer, drop_packets, isolate_resolver

SUPERNODE_PORT = 8000
# It covers an election, and two commands that time out.
FAILOVER_TIMEOUT = 15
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
PROTOCOL_DROP_RULES = """
table ip protocols {{
  chain input {{ type filter hook input priority filter; iifname "uplink" meta l4proto {} drop; }}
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


def check_one_name_for_all_replicas(network: NatNetwork) -> None:
    ips = [f"198.18.{index}.2" for index in (101, 102, 103)]
    DnsServer(network, {"directory.test" + " " * index: ip for index, ip in enumerate(ips)})
    network.create_files(*(f"{ip}:7000" for ip in ips))
    for index, ip in enumerate(ips):
        add_namespace(f"replica{index}", None, f"replica{index}", ip.removesuffix(".2"))
    config_files = [network.network_file.parent / f"replica-{index}/replica.toml"
                    for index in range(len(ips))]

    def start_replica(index: int) -> subprocess.Popen[bytes]:
        return network.start_process(f"replica{index}", CEDARLINE, "directory", "--config",
                                     config_files[index])

    replicas = [start_replica(index) for index in range(len(ips))]
    network.wait_for_status("3 of 3 serving")
    run_successfully("sign-network", "--config", config_files[0],
                     "--replica", "directory.test:7000")
    network.network_file = config_files[0].with_name("network.toml")
    for config_file, replica in zip(config_files, replicas):
        config_file.with_name("network.toml").write_text(network.network_file.read_text())
        replica.send_signal(signal.SIGHUP)
    run_successfully("confirm-network", "--config", config_files[0])
    network.wait_for_status("3 of 3 serving")
    network.start_supernodes()
    # The server rotates its records, so these get each order.
    peers = [network.start_client("public") for _ in ips]
    replicas[0].terminate()
    replicas[0].wait()
    network.wait_for_status("2 of 3 serving")
    status = json.loads(run_cedarline("status", "--network", network.network_file, "--json").stdout)
    assert [(entry["index"], entry["address"], entry["state"] == "unreachable")
            for entry in status["replicas"]] == [
                (index, f"{ip}:7000", index == 0) for index, ip in enumerate(ips)]

    def is_call_placed(caller: Peer, callee: Peer) -> bool:
        reply = caller.try_command("call", user=callee.get_status()["user"])
        caller.try_command("hang_up", call_id=reply["call_id"])
        return bool(reply["ok"])

    for caller, callee in zip(peers, [*peers[1:], peers[0]]):
        wait_until(lambda: caller.try_command("get_profile")["ok"], FAILOVER_TIMEOUT)
        wait_until(lambda: is_call_placed(caller, callee), FAILOVER_TIMEOUT)
        run_successfully("admin", "--network", network.network_file, "--key",
                         network.directory / "network/admin-key.toml", "get-settings")

    # Replica 0 cannot serve, and answers first, because `status` tries TCP later.
    for index, protocol in enumerate(("tcp", "udp", "udp")):
        run_command(f"replica{index}", "nft --file -", PROTOCOL_DROP_RULES.format(protocol))
    start_replica(0)
    network.wait_for_status("not_serving")
    assert "2 of 3 serving" in run_cedarline("status", "--network", network.network_file).stdout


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
    check_replica_name_with_dead_addresses, check_one_name_for_all_replicas,
    check_replica_tests_the_last_eligible_peer)}


@pytest.mark.parametrize("check_name", CHECKS)
def test_addresses(tmp_path: Path, check_name: str) -> None:
    print(run_in_namespaces(sys.executable, __file__, check_name, tmp_path).decode())


if __name__ == "__main__":
    configure_root_namespace()
    with NatNetwork(Path(sys.argv[2])) as nat_network:
        isolate_resolver(nat_network)
        CHECKS[sys.argv[1]](nat_network)
