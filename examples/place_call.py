#!/usr/bin/env python3
"""Places a call through Cedarline's C interface, speaks a WAV file and records the other end.

Usage: place_call.py NETWORK_FILE STATE_DIRECTORY USER CALLEE INPUT.wav OUTPUT.wav

The input is mono with 16 bits, at 8, 12, 16, 24 or 48 kHz. Unless the session of USER resumes, the
password is read from the terminal or the standard input. The call ends with the input.
"""

import ctypes
import getpass
import json
import os
import sys
import time
import wave
from typing import Any

Message = dict[str, Any]

FRAMES_PER_SECOND = 50
SAMPLE_SIZE = 2
# Lets the last words pass the other end's jitter buffer.
TRAILING_FRAME_COUNT = 25
NOT_CONNECTED = -3


def load_library() -> ctypes.CDLL:
    library = ctypes.CDLL("libcedarline-c.so.1")
    # A returned string must be freed, so it stays a pointer; c_char_p would lose that.
    pointer, text = ctypes.c_void_p, ctypes.c_char_p
    frame_types = [pointer, ctypes.c_uint64, pointer, ctypes.c_size_t]
    signatures: dict[str, tuple[Any, list[Any]]] = {
        "create_client": (pointer, [text, ctypes.POINTER(pointer)]),
        "destroy_client": (None, [pointer]),
        "execute_command": (pointer, [pointer, text]),
        "receive_message": (pointer, [pointer, ctypes.c_int]),
        "send_pcm_frame": (ctypes.c_int, frame_types),
        "receive_pcm_frame": (ctypes.c_int, frame_types),
        "free_string": (None, [pointer])}
    for name, (result_type, argument_types) in signatures.items():
        function = getattr(library, f"cedarline_{name}")
        function.restype, function.argtypes = result_type, argument_types
    return library


class CommandError(RuntimeError):
    def __init__(self, command: str, reply: Message) -> None:
        super().__init__(f"{command}: {reply['message']} ({reply['error']})")
        self.code: str = reply["error"]


class Client:
    def __init__(self, **options: Any) -> None:
        self.library = load_library()
        error = ctypes.c_void_p()
        self.handle = self.library.cedarline_create_client(json.dumps(options).encode(),
                                                           ctypes.byref(error))
        if not self.handle:
            raise RuntimeError(self.take_string(error.value))

    def close(self) -> None:
        self.library.cedarline_destroy_client(self.handle)
        self.handle = None

    def take_string(self, pointer: int | None) -> str:
        if not pointer:
            raise MemoryError
        text = ctypes.string_at(pointer).decode(errors="replace")
        self.library.cedarline_free_string(pointer)
        return text

    def run_command(self, command: str, **arguments: Any) -> Message:
        """Return the reply, or raise CommandError if it is a failure."""
        request = json.dumps({"command": command, **arguments}).encode()
        reply: Message = json.loads(
            self.take_string(self.library.cedarline_execute_command(self.handle, request)))
        if not reply["ok"]:
            raise CommandError(command, reply)
        return reply

    def receive_message(self, timeout_ms: int) -> Message:
        """Return the next event, or an empty message after the timeout."""
        pointer = self.library.cedarline_receive_message(self.handle, timeout_ms)
        return dict(json.loads(self.take_string(pointer))) if pointer else {}

    def exchange_frame(self, call_id: int, captured_frame: bytes) -> bytes | None:
        """Send 20 ms, and return the 20 ms to play; or None if the call has ended."""
        sample_count = len(captured_frame) // SAMPLE_SIZE
        samples = (ctypes.c_int16 * sample_count).from_buffer_copy(captured_frame)
        status = (self.library.cedarline_send_pcm_frame(self.handle, call_id, samples, sample_count)
                  or self.library.cedarline_receive_pcm_frame(self.handle, call_id, samples,
                                                              sample_count))
        if status not in (0, NOT_CONNECTED):
            raise RuntimeError(f"the library refuses the frame with status {status}")
        return bytes(samples) if status == 0 else None


def read_password() -> str:
    if sys.stdin.isatty():
        return getpass.getpass()
    # A file from Windows has a byte-order mark and CRLF.
    return input().removeprefix("\ufeff").removesuffix("\r")


def dial_user(client: Client, user: str, callee: str) -> int:
    """Return the call_id once `callee` rings. Sign in unless the stored session is still valid."""
    if client.run_command("get_status")["user"] == user.strip().lower():
        try:
            return int(client.run_command("call", user=callee)["call_id"])
        except CommandError as error:
            if error.code not in ("not_signed_in", "superseded", "stale_state"):
                raise
    client.run_command("sign_in", user=user, password=read_password())
    return int(client.run_command("call", user=callee)["call_id"])


def wait_for_answer(client: Client, call_id: int) -> None:
    while True:
        event = client.receive_message(200)
        if event.get("call_id") == call_id and event["event"] == "call_connected":
            return
        if event.get("call_id") == call_id and event["event"] == "call_ended":
            raise RuntimeError(f"the call has ended: {event['reason']}")


def stream_audio(client: Client, call_id: int, speech: wave.Wave_read,
                 recording: wave.Wave_write) -> None:
    sample_count = speech.getframerate() // FRAMES_PER_SECOND
    start_time = time.monotonic()
    for index in range(speech.getnframes() // sample_count + TRAILING_FRAME_COUNT):
        time.sleep(max(start_time + index / FRAMES_PER_SECOND - time.monotonic(), 0))
        frame = speech.readframes(sample_count).ljust(sample_count * SAMPLE_SIZE, b"\0")
        received_frame = client.exchange_frame(call_id, frame)
        if received_frame is None:
            return
        recording.writeframes(received_frame)


def place_call(network_file: str, state_directory: str, user: str, callee: str, input_file: str,
               output_file: str) -> None:
    if os.path.exists(output_file) and os.path.samefile(input_file, output_file):
        raise RuntimeError(f"{output_file} is both the input and the output")
    if not os.access(os.path.dirname(output_file) or ".", os.W_OK | os.X_OK) and not os.access(
            output_file, os.W_OK):
        raise RuntimeError(f"{output_file} is not writable")
    with wave.open(input_file) as speech:
        if (speech.getnchannels(), speech.getsampwidth()) != (1, SAMPLE_SIZE):
            raise RuntimeError(f"{input_file} must be mono with 16 bits")
        client = Client(network_file=network_file, state_directory=state_directory,
                        supernode_mode="never", pcm_sample_rate=speech.getframerate(),
                        cancels_echo=False)
        try:
            call_id = dial_user(client, user, callee)
            print("Ringing.", flush=True)
            wait_for_answer(client, call_id)
            print("Connected.", flush=True)
            # Only now, so that a failed call leaves an earlier recording as it is.
            with open(output_file, "wb") as output, wave.open(output, "wb") as recording:
                recording.setparams(speech.getparams())
                stream_audio(client, call_id, speech, recording)
        finally:
            client.close()  # It hangs up.


if __name__ == "__main__":
    if len(sys.argv) != 7:
        sys.exit(__doc__)
    try:
        place_call(*sys.argv[1:])
    except (RuntimeError, OSError, EOFError, wave.Error) as failure:
        # The EOFError of the wave module has no message.
        sys.exit(f"place_call.py: {str(failure) or 'the WAV header is truncated'}")
    except KeyboardInterrupt:
        sys.exit(130)
