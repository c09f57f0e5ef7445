"""Calls programs that use libcedarline: the example, and one with its own codec."""

import os
import shlex
import signal
import subprocess
from pathlib import Path

import pytest

from driver import (DEFAULT_TIMEOUT, REPOSITORY, JsonProcess, Network, Peer, wait_for_audio,
                    wait_until)

EXAMPLES = REPOSITORY / "examples"
FRAME_CLIENT = REPOSITORY / "build/release/test-bin/frame_client"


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


def measure_loss_rate(peer: Peer, frame_count: int = 100) -> float:
    """Return the share of the frames that `peer` loses while it receives `frame_count`."""
    def read_counts() -> tuple[int, float]:
        status = peer.get_status()
        received_count = status["audio_frames_received"]
        return received_count, received_count / (1 - status["call_loss_rate"])

    first_received_count, first_sent_count = read_counts()
    wait_for_audio(peer, frame_count)
    received_count, sent_count = read_counts()
    return 1 - (received_count - first_received_count) / (sent_count - first_sent_count)


@pytest.mark.parametrize("rate_mode", ["follow", "ignore"])
def test_own_codec_passes_a_full_relay(tmp_path: Path, rate_mode: str) -> None:
    """With `ignore`, the program sets no on_audio_rate, like one that was written for 0.2."""
    with Network(tmp_path, "--replicas", 1, "--supernodes", 0) as network:
        network.start_user("small", "--supernode", "always", "--supernode-uplink-kbps", 256)
        large_supernode = network.start_user("large", "--supernode", "always")
        programs, callers = [], []
        for index in range(2):
            program = JsonProcess([FRAME_CLIENT, network.network_file, tmp_path / f"codec{index}",
                                   f"codec{index}", rate_mode])
            network.callback(program.stop_process, signal.SIGKILL)
            program.wait_for_event("signed_in")
            programs.append(program)
            callers.append(network.start_user(f"caller{index}", "--supernode", "never"))
        call_ids = []
        for index, caller in enumerate(callers):
            wait_until(lambda: len(caller.get_status()["supernodes"]) == 2, 60)
            wait_until(lambda: caller.try_command("call", user=f"codec{index}")["ok"], 60)
            call_ids.append(caller.wait_for_event("call_connected")["call_id"])
            wait_for_audio(caller)

        # The other relay has room for one call at the full rate, and chooses which.
        large_supernode.stop_process(signal.SIGKILL)
        if rate_mode == "follow":
            wait_until(lambda: any(program.list_events("audio_rate") for program in programs))
            index = 0 if programs[0].list_events("audio_rate") else 1
            programs[index].wait_for_event("audio_rate", call_id=call_ids[index], frame_size_max=20)
            wait_until(lambda: measure_loss_rate(callers[index]) < 0.05)
        else:
            wait_until(lambda: any(measure_loss_rate(caller, 25) > 0.5 for caller in callers))
            loss_rates = [caller.get_status()["call_loss_rate"] for caller in callers]
            index = loss_rates.index(max(loss_rates))

        callers[1 - index].run_command("hang_up", call_id=call_ids[1 - index])
        if rate_mode == "follow":
            programs[index].wait_for_event("audio_rate", call_id=call_ids[index],
                                           frame_size_max=400)
        wait_until(lambda: measure_loss_rate(callers[index]) < 0.05)
        assert not programs[index].list_events("call_ended")
