"""The SIP gateway and the unattended peer sign in by themselves, and displace no newer login."""

import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from driver import DEFAULT_TIMEOUT, Network, Peer, make_password, wait_until
from sip import Gateway, UserAgent, create_accounts, format_phone

SUPERSEDED_STATUS = 3
# Above the error of a login's date on loopback.
LOGIN_INTERVAL = 2.0


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    with Network(tmp_path, "--replicas", 1, "--supernodes", 1) as started_network:
        create_accounts(started_network, "ann")
        yield started_network


def start_unattended_peer(network: Network) -> Peer:
    account_file = network.directory / "account.toml"
    account_file.touch(mode=0o600)
    account_file.write_text(f'user = "ann"\npassword = "{make_password("ann")}"\n')
    return network.start_peer("unattended", "--account-file", account_file)


def start_newer_login(network: Network) -> Peer:
    """Return a device whose sign-in waits for the directory."""
    laptop = network.start_peer("laptop")
    time.sleep(LOGIN_INTERVAL)
    reply = laptop.try_command("sign_in", user="ann", password=make_password("ann"))
    assert reply["error"] == "unavailable"
    return laptop


def check_session_is_kept(laptop: Peer) -> None:
    wait_until(lambda: laptop.get_status()["signed_in"], 2 * DEFAULT_TIMEOUT)
    laptop.run_command("get_profile")


def test_unattended_peer_that_waits_for_the_directory_keeps_its_date(network: Network) -> None:
    replica, = network.replicas
    network.signal_node(replica, signal.SIGSTOP)
    peer = start_unattended_peer(network)
    assert peer.wait_for_event("sign_in_refused", user="ann")["retry_after_ms"] > 0
    laptop = start_newer_login(network)
    network.signal_node(replica, signal.SIGCONT)
    assert peer.process.wait(2 * DEFAULT_TIMEOUT) == SUPERSEDED_STATUS
    check_session_is_kept(laptop)


def test_gateway_that_repeats_its_sign_in_keeps_its_date(network: Network) -> None:
    replica, = network.replicas
    gateway = Gateway(network, format_phone("ann"))
    phone = UserAgent(network, "ann")
    network.signal_node(replica, signal.SIGSTOP)
    phone.register()
    laptop = start_newer_login(network)
    attempt_count = gateway.log_file.read_text().count("cannot sign in")
    wait_until(lambda: gateway.log_file.read_text().count("cannot sign in") >= attempt_count + 2,
               3 * DEFAULT_TIMEOUT)
    network.signal_node(replica, signal.SIGCONT)
    check_session_is_kept(laptop)
    gateway.wait_for_log("another login")
    assert phone.register().status == 403
    check_session_is_kept(laptop)


def replace_and_erase_session(network: Network, state_directory: Path) -> Peer:
    """Leave the disk as a kill does just after the peer has heard of the takeover."""
    laptop = network.start_peer("laptop")
    laptop.sign_in("ann")
    (state_directory / "session").unlink()
    return laptop


def test_gateway_that_is_killed_in_a_takeover_remembers_it(network: Network) -> None:
    gateway = Gateway(network, format_phone("ann"))
    phone = UserAgent(network, "ann")
    assert phone.register().status == 200
    gateway.wait_for_log("signed in")
    gateway.kill_process()
    laptop = replace_and_erase_session(network, network.directory / "gateway1/ann.state")
    gateway.start_process()
    assert phone.register().status == 403
    check_session_is_kept(laptop)

    gateway.stop_process()
    (network.directory / "gateway1/ann.superseded").unlink()
    gateway.start_process()
    assert phone.register().status == 200
    laptop.wait_for_event("superseded")


def test_unattended_peer_that_is_killed_in_a_takeover_exits_once(network: Network) -> None:
    peer = start_unattended_peer(network)
    peer.wait_for_event("signed_in")
    peer.stop_process(signal.SIGKILL)
    laptop = replace_and_erase_session(network, network.directory / "unattended")
    assert start_unattended_peer(network).process.wait(DEFAULT_TIMEOUT) == SUPERSEDED_STATUS
    check_session_is_kept(laptop)
    start_unattended_peer(network).wait_for_event("signed_in")


def test_unattended_peer_does_not_undo_a_later_deletion(network: Network) -> None:
    replica, = network.replicas
    network.signal_node(replica, signal.SIGSTOP)
    peer = start_unattended_peer(network)
    peer.wait_for_event("sign_in_refused")
    peer.process.send_signal(signal.SIGSTOP)
    network.signal_node(replica, signal.SIGCONT)
    device = network.start_peer("device")
    wait_until(lambda: device.try_command("sign_in", user="ann",
                                          password=make_password("ann"))["ok"])
    device.run_command("delete_account", password=make_password("ann"))
    peer.process.send_signal(signal.SIGCONT)
    assert peer.process.wait(2 * DEFAULT_TIMEOUT) == SUPERSEDED_STATUS
    reply = device.try_command("sign_in", user="ann", password=make_password("ann"))
    assert reply["error"] == "unknown_user"
    start_unattended_peer(network).wait_for_event("signed_in")


@pytest.mark.parametrize("is_signed_out", [True, False])
def test_session_that_has_ended_without_a_takeover_is_replaced(network: Network,
                                                               is_signed_out: bool) -> None:
    peer = start_unattended_peer(network)
    peer.wait_for_event("signed_in")
    peer.stop_process()
    if is_signed_out:
        peer = network.start_peer("unattended")
        peer.run_command("sign_out")
        peer.stop_process()
    else:
        (network.directory / "unattended/session").unlink()
    start_unattended_peer(network).wait_for_event("signed_in")


def test_takeover_that_arrives_with_sigterm_is_reported_by_some_start(network: Network) -> None:
    laptop = network.start_peer("laptop")
    for _ in range(6):
        peer = start_unattended_peer(network)
        peer.wait_for_event("signed_in")
        peer.process.send_signal(signal.SIGSTOP)
        laptop.sign_in("ann")
        peer.process.send_signal(signal.SIGTERM)
        peer.process.send_signal(signal.SIGCONT)
        if peer.process.wait(DEFAULT_TIMEOUT) != SUPERSEDED_STATUS:
            assert start_unattended_peer(network).process.wait(DEFAULT_TIMEOUT) == SUPERSEDED_STATUS
        laptop.run_command("get_profile")
