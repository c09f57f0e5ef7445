"""Drives `cedarline up` and `cedarline peer --json` as separate processes."""

import contextlib
import functools
import itertools
import json
import os
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import psutil

Message = dict[str, Any]
Argument = str | int | Path

REPOSITORY = Path(__file__).resolve().parents[2]
CEDARLINE = Path(os.environ.get("CEDARLINE", REPOSITORY / "build/release/bin/cedarline")).resolve()
# A command prefix under which file modes bind root too.
WITHOUT_MODE_OVERRIDE = (["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
                         if os.geteuid() == 0 else [])
REPLY_DEADLINE = 5.0
PRESENCE_DEADLINE = 60.0
DEFAULT_TIMEOUT = 30.0
START_TIMEOUT = 200.0
# It only ends a hang: concurrent simulations share the cores, and their results do not depend on
# wall time.
SIMULATION_TIMEOUT = 800.0
# Above Linux's ephemeral ports and those that `up` and `storm` choose.
BASE_PORTS = range(61_000, 65_500, 50)


@functools.cache
def claim_port_range() -> socket.socket:
    """Return a socket whose port is the first of a range that no other test process uses."""
    claim = socket.socket(type=socket.SOCK_DGRAM)
    for port in BASE_PORTS:
        with contextlib.suppress(OSError):
            claim.bind(("127.1.255.1", port))
            return claim
    raise OSError(f"all {len(BASE_PORTS)} port ranges are claimed by other test processes")


def get_base_port() -> int:
    return int(claim_port_range().getsockname()[1])


def get_claim_index() -> int:
    """Return a small number that no other test process has."""
    return BASE_PORTS.index(get_base_port())


def get_subnet() -> str:
    """Return the first three octets of loopback addresses that no other test process uses."""
    return f"127.1.{get_claim_index()}"


def read_clock() -> float:
    """Return the seconds on the clock of the events' `time_ns`."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def wait_until(condition: Callable[[], Any], timeout: float = DEFAULT_TIMEOUT) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"the condition was still false after {timeout} s"
        time.sleep(0.02)


def run_cedarline(*arguments: Argument, input_text: str = "") -> subprocess.CompletedProcess[str]:
    timeout = SIMULATION_TIMEOUT if arguments[:1] == ("simulate",) else START_TIMEOUT
    return subprocess.run([CEDARLINE, *map(str, arguments)], input=input_text, text=True,
                          capture_output=True, timeout=timeout, check=False)


def run_successfully(*arguments: Argument) -> str:
    result = run_cedarline(*arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def load_report(output_directory: Path) -> Message:
    return dict(json.loads((output_directory / "report.json").read_text()))


def load_records(output_directory: Path) -> list[Message]:
    """Return the history without its header."""
    text = subprocess.check_output(["zstdcat", output_directory / "history.jsonl.zst"])
    return [json.loads(line) for line in text.splitlines()[1:]]


def is_running(pid: int) -> bool:
    """A zombie counts as running while it has other threads, which keep its files open."""
    try:
        process = psutil.Process(pid)
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


@contextlib.contextmanager
def run_process_group(command: Sequence[Argument], log_file: Path,
                      working_directory: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Start `command` in its own process group, which is killed on exit."""
    with open(log_file, "ab") as log:
        process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log,
                                   stderr=log, cwd=working_directory, start_new_session=True)
    try:
        yield process
    finally:
        if process.returncode is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class JsonProcess:
    """A child process, and the JSON lines that it has printed."""

    def __init__(self, command: Sequence[Argument], working_directory: Path | None = None) -> None:
        self.messages: list[Message] = []
        self.arrival_times: list[float] = []
        self._unconsumed_messages: list[Message] = []
        self._is_output_closed = False
        self._condition = threading.Condition()
        self.process = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE, cwd=working_directory)
        self._reader = threading.Thread(target=self._read_output, daemon=True)
        self._reader.start()

    def _read_output(self) -> None:
        assert self.process.stdout
        with self.process.stdout as output:
            for line in output:
                with self._condition:
                    self.messages.append(json.loads(line))
                    self.arrival_times.append(read_clock())
                    self._unconsumed_messages.append(self.messages[-1])
                    self._condition.notify_all()
        with self._condition:
            self._is_output_closed = True
            self._condition.notify_all()

    def write_line(self, line: bytes) -> None:
        assert self.process.stdin
        self.process.stdin.write(line + b"\n")
        self.process.stdin.flush()

    def wait_for_message(self, fields: Message, timeout: float) -> Message:
        """Consume and return the oldest message that has all of `fields`."""
        def find_message() -> Message | None:
            return next((message for message in self._unconsumed_messages
                         if fields.items() <= message.items()), None)

        with self._condition:
            self._condition.wait_for(lambda: find_message() or self._is_output_closed, timeout)
            message = find_message()
            assert message, (f"no message with {fields} within {timeout} s; exit status "
                             f"{self.process.poll()}, last messages {self.messages[-10:]}")
            self._unconsumed_messages.remove(message)
            return message

    def wait_for_event(self, name: str, timeout: float = DEFAULT_TIMEOUT, **fields: Any) -> Message:
        return self.wait_for_message({"event": name, **fields}, timeout)

    def list_events(self, name: str) -> list[Message]:
        """Return every `name` event so far, consumed or not."""
        return [message for message in self.messages if message.get("event") == name]

    def stop_process(self, signal_number: int = signal.SIGTERM) -> int:
        """Send `signal_number` and return the exit status."""
        self.process.send_signal(signal_number)
        try:
            return self.process.wait(DEFAULT_TIMEOUT)
        finally:
            self.process.kill()
            self._reader.join()
            assert self.process.stdin
            with contextlib.suppress(BrokenPipeError):
                self.process.stdin.close()


