"""An unchanged baresip behind a Linux NAT with random ports and the kernel's default timeouts.

As a program, `test_sip_nat.py DIRECTORY` runs the long form, which takes about 17 minutes.
"""

import argparse
import array
import cmath
import collections
import fcntl
import json
import math
import os
import socket
import subprocess
import sys
import threading
import time
import wave
from collections.abc import Callable
from pathlib import Path

from driver import CEDARLINE, DEFAULT_TIMEOUT, Peer, make_password, read_clock, wait_until
from namespaces import UNSHARE, run_in_namespaces
from nat_network import (RULES_BY_CLASS, SERVER_ADDRESS, NatNetwork, add_namespace,
                         configure_root_namespace, enable_forwarding, make_command_prefix,
                         run_command)
from sip import SIP_PASSWORD, format_phone
from test_voice import AMPLITUDE

PHONE_IP = "192.168.1.2"
PHONE_TONE, PEER_TONE = 400, 900
PHONE_SAMPLE_RATE, RECORDING_SAMPLE_RATE = 8000, 48_000
FRAMES_PER_SECOND = 50
# Of the last second's frames.
TONE_FRAME_COUNT_MIN = 40
# A third of media_timeout, after which the gateway would probe a silent phone anyway.
RESTART_DETECTION_TIMEOUT = 20


def write_tone(path: Path, frequency: int, seconds: int) -> None:
    samples = array.array("h", (
        round(AMPLITUDE * math.sin(2 * math.pi * frequency * index / PHONE_SAMPLE_RATE))
        for index in range(PHONE_SAMPLE_RATE)))
    with wave.open(str(path), "wb") as output:
        output.setparams((1, 2, PHONE_SAMPLE_RATE, 0, "NONE", ""))
        output.writeframes(samples.tobytes() * seconds)


