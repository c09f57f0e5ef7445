#!/usr/bin/python3
"""Prints how this machine spends its time as JSON lines, until --duration has passed.

Run it as root beside `cedarline swarm`, and give the outputs to tools/report_time_use.py.
A `sample` line has cumulative counters. A `stall` line is a delay of a real-time process on one
core, or of a buffered write to --disk-directory.
"""
import argparse
import collections
import json
import mmap
import multiprocessing
import os
import re
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

SAMPLE_INTERVAL = 5.0
POLL_INTERVAL = 0.02
STALL_MIN = 0.1
CPU_FIELDS = ('user', 'nice', 'system', 'idle', 'iowait', 'irq', 'softirq', 'steal')


def print_line(**fields: object) -> None:
    os.write(1, json.dumps(fields, separators=(',', ':')).encode() + b'\n')


def report_stalls(source: str, action: Callable[[], object]) -> None:
    while True:
        start_time = time.time()
        action()
        time.sleep(POLL_INTERVAL)
        delay = time.time() - start_time - POLL_INTERVAL
        if delay > STALL_MIN:
            print_line(type='stall', source=source, time=start_time, seconds=round(delay, 3))


def watch_core(core: int) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    report_stalls(f'core {core}', lambda: None)


def watch_disk(directory: Path) -> None:
    """Writes as a worker does: it appends to a file, and changes a shared mapping."""
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        file.write(bytes(mmap.PAGESIZE))
        mapping = mmap.mmap(file.fileno(), mmap.PAGESIZE)

        def write_data() -> None:
            mapping[0] ^= 1
            file.write(bytes(100))

        report_stalls('disk', write_data)


def read_process_times() -> dict[tuple[str, str], tuple[int, int]]:
    """Returns each thread's nanoseconds on a core and in its queue, by process name and id."""
    times = {}
    for process in Path('/proc').glob('[0-9]*'):
        try:
            name = re.sub(r'[-/][0-9u].*', '', (process / 'comm').read_text().strip())
            for thread in (process / 'task').iterdir():
                running, queued, _ = (thread / 'schedstat').read_text().split()
                times[name, thread.name] = int(running), int(queued)
        except OSError:
            continue
    return times


def read_rows(path: str) -> list[list[str]]:
    return [line.replace(':', ' ').split() for line in Path(path).read_text().splitlines()]


def read_counters() -> dict[str, object]:
    udp_names, udp_values = (row[1:] for row in read_rows('/proc/net/snmp') if row[0] == 'Udp')
    disks = [row for row in read_rows('/proc/diskstats') if Path('/sys/block', row[2]).exists()]
    return {
        'cpu_ticks': dict(zip(CPU_FIELDS, map(int, read_rows('/proc/stat')[0][1:]))),
        'udp': dict(zip(udp_names, map(int, udp_values))),
        'udp_socket_count': int(read_rows('/proc/net/sockstat')[2][2]),
        'sent_bytes': {row[0]: int(row[9]) for row in read_rows('/proc/net/dev')[2:]},
        'disk_busy_ms': max((int(row[12]) for row in disks), default=0),
        'available_kib': int(read_rows('/proc/meminfo')[2][1]),
    }


def sample_machine(duration: float) -> None:
    end_time = time.time() + duration
    running: collections.Counter[str] = collections.Counter()
    queued: collections.Counter[str] = collections.Counter()
    previous_times = read_process_times()
    while time.time() < end_time:
        time.sleep(SAMPLE_INTERVAL)
        times = read_process_times()
        for key, (running_ns, queued_ns) in times.items():
            previous_running_ns, previous_queued_ns = previous_times.get(key, (0, 0))
            running[key[0]] += (running_ns - previous_running_ns) // 1000
            queued[key[0]] += (queued_ns - previous_queued_ns) // 1000
        previous_times = times
        names = [name for name, _ in running.most_common(8)]
        print_line(type='sample', time=time.time(), **read_counters(),
                   running_us={name: running[name] for name in names},
                   queued_us={name: queued[name] for name in names})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument('--duration', type=float, required=True, help='in seconds')
    parser.add_argument('--disk-directory', type=Path, required=True)
    arguments = parser.parse_args()
    for core in os.sched_getaffinity(0):
        multiprocessing.Process(target=watch_core, args=[core], daemon=True).start()
    multiprocessing.Process(target=watch_disk, args=[arguments.disk_directory], daemon=True).start()
    sample_machine(arguments.duration)


if __name__ == '__main__':
    main()
