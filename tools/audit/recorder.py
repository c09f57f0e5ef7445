"""A peer process whose requests, replies and events are recorded."""

import signal
import time
from pathlib import Path
from typing import Any

from audit.record import Event, Process, Request
from driver import DEFAULT_TIMEOUT, Argument, Message, Peer, read_clock


class RecordedPeer(Peer):
    def __init__(self, record: Process, network_file: Path, state_directory: Path,
                 *options: Argument) -> None:
        super().__init__(network_file, state_directory, "--listen", "127.0.0.1:0", *options)
        self.record = record

    def send_request(self, command: str, **arguments: Any) -> int:
        self.record.requests.append(Request(command, arguments, read_clock()))
        return super().send_request(command, **arguments)

    def wait_for_reply(self, request_id: int | None) -> Message:
        """Wait beyond the reply deadline, which the checker judges."""
        return self.wait_for_message({"id": request_id}, DEFAULT_TIMEOUT)

    def pause_process(self, duration: float) -> None:
        pause_time = read_clock()
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(duration)
        self.process.send_signal(signal.SIGCONT)
        self.record.pauses.append((pause_time, read_clock()))

    def finish_record(self, signal_number: int = signal.SIGKILL) -> Process:
        """Stop the process and return its complete record."""
        self.record.unexpected_exit_status = self.process.poll()
        self.record.end_time = read_clock()
        exit_status = self.stop_process(signal_number)
        if exit_status not in (0, -signal_number):
            self.record.unexpected_exit_status = exit_status
        for message, arrival_time in zip(self.messages, self.arrival_times):
            if "event" in message:
                self.record.events.append(Event(message["time_ns"] / 1e9, message))
            else:
                request = self.record.requests[message["id"] - 1]
                request.replies.append(message)
                request.reply_time = min(request.reply_time, arrival_time)
        return self.record
