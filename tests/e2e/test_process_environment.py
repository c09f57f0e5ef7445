"""Standard streams, signal dispositions and paths that a program inherits from its parent."""

import json
import os
import resource
import signal
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from cluster import Cluster
from driver import (CEDARLINE, DEFAULT_TIMEOUT, WITHOUT_MODE_OVERRIDE, Network, make_password,
                    wait_until)

SHUTDOWN_TIMEOUT = 15.0


def make_peer_command(network_file: Path, state_directory: Path) -> list[str | Path]:
    return [CEDARLINE, "peer", "--network", network_file, "--state-dir", state_directory]


def format_requests(count: int) -> bytes:
    return b"".join(b'{"id":%d,"command":"get_status"}\n' % index for index in range(count))


def test_no_reply_is_lost_on_a_non_blocking_output(tmp_path: Path) -> None:
    Cluster(tmp_path, 1)
    read_end, write_end = os.pipe()
    os.set_blocking(write_end, False)
    with subprocess.Popen([*make_peer_command(tmp_path / "network.toml", tmp_path / "ann"),
                           "--json"], stdin=subprocess.PIPE, stdout=write_end) as process:
        os.close(write_end)
        assert process.stdin
        process.stdin.write(format_requests(1000))
        process.stdin.close()
        time.sleep(1)
        with open(read_end) as output:
            assert [json.loads(line)["id"] for line in output] == list(range(1000))
    assert process.returncode == 0


@pytest.mark.parametrize("options, commands", [
    ([], b"get_status\n" * 1000), (["--json"], format_requests(1000) + b"malformed\n")],
    ids=["interactive", "json"])
def test_sigterm_hangs_up_while_the_output_is_full(network: Network, options: list[str],
                                                   commands: bytes) -> None:
    ann, bob = (network.start_user(user) for user in ("ann", "bob"))
    ann.stop_process()
    process = network.enter_context(subprocess.Popen(
        [*make_peer_command(network.network_file, network.directory / "ann"), *options],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
    network.callback(process.kill)
    assert process.stdin
    process.stdin.write(b'{"id":0,"command":"call","user":"bob"}\n' if options else b"call bob\n")
    call_id = bob.wait_for_event("ringing")["call_id"]
    bob.run_command("answer", call_id=call_id)
    bob.wait_for_event("call_connected")
    process.stdin.write(commands)
    time.sleep(1)

    process.terminate()
    assert process.wait(SHUTDOWN_TIMEOUT) == 0
    bob.wait_for_event("call_ended", reason="remote_hung_up")


@pytest.mark.parametrize("mode", [0o600, 0], ids=["own", "foreign"])
@pytest.mark.parametrize("id_size", [1, 3000])
def test_sigterm_ends_a_peer_whose_terminal_is_full(tmp_path: Path, id_size: int,
                                                    mode: int) -> None:
    Cluster(tmp_path, 1)
    master, terminal = os.openpty()
    os.fchmod(terminal, mode)
    with subprocess.Popen([*WITHOUT_MODE_OVERRIDE,
                           *make_peer_command(tmp_path / "network.toml", tmp_path / "ann"),
                           "--json"], stdin=subprocess.PIPE, stdout=terminal,
                          bufsize=0) as process, open(master, "rb", 0) as output:
        os.close(terminal)
        assert process.stdin
        line = b'{"id":"%s","command":"get_status"}\n' % (b"a" * id_size)
        process.stdin.write(line * (60_000 // len(line)))
        output.read(1)
        time.sleep(1)
        process.terminate()
        assert process.wait(SHUTDOWN_TIMEOUT) == 0


def test_interrupt_stops_a_script_after_its_open_command(network: Network, tmp_path: Path) -> None:
    network.start_user("bob").run_command("sign_out")
    script_file, output_file = tmp_path / "script.txt", tmp_path / "output.txt"
    password = make_password("ann")
    script_file.write_text("\n".join(["create_account ann", password, "sign_in ann", password,
                                      *["call bob"] * 100, ""]))
    with open(script_file) as script, open(output_file, "w") as output:
        process = network.enter_context(subprocess.Popen(
            make_peer_command(network.network_file, tmp_path / "ann"), stdin=script, stdout=output))
    network.callback(process.kill)
    wait_until(lambda: "Signed in as ann" in output_file.read_text())

    process.send_signal(signal.SIGINT)
    assert process.wait(SHUTDOWN_TIMEOUT) == 0


def test_closed_input_is_at_its_end(tmp_path: Path) -> None:
    Cluster(tmp_path, 1)
    subprocess.run(["sh", "-c", 'exec "$@" --json <&-', "-",
                    *make_peer_command(tmp_path / "network.toml", tmp_path / "ann")],
                   timeout=SHUTDOWN_TIMEOUT, check=True)


def test_exit_status_of_a_child_is_read_although_sigchld_was_ignored(tmp_path: Path) -> None:
    replica, = Cluster(tmp_path, 1).replicas
    result = subprocess.run(["env", "--ignore-signal=CHLD", f"PATH={tmp_path}", CEDARLINE,
                             "directory", "--config", replica.config_file],
                            capture_output=True, text=True, timeout=DEFAULT_TIMEOUT, check=False)
    assert result.returncode == 2 and "install etcd-server" in result.stderr


def test_up_refuses_a_path_that_json_cannot_hold(tmp_path: Path) -> None:
    directory = os.fsencode(tmp_path) + b"/caf\xe9"
    result = subprocess.run([CEDARLINE, "up", "--json", "--dir", directory], capture_output=True,
                            timeout=DEFAULT_TIMEOUT, check=False)
    assert result.returncode == 2 and directory in result.stderr
    assert not os.path.exists(directory)


def test_password_hash_without_memory_is_refused_and_retried(network: Network) -> None:
    network.start_user("ann").stop_process()
    peer = network.start_peer("small")
    peer.get_status()
    process = psutil.Process(peer.process.pid)
    original_limit = process.rlimit(resource.RLIMIT_DATA)
    process.rlimit(resource.RLIMIT_DATA,
                   (process.memory_info().data + (32 << 20), original_limit[1]))
    for command in ("create_account", "sign_in"):
        reply = peer.try_command(command, user="ann", password=make_password("ann"))
        assert reply["error"] == "unavailable" and reply["retry_after_ms"] > 0
        assert "65536 KiB" in reply["message"]
    process.rlimit(resource.RLIMIT_DATA, original_limit)
    peer.wait_for_event("signed_in")


def test_exit_runs_no_finalizer_of_a_library() -> None:
    """OpenSSL's finalizer frees locks that a thread of gRPC may still take."""
    result = subprocess.run([CEDARLINE, "--version"], env={**os.environ, "LD_DEBUG": "files"},
                            text=True, capture_output=True, timeout=DEFAULT_TIMEOUT, check=True)
    assert result.stdout.strip()
    assert "calling init" in result.stderr and "calling fini" not in result.stderr
