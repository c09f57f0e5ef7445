#!/usr/bin/python3
"""Prints Markdown tables of where the time of one storm went, from its merged history."""
import argparse
import collections
import json
import subprocess
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]
RECORD_TYPES = ('started|stopped|impairment_changed|signed_in|primary_changed|attempt_started|'
                'call_dialed|ringing|call_command_sent|audio_started|directory_fault_changed')
NO_DEVICE = 2**32 - 1


@dataclass
class Start:
    """One process of one device. Its steps count from the time at which its link is up."""
    record: Json
    link_time: float
    is_in_outage: bool
    steps: set[str] = field(default_factory=set)

    def get_label(self) -> str:
        if self.record['cause'] == 'initial':
            return 'Warm-up'
        kind = 'Restart' if self.record.get('has_state') else 'Start with a password'
        return kind + (', no directory' if self.is_in_outage else '')


class Timeline:
    def __init__(self, replica_count: int) -> None:
        self.replica_count = replica_count
        self.faulty_replicas: set[int] = set()
        self.return_time: float | None = None
        self.starts: dict[int, Start] = {}
        self.cut_off_devices: set[int] = set()
        self.dials: dict[int, tuple[float, Json]] = {}
        self.answers: dict[int, tuple[float, int]] = {}
        self.durations: dict[str, list[float]] = collections.defaultdict(list)
        # For each phase and machine, when its last client completed the phase.
        self.end_times: dict[str, dict[int, float]] = collections.defaultdict(dict)

    def is_in_outage(self) -> bool:
        return 2 * len(self.faulty_replicas) >= self.replica_count

    def add_step(self, time: float, device: int, step: str) -> None:
        start = self.starts.get(device)
        if start is None or step in start.steps or device in self.cut_off_devices:
            return
        start.steps.add(step)
        label, host, cause = start.get_label(), start.record['host'], start.record['cause']
        self.durations[f'{label}: {step}'].append(time - start.link_time)
        if step == 'attached' and cause in ('initial', 'restart'):
            self.end_times['Warm-up' if cause == 'initial' else 'Storm'][host] = time
        if step == 'signed in' and start.is_in_outage and self.return_time is not None:
            self.end_times['Sign-ins that waited for the directory'][host] = time

    def add_directory_fault(self, time: float, record: Json) -> None:
        was_in_outage = self.is_in_outage()
        if record.get('is_active'):
            self.faulty_replicas.add(record['replica'])
        else:
            self.faulty_replicas.discard(record['replica'])
        if was_in_outage and not self.is_in_outage():
            self.return_time = time

    def add_call_record(self, time: float, record: Json) -> None:
        call, suffix = record['call'], ', no directory' if self.is_in_outage() else ''
        if record['type'] == 'call_dialed':
            self.dials[call] = time, record
        elif record['type'] == 'ringing' and call in self.dials:
            dial_time, dial = self.dials.pop(call)
            if dial['purpose'] == 'start_probe':
                self.add_step(time, record['device'], 'first ring')
            elif dial['purpose'] == 'traffic' and time > 0:
                kind = 'stranger' if dial.get('is_imported_stranger') else 'contact'
                self.durations[f'Dial to ring, {kind}{suffix}'].append(time - dial_time)
        elif record.get('kind') == 'answer' and time > 0:
            self.answers[call] = time, record['device']
        elif record['type'] == 'audio_started' and call in self.answers:
            answer_time, callee = self.answers[call]
            if callee == record['device']:
                self.durations["Answer to the caller's audio"].append(time - answer_time)

    def add_record(self, record: Json) -> None:
        time, kind, device = record['time_us'] / 1e6, record['type'], record.get('device', -1)
        if 'call' in record:
            self.add_call_record(time, record)
        elif kind == 'directory_fault_changed':
            self.add_directory_fault(time, record)
        elif kind == 'started' and record['cause'] != 'harness':
            self.starts[device] = Start(record, time, self.is_in_outage())
        elif kind == 'stopped':
            self.starts.pop(device, None)
        elif kind == 'impairment_changed' and record.get('is_cut_off'):
            self.cut_off_devices.add(device)
        elif kind == 'impairment_changed' and device in self.cut_off_devices:
            self.cut_off_devices.remove(device)
            if device in self.starts:
                self.starts[device].link_time = time
        elif kind == 'signed_in':
            self.add_step(time, device, 'signed in')
        elif kind == 'primary_changed' and record.get('supernode', NO_DEVICE) != NO_DEVICE:
            self.add_step(time, device, 'attached')
        elif record.get('kind') == 'resume' and self.return_time is not None:
            start = self.starts.get(device)
            if start is not None and start.is_in_outage:
                self.end_times['Resumes after the return'][start.record['host']] = time


