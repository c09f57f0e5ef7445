"""Drives `cedarline sip-gateway`, an unchanged baresip, and a scripted SIP user agent."""

import contextlib
import hashlib
import itertools
import json
import math
import re
import secrets
import socket
import struct
import subprocess
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from driver import (CEDARLINE, DEFAULT_TIMEOUT, Message, Network, get_subnet, make_password,
                    read_clock, wait_until)

Address = tuple[str, int]
SIP_PASSWORD = "secret of the phone"
PCMU_SILENCE = b"\xff" * 160


def format_phone(user: str) -> str:
    return (f'[[phone]]\nuser = "{user}"\npassword = "{make_password(user)}"\n'
            f'sip_password = "{SIP_PASSWORD}"\n')


def format_line(user: str, number: str = "") -> str:
    return (f'[[trunk.line]]\nuser = "{user}"\npassword = "{make_password(user)}"\n'
            + (f'number = "{number}"\n' if number else ""))


def create_accounts(network: Network, *users: str) -> None:
    peer = network.start_peer(f"creator of {users[0]}")
    for user in users:
        peer.run_command("create_account", user=user, password=make_password(user))
    peer.stop_process()


class Gateway:
    """A gateway with the TOML text `settings`. It stops with `network`."""

    def __init__(self, network: Network, settings: str, host_index: int = 1) -> None:
        self.network = network
        self.address = (f"{get_subnet()}.{host_index}", 5060)
        self.config_file = network.directory / f"gateway{host_index}.toml"
        self.log_file = self.config_file.with_suffix(".log")
        self.config_file.touch(mode=0o600)
        self.config_file.write_text(f'network = "{network.network_file}"\n'
                                    f'state_dir = "gateway{host_index}"\n'
                                    f'listen = "{self.address[0]}:{self.address[1]}"\n{settings}')
        self.start_process()

    def start_process(self) -> None:
        with self.log_file.open("w") as log:
            self.process = self.network.enter_context(subprocess.Popen(
                [CEDARLINE, "sip-gateway", "--config", self.config_file], stderr=log))
        self.network.callback(self.process.kill)
        self.wait_for_log("listening for SIP")

    def stop_process(self) -> None:
        self.process.terminate()
        assert self.process.wait(DEFAULT_TIMEOUT) == 0

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait(DEFAULT_TIMEOUT)

    def wait_for_log(self, text: str, count: int = 1) -> None:
        def has_text() -> bool:
            assert self.process.poll() is None, self.log_file.read_text()
            return self.log_file.read_text().count(text) >= count

        wait_until(has_text)


class Baresip:
    """Speaks `input_file`, whose format must be the codec's, and records what it receives."""

    def __init__(self, gateway: Gateway, user: str, codec: str, input_file: Path) -> None:
        self.directory = gateway.network.directory / "baresip"
        self.directory.mkdir()
        ip = f"{get_subnet()}.2"
        modules = ("opus", "g711", "aufile", "aubridge", "sndfile")
        (self.directory / "config").write_text(
            f"sip_listen {ip}:5060\nnet_interface {ip}\nctrl_tcp_listen {ip}:4444\n"
            f"audio_source aufile,{input_file}\naudio_player aubridge,none\n"
            f"audio_alert aubridge,alert\nsnd_path {self.directory}\n"
            "module_path /usr/lib/baresip/modules\n"
            + "".join(f"module {name}.so\n" for name in modules)
            + "module_tmp account.so\nmodule_app menu.so\nmodule_app ctrl_tcp.so\n")
        (self.directory / "accounts").write_text("")
        with (self.directory / "log").open("w") as log:
            self.process = gateway.network.enter_context(subprocess.Popen(
                ["baresip", "-4", "-f", self.directory], stdin=subprocess.DEVNULL, stdout=log,
                stderr=log))
        gateway.network.callback(self.process.kill)
        self._socket = gateway.network.enter_context(socket.socket())
        wait_until(lambda: self._socket.connect_ex((ip, 4444)) == 0)
        self._socket.settimeout(DEFAULT_TIMEOUT)
        self._reader = gateway.network.enter_context(self._socket.makefile("rb"))
        self.run_command("uanew", f"<sip:{user}@{gateway.address[0]}:{gateway.address[1]}>;"
                                  f'auth_pass="{SIP_PASSWORD}";audio_codecs={codec}')

    def run_command(self, command: str, parameters: str = "") -> None:
        text = json.dumps({"command": command, "params": parameters}).encode()
        self._socket.sendall(b"%d:%s," % (len(text), text))

    def wait_for_event(self, event_type: str) -> Message:
        """Skip the earlier events. Each message is a netstring."""
        while True:
            size = int(b"".join(itertools.takewhile(lambda digit: digit not in b":",
                                                    iter(lambda: self._reader.read(1), b""))))
            message: Message = json.loads(self._reader.read(size + 1)[:-1])
            if message.get("type") == event_type:
                return message

    def take_recording(self, path: Path) -> Path:
        """Move the audio that the last call has received to `path`, once its header is written."""
        recording, = self.directory.glob("*-dec.wav")
        wait_until(lambda: struct.unpack_from("<I", recording.read_bytes(), 40)[0] > 0)
        return recording.rename(path)


