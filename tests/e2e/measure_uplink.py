"""Measures a real supernode behind the kernel's token bucket filter, one JSON line for each link.

    unshare --map-root-user --net --mount python3 tests/e2e/measure_uplink.py DIRECTORY

    directory, clients --- tbf [router] --- [home: the supernode, and its owner's TCP upload]

The supernode measures its link and relays calls. Then its owner uploads for a while.
"""

import argparse
import contextlib
import ctypes
import json
import signal
import socket
import statistics
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from driver import (CEDARLINE, START_TIMEOUT, Message, Peer, connect_call, run_cedarline,
                    wait_until)
from nat_network import SERVER_ADDRESS, NatNetwork, add_namespace, enable_forwarding, run_command

CAP_KBPS = 200_000
CALL_COUNT_MAX = 5
# A relayed call, with its share of the reserve for control traffic.
CALL_KBPS = 220
CLONE_NEWNET = 0x40000000
SO_TIMESTAMPNS = 35
TCP_CONGESTION = 13


def create_home_socket(kind: socket.SocketKind) -> socket.socket:
    def create_socket() -> socket.socket:
        with open("/run/netns/home", "rb") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
        return socket.socket(type=kind)

    with ThreadPoolExecutor(1) as executor:  # setns changes only the calling thread.
        return executor.submit(create_socket).result()


@contextlib.contextmanager
def repeat_in_thread(action: Callable[[], object]) -> Iterator[None]:
    is_stopped = threading.Event()

    def repeat_action() -> None:
        while not is_stopped.is_set():
            with contextlib.suppress(TimeoutError):
                action()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()


@contextlib.contextmanager
def sample_delays() -> Iterator[list[float]]:
    """Collect the one-way delays, in ms, of small datagrams that the owner sends."""
    delays: list[float] = []
    with create_home_socket(socket.SOCK_DGRAM) as sender, \
            socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind((SERVER_ADDRESS, 0))
        receiver.settimeout(0.5)
        receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)

        def sample_delay() -> None:
            sender.sendto(struct.pack("q", time.time_ns()), receiver.getsockname())
            payload, control_messages, _, _ = receiver.recvmsg(8, 64)
            seconds, nanoseconds = struct.unpack("qq", control_messages[0][2])
            delays.append((seconds * 10**9 + nanoseconds - struct.unpack("q", payload)[0]) / 1e6)
            time.sleep(0.04)

        with repeat_in_thread(sample_delay):
            yield delays


@contextlib.contextmanager
def run_upload() -> Iterator[list[int]]:
    """Upload over TCP from the home, and collect the sizes of the server's reads."""
    sizes: list[int] = []
    with socket.create_server((SERVER_ADDRESS, 0)) as listener, \
            create_home_socket(socket.SOCK_STREAM) as sender:
        sender.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"reno")
        # Closing then discards the unsent data.
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        sender.connect(listener.getsockname())
        with listener.accept()[0] as receiver:
            sender.settimeout(0.1)
            receiver.settimeout(0.1)
            with repeat_in_thread(lambda: sender.send(bytes(65_536))), \
                    repeat_in_thread(lambda: sizes.append(len(receiver.recv(1 << 20)))):
                yield sizes


def measure_time_until(condition: Callable[[], bool], timeout: float) -> float | None:
    start_time = time.monotonic()
    with contextlib.suppress(AssertionError):
        wait_until(condition, timeout)
        return round(time.monotonic() - start_time, 2)
    return None


def start_directory(network: NatNetwork) -> None:
    run_cedarline("init", "--dir", network.network_file.parent, "--password-memory-kib", 8,
                  "--replica", f"{SERVER_ADDRESS}:7000").check_returncode()
    config_file = network.network_file.parent / "replica-0/replica.toml"
    replica = network.enter_context(
        subprocess.Popen([CEDARLINE, "directory", "--config", config_file], stdout=sys.stderr))
    network.callback(replica.send_signal, signal.SIGTERM)
    wait_until(lambda: json.loads(run_cedarline("status", "--network", network.network_file,
                                                "--json").stdout)["pool"], START_TIMEOUT)


