"""Measures the delays of the recorder and of its disk. They are evidence, and excuse nothing."""

import contextlib
import os
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from driver import read_clock

MIN_STALL_DURATION = 0.1

# A start time and a duration.
Stall = tuple[float, float]


def collect_stalls(operation: Callable[[], object], interval: float, stalls: list[Stall],
                   stop_event: threading.Event) -> None:
    while True:
        due_time = read_clock() + interval
        if stop_event.wait(interval):
            return
        operation()
        if (delay := read_clock() - due_time) >= MIN_STALL_DURATION:
            stalls.append((due_time, delay))


@contextlib.contextmanager
def measure_stalls(probe_file: Path) -> Iterator[dict[str, list[Stall]]]:
    """Yield the late wake-ups of a thread, under `recorder`, and the slow syncs, under `disk`."""
    stalls: dict[str, list[Stall]] = {"recorder": [], "disk": []}
    stop_event = threading.Event()
    with contextlib.ExitStack() as cleanup:
        descriptor = os.open(probe_file, os.O_WRONLY | os.O_CREAT | os.O_SYNC)
        cleanup.callback(os.close, descriptor)
        for arguments in ((lambda: None, 0.02, stalls["recorder"]),
                          (lambda: os.write(descriptor, b"."), 0.5, stalls["disk"])):
            thread = threading.Thread(target=collect_stalls, args=(*arguments, stop_event))
            thread.start()
            cleanup.callback(thread.join)
        cleanup.callback(stop_event.set)
        yield stalls
