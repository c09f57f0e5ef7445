"""Reads the resource use of a machine and of its processes from /proc."""

import collections
import contextlib
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path

MIB = 1 << 20
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

Values = dict[str, float]


def read_machine_counters() -> Values:
    user, nice, system, _, _, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9])
    names, values = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Udp:"))
    udp = dict(zip(names, map(float, values)))
    return {"machine_cpu_s": (user + nice + system + irq + softirq) / TICKS_PER_SECOND,
            "stolen_cpu_s": steal / TICKS_PER_SECOND, "udp_received": udp["InDatagrams"],
            "udp_sent": udp["OutDatagrams"], "udp_dropped": udp["RcvbufErrors"]}


def list_process_tree(pid: int) -> Iterator[int]:
    yield pid
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in path.read_text().split():
            yield from list_process_tree(int(child))


def measure_disk_use(directory: Path) -> int:
    """In bytes. A checkpoint's hard links count once."""
    sizes = {}
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                status = os.stat(os.path.join(parent, name))
                sizes[status.st_ino] = status.st_blocks * 512
    return sum(sizes.values())


class UsageRecorder:
    """A counter is summed over all processes that have had it, so a restart does not reset it."""

    def __init__(self) -> None:
        self.samples: list[Values] = []
        self.peaks: Values = {}
        self.counters: dict[str, dict[int, float]] = collections.defaultdict(dict)

    def record_processes(self, name: str, pids: list[int]) -> Values:
        """Return the resident memory. Child processes, which are etcd's, are counted apart."""
        gauges: Values = collections.defaultdict(float)
        for root in pids:
            with contextlib.suppress(OSError, IndexError):
                for pid in list_process_tree(root):
                    group = name if pid == root else "etcd"
                    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                    self.counters[f"{group}_cpu_s"][pid] = (
                        int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
                    status = Path(f"/proc/{pid}/status").read_text()
                    for key, field in (("rss_mib", "VmRSS"), ("peak_rss_mib", "VmHWM")):
                        gauges[f"{group}_{key}"] += int(
                            re.findall(rf"{field}:\s*(\d+)", status)[0]) // 1024
        return gauges

    def add_sample(self, gauges: Values) -> None:
        for name, value in gauges.items():
            self.peaks[name] = max(self.peaks.get(name, value), value)
        totals = {name: round(sum(values.values()), 2) for name, values in self.counters.items()}
        self.samples.append({"time": round(time.time(), 2), **read_machine_counters(), **totals,
                             **gauges})

    def compute_rates(self, start_time: float, end_time: float) -> Values:
        """Return each counter's increase per second. That of a CPU time is a number of cores."""
        samples = [sample for sample in self.samples if start_time <= sample["time"] <= end_time]
        if len(samples) < 2:
            return {}
        first, last = samples[0], samples[-1]
        return {name.replace("cpu_s", "cores"): round(
                    (last.get(name, 0) - first.get(name, 0)) / (last["time"] - first["time"]), 3)
                for name in [*read_machine_counters(), *self.counters]}
