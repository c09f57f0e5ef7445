"""Faults of a session's device, clock and state directory, on real processes."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from driver import (DEFAULT_TIMEOUT, PRESENCE_DEADLINE, REPLY_DEADLINE, Argument, Network, Peer,
                    connect_call, make_epoch, make_password, wait_for_audio, wait_until)

HOUR = 3600
# Above the lifetimes of a permit, a primary attachment and a role report.
EXPIRY_WAIT = 17.0


class WallClock:
    """The wall clock of the processes that start from now on. Their other clocks are unchanged.

    etcd reads its clocks without libc, so libfaketime does not reach it.
    """

    def __init__(self, directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        self._offset_file = directory / "wall-clock-offset"
        library, = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
        monkeypatch.setenv("LD_PRELOAD", str(library))
        monkeypatch.setenv("FAKETIME_TIMESTAMP_FILE", str(self._offset_file))
        monkeypatch.setenv("FAKETIME_NO_CACHE", "1")
        monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        monkeypatch.setenv("FAKETIME_FORCE_MONOTONIC_FIX", "0")
        # A step changes no file's timestamps. A changed birth time would look like a copied state.
        monkeypatch.setenv("NO_FAKE_STAT", "1")
        self.set_offset(0)

    def set_offset(self, seconds: int) -> None:
        temporary_file = self._offset_file.with_suffix(".new")
        temporary_file.write_text(f"{seconds:+d}\n")
        temporary_file.replace(self._offset_file)
        child_time = int(subprocess.check_output(["date", "+%s"]))
        assert child_time == pytest.approx(time.time() + seconds, abs=DEFAULT_TIMEOUT)


def start_contacts(network: Network) -> tuple[Peer, Peer]:
    ann, bob = network.start_user("ann"), network.start_user("bob")
    ann.run_command("add_contact", user="bob")
    bob.run_command("add_contact", user="ann")
    ann.wait_for_event("presence_changed", PRESENCE_DEADLINE, user="bob", presence="online")
    return ann, bob


def check_callable(caller: Peer, callee: Peer) -> None:
    call_id = connect_call(caller, callee)
    wait_for_audio(callee)
    caller.run_command("hang_up", call_id=call_id)
    callee.wait_for_event("call_ended", call_id=call_id)


@pytest.mark.parametrize("offset", [HOUR, -HOUR])
def test_wall_clock_step_affects_no_sign_in_back_off_or_expiry(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, offset: int) -> None:
    clock = WallClock(tmp_path, monkeypatch)
    with Network(tmp_path) as network:
        ann, bob = start_contacts(network)

        # A step during a ring expires no permit, attachment, presence record or role report.
        call_id = ann.run_command("call", user="bob")["call_id"]
        clock.set_offset(offset)
        time.sleep(EXPIRY_WAIT)
        bob.run_command("reject", call_id=call_id)
        ann.wait_for_event("call_ended", call_id=call_id, reason="rejected")
        assert len(ann.list_events("presence_changed")) == 1
        assert network.get_status()["pool"]["supernodes"] == len(network.supernodes)

        # The device restarts with a wall clock that is an hour from that of its stored state.
        bob.stop_process(signal.SIGKILL)
        bob = network.start_peer("bob")
        bob.wait_for_event("signed_in", REPLY_DEADLINE, epoch=make_epoch(1, 1))
        check_callable(ann, bob)

        # Without a directory, a step extends no permit and no deadline, and moves no retry.
        new_bob = network.start_peer("second-device")
        call_id = ann.run_command("call", user="bob")["call_id"]
        for replica in network.replicas:
            network.signal_node(replica)
        request_id = new_bob.send_request("sign_in", user="bob", password=make_password("bob"))
        new_bob.get_status()
        clock.set_offset(2 * offset)
        assert new_bob.wait_for_reply(request_id)["error"] == "unavailable"
        clock.set_offset(3 * offset)
        bob.wait_for_event("call_ended", 0, call_id=call_id, reason="permit_expired")
        first, second = (new_bob.wait_for_event("sign_in_refused") for _ in range(2))
        retry_time = first["time_ns"] / 1e9 + first["retry_after_ms"] / 1e3
        assert 4.4 < second["time_ns"] / 1e9 - retry_time < 2 * REPLY_DEADLINE

        for replica in network.replicas:
            network.restart_node(replica)
        new_bob.wait_for_event("signed_in", 3 * DEFAULT_TIMEOUT, epoch=make_epoch(2))
        check_callable(ann, new_bob)


def test_late_disconnect_of_replaced_session_leaves_user_online_and_callable(
        network: Network) -> None:
    ann, bob = start_contacts(network)
    bob.process.send_signal(signal.SIGSTOP)
    new_bob = network.start_peer("second-device")
    new_bob.sign_in("bob")
    request_id = bob.send_request("sign_out")
    bob.process.send_signal(signal.SIGCONT)
    bob.wait_for_reply(request_id)
    assert bob.stop_process() == 0

    check_callable(ann, new_bob)
    new_bob.run_command("set_presence", presence="away")
    ann.wait_for_event("presence_changed", PRESENCE_DEADLINE, presence="away")
    assert [event["presence"] for event in ann.list_events("presence_changed")] == [
        "online", "away"]


def test_killed_device_neither_rings_nor_resumes_after_a_login_elsewhere(network: Network) -> None:
    ann, bob = network.start_user("ann"), network.start_user("bob")
    bob.stop_process(signal.SIGKILL)
    new_bob = network.start_peer("second-device")
    new_bob.sign_in("bob")
    bob = network.start_peer("bob")
    check_callable(ann, new_bob)
    bob.wait_for_event("superseded")
    assert not bob.list_events("signed_in") and not bob.list_events("ringing")


def test_cloned_state_directory_leaves_one_live_session(network: Network) -> None:
    ann, bob = network.start_user("ann"), network.start_user("bob")
    bob.process.send_signal(signal.SIGSTOP)
    os.waitpid(bob.process.pid, os.WUNTRACED)
    shutil.copytree(network.directory / "bob", network.directory / "clone")
    bob.process.send_signal(signal.SIGCONT)
    clone = network.start_peer("clone")
    clone.wait_for_event("signed_in", epoch=make_epoch(2, 1))
    check_callable(ann, clone)
    assert not bob.list_events("ringing")
    assert not bob.try_command("call", user="ann")["ok"]
    assert not bob.try_command("add_contact", user="ann")["ok"]
    bob.wait_for_event("sign_in_refused", error="stale_state")
    clone.run_command("add_contact", user="ann")


def start_peer_on_slow_disk(network: Network, device: str, *options: Argument) -> Peer:
    """Each durable write has two syncs, and so takes longer than the reply deadline."""
    return network.start_peer(device, *options, command_prefix=[
        "strace", "--daemonize", "--follow-forks", "--output=/dev/null", "--trace=fsync",
        "--inject=fsync:delay_enter=3s"])


def test_resume_is_not_sent_before_its_counter_is_synced(network: Network) -> None:
    network.start_user("ann").stop_process(signal.SIGKILL)
    ann = start_peer_on_slow_disk(network, "ann")
    ann.wait_for_event("sign_in_refused", error="storage_failure")
    ann.stop_process(signal.SIGKILL)
    assert network.start_peer("second").sign_in("ann")["epoch"] == make_epoch(2)


def test_sign_in_on_a_slow_disk_is_refused_in_time_and_then_succeeds(network: Network) -> None:
    network.start_user("ann")
    (network.directory / "second").mkdir(mode=0o700)
    second = start_peer_on_slow_disk(network, "second")
    second.get_status()
    reply = second.try_command("sign_in", user="ann", password=make_password("ann"))
    assert reply["error"] == "storage_failure" and reply["retry_after_ms"] > 0
    second.wait_for_event("signed_in", epoch=make_epoch(2))


def test_cancelled_sign_in_is_not_resumed_after_a_kill_on_a_slow_disk(network: Network) -> None:
    network.start_user("bob")
    (network.directory / "second").mkdir(mode=0o700)
    second = start_peer_on_slow_disk(network, "second")
    second.get_status()
    reply = second.try_command("sign_in", user="bob", password=make_password("bob"))
    assert reply["error"] == "storage_failure"
    wait_until((network.directory / "second" / "session").exists)
    for replica in network.replicas:
        network.signal_node(replica, signal.SIGKILL)
    second.send_request("sign_in", user="carl", password=make_password("carl"))
    time.sleep(1)  # Less than one sync, so no later record can have been written.
    second.stop_process(signal.SIGKILL)
    assert network.start_peer("second").get_status().get("user") != "bob"


def test_command_that_waits_behind_a_slow_disk_is_answered_in_time(network: Network) -> None:
    network.start_user("ann").stop_process(signal.SIGKILL)
    for replica in network.replicas:
        network.signal_node(replica, signal.SIGKILL)
    ann = start_peer_on_slow_disk(network, "ann")
    wait_until((network.directory / "ann" / "session.tmp").exists)
    reply = ann.try_command("sign_in", user="ann", password=make_password("ann"))
    assert reply["retry_after_ms"] > 0


def test_ring_of_a_replaced_session_ends_while_its_peer_waits_for_the_disk(
        network: Network) -> None:
    ann = network.start_user("ann")
    network.start_user("bob").stop_process(signal.SIGKILL)
    bob, new_bob = start_peer_on_slow_disk(network, "bob"), network.start_peer("second")
    bob.wait_for_event("signed_in", timeout=30)
    wait_until(lambda: ann.try_command("call", user="bob")["ok"], timeout=30)
    request_id = bob.send_request("set_presence", presence="away")
    new_bob.sign_in("bob")
    bob.wait_for_event("call_ended", timeout=1)
    assert bob.wait_for_reply(request_id)["error"] == "storage_failure"


def test_no_password_is_printed_or_stored_and_state_is_private(
        network: Network, capfd: pytest.CaptureFixture[str]) -> None:
    ann = network.start_user("ann")
    ann.run_command("change_password", old_password=make_password("ann"),
                    new_password=make_password("changed"))
    assert not ann.try_command("sign_in", user="ann", password=make_password("wrong"))["ok"]
    ann.write_line(b'{"command":"sign_in","password":"%s' % make_password("truncated").encode())
    ann.wait_for_reply(None)
    ann.stop_process()
    network.up.stop_process()

    prefix = make_password("")
    assert prefix not in str(ann.messages) + capfd.readouterr().err
    files = [path for path in network.directory.rglob("*") if path.is_file()]
    assert not [path for path in files if prefix.encode() in path.read_bytes()]
    secret_files = [path for path in files
                    if path.name in ("session", "account.toml") or path.parent.name == "keys"]
    assert {"session", "account.toml", "replica.key"} <= {path.name for path in secret_files}
    assert {path.stat().st_mode & 0o777 for path in secret_files} == {0o600}
