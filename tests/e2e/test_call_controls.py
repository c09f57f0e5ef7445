"""Cancellation, mute, hold and call reports, in JSON and in the console."""

import itertools
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from driver import (CEDARLINE, Message, Network, Peer, connect_call, make_password, wait_for_audio,
                    wait_until)
from test_interactive import Terminal
from test_voice import FRAMES_PER_TONE, detect_tones, write_tones


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    with Network(tmp_path, "--replicas", 1, "--supernodes", 3) as started_network:
        yield started_network


def get_report(peer: Peer, call_id: int) -> Message:
    return peer.run_command("get_call_report", call_id=call_id)


def list_steps(report: Message) -> list[str]:
    times = [step["time_ms"] for step in report["steps"]]
    assert times == sorted(times)
    return [step["name"] for step in report["steps"]]


def test_muted_speech_is_never_sent_and_the_report_has_each_step(network: Network,
                                                                 tmp_path: Path) -> None:
    write_tones(tmp_path / "spoken.wav", [300] + [500] * 20)
    ann = network.start_user("ann", "--relay-only", "--audio-input", tmp_path / "spoken.wav")
    bob = network.start_user("bob", "--audio-output", tmp_path / "received.wav")
    call_id = ann.run_command("call", user="bob")["call_id"]
    ann.run_command("set_mute", call_id=call_id, muted=True)
    assert ann.try_command("set_hold", call_id=call_id, held=True)["error"] == "invalid_argument"
    bob.run_command("answer", call_id=call_id)
    wait_for_audio(ann, 3 * FRAMES_PER_TONE)
    assert ann.get_status()["call_muted"] and ann.get_status()["audio_frames_sent"] == 0
    assert bob.get_status()["audio_frames_received"] == 0
    ann.run_command("set_mute", call_id=call_id, muted=False)
    wait_for_audio(bob)

    bob.run_command("set_hold", call_id=call_id, held=True)
    ann.wait_for_event("call_held", call_id=call_id, held=True)
    assert bob.get_status()["call_held"] and not ann.get_status()["call_held"]
    assert get_report(ann, call_id)["end_reason"] is None
    bob.run_command("set_hold", call_id=call_id, held=False)
    ann.wait_for_event("call_held", call_id=call_id, held=False)
    wait_for_audio(bob)
    bob.run_command("hang_up", call_id=call_id)
    ann.wait_for_event("call_ended")

    report = get_report(ann, call_id)
    assert list_steps(report) == [
        "dialled", "invited", "callee_replied", "media_path_found", "ringing", "muted", "connected",
        "audio_received", "unmuted", "remote_held", "remote_resumed", "ended"]
    assert (report["user"], report["end_reason"]) == ("bob", "remote_hung_up")
    assert report["paths"][0]["relay"] in [node["address"] for node in network.supernodes]
    assert 0 <= report["loss_rate"] < 0.5 and report["round_trip_ms"] > 0
    assert get_report(bob, call_id)["direction"] == "incoming"
    assert ann.try_command("set_mute", call_id=call_id, muted=True)["error"] == "unknown_call"
    ann.run_command("sign_out")
    assert ann.try_command("get_call_report", call_id=call_id)["error"] == "unknown_call"
    assert bob.stop_process() == 0
    tones = filter(None, detect_tones(tmp_path / "received.wav"))
    assert [tone for tone, _ in itertools.groupby(tones)] == [500]


def test_report_is_the_same_for_an_offline_an_invisible_and_a_blocking_callee(
        network: Network) -> None:
    callers = {user: network.start_user(f"caller.{user}")
               for user in ("offline", "invisible", "blocking")}
    callees = {user: network.start_user(user) for user in callers}
    callees["offline"].run_command("sign_out")
    callees["invisible"].run_command("set_presence", presence="invisible")
    callees["blocking"].run_command("block_user", user="caller.blocking")
    wait_until(lambda: all(caller.get_status()["callable"] for caller in callers.values()))
    dials = [caller.send_request("call", user=user, call_id=7) for user, caller in callers.items()]
    for caller, dial in zip(callers.values(), dials):
        assert caller.wait_for_reply(dial)["call_id"] == 7
        report = get_report(caller, 7)
        assert list_steps(report) == ["dialled", "invited", "failed"]
        assert report["steps"][-1]["time_ms"] == 4500
        assert (report["failure"], report["cause"], report["paths"]) == (
            "unreachable", "callee_offline", [])
    for callee in callees.values():
        assert callee.try_command("get_call_report", call_id=7)["error"] == "unknown_call"


