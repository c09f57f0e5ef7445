"""Bad input and shutdown of `cedarline peer`, against a directory that never answers."""

import json
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from driver import Peer, get_base_port, get_subnet, run_cedarline, wait_until


@pytest.fixture
def network_file(tmp_path: Path) -> Iterator[Path]:
    with socket.socket() as tcp_socket, socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        host, port = f"{get_subnet()}.1", get_base_port()
        udp_socket.bind((host, port))
        tcp_socket.bind((host, port))
        path = tmp_path / "network.toml"
        path.write_text(f'\ufeffreplicas = ["{host}:{port}"]\r\ndirectory_key = "{"ab" * 32}"\r\n'
                        f'ticket_keys = ["{"cd" * 32}"]\r\n', encoding="utf-8")
        yield path


@pytest.fixture
def peer(network_file: Path) -> Iterator[Peer]:
    started_peer = Peer(network_file, network_file.parent / "state")
    yield started_peer
    started_peer.stop_process()


def test_each_bad_line_gets_one_refusal(peer: Peer) -> None:
    for line in (b"not json", b"\xff\x00", b"[]", b"{"):
        peer.write_line(b"\r\n" + line)
        assert peer.wait_for_reply(None)["error"] == "invalid_argument"
    assert peer.try_command("call", user="a" * 5_000_000)["error"] == "limit_exceeded"
    assert peer.try_command("call", user="bob")["error"] == "not_signed_in"
    assert not peer.try_command("sign_in", user="a" * 33, password="x")["ok"]
    assert "1024" in peer.try_command("sign_in", user="ann", password="x" * 1025)["message"]
    assert peer.stop_process() == 0
    assert sum("id" in message for message in peer.messages) == 8


def test_sigterm_first_answers_open_requests(peer: Peer) -> None:
    peer.get_status()
    request_id = peer.send_request("sign_in", user="ann", password="x")
    peer.process.terminate()
    reply = peer.wait_for_reply(request_id)
    assert not reply["ok"] and reply["retry_after_ms"] > 0
    assert peer.process.wait(30) == 0


def test_end_of_input_first_answers_every_request(network_file: Path) -> None:
    requests = [json.dumps({"id": index, "command": "get_status"}) for index in range(20_000)]
    result = run_cedarline("peer", "--network", network_file, "--state-dir", network_file.parent,
                           "--json", input_text="\r\n".join(requests))
    assert result.returncode == 0
    replies = map(json.loads, result.stdout.splitlines())
    assert [reply["id"] for reply in replies if reply["ok"]] == list(range(20_000))


def test_malformed_datagrams_are_counted(peer: Peer) -> None:
    port = int(peer.get_status()["address"].split(":")[1])
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for size in (0, 1, 1201):
            sender.sendto(bytes(size), ("127.0.0.1", port))
    wait_until(lambda: peer.get_status()["malformed_datagrams"] == 3)


@pytest.mark.parametrize("options, expected_cause", [
    (["--listen", "127.0.0.1"], "host:port"),
    (["--supernode", "sometimes"], "--supernode"),
    (["--audio-input", "missing.wav"], "missing.wav"),
    (["--account-file", "missing.toml"], "missing.toml"),
])
def test_bad_option_is_named(network_file: Path, options: list[str], expected_cause: str) -> None:
    result = run_cedarline("peer", "--network", network_file, "--state-dir", network_file.parent,
                           *options)
    assert result.returncode == 2 and expected_cause in result.stderr


def test_sign_in_with_a_bad_argument_names_a_retry_after(peer: Peer) -> None:
    for arguments in ({"user": "a b", "password": "x"}, {"user": "ann", "password": ""},
                      {"user": "ann", "password": "x" * 1025}, {"user": "ann"}):
        assert peer.try_command("sign_in", **arguments)["retry_after_ms"] > 0


@pytest.mark.parametrize("file_size", [0, 102])
def test_corrupt_session_file_is_reported(network_file: Path, file_size: int) -> None:
    session_file = network_file.with_name("session")
    session_file.write_bytes(bytes(file_size))
    result = run_cedarline("peer", "--network", network_file, "--state-dir", network_file.parent,
                           "--json")
    assert result.returncode == 0 and f"{session_file} is corrupt" in result.stderr


def test_commands_past_the_queue_limit_are_refused_first(network_file: Path) -> None:
    requests = [{"command": "sign_in", "user": "ann", "password": "x"},
                *[{"command": "get_profile"}] * 10_001]
    result = run_cedarline(
        "peer", "--network", network_file, "--state-dir", network_file.parent, "--json",
        input_text="\n".join(json.dumps({"id": index, **request})
                             for index, request in enumerate(requests)))
    replies = [message for message in map(json.loads, result.stdout.splitlines())
               if "id" in message]
    assert len(replies) == len(requests)
    assert [reply["id"] for reply in replies if reply["error"] == "limit_exceeded"] == [10_001]
    assert replies[0]["id"] == 10_001
