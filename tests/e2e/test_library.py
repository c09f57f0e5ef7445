"""Builds the example against an installed libcedarline, and calls it."""

import os
import shlex
import subprocess
from pathlib import Path

import pytest

from driver import DEFAULT_TIMEOUT, REPOSITORY, Network, wait_for_audio

EXAMPLES = REPOSITORY / "examples"


def build_example(build_tool: str, directory: Path) -> Path:
    prefix = directory / "prefix"
    subprocess.check_call(["cmake", "--install", REPOSITORY / "build/release", "--prefix=/prefix"],
                          env={**os.environ, "DESTDIR": str(directory)})
    assert not (directory / "etc").exists()
    program = directory / "echo_service"
    if build_tool == "cmake":
        subprocess.check_call(["cmake", "-G", "Ninja", "-S", EXAMPLES, "-B", directory,
                               f"-DCMAKE_PREFIX_PATH={prefix}"])
        subprocess.check_call(["cmake", "--build", directory])
    else:
        search_path = next(prefix.rglob("cedarline.pc")).parent
        flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "cedarline"],
                                        env={**os.environ, "PKG_CONFIG_PATH": str(search_path)})
        subprocess.check_call(["g++", "-std=c++20", EXAMPLES / "echo_service.cpp", "-o", program,
                               *shlex.split(flags.decode()), f"-Wl,-rpath,{search_path.parent}"])
    return program


@pytest.mark.parametrize("build_tool", ["cmake", "pkg-config"])
def test_example_echoes_a_call(network: Network, tmp_path: Path, build_tool: str) -> None:
    (tmp_path / "password").write_text("secret\n")
    service = network.enter_context(subprocess.Popen(
        [build_example(build_tool, tmp_path), network.network_file, tmp_path / "echo", "echo",
         tmp_path / "password"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    network.callback(service.kill)
    assert service.stdout and service.stdout.readline() == "signed_in echo\n"

    ann = network.start_user("ann")
    ann.run_command("call", user="echo")
    wait_for_audio(ann)
    service.communicate(timeout=DEFAULT_TIMEOUT)
    assert service.returncode == 0
    ann.wait_for_event("call_ended", reason="remote_hung_up")