def test_hang_up_cancels_a_dial_in_json_and_in_the_console(network: Network) -> None:
    bob = network.start_user("bob")
    for user in ("ann", "offline"):
        bob.run_command("create_account", user=user, password=make_password(user))
    dial = bob.send_request("call", user="offline", call_id=7)
    bob.run_command("hang_up", call_id=7)
    assert bob.wait_for_reply(dial).items() >= {"error": "cancelled", "call_id": 7}.items()
    assert get_report(bob, 7)["failure"] == "cancelled"

    terminal = Terminal(network)
    terminal.type_line("sign_in ann", "Enter password: ")
    terminal.type_line(make_password("ann"), "Signed in as ann")
    terminal.type_line("call offline\nhang_up", "(cancelled)")
    terminal.type_line("get_call_report", "failed (cancelled)")
    terminal.type_line("call bob 8", "Ringing.")
    bob.run_command("answer", call_id=8)
    terminal.wait_for_text("Connected to bob")
    terminal.type_line("call offline", "one call at a time")
    terminal.type_line("set_mute on", "OK")
    terminal.type_line("set_hold on", "OK")
    bob.wait_for_event("call_held", call_id=8, held=True)
    terminal.type_line("get_status", ", muted, held")
    bob.run_command("set_hold", call_id=8, held=True)
    terminal.wait_for_text("The other end holds the call.")
    terminal.type_line("hang_up", "Call ended")
    bob.wait_for_event("call_ended", call_id=8)

    carol = network.start_user("carol")
    connect_call(bob, carol)
    wait_for_audio(carol)
    assert not bob.get_status()["call_held"]


def test_console_controls_a_call_while_earlier_commands_wait(network: Network) -> None:
    bob = network.start_user("bob")
    bob.run_command("create_account", user="ann", password=make_password("ann"))
    terminal = Terminal(network)
    terminal.type_line("sign_in ann", "Enter password: ")
    terminal.type_line(make_password("ann"), "Signed in as ann")
    call_id = bob.run_command("call", user="ann")["call_id"]
    terminal.wait_for_text("bob is calling")
    terminal.type_line("answer", "Connected to bob")
    network.signal_node(network.replicas[0])
    for line in ("list_missed_calls", "remove_contact bob", "set_mute on", "get_status", "hang_up"):
        terminal.type_line(line, line)
    terminal.wait_for_text("Call ended")
    assert "unavailable" not in terminal.transcript
    bob.wait_for_event("call_ended", call_id=call_id, reason="remote_hung_up")
    # The replies keep their order.
    for text in ("unavailable", "OK", "signed in as ann", "OK"):
        terminal.wait_for_text(text)


def test_script_controls_a_call_while_a_list_change_waits(network: Network) -> None:
    bob = network.start_user("bob")
    bob.run_command("create_account", user="ann", password=make_password("ann"))
    output_file = network.directory / "output"
    script = network.enter_context(subprocess.Popen(
        [CEDARLINE, "peer", "--network", network.network_file, "--state-dir",
         network.directory / "ann"], stdin=subprocess.PIPE, bufsize=0,
        stdout=network.enter_context(output_file.open("wb"))))
    network.callback(script.kill)
    assert script.stdin
    script.stdin.write(f"sign_in ann\n{make_password('ann')}\ncall bob\n".encode())
    bob.run_command("answer", call_id=bob.wait_for_event("ringing")["call_id"])
    network.signal_node(network.replicas[0])
    script.stdin.write(b"add_contact bob\nset_mute on\nhang_up\n")
    bob.wait_for_event("call_ended", reason="remote_hung_up")
    assert "Error" not in output_file.read_text()
