"""Calls without the directory, on real processes with the default options."""

import contextlib
import itertools
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from driver import (BASE_PORTS, CEDARLINE, JsonProcess, Message, Network, Peer, connect_call,
                    get_subnet, is_running, make_password, wait_for_audio, wait_until)

SUPERNODE_COUNT = 64
COVERAGE_DEADLINE = 120.0
RECOVERY_TIMEOUT = 90.0


@pytest.fixture
def base_port() -> Iterator[int]:
    """The first port of two adjacent ranges, claimed as in `claim_port_range`."""
    for ports in itertools.pairwise(BASE_PORTS):
        with contextlib.ExitStack() as claims:
            try:
                for port in ports:
                    claim = claims.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                    claim.bind(("127.1.255.1", port))
            except OSError:
                continue
            yield ports[0]
            return
    raise OSError("no two adjacent port ranges are free")


def ring_and_hang_up(caller: Peer, callee: Peer, user: str) -> bool:
    """Return whether the call rang. Until the index has settled, it may fail cleanly."""
    reply = caller.try_command("call", user=user)
    if not reply["ok"]:
        return False

    def find_events(peer: Peer, name: str) -> list[Message]:
        return [event for event in peer.list_events(name) if event["call_id"] == reply["call_id"]]

    wait_until(lambda: find_events(callee, "ringing") or find_events(caller, "call_ended"))
    if find_events(callee, "ringing"):
        caller.try_command("hang_up", call_id=reply["call_id"])
        callee.wait_for_event("call_ended", call_id=reply["call_id"])
    return bool(find_events(callee, "ringing"))


def run_probe_until_success(network: Network) -> None:
    """Start a probe on its stored accounts, and stop it after its first successful call."""
    probe = JsonProcess([CEDARLINE, "probe", "--network", network.network_file, "--state-dir",
                         network.directory / "probe", "--interval", 1,
                         "--metrics", f"{get_subnet()}.50:7405"])
    network.callback(probe.stop_process, signal.SIGKILL)
    probe.wait_for_event("probe_call", RECOVERY_TIMEOUT, outcome="success")
    wait_until(lambda: all((network.directory / f"probe/client-{index}/contacts").exists()
                           for index in range(2)))
    probe.stop_process(signal.SIGTERM)


def test_calls_ring_without_the_directory_but_never_on_a_replaced_device(
        tmp_path: Path, base_port: int) -> None:
    with Network(tmp_path, "--supernodes", SUPERNODE_COUNT, "--base-port", base_port,
                 uses_claimed_ports=False) as network:
        ann, bob, old_eve = (network.start_user(user) for user in ("ann", "bob", "eve"))
        wait_until(lambda: network.get_status()["witness_coverage"] == 1, COVERAGE_DEADLINE)
        # Without its stored block list, a device rings for nobody until the directory returns.
        wait_until(lambda: all((tmp_path / user / "contacts").exists() for user in ("bob", "eve")))
        run_probe_until_success(network)
        old_eve.stop_process(signal.SIGKILL)
        new_eve = network.start_peer("second-device")
        new_eve.send_request("sign_in", user="eve", password=make_password("eve"))
        new_eve.wait_for_event("signed_in")
        new_eve.stop_process()

        restarted_supernodes = network.supernodes[::3]
        for node in network.replicas + restarted_supernodes:
            network.signal_node(node)
        bob.stop_process(signal.SIGKILL)
        for node in restarted_supernodes:
            wait_until(lambda: not is_running(node["pid"]))
            network.restart_node(node)
        bob = network.start_peer("bob")
        bob.wait_for_event("signed_in", RECOVERY_TIMEOUT)
        wait_until(lambda: ring_and_hang_up(ann, bob, "bob"), RECOVERY_TIMEOUT)
        call_id = connect_call(ann, bob)
        wait_for_audio(bob)
        ann.run_command("hang_up", call_id=call_id)
        bob.wait_for_event("call_ended", call_id=call_id)
        run_probe_until_success(network)

        old_eve = network.start_peer("eve")
        assert not ring_and_hang_up(old_eve, bob, "bob")
        assert not ring_and_hang_up(ann, old_eve, "eve")
        old_eve.wait_for_event("superseded", RECOVERY_TIMEOUT)
        assert old_eve.list_events("signed_in") == []
        assert old_eve.list_events("ringing") == []
        assert {event["user"] for event in bob.list_events("ringing")} == {"ann"}
