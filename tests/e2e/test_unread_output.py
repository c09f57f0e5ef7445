"""Programs that run without a user, while their output is stopped or has failed."""

import contextlib
import os
import signal
import subprocess
import termios
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from cluster import Cluster
from driver import (CEDARLINE, DEFAULT_TIMEOUT, START_TIMEOUT, Argument, Network, get_base_port,
                    get_subnet, is_running, make_password, wait_until)
from measure_alerts import fetch_page


@contextlib.contextmanager
def run_on_terminal(*arguments: Argument, ready_text: bytes) -> Iterator[subprocess.Popen[bytes]]:
    """Stop the terminal's output, as Ctrl-S does, after the line that contains `ready_text`."""
    master, terminal = os.openpty()
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(os.close, master)
        cleanup.callback(os.close, terminal)
        process = cleanup.enter_context(subprocess.Popen([CEDARLINE, *map(str, arguments)],
                                                         stdout=terminal, stderr=terminal))
        cleanup.callback(process.kill)
        os.set_blocking(master, False)
        output = bytearray()

        def is_ready() -> bool:
            with contextlib.suppress(BlockingIOError):
                output.extend(os.read(master, 65536))
            # A terminal takes a line in parts, and `up` reaps no node until it has written all.
            return b"\n" in output.partition(ready_text)[2]

        wait_until(is_ready, START_TIMEOUT)
        termios.tcflow(terminal, termios.TCOOFF)
        yield process


def test_probe_keeps_calling(network: Network) -> None:
    address = f"{get_subnet()}.40:7405"

    def count_calls() -> float:
        return sum(float(line.split()[-1]) for line in fetch_page(address, "/metrics").splitlines()
                   if line.startswith("cedarline_probe_calls_total"))

    with run_on_terminal("probe", "--network", network.network_file, "--state-dir",
                         network.directory / "probe", "--metrics", address, "--interval", 1,
                         ready_text=b"probe_call") as probe:
        initial_count = count_calls()
        wait_until(lambda: count_calls() >= initial_count + 3, 30)
        probe.terminate()
        probe.wait(DEFAULT_TIMEOUT)


def test_superseded_unattended_peer_exits(network: Network) -> None:
    account_file = network.directory / "account.toml"
    account_file.write_text(f'user = "relay"\npassword = "{make_password("relay")}"\n')
    account_file.chmod(0o600)
    with run_on_terminal("peer", "--network", network.network_file, "--state-dir",
                         network.directory / "relay", "--account-file", account_file, "--json",
                         "--supernode", "never", ready_text=b'"signed_in"') as peer:
        network.start_peer("successor").sign_in("relay")
        assert peer.wait(30) == 3


def test_up_stops_after_a_node_has_died(tmp_path: Path) -> None:
    with run_on_terminal("up", "--dir", tmp_path, "--json", "--replicas", 1, "--base-port",
                         get_base_port(), ready_text=b'"ready"') as up:
        nodes = psutil.Process(up.pid).children()
        victim = next(node for node in nodes if "peer" in node.cmdline())
        victim.kill()
        wait_until(lambda: not psutil.pid_exists(victim.pid))
        up.send_signal(signal.SIGTERM)
        assert up.wait(DEFAULT_TIMEOUT) == 0
        assert not any(is_running(node.pid) for node in nodes)


@pytest.mark.parametrize("options", [[], ["--watch"]], ids=["once", "watch"])
def test_status_fails_on_a_full_disk(tmp_path: Path, options: list[str]) -> None:
    Cluster(tmp_path, 1)
    with open("/dev/full", "w") as output:
        result = subprocess.run([CEDARLINE, "status", "--network", tmp_path / "network.toml",
                                 *options], stdout=output, stderr=subprocess.PIPE, text=True,
                                timeout=DEFAULT_TIMEOUT)
    assert result.returncode == 2
    assert "No space left on device" in result.stderr


def test_status_watch_ends_with_its_reader_although_sigpipe_is_ignored(tmp_path: Path) -> None:
    Cluster(tmp_path, 1)
    read_end, write_end = os.pipe()
    os.close(read_end)
    with open(write_end) as output:
        subprocess.run(["env", "--ignore-signal=PIPE", CEDARLINE, "status", "--network",
                        tmp_path / "network.toml", "--watch"], stdout=output,
                       timeout=DEFAULT_TIMEOUT, check=True)