@dataclass
class SipMessage:
    start_line: str
    headers: dict[str, str]
    body: str

    @property
    def status(self) -> int:
        """Is 0 for a request."""
        return int(self.start_line.split()[1]) if self.start_line.startswith("SIP/") else 0

    @property
    def media_port(self) -> int:
        return int(re.findall(r"m=audio (\d+)", self.body)[0])


def parse_message(datagram: bytes) -> SipMessage:
    head, body = datagram.decode(errors="replace").split("\r\n\r\n", 1)
    start_line, *lines = head.split("\r\n")
    return SipMessage(start_line, {name: value.strip() for name, _, value
                                   in (line.partition(":") for line in lines)}, body)


def compute_md5(*parts: str) -> str:
    return hashlib.md5(":".join(parts).encode()).hexdigest()


class UserAgent:
    """A phone or trunk on the address `host_index` of the test's subnet, with one dialog."""

    def __init__(self, network: Network, user: str, host_index: int = 3) -> None:
        self.user = user
        self.gateway_address = (f"{get_subnet()}.1", 5060)
        self.socket, self.rtp_socket = (
            network.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(2))
        for bound_socket in (self.socket, self.rtp_socket):
            bound_socket.bind((f"{get_subnet()}.{host_index}", 0))
            bound_socket.settimeout(DEFAULT_TIMEOUT)
        self.ip, port = self.socket.getsockname()
        self.host = f"{self.ip}:{port}"
        self.sending_socket: socket.socket | None = None
        self.dialog: dict[str, str] = {}
        self.sent_headers: dict[str, str] = {}
        self._request_uri = ""
        self._sequences = itertools.count(1)
        self._pending_messages: list[SipMessage] = []
        self._received_datagrams: set[bytes] = set()

    def format_sdp(self, direction: str = "sendrecv", payload_type: int = 0, ip: str = "") -> str:
        return (f"v=0\r\no=- 1 1 IN IP4 {self.ip}\r\ns=-\r\nc=IN IP4 {ip or self.ip}\r\nt=0 0\r\n"
                f"m=audio {self.rtp_socket.getsockname()[1]} RTP/AVP {payload_type}\r\n"
                f"a={direction}\r\n")

    def send_message(self, start_line: str, headers: dict[str, str], body: str = "") -> None:
        headers = {"Contact": f"<sip:{self.user}@{self.host}>", **headers,
                   **({"Content-Type": "application/sdp"} if body else {}),
                   "Content-Length": str(len(body))}
        lines = [start_line, *(f"{name}: {value}" for name, value in headers.items()), "", body]
        (self.sending_socket or self.socket).sendto("\r\n".join(lines).encode(),
                                                    self.gateway_address)

    def wait_for_message(self, method: str, status_min: int = 0) -> SipMessage:
        """Consume a request, or with `status_min` a response to the last request of `method`."""
        def is_expected(message: SipMessage) -> bool:
            if not status_min:
                return message.start_line.startswith(method)
            return message.status >= status_min and message.headers["CSeq"] == (
                f"{self.sent_headers['CSeq'].split()[0]} {method}")

        while not any(map(is_expected, self._pending_messages)):
            datagram = self.socket.recv(65_536)
            if datagram not in self._received_datagrams:
                self._received_datagrams.add(datagram)
                self._pending_messages.append(parse_message(datagram))
        message = next(filter(is_expected, self._pending_messages))
        self._pending_messages.remove(message)
        return message

    def open_dialog(self, callee: str, caller: str = "") -> None:
        self._request_uri = f"sip:{callee}@{self.gateway_address[0]}"
        self.dialog = {"From": f"<sip:{caller or self.user}@example>;tag={secrets.token_hex(4)}",
                       "To": f"<{self._request_uri}>", "Call-ID": secrets.token_hex(8)}

    def send_request(self, method: str, body: str = "", **headers: str) -> None:
        self.sent_headers = {"Via": f"SIP/2.0/UDP {self.host};branch=z9hG4bK{secrets.token_hex(8)}",
                             **self.dialog, "CSeq": f"{next(self._sequences)} {method}", **headers}
        self.send_message(f"{method} {self._request_uri} SIP/2.0", self.sent_headers, body)

    def send_follow_up(self, method: str, body: str = "", **headers: str) -> None:
        """Send the ACK or CANCEL of the last request."""
        sequence = self.sent_headers["CSeq"].split()[0]
        self.send_message(f"{method} {self._request_uri} SIP/2.0",
                          {**self.sent_headers, "CSeq": f"{sequence} {method}", **headers}, body)

    def wait_for_final_response(self, method: str, ack_body: str = "") -> SipMessage:
        response = self.wait_for_message(method, 200)
        if method == "INVITE":
            self.send_follow_up("ACK", ack_body, To=response.headers["To"])
            if response.status == 200:
                self.dialog["To"] = response.headers["To"]
        return response

    def run_request(self, method: str, body: str = "", **headers: str) -> SipMessage:
        self.send_request(method, body, **headers)
        return self.wait_for_final_response(method)

    def fetch_authorization(self, method: str, password: str = SIP_PASSWORD) -> str:
        """Send a request without credentials, and return the header that answers its challenge."""
        challenge = self.run_request(method)
        assert challenge.status == 401
        nonce = re.findall(r'nonce="(\w+)"', challenge.headers["WWW-Authenticate"])[0]
        response = compute_md5(compute_md5(self.user, "cedarline", password), nonce, "00000001",
                               "abc", "auth", compute_md5(method, self._request_uri))
        return (f'Digest username="{self.user}", realm="cedarline", nonce="{nonce}", qop=auth, '
                f'uri="{self._request_uri}", nc=00000001, cnonce="abc", response="{response}"')

    def register(self, password: str = SIP_PASSWORD, user: str = "", **headers: str) -> SipMessage:
        self.open_dialog(user or self.user, user)
        return self.run_request("REGISTER", **headers,
                                Authorization=self.fetch_authorization("REGISTER", password))

    def dial(self, callee: str, caller: str = "", body: str | None = None,
             password: str = SIP_PASSWORD, **headers: str) -> None:
        self.open_dialog(callee, caller)
        self.send_request("INVITE", self.format_sdp() if body is None else body, **headers,
                          Authorization=self.fetch_authorization("INVITE", password))

    def get_dial_status(self, *arguments: Any, **options: Any) -> int:
        self.dial(*arguments, **options)
        return self.wait_for_final_response("INVITE").status

    def respond(self, request: SipMessage, status: int, body: str = "", **headers: str) -> None:
        copied = {name: request.headers[name] for name in ("Via", "From", "To", "Call-ID", "CSeq")}
        if "tag=" not in copied["To"]:
            copied["To"] += ";tag=callee"
            self.dialog = {"From": copied["To"], "To": copied["From"], "Call-ID": copied["Call-ID"]}
            self._request_uri = request.headers.get("Contact", "").strip("<>")
        self.send_message(f"SIP/2.0 {status} Status", {**copied, **headers}, body)

    def accept_request(self, method: str, body: str = "") -> SipMessage:
        request = self.wait_for_message(method)
        self.respond(request, 200, body)
        if method == "INVITE":
            self.wait_for_message("ACK")
        return request


def encode_pcmu_tone(frequency: int, amplitude: int) -> bytes:
    """Return 20 ms of G.711 µ-law."""
    def encode_sample(sample: int) -> int:
        magnitude = abs(sample) + 0x84
        exponent = magnitude.bit_length() - 8
        return ~((0x80 if sample < 0 else 0) | exponent << 4 | magnitude >> exponent + 3 & 15) & 255

    return bytes(encode_sample(round(amplitude * math.sin(2 * math.pi * frequency * index / 8000)))
                 for index in range(160))


def send_rtp(sender: socket.socket, destination: Address, sequences: Sequence[int],
             payload: bytes = PCMU_SILENCE) -> None:
    for sequence in sequences:
        header = struct.pack("!BBHII", 0x80, 0, sequence, 160 * sequence, 1)
        sender.sendto(header + payload, destination)


def receive_datagrams(receiver: socket.socket, duration: float) -> Iterator[bytes]:
    """Yield what is queued and what arrives within `duration` seconds."""
    deadline = read_clock() + duration
    with contextlib.suppress(TimeoutError):
        while (remaining := deadline - read_clock()) > 0:
            receiver.settimeout(remaining)
            yield receiver.recv(65_536)
    receiver.settimeout(DEFAULT_TIMEOUT)