class Peer(JsonProcess):
    def __init__(self, network_file: Path, state_directory: Path, *options: Argument,
                 command_prefix: Sequence[Argument] = ()) -> None:
        super().__init__([*command_prefix, CEDARLINE, "peer", "--network", network_file,
                          "--state-dir", state_directory, "--json", *options])
        self._request_ids = itertools.count(1)

    def send_request(self, command: str, **arguments: Any) -> int:
        request_id = next(self._request_ids)
        self.write_line(json.dumps({"id": request_id, "command": command, **arguments}).encode())
        return request_id

    def wait_for_reply(self, request_id: int | None) -> Message:
        return self.wait_for_message({"id": request_id}, REPLY_DEADLINE)

    def try_command(self, command: str, **arguments: Any) -> Message:
        """Return the reply, which may be a refusal."""
        return self.wait_for_reply(self.send_request(command, **arguments))

    def run_command(self, command: str, **arguments: Any) -> Message:
        """Return the reply, which must be a success."""
        reply = self.try_command(command, **arguments)
        assert reply["ok"], f"{command} failed: {reply}"
        return reply

    def get_status(self) -> Message:
        return self.run_command("get_status")

    def sign_in(self, user: str) -> Message:
        return self.run_command("sign_in", user=user, password=make_password(user))


def make_epoch(login_epoch: int, process_counter: int = 0) -> int:
    return login_epoch << 21 | process_counter


def make_password(user: str) -> str:
    return f"password of {user}"


def connect_call(caller: Peer, callee: Peer) -> int:
    """Place and answer a call, and return its call_id."""
    call_id: int = caller.run_command("call", user=callee.get_status()["user"])["call_id"]
    callee.wait_for_event("ringing", call_id=call_id, user=caller.get_status()["user"])
    callee.run_command("answer", call_id=call_id)
    for peer in (caller, callee):
        peer.wait_for_event("call_connected", call_id=call_id)
    return call_id


def wait_for_audio(peer: Peer, frame_count: int = 25) -> None:
    """Wait until `peer` has received `frame_count` more frames."""
    expected_count = peer.get_status()["audio_frames_received"] + frame_count
    wait_until(lambda: peer.get_status()["audio_frames_received"] >= expected_count)


class Network(contextlib.ExitStack):
    """`cedarline up` in `directory`. Closing it stops every process that it has started.

    A node is an element of `replicas` or `supernodes`, as the ready line describes it.
    """

    def __init__(self, directory: Path, *options: Argument,
                 uses_claimed_ports: bool = True) -> None:
        super().__init__()
        self.directory = directory
        # By itself, `up` could choose the ports of another test's stopped nodes.
        if uses_claimed_ports:
            options += ("--base-port", get_base_port())
        self.up = JsonProcess([CEDARLINE, "up", "--dir", directory / "network", "--json", *options])
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(self.up.stop_process)
            ready = self.up.wait_for_event("ready", START_TIMEOUT)
            self.push(cleanup.pop_all())
        self.network_file = Path(ready["network"])
        self.replicas: list[Message] = ready["replicas"]
        self.supernodes: list[Message] = ready["supernodes"]

    def start_peer(self, device: str, *options: Argument,
                   command_prefix: Sequence[Argument] = ()) -> Peer:
        """Start a peer on the state directory of `device`."""
        peer = Peer(self.network_file, self.directory / device, *options,
                    command_prefix=command_prefix)
        self.callback(peer.stop_process, signal.SIGKILL)
        return peer

    def start_user(self, user: str, *options: Argument) -> Peer:
        """Start a peer on a device named `user`, create that account and sign in."""
        peer = self.start_peer(user, *options)
        peer.run_command("create_account", user=user, password=make_password(user))
        peer.sign_in(user)
        return peer

    def signal_node(self, node: Message, signal_number: int = signal.SIGKILL) -> None:
        """Signal the node's process group, which includes a replica's etcd member."""
        os.killpg(node["pid"], signal_number)

    def restart_node(self, node: Message) -> None:
        """Run the command of a node that has been killed, and update its pid."""
        process = run_process_group(node["command"], Path(node["log"]), Path("/"))
        node["pid"] = self.enter_context(process).pid

    def get_status(self) -> Message:
        result = run_cedarline("status", "--network", self.network_file, "--json")
        status: Message = json.loads(result.stdout)
        return status
