"""Late links, DNS, route changes, small MTUs, NAT64 and 1:1 NAT, on real processes.

Each test runs this file in its own namespaces, whose only DNS server is the one that it starts:
test_host_networks.py CHECK_NAME DIRECTORY
"""

import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cluster import PEER_PORT, Cluster, kill_replicas, replace_toml_value, start_replicas
from driver import (CEDARLINE, PRESENCE_DEADLINE, Argument, Peer, connect_call, make_password,
                    read_clock, run_cedarline, wait_for_audio, wait_until)
from namespaces import run_in_namespaces
from nat_network import (SERVER_ADDRESS, NatNetwork, add_namespace, configure_root_namespace,
                         make_command_prefix, measure_paths, run_command)

CALLABLE_DEADLINE = 2.0
# Longer than a sign-in attempt, so that the peer is in its back-off when the outage ends.
OUTAGE_DURATION = 6.0
DNS_ADDRESS = "198.18.0.53"
IPV6_ROUTER = "2001:db8:1::1"
NAT64_PREFIX = "2001:db8:64::"
CONTACT_COUNT = 25
# The smallest that docs/links.md allows.
PATH_MTU = 928
IP_HEADER_SIZE = 20

DROP_RULES = """
table inet filter {{
  chain prerouting {{ type filter hook prerouting priority -450; }}
  chain postrouting {{ type filter hook postrouting priority filter; }}
}}
flush table inet filter
add rule inet filter prerouting iifname {interface} {condition} counter drop
add rule inet filter postrouting oifname {interface} {condition} counter drop
"""
ONE_TO_ONE_NAT_RULES = """
table ip nat{index}
delete table ip nat{index}
table ip nat{index} {{
  chain inbound {{ type nat hook prerouting priority -100; ip daddr {public} dnat {private}; }}
  chain local {{ type nat hook output priority -100; ip daddr {public} dnat {private}; }}
  chain outbound {{ type nat hook postrouting priority 100; ip saddr {private} snat {public}; }}
}}
"""
TAYGA_CONFIG = f"""
tun-device nat64
ipv4-addr 198.18.64.1
prefix {NAT64_PREFIX}/96
map 198.18.64.2 2001:db8:1::2
"""


def drop_packets(interface: str, condition: str) -> None:
    """Replace the previous rule. Fragments are matched before their reassembly."""
    run_command(None, "nft --file -", DROP_RULES.format(interface=interface, condition=condition))


def set_dns_address(network: NatNetwork, address: str) -> None:
    (network.directory / "resolv.conf").write_text(f"nameserver {address}\n")


def isolate_resolver(network: NatNetwork) -> None:
    run_command(None, f"ip address add {DNS_ADDRESS}/32 dev lo")
    set_dns_address(network, DNS_ADDRESS)
    target = Path("/etc/resolv.conf").resolve()
    if target.is_relative_to("/run"):
        target.parent.mkdir(parents=True, exist_ok=True)
        target.touch()
    subprocess.check_call(["mount", "--bind", network.directory / "resolv.conf", target])


class DnsServer:
    def __init__(self, network: NatNetwork, addresses_by_host: dict[str, str]) -> None:
        self._hosts_file = network.directory / "hosts"
        self._addresses_by_host = addresses_by_host
        self._write_hosts()
        self._process = network.start_process(
            None, "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts",
            "--local=/#/", f"--addn-hosts={self._hosts_file}")
        wait_until(lambda: subprocess.check_output("ss -Hlun sport = 53".split()))

    def _write_hosts(self) -> None:
        self._hosts_file.write_text(
            "".join(f"{address} {host}\n" for host, address in self._addresses_by_host.items()))

    def set_address(self, host: str, address: str) -> None:
        self._addresses_by_host[host] = address
        self._write_hosts()
        self._process.send_signal(signal.SIGHUP)


def start_attached_client(network: NatNetwork, nat_class: str) -> Peer:
    peer = network.start_client(nat_class)
    wait_until(lambda: len(peer.get_status()["supernodes"]) == 3)
    return peer


def check_rings_in_time(caller: Peer, callee: Peer, cause: str) -> None:
    """Call it when the network has changed."""
    start_time = read_clock()
    wait_until(lambda: callee.get_status()["supernodes"])
    call_id = caller.run_command("call", user=callee.get_status()["user"])["call_id"]
    delay = callee.wait_for_event("ringing", call_id=call_id)["time_ns"] / 1e9 - start_time
    print(f"ringing {delay:.3f} s after {cause}")
    assert delay <= CALLABLE_DEADLINE, f"ringing {delay} s after {cause}"
    caller.run_command("hang_up", call_id=call_id)
    callee.wait_for_event("call_ended", call_id=call_id)


def restart_without_cache(network: NatNetwork, peer: Peer) -> Peer:
    """A cached supernode would carry the resume, which would then need no DNS."""
    user = peer.get_status()["user"]
    peer.stop_process(signal.SIGKILL)
    (network.directory / user / "supernode-cache").unlink(missing_ok=True)
    return network.start_device(user, user, "--supernode", "never")


