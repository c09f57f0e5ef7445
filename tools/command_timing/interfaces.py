"""The four interfaces of a client. Each checks that every request succeeds."""

import abc
import ctypes
import json
import re
import subprocess
import time
from pathlib import Path

from driver import CEDARLINE, DEFAULT_TIMEOUT, Argument, Message


class Interface(abc.ABC):
    name: str

    def __init__(self, network_file: Path, state_directory: Path) -> None:
        # Of the latest list_contacts.
        self.contact_count = 0
        command = self._make_command(network_file, state_directory)
        self._process = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE,
                                         stdout=subprocess.PIPE, text=True)

    @abc.abstractmethod
    def time_requests(self, requests: list[Message]) -> float:
        """Send `requests` at once, and return the seconds until the last reply."""

    def stop_process(self) -> None:
        try:
            if self._process.returncode is None:
                self._process.communicate(timeout=DEFAULT_TIMEOUT)
        finally:
            self._process.kill()

    def _make_command(self, network_file: Path, state_directory: Path) -> list[Argument]:
        return [CEDARLINE, "peer", "--network", network_file, "--state-dir", state_directory,
                "--supernode", "never"]

    def _write_lines(self, lines: list[str]) -> None:
        print("\n".join(lines), file=self._process.stdin, flush=True)

    def _read_matching_line(self, pattern: str) -> str:
        assert self._process.stdout
        return next(line for line in self._process.stdout if re.match(pattern, line))


def get_separator(command: str, key: str) -> str:
    """The console prompts for each secret."""
    if (command, key) == ("sign_in", "token"):
        return " --token\n"
    return "\n" if key.endswith(("password", "token")) else " "


class TextInterface(Interface):
    name = "text"

    def time_requests(self, requests: list[Message]) -> float:
        lines = [request["command"] + "".join(
            get_separator(request["command"], key) + str(value)
            for key, value in request.items() if key != "command") for request in requests]
        start_time = time.perf_counter()
        self._write_lines(lines)
        for _ in requests:
            reply = self._read_matching_line(
                "OK|Error:|Account created|Dropped:|Display name:|Contacts:|Ringing"
                "|Missed calls:|Contact requests:|Call [0-9]")
            assert not reply.startswith("Error:"), reply
            if reply.startswith("Contacts:"):
                self.contact_count = int(reply.split()[1])
        return time.perf_counter() - start_time


class JsonInterface(Interface):
    name = "JSON"

    def _make_command(self, network_file: Path, state_directory: Path) -> list[Argument]:
        return [*super()._make_command(network_file, state_directory), "--json"]

    def time_requests(self, requests: list[Message]) -> float:
        lines = [json.dumps({"id": index, **request}) for index, request in enumerate(requests)]
        start_time = time.perf_counter()
        self._write_lines(lines)
        replies = [self._read_matching_line('{"id"') for _ in requests]
        seconds = time.perf_counter() - start_time
        for reply in map(json.loads, replies):
            assert reply["ok"], reply
            self.contact_count = len(reply.get("contacts", []))
        return seconds


class LibraryInterface(Interface):
    name = "library"

    def _make_command(self, network_file: Path, state_directory: Path) -> list[Argument]:
        return [CEDARLINE.with_name("bench_library"), network_file, state_directory]

    def time_requests(self, requests: list[Message]) -> float:
        self._write_lines([json.dumps([{"id": 0, **request} for request in requests])])
        result = json.loads(self._read_matching_line("{"))
        self.contact_count = result["contact_count"]
        return float(result["seconds"])


class CInterface(Interface):
    """It runs in this process, so its times include ctypes."""

    name = "C"

    def __init__(self, network_file: Path, state_directory: Path) -> None:
        self.contact_count = 0
        library_file = CEDARLINE.parent.parent / "src/client/libcedarline-c.so"
        self._library = ctypes.CDLL(str(library_file))
        self._library.cedarline_create_client.restype = ctypes.c_void_p
        self._library.cedarline_receive_message.restype = ctypes.c_void_p
        options = json.dumps({"network_file": str(network_file), "supernode_mode": "never",
                              "state_directory": str(state_directory)}).encode()
        self._client = ctypes.c_void_p(self._library.cedarline_create_client(options, None))
        assert self._client

    def stop_process(self) -> None:
        self._library.cedarline_destroy_client(self._client)
        self._client = ctypes.c_void_p()

    def time_requests(self, requests: list[Message]) -> float:
        lines = [json.dumps({"id": 0, **request}).encode() for request in requests]
        replies: list[bytes] = []
        start_time = time.perf_counter()
        for line in lines:
            assert self._library.cedarline_submit_command(self._client, line) == 0
        while len(replies) < len(requests):
            pointer = self._library.cedarline_receive_message(self._client, -1)
            if (message := ctypes.string_at(pointer)).startswith(b'{"id"'):
                replies.append(message)
            self._library.cedarline_free_string(ctypes.c_void_p(pointer))
        seconds = time.perf_counter() - start_time
        for reply in map(json.loads, replies):
            assert reply["ok"], reply
            self.contact_count = len(reply.get("contacts", []))
        return seconds


INTERFACES: list[type[Interface]] = [TextInterface, JsonInterface, LibraryInterface, CInterface]
