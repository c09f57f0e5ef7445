"""Calls behind a port filter and over a bad relay. test_call_networks.py runs each in namespaces.

Usage: call_networks.py DIRECTORY port_filter|slow_relay|lossy_relay COUNT
It prints a JSON object. COUNT is that of the filtered supernodes, or of the relayed calls.
"""

import json
import re
import subprocess
import sys
import time
from pathlib import Path

from driver import Message, Peer, connect_call, read_clock, wait_for_audio, wait_until
from nat_network import (NatNetwork, add_namespace, configure_root_namespace, make_command_prefix,
                         run_command)

FRAMES_PER_SECOND = 50
PROBES_PER_SECOND = 5
RECOVERY_TIMEOUT = 25
PORT_FILTER_RULES = """
table ip firewall {
  chain output { type filter hook output priority filter; policy drop; tcp dport 443 accept; }
}
"""
LOSS_RULES = """
table ip loss {
  chain forward {
    type filter hook forward priority filter;
    iifname "relay0" numgen random mod 100 < 20 drop
  }
}
"""


def add_site(network: NatNetwork, name: str) -> str:
    """Create the namespace `name`, and return its public address."""
    subnet = f"198.18.{next(network.site_indices)}"
    add_namespace(name, None, name, subnet)
    return f"{subnet}.2"


def start_supernodes(network: NatNetwork, ports_by_name: dict[str, int]) -> None:
    supernodes = [network.start_user(name, name, "--supernode", "always",
                                     "--listen", f"{add_site(network, name)}:{port}")
                  for name, port in ports_by_name.items()]
    for supernode in supernodes:
        supernode.wait_for_event("role_changed", role="supernode")


def call_through_port_filter(network: NatNetwork, supernode_count: int) -> Message:
    network.start_directory(443)
    start_supernodes(network, {f"relay{index}": 8000 + index for index in range(supernode_count)})
    callee = network.start_client("symmetric")
    wait_until(lambda: len(callee.get_status()["supernodes"]) == 3)
    start_supernodes(network, {"https0": 443, "https1": 443})
    add_site(network, "caller")
    run_command("caller", "nft --file -", PORT_FILTER_RULES)
    caller = network.start_user("caller", "caller", "--supernode", "never")
    wait_until(lambda: caller.get_status()["supernodes"], 2 * RECOVERY_TIMEOUT)
    callee_supernodes = callee.get_status()["supernodes"]
    dial_time = read_clock()
    connect_call(caller, callee)
    connect_seconds = read_clock() - dial_time
    for peer in (caller, callee):
        wait_for_audio(peer)
    return {"callee_supernodes": callee_supernodes, "connect_seconds": connect_seconds}


def read_uplink(namespace: str) -> tuple[int, int]:
    """Return the packets that the namespace's queue has sent, and those that it holds."""
    output = subprocess.check_output(
        make_command_prefix(namespace) + "tc -s qdisc show dev uplink".split(), text=True)
    match = re.search(r"(\d+) pkt.*backlog \S+ (\d+)p", output, re.DOTALL)
    assert match, output
    return int(match[1]), int(match[2])


def is_relay_idle(namespace: str, call_count: int) -> bool:
    """Return whether the relay sends less than its probes and one direction of one call."""
    start_time = read_clock()
    sent_count = read_uplink(namespace)[0]
    time.sleep(0.4)
    packet_rate = (read_uplink(namespace)[0] - sent_count) / (read_clock() - start_time)
    return packet_rate < FRAMES_PER_SECOND + PROBES_PER_SECOND * call_count


def count_missing_frames(peers: list[Peer]) -> int:
    statuses = [peer.get_status() for peer in peers]
    return sum(status["audio_frames_sent"] - status["audio_frames_received"] for status in statuses)


def impair_relay(network: NatNetwork, call_count: int, is_lossy: bool) -> Message:
    network.start_directory()
    start_supernodes(network, {"relay0": 8000})
    shaper = "tc qdisc replace dev uplink root tbf burst 4kb latency 1s rate"
    run_command("relay0", f"{shaper} 50mbit")
    peers = [network.start_client("symmetric") for _ in range(2 * call_count)]
    for caller, callee in zip(peers[::2], peers[1::2]):
        connect_call(caller, callee)
        wait_for_audio(callee)
    start_supernodes(network, {"relay1": 8000, "relay2": 8000})
    # Until a call has a standby, no path is better than the impaired one.
    wait_until(lambda: all(len(peer.get_status()["supernodes"]) > 1 for peer in peers),
               2 * RECOVERY_TIMEOUT)

    missing_count = count_missing_frames(peers)
    start_time = last_bad_time = read_clock()
    if is_lossy:
        run_command(None, "nft --file -", LOSS_RULES)
    else:
        run_command("relay0", f"{shaper} {512 * call_count // 7}kbit")
    while read_clock() < min(last_bad_time + 4, start_time + RECOVERY_TIMEOUT):
        is_idle = is_relay_idle("relay0", call_count)
        # At the shaped rate, 15 packets for each call are a queue of about 300 ms.
        if not is_idle if is_lossy else read_uplink("relay0")[1] > 15 * call_count:
            last_bad_time = read_clock()
    has_recovered = read_clock() >= last_bad_time + 4
    for peer in peers:
        wait_for_audio(peer, 5)
    return {"has_recovered": has_recovered, "impaired_seconds": last_bad_time - start_time,
            "lost_frames_per_end": (count_missing_frames(peers) - missing_count) / len(peers)}


def main() -> None:
    directory, case, count = sys.argv[1:]
    configure_root_namespace()
    with NatNetwork(Path(directory)) as network:
        print(json.dumps(call_through_port_filter(network, int(count)) if case == "port_filter"
                         else impair_relay(network, int(count), case == "lossy_relay")))


if __name__ == "__main__":
    main()
