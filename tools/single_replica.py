"""Runs one replica under `cedarline load`, and searches for its peak rate."""

import contextlib
import os
import signal
import statistics
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests" / "e2e"))

from cluster import Cluster  # noqa: E402
from driver import CEDARLINE, JsonProcess, Message, run_successfully, wait_until  # noqa: E402

TIMEOUT = 600.0
THROTTLE_LIBRARY = CEDARLINE.parent.parent / "bench/throttle/libbench_throttle.so"
CORES = sorted(os.sched_getaffinity(0))


class SingleReplica(contextlib.ExitStack):
    def __init__(self, account_count: int) -> None:
        super().__init__()
        self.account_count = account_count
        # /var/tmp is on a disk, so the replica's fsync is real.
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        [self.replica] = self.enter_context(Cluster(self.directory, 1)).replicas
        run_successfully("load-import", f"--config={self.replica.config_file}",
                         f"--accounts={account_count}", "--contacts-mean=1")

    @contextlib.contextmanager
    def run_process(self, thread_count: int, cores: list[int],
                    load_cores: list[int]) -> Iterator[int]:
        """Yield the replica's process id. Generators inherit `load_cores` from this process."""
        self.replica.set_config_value("threads", thread_count)
        os.sched_setaffinity(0, cores)
        self.replica.start_process()
        os.sched_setaffinity(0, load_cores)
        wait_until(lambda: self.replica.get_health().get("is_serving", False), TIMEOUT)
        assert self.replica.process
        yield self.replica.process.pid
        self.replica.stop_process()

    @contextlib.contextmanager
    def enrol_users(self, *arguments: str) -> Iterator[Callable[[], Message]]:
        """Start a generator, and yield a function that runs its load and returns the result."""
        generator = JsonProcess(
            [CEDARLINE, "load", "--network=network.toml", f"--accounts={self.account_count}",
             f"--threads={len(os.sched_getaffinity(0))}", "--wait-for-start", *arguments],
            self.directory)

        def run_load() -> Message:
            generator.write_line(b"")
            result = generator.wait_for_event("measured", TIMEOUT)
            if any(result.get(kind, {}).get("wrong") for kind in ("resume", "password_sign_in")):
                raise RuntimeError(f"the load had wrong answers: {result}")
            return result

        try:
            generator.wait_for_event("enrolled", TIMEOUT)
            yield run_load
        finally:
            generator.stop_process(signal.SIGKILL)


def list_grants_per_second(result: Message) -> list[int]:
    counts = dict(result["successes_by_end_interval"])
    return [counts.get(second, 0) for second in range(max(counts) + 1)]


def find_peak_rate(offer_rate: Callable[[float], Message], seconds: int, rate: float,
                   rate_factor: float) -> int:
    """Raise an open-loop `rate` until under 90% is granted twice in a row; return the best rate."""
    peak = 0.0
    has_sustained_rate = False
    failure_count = 0
    while not has_sustained_rate or failure_count < 2:
        result = offer_rate(rate)
        goodput = statistics.fmean(list_grants_per_second(result)[1:seconds])
        print(f"{rate:.0f} a second offered, {goodput:.0f} granted; the generator's lag was "
              f"{result['generator_lag_ms']['p99']:.0f} ms at p99", file=sys.stderr)
        peak = max(peak, min(goodput, rate))
        if goodput >= 0.9 * rate:
            has_sustained_rate = True
            failure_count = 0
            rate *= rate_factor
        else:
            failure_count += 1
            rate /= rate_factor ** (0.5 if has_sustained_rate else 1)
    return round(peak)