def measure_upload(supernode: Peer, rate_kbps: int, load_kbps: float, duration: float) -> Message:
    def get_estimate() -> int:
        return int(supernode.get_status()["uplink_kbps"])

    with run_upload() as sizes:
        # It has yielded at half of its load, or at the rate that it always keeps.
        yield_time = measure_time_until(
            lambda: get_estimate() <= max(load_kbps / 2, min(0.07 * rate_kbps, 250)), 10)
        sizes.clear()
        time.sleep(duration)
        upload_kbps = sum(sizes) * 8 / 1000 / duration
    return {"yield_s": yield_time, "upload_share": round(upload_kbps / rate_kbps, 2),
            "recovery_s": measure_time_until(lambda: get_estimate() >= 0.8 * rate_kbps, 60)}


def measure_link(network: NatNetwork, rate_kbps: int, queue_ms: int, duration: float) -> Message:
    burst_size = max(1600, rate_kbps // 2)  # One frame, or 4 ms.
    run_command("router", f"tc qdisc replace dev uplink root tbf rate {rate_kbps}kbit "
                          f"burst {burst_size} latency {queue_ms}ms")
    start_directory(network)
    clients = [network.start_user(None, f"client{index}", "--supernode", "never", "--relay-only")
               for index in range(2 * CALL_COUNT_MAX)]
    with sample_delays() as delays:
        supernode = network.start_user("home", "supernode", "--supernode", "always",
                                       "--supernode-uplink-kbps", str(CAP_KBPS))
        wait_until(lambda: supernode.get_status()["uplink_kbps"] < CAP_KBPS
                   and all(client.get_status()["supernodes"] for client in clients), START_TIMEOUT)
        estimate_kbps = supernode.get_status()["uplink_kbps"]
        call_count = min(rate_kbps // CALL_KBPS, CALL_COUNT_MAX)
        for index in range(call_count):
            connect_call(clients[2 * index], clients[2 * index + 1])
        first_loaded_index = len(delays)
        time.sleep(duration)
    return {"rate_kbps": rate_kbps, "queue_ms": queue_ms, "estimate_kbps": estimate_kbps,
            "calls": call_count,
            "loaded_delay_p50_ms": round(statistics.median(delays[first_loaded_index:])),
            "delay_max_ms": round(max(delays)),
            **measure_upload(supernode, rate_kbps, 135 * call_count, duration)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="an empty directory for the networks' files")
    parser.add_argument("--rates", type=int, nargs="+", default=[256, 1000, 5000, 20_000, 50_000],
                        help="in kbit/s")
    parser.add_argument("--queues", type=int, nargs="+", default=[20, 1000], help="in ms")
    parser.add_argument("--duration", type=float, default=6, help="seconds of each phase")
    arguments = parser.parse_args()
    assert [name for _, name in socket.if_nameindex() if name.startswith(("e", "w"))] == [], \
        "expected a new network namespace, but it has an Ethernet or wireless interface"
    run_command(None, "mount --types tmpfs tmpfs /run")
    run_command(None, "ip -batch -", f"link set lo up\naddress add {SERVER_ADDRESS}/32 dev lo")
    add_namespace("router", None, "site", "198.18.1")
    add_namespace("home", "router", "lan", "198.18.2")
    enable_forwarding("router")
    run_command(None, "ip route add 198.18.2.0/24 via 198.18.1.2")
    for rate_kbps in arguments.rates:
        for queue_ms in arguments.queues:
            with NatNetwork(arguments.directory / f"{rate_kbps}-{queue_ms}") as network:
                print(json.dumps(measure_link(network, rate_kbps, queue_ms, arguments.duration)),
                      flush=True)


if __name__ == "__main__":
    main()
