"""A peer process whose requests, replies and events are recorded."""

import contextlib
import math
import signal
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from audit.record import Event, Process, Request
from audit.topology import Host
from driver import DEFAULT_TIMEOUT, Argument, Message, Peer, make_password, read_clock


class RecordedPeer(Peer):
    def __init__(self, record: Process, host: Host, network_file: Path, state_directory: Path,
                 *options: Argument) -> None:
        super().__init__(network_file, state_directory, *options,
                         command_prefix=host.get_command_prefix())
        self.record = record
        self.host = host
        self.is_paused = False
        self._clock_offset = host.boot_clock_offset

    def send_request(self, command: str, **arguments: Any) -> int:
        self.record.requests.append(Request(command, arguments, read_clock()))
        request_id = super().send_request(command, **arguments)
        if command == "sign_in":
            # Its reply bounds the time at which the peer read the login.
            self.send_request("get_status")
        return request_id

    def create_account(self) -> None:
        """Create the account of the record's user, and sign in."""
        user = self.record.user
        self.run_command("create_account", user=user, password=make_password(user))
        self.sign_in(user)

    def get_event_time(self, event: Message) -> float:
        return float(event["time_ns"] / 1e9 - self._clock_offset)

    def wait_for_match(self, predicate: Callable[[Message], bool],
                       timeout: float) -> Message | None:
        """Return the oldest message that satisfies `predicate`, or None after `timeout`."""
        with self._condition:
            return self._condition.wait_for(
                lambda: next((message for message in self.messages if predicate(message)), None),
                timeout)

    def wait_for_reply(self, request_id: int | None) -> Message:
        """Wait beyond the reply deadline, which the checker judges."""
        return self.wait_for_message({"id": request_id}, DEFAULT_TIMEOUT)

    @contextlib.contextmanager
    def keep_paused(self) -> Iterator[None]:
        pause_time = read_clock()
        self.process.send_signal(signal.SIGSTOP)
        self.is_paused = True
        yield
        self.is_paused = False
        self.process.send_signal(signal.SIGCONT)
        self.record.pauses.append((pause_time, read_clock()))

    def finish_record(self, signal_number: int = signal.SIGKILL) -> Process:
        """Stop the process and return its complete record."""
        if self.record.end_time < math.inf:
            return self.record
        self.record.unexpected_exit_status = self.process.poll()
        self.record.end_time = read_clock()
        exit_status = self.stop_process(signal_number)
        if exit_status not in (0, -signal_number):
            self.record.unexpected_exit_status = exit_status
        for message, arrival_time in zip(self.messages, self.arrival_times):
            if "event" in message:
                self.record.events.append(Event(self.get_event_time(message), message))
            else:
                request = self.record.requests[message["id"] - 1]
                request.replies.append(message)
                request.reply_time = min(request.reply_time, arrival_time)
        return self.record