def read_records(history_file: Path) -> Iterator[Json]:
    with subprocess.Popen(['zstdgrep', '-E', f'"type":"({RECORD_TYPES})"', history_file],
                          stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        yield from map(json.loads, process.stdout)


def format_quantiles(values: Iterable[float], shares: list[float], digit_count: int) -> list[str]:
    ordered = sorted(values)
    return [f'{ordered[min(int(share * len(ordered)), len(ordered) - 1)]:.{digit_count}f}'
            for share in shares]


def print_table(header: list[str], rows: Iterable[list[str]]) -> None:
    for row in [header, ['---'] * len(header), *rows]:
        print('| ' + ' | '.join(row) + ' |')
    print()


def compute_time_use(sample_file: Path, start_time: float, end_time: float) -> dict[str, float]:
    """Returns percentages of the machine's cores, and its rates. A restart resets some counters."""
    lines = map(json.loads, sample_file.read_text().splitlines())
    samples = [line for line in lines
               if line['type'] == 'sample' and start_time <= line['time'] <= end_time]
    totals: collections.Counter[str] = collections.Counter()
    for previous, sample in zip(samples, samples[1:]):
        for name, ticks in sample['cpu_ticks'].items():
            totals[name] += ticks - previous['cpu_ticks'][name]
        for name, microseconds in sample['running_us'].items():
            totals[f'process {name}'] += max(
                microseconds - previous['running_us'].get(name, microseconds), 0) // 10_000
    first, last = samples[0], samples[-1]
    tick_count = sum(totals[name] for name in first['cpu_ticks'])
    seconds = last['time'] - first['time']
    return {f'{name}, %': 100 * ticks / tick_count for name, ticks in totals.items()} | {
        'disk busy, %': (last['disk_busy_ms'] - first['disk_busy_ms']) / seconds / 10,
        'datagrams sent/s': (last['udp']['OutDatagrams'] - first['udp']['OutDatagrams']) / seconds,
        'datagrams dropped': last['udp']['RcvbufErrors'] - first['udp']['RcvbufErrors']}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument('history_file', type=Path)
    parser.add_argument('--replica-count', type=int, required=True)
    parser.add_argument('--measurement-start', type=float, help='in seconds of Unix time')
    parser.add_argument('--samples', type=Path, nargs='+', action='append', default=[],
                        help='outputs of sample_machine.py; repeat it for each kind of machine')
    arguments = parser.parse_args()
    timeline = Timeline(arguments.replica_count)
    for record in read_records(arguments.history_file):
        timeline.add_record(record)
    print_table(['Request, in s', 'Count', 'Median', '90%', '99%', 'Last'],
                ([label, str(len(values)), *format_quantiles(values, [0.5, 0.9, 0.99, 1], 2)]
                 for label, values in sorted(timeline.durations.items())))
    print_table(['Phase: time in s', 'Machines', 'Half', '90%', 'Last', 'Last machine'],
                ([phase, str(len(times)), *format_quantiles(times.values(), [0.5, 0.9, 1], 1),
                  str(max(times, key=times.__getitem__))]
                 for phase, times in timeline.end_times.items()))
    for sample_files in arguments.samples:
        start_time = arguments.measurement_start
        duration = float(format_quantiles(timeline.end_times['Storm'].values(), [0.9], 0)[0])
        uses = [compute_time_use(file, start_time, start_time + duration) for file in sample_files]
        print_table([f'{len(uses)} machines', 'Median', '90%', 'Highest'],
                    ([name, *format_quantiles((use.get(name, 0) for use in uses), [0.5, 0.9, 1], 1)]
                     for name in uses[0]))


if __name__ == '__main__':
    main()
