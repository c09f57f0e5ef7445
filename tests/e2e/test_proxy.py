"""`cedarline peer --proxy`."""

import json
import sys
from pathlib import Path

import pytest

from driver import run_cedarline
from namespaces import run_in_namespaces


def test_client_behind_a_proxy_calls_and_is_called(tmp_path: Path,
                                                   capfd: pytest.CaptureFixture[str]) -> None:
    program = Path(__file__).with_name("proxy_network.py")
    durations = json.loads(run_in_namespaces(sys.executable, program, tmp_path))
    assert "secret" not in capfd.readouterr().err
    assert not any(b"proxy-secret" in path.read_bytes() for path in (tmp_path / "ann").iterdir())
    assert max(durations["outgoing_call"], durations["incoming_call"]) < 5
    print(durations)


def test_bad_url_is_refused_without_its_password(tmp_path: Path,
                                                 monkeypatch: pytest.MonkeyPatch) -> None:
    run_cedarline("init", "--dir", tmp_path / "network", "--replica", "127.0.0.1:1",
                  "--password-memory-kib", 8).check_returncode()
    monkeypatch.setenv("CEDARLINE_PROXY", "https://ann:secret@127.0.0.1")
    result = run_cedarline("peer", "--network", tmp_path / "network/network.toml",
                           "--state-dir", tmp_path / "state")
    assert result.returncode == 2 and "must be http" in result.stderr
    assert "secret" not in result.stdout + result.stderr


URL = 'http://ann:se"cret word@127.0.0.1:1'


@pytest.mark.parametrize("arguments, expected", [
    (["--prxy", URL], "--prxy"), ([f"--prxy={URL}"], "--prxy"), ([URL], "argument 6"),
    (["--proxy", "http://ann:se", "cret@127.0.0.1"], "argument 8"),
    (["--password", "secret"], "--password"), (["-psecret"], "-p"),
    (["--supernode", f"--proxy={URL}"], "--supernode"), ([f"--json={URL}"], "--json"),
    (["--listen", URL], "listen"), (["--audio-input", URL], "127.0.0.1"),
    (["--application-version", URL], "version")])
def test_mistyped_command_line_is_refused_without_its_secret(
        tmp_path: Path, arguments: list[str], expected: str) -> None:
    run_cedarline("init", "--dir", tmp_path / "network", "--replica", "127.0.0.1:1",
                  "--password-memory-kib", 8).check_returncode()
    result = run_cedarline("peer", "--network", tmp_path / "network/network.toml",
                           "--state-dir", tmp_path / "state", *arguments)
    assert result.returncode == 2 and expected in result.stderr
    assert "cret" not in (result.stdout + result.stderr).replace(str(tmp_path), "")


@pytest.mark.parametrize("command", [[], ["directory", "--config", "absent.toml"]])
def test_url_in_place_of_a_command_or_in_another_is_not_printed(command: list[str]) -> None:
    result = run_cedarline(*command, URL)
    assert result.returncode == 2 and "cret" not in result.stdout + result.stderr