def count_tone_frames(data: bytes, frequency: int) -> int:
    samples = array.array("h", data)[::RECORDING_SAMPLE_RATE // PHONE_SAMPLE_RATE]
    size = PHONE_SAMPLE_RATE // FRAMES_PER_SECOND
    return sum(abs(sum(cmath.rect(sample, 2 * math.pi * frequency * index / PHONE_SAMPLE_RATE)
                       for index, sample in enumerate(samples[start:start + size])))
               > AMPLITUDE * size / 4 for start in range(0, len(samples), size))


class Phone:
    """Plays through ALSA into a pipe, because baresip's recording modules stop at a re-INVITE."""

    def __init__(self, network: NatNetwork, sip_port: int) -> None:
        directory = network.directory / f"baresip{sip_port}"
        directory.mkdir()
        os.mkfifo(directory / "speaker")
        self._speaker = os.open(directory / "speaker", os.O_RDWR)
        # One page, which is about one frame in stereo.
        fcntl.fcntl(self._speaker, fcntl.F_SETPIPE_SZ, 4096)
        self._played_frames = collections.deque[bytes](maxlen=FRAMES_PER_SECOND)
        threading.Thread(target=self._read_speaker, daemon=True).start()
        (directory / ".asoundrc").write_text(
            f'pcm.speaker {{ type file; slave.pcm null; file "{directory / "speaker"}" }}\n')
        (directory / "config").write_text(
            f"sip_listen {PHONE_IP}:{sip_port}\nctrl_tcp_listen 10.0.0.2:4444\n"
            f"net_interface {PHONE_IP}\naudio_source aufile,{network.directory / 'phone.wav'}\n"
            f"audio_player alsa,speaker\nauplay_srate {RECORDING_SAMPLE_RATE}\nauplay_channels 2\n"
            f"audio_alert aubridge,alert\naudio_path {directory}\n"
            "module_path /usr/lib/baresip/modules\n"
            + "".join(f"module {name}.so\n" for name in ("g711", "aufile", "aubridge", "alsa"))
            + "module_tmp account.so\nmodule_app menu.so\nmodule_app ctrl_tcp.so\n")
        (directory / "accounts").write_text("")
        with (directory / "log").open("w") as log:
            self.process = network.enter_context(subprocess.Popen(
                [*make_command_prefix("phone"), "baresip", "-4", "-s", "-f", directory],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                env=os.environ | {"HOME": str(directory)}))
        network.callback(self.process.kill)
        self._socket = network.enter_context(socket.socket())
        wait_until(lambda: self._socket.connect_ex(("10.0.0.2", 4444)) == 0)
        self._socket.settimeout(DEFAULT_TIMEOUT)
        self._received = b""
        self.run_command("uanew", f'<sip:ann@{SERVER_ADDRESS}:5060>;auth_pass="{SIP_PASSWORD}"')
        self.wait_for_event("REGISTER_OK")

    def _read_speaker(self) -> None:
        """ALSA's null device has no clock, so this sets the pace."""
        deadline = read_clock()
        while True:
            frame, size = b"", 4 * RECORDING_SAMPLE_RATE // FRAMES_PER_SECOND
            while len(frame) < size:
                frame += os.read(self._speaker, size - len(frame))
            self._played_frames.append(array.array("h", frame)[::2].tobytes())
            deadline = max(deadline + 1 / FRAMES_PER_SECOND, read_clock() - 0.1)
            time.sleep(max(0, deadline - read_clock()))

    def record_second(self) -> bytes:
        self._played_frames.clear()
        wait_until(lambda: len(self._played_frames) == FRAMES_PER_SECOND)
        return b"".join(self._played_frames.copy())

    def run_command(self, command: str, parameters: str = "") -> None:
        text = json.dumps({"command": command, "params": parameters}).encode()
        self._socket.sendall(b"%d:%s," % (len(text), text))

    def wait_for_event(self, event_type: str) -> None:
        pattern = f'"type":"{event_type}"'.encode()
        while pattern not in self._received:
            data = self._socket.recv(65_536)
            assert data, "baresip has exited"
            self._received += data
        self._received = self._received.partition(pattern)[2]


def record_second(recording: Path) -> bytes:
    start, size = recording.stat().st_size // 2 * 2, 2 * RECORDING_SAMPLE_RATE
    wait_until(lambda: recording.stat().st_size >= start + size)
    with recording.open("rb") as file:
        file.seek(start)
        return file.read(size)


def wait_for_tone(record: Callable[[], bytes], frequency: int) -> None:
    # The first second may have been buffered before the step.
    record()
    wait_until(lambda: count_tone_frames(record(), frequency) >= TONE_FRAME_COUNT_MIN)


def create_site() -> None:
    add_namespace("router", None, "site", "198.18.1")
    add_namespace("phone", "router", "lan", "192.168.1")
    enable_forwarding("router")
    run_command("router", "nft --file -", RULES_BY_CLASS["symmetric"] or "")
    # Only for baresip's control connection.
    run_command(None, "ip -batch -", """
        link add control up type veth peer name control netns phone
        address add 10.0.0.1/24 dev control""")
    run_command("phone", "ip -batch -", "link set control up\naddress add 10.0.0.2/24 dev control")


def delete_nat_mappings() -> None:
    """Linux deletes the masqueraded connections of an interface that goes down."""
    run_command("router", "ip -batch -",
                "link set uplink down\nlink set uplink up\nroute add default via 198.18.1.1")


def start_gateway(network: NatNetwork, bob: Peer) -> None:
    bob.run_command("create_account", user="ann", password=make_password("ann"))
    config_file, log_file = network.directory / "gateway.toml", network.directory / "gateway.log"
    config_file.touch(mode=0o600)
    config_file.write_text(f'network = "{network.network_file}"\nstate_dir = "gateway"\n'
                           f'listen = "{SERVER_ADDRESS}:5060"\n' + format_phone("ann"))
    with log_file.open("w") as log:
        network.callback(network.enter_context(subprocess.Popen(
            [CEDARLINE, "sip-gateway", "--config", config_file], stderr=log)).kill)
    wait_until(lambda: "listening for SIP" in log_file.read_text())


def check_phone(network: NatNetwork, idle_seconds: int, hold_seconds: int) -> None:
    start_time = read_clock()
    recording = network.directory / "heard by bob.wav"
    for name, frequency in (("phone.wav", PHONE_TONE), ("peer.wav", PEER_TONE)):
        write_tone(network.directory / name, frequency, 2 * hold_seconds + 300)
    create_site()
    network.start_servers()
    bob = network.start_user(None, "bob", "--supernode", "never", "--audio-output", str(recording),
                             "--audio-input", str(network.directory / "peer.wav"))
    start_gateway(network, bob)
    phone = Phone(network, 5060)

    def check_audio(step: str) -> None:
        wait_for_tone(phone.record_second, PEER_TONE)
        wait_for_tone(lambda: record_second(recording), PHONE_TONE)
        print(f"{read_clock() - start_time:5.0f} s: both tones are heard after {step}", flush=True)

    def call_phone() -> int:
        call_id: int = bob.run_command("call", user="ann")["call_id"]
        phone.wait_for_event("CALL_INCOMING")
        phone.run_command("accept")
        bob.wait_for_event("call_connected", call_id=call_id)
        return call_id

    time.sleep(idle_seconds)
    call_id = call_phone()
    check_audio(f"{idle_seconds} idle seconds")

    phone.run_command("hold")
    bob.wait_for_event("call_held", held=True)
    time.sleep(hold_seconds)
    phone.run_command("resume")
    bob.wait_for_event("call_held", held=False)
    check_audio(f"the phone's hold of {hold_seconds} s")

    bob.run_command("set_hold", call_id=call_id, held=True)
    time.sleep(hold_seconds)
    bob.run_command("set_hold", call_id=call_id, held=False)
    check_audio(f"bob's hold of {hold_seconds} s")

    delete_nat_mappings()
    check_audio("a change of the NAT's ports")
    phone.run_command("hangup")
    bob.wait_for_event("call_ended", call_id=call_id, reason="remote_hung_up")
    call_id = call_phone()
    check_audio("a call to the new port")

    phone.process.kill()
    phone.process.wait()
    phone = Phone(network, 5070)
    bob.wait_for_event("call_ended", RESTART_DETECTION_TIMEOUT, call_id=call_id)
    call_phone()
    check_audio("a restart in a call, on another SIP port")


def test_baresip_behind_a_nat_has_audio_after_each_step(tmp_path: Path) -> None:
    # Linux forgets the mapping of one brief exchange after 30 s.
    print(run_in_namespaces(sys.executable, __file__, tmp_path, "--in-namespaces",
                            "--idle-seconds", 32, "--hold-seconds", 1).decode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--idle-seconds", type=int, default=600)
    parser.add_argument("--hold-seconds", type=int, default=180)
    parser.add_argument("--in-namespaces", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.in_namespaces:
        os.environ["PATH"] += ":/usr/sbin"
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv, "--in-namespaces"])
    arguments.directory.mkdir(parents=True, exist_ok=True)
    configure_root_namespace()
    with NatNetwork(arguments.directory.resolve()) as network:
        check_phone(network, arguments.idle_seconds, arguments.hold_seconds)


if __name__ == "__main__":
    main()