def start_named_servers(network: NatNetwork) -> DnsServer:
    network.create_files("directory.test:7000")
    network.start_replica(None, 0)
    network.wait_for_status('cannot resolve host "directory.test"')
    server = DnsServer(network, {"directory.test": SERVER_ADDRESS})
    network.wait_for_status("1 of 1 serving")
    network.start_supernodes()
    return server


def check_boot_before_link_and_dns(network: NatNetwork) -> None:
    start_named_servers(network)
    callee, caller = (start_attached_client(network, "public") for _ in range(2))

    run_command("client1", "ip link set uplink down")
    callee = restart_without_cache(network, callee)
    time.sleep(OUTAGE_DURATION)
    run_command("client1", "ip -batch -", "link set uplink up\nroute add default via 198.18.1.1")
    check_rings_in_time(caller, callee, "the link came up")

    drop_packets("site1", "th dport 53")
    callee = restart_without_cache(network, callee)
    time.sleep(OUTAGE_DURATION)
    assert "cannot resolve host" in callee.wait_for_event("sign_in_refused")["message"]
    run_command(None, "nft flush table inet filter")
    check_rings_in_time(caller, callee, "DNS began to answer")


def check_default_route_change(network: NatNetwork) -> None:
    network.start_servers()
    mover, other = (start_attached_client(network, "public") for _ in range(2))
    run_command(None, "ip -batch -", """
        link add tether up type veth peer name tether netns client1
        address add 198.18.99.1/24 dev tether""")
    run_command("client1", "ip -batch -", """
        link set tether up
        address add 198.18.99.2/24 dev tether""")
    drop_packets("tether", "ip saddr 198.18.1.2")
    call_id = connect_call(other, mover)
    wait_until(lambda: other.get_status()["call_is_direct"])

    run_command("client1", "ip route replace default via 198.18.99.1")
    for peer in (other, mover):
        wait_for_audio(peer, 100)
    lost_count = (mover.get_status()["audio_frames_sent"] -
                  other.get_status()["audio_frames_received"])
    print(f"{lost_count} frames were lost in the route change")
    assert lost_count < 100
    mover.run_command("hang_up", call_id=call_id)
    other.wait_for_event("call_ended", call_id=call_id)
    assert measure_paths(mover, other) == ["direct", "direct"]

    drop_packets("tether", "")
    run_command("client1", "ip route replace default via 198.18.1.1")
    check_rings_in_time(other, mover, "the route changed")


def check_small_path_mtu(network: NatNetwork) -> None:
    network.start_servers()
    peer = start_attached_client(network, "public")
    contacts = [network.start_user(None, f"contact-with-a-long-name-{index}", "--supernode",
                                   "never") for index in range(CONTACT_COUNT)]
    for contact in contacts:
        contact.run_command("add_contact", user="client1")
        peer.run_command("add_contact", user=contact.get_status()["user"])
    peer.stop_process(signal.SIGKILL)
    (network.directory / "client1/contacts").unlink(missing_ok=True)

    # The UDP length is that of the whole datagram, so first fragments are dropped too.
    drop_packets("site1", f"udp length > {PATH_MTU - IP_HEADER_SIZE}")
    start_time = read_clock()
    peer = network.start_device("client1", "client1", "--supernode", "never")
    wait_until(lambda: [contact["presence"] for contact in
                        peer.try_command("list_contacts").get("contacts", [])] ==
               ["online"] * CONTACT_COUNT, PRESENCE_DEADLINE)
    print(f"every contact was online {read_clock() - start_time:.3f} s after the start")
    assert measure_paths(peer, contacts[0]) == ["direct", "direct"]
    assert measure_paths(contacts[1], peer) == ["direct", "direct"]


def check_nat64(network: NatNetwork) -> None:
    dns_server = start_named_servers(network)
    other = start_attached_client(network, "public")
    (network.directory / "tayga.conf").write_text(TAYGA_CONFIG)
    add_namespace("mobile", None, "mobile", "198.18.6")
    run_command(None, "sysctl --write net.ipv6.conf.all.forwarding=1")
    run_command(None, "ip -batch -", f"""
        address add {IPV6_ROUTER}/64 dev mobile nodad
        tuntap add nat64 mode tun
        link set nat64 up
        route add 198.18.64.0/24 dev nat64
        route add {NAT64_PREFIX}/96 dev nat64""")
    run_command("mobile", "ip -batch -", f"""
        address delete 198.18.6.2/24 dev uplink
        address add 2001:db8:1::2/64 dev uplink nodad
        route add ::/0 via {IPV6_ROUTER}""")
    network.start_process(None, "tayga", "-d", "--config", network.directory / "tayga.conf")
    set_dns_address(network, IPV6_ROUTER)

    peer = network.start_device("mobile", "mobile")
    account = {"user": "mobile", "password": make_password("mobile")}
    refusal = peer.try_command("create_account", **account)
    assert refusal["error"] == "unavailable" and "no route" in refusal["message"], refusal

    dns_server.set_address("ipv4only.arpa", f"{NAT64_PREFIX}192.0.0.170")
    peer.run_command("create_account", **account)
    peer.sign_in("mobile")
    assert measure_paths(peer, other) == ["direct", "direct"]
    subprocess.check_call([*make_command_prefix("mobile"), CEDARLINE, "status",
                           "--network", network.network_file], stdout=subprocess.DEVNULL)

    drop_packets("mobile", "udp sport > 53 udp dport > 53")
    peer = restart_without_cache(network, peer)
    wait_until(lambda: peer.get_status()["supernodes"])
    assert measure_paths(other, peer) == ["relayed", "relayed"]


