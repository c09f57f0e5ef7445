"""The installed C interface: its symbols, a C program, and the Python example."""

import itertools
import json
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from driver import DEFAULT_TIMEOUT, REPOSITORY, Network, make_password
from test_voice import detect_tones, write_tones

EXAMPLES = REPOSITORY / "examples"
# Programs that were linked with a release need each of these for good.
RELEASED_SYMBOLS = {f"cedarline_{name}@@CEDARLINE_1" for name in (
    "create_client", "describe_commands", "destroy_client", "execute_command", "free_string",
    "get_message_descriptor", "get_version", "receive_message", "receive_pcm_frame",
    "send_pcm_frame", "submit_command")}


@pytest.fixture
def library_directory(tmp_path: Path) -> Path:
    for component in ("library", "c_library", "development"):
        subprocess.check_call(["cmake", "--install", REPOSITORY / "build/release", "--component",
                               component, "--prefix", tmp_path / "prefix"])
    return next((tmp_path / "prefix").rglob("libcedarline-c.so.1")).parent


def list_exports(library: Path) -> set[str]:
    lines = subprocess.check_output(["nm", "-D", "--defined-only", library], text=True).splitlines()
    return {line.split()[2] for line in lines if line.split()[1] != "A"}


def test_libraries_export_the_header_and_nothing_internal(library_directory: Path) -> None:
    header = (REPOSITORY / "include/cedarline/cedarline.h").read_text()
    exports = list_exports(library_directory / "libcedarline-c.so")
    assert exports >= RELEASED_SYMBOLS
    assert {name.split("@")[0] for name in exports} == set(re.findall(r"(cedarline_\w+)\(", header))
    all_exports = list_exports(library_directory / "libcedarline.so")
    assert all_exports > exports
    assert all(re.match("_ZN9cedarline(6Client|9to_string)", name)
               for name in all_exports - exports)


def test_examples_sign_in_call_with_audio_and_resume(library_directory: Path,
                                                     tmp_path: Path) -> None:
    environment = os.environ | {"LD_LIBRARY_PATH": str(library_directory),
                                "PKG_CONFIG_PATH": str(library_directory / "pkgconfig")}
    ann_tones, bob_tones = [300, 500, 700, 900], [1000, 800, 600]
    write_tones(tmp_path / "ann.wav", ann_tones)
    write_tones(tmp_path / "bob.wav", bob_tones)
    with Network(tmp_path, "--replicas", 1, "--supernodes", 2) as network:
        bob = network.start_user("bob", "--audio-input", tmp_path / "bob.wav",
                                 "--audio-output", tmp_path / "at-bob.wav")
        bob.run_command("create_account", user="ann", password=make_password("ann"))
        command = [sys.executable, str(EXAMPLES / "place_call.py"), str(network.network_file),
                   str(tmp_path / "ann"), "ann", "bob", str(tmp_path / "ann.wav"),
                   str(tmp_path / "at-ann.wav")]
        (tmp_path / "at-ann.wav").write_text("an earlier recording")
        refusal = subprocess.run(command, input="wrong\n", text=True, capture_output=True,
                                 env=environment, check=False)
        assert refusal.returncode == 1 and "wrong_password" in refusal.stderr
        assert (tmp_path / "at-ann.wav").read_text() == "an earlier recording"

        example = network.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, text=True,
                                                         env=environment))
        network.callback(example.kill)
        assert example.stdin
        print(make_password("ann"), end="\r\n", file=example.stdin, flush=True)
        bob.run_command("answer", call_id=bob.wait_for_event("ringing", user="ann")["call_id"])
        bob.wait_for_event("call_ended", reason="remote_hung_up")
        assert example.wait(DEFAULT_TIMEOUT) == 0 and bob.stop_process() == 0
        for recording, expected in (("at-bob.wav", ann_tones), ("at-ann.wav", bob_tones)):
            tones = filter(None, detect_tones(tmp_path / recording))
            assert [tone for tone, _ in itertools.groupby(tones)] == expected

        options = json.dumps({"network_file": str(network.network_file),
                              "state_directory": str(tmp_path / "ann")})
        for package in ("cedarline-c", "cedarline"):
            flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", package],
                                            env=environment, text=True)
            subprocess.check_call(["gcc", "-std=c99", "-pedantic", "-Wall", "-Wextra", "-Werror",
                                   EXAMPLES / "print_status.c", "-o", tmp_path / "print_status",
                                   *shlex.split(flags)])
            status = subprocess.check_output([tmp_path / "print_status", options], env=environment)
            assert json.loads(status)["user"] == "ann"