def check_named_replicas_behind_nat(network: NatNetwork) -> None:
    def assign_public_address(index: int, address: str) -> None:
        run_command(None, "nft --file -", ONE_TO_ONE_NAT_RULES.format(
            index=index, public=address, private=f"10.0.{index}.2"))
        run_command(None, f"ip route add {address} via 10.0.{index}.2")
        dns_server.set_address(f"replica{index}.test", address)

    network.create_files(*(f"replica{index}.test:7000" for index in range(3)))
    for index in range(3):
        add_namespace(f"replica{index}", None, f"replica{index}", f"10.0.{index}")
        network.start_replica(f"replica{index}", index)
    dns_server = DnsServer(network, {})
    add_namespace("ann", None, "ann", "198.18.1")
    peer = network.start_device("ann", "ann")
    peer.get_status()
    for index in range(3):
        assign_public_address(index, f"198.18.100.{index + 1}")
    network.wait_for_status("3 of 3 serving")
    peer.run_command("create_account", user="ann", password=make_password("ann"))
    peer.sign_in("ann")

    start_time = read_clock()
    for index in range(3):
        assign_public_address(index, f"198.18.200.{index + 1}")
    # Tracked connections would go on using the old addresses.
    drop_packets("{ann, replica0, replica1, replica2}", "ip daddr 198.18.100.0/24")
    wait_until(lambda: peer.try_command("update_profile", display_name="Ann")["ok"])
    print(f"a write succeeded {read_clock() - start_time:.3f} s after every replica moved")


def check_status_with_silent_dns(network: NatNetwork) -> None:
    network.create_files("directory.test:7000")
    with socket.socket(type=socket.SOCK_DGRAM) as silent_server:
        silent_server.bind((DNS_ADDRESS, 53))
        start_time = read_clock()
        result = run_cedarline("status", "--network", network.network_file)
    # The resolver's first timeout is 5 s.
    assert read_clock() - start_time < 4 and "DNS has not answered" in result.stdout


def check_commands_with_one_silent_name(network: NatNetwork) -> None:
    """A lookup takes 30 s, and each command asks the replicas repeatedly."""
    (network.directory / "resolv.conf").write_text(
        f"nameserver {DNS_ADDRESS}\noptions timeout:30 attempts:1\n")

    def run_in_time(cluster: Cluster, *command: Argument) -> None:
        first, second, _ = cluster.replicas
        config_file = first.directory / "named.toml"
        config_file.write_text(replace_toml_value(
            first.config_file.read_text(), "peer_addresses",
            [f"{host}:{PEER_PORT}" for host in (first.host, second.host, "lost.test")]))
        start_time = read_clock()
        result = run_cedarline(*command, "--config", config_file)
        assert result.returncode == 0 and read_clock() - start_time < 25, result.stderr
        assert "Replica 2 cannot be asked" in result.stderr

    with (socket.socket(type=socket.SOCK_DGRAM) as silent_server,
          Cluster(network.directory / "cluster") as cluster):
        silent_server.bind((DNS_ADDRESS, 53))
        start_replicas(cluster.replicas)
        kill_replicas(cluster.replicas)
        for replica in cluster.replicas[:2]:
            replica.start_process()
            replica.wait_for_state("waiting for replica")
        run_in_time(cluster, "recover", "--without", 2, "--accept-data-loss")
        run_in_time(cluster, "remove-replicas", "--keep", 1, "--for-restore")


CHECKS = {check.__name__.removeprefix("check_"): check for check in (
    check_boot_before_link_and_dns, check_default_route_change, check_small_path_mtu, check_nat64,
    check_named_replicas_behind_nat, check_status_with_silent_dns,
    check_commands_with_one_silent_name)}


@pytest.mark.parametrize("check_name", CHECKS)
def test_host_network(tmp_path: Path, check_name: str) -> None:
    print(run_in_namespaces(sys.executable, __file__, check_name, tmp_path).decode())


if __name__ == "__main__":
    configure_root_namespace()
    with NatNetwork(Path(sys.argv[2])) as nat_network:
        isolate_resolver(nat_network)
        CHECKS[sys.argv[1]](nat_network)
