"""Imports the accounts, runs one replica, and wipes it if it is the chosen one."""

import argparse
import contextlib
import http.client
import re
import resource
import shutil
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from large_directory.barrier import POLL_INTERVAL
from large_directory.machine import Machine, sleep_until
from large_directory.usage import MIB, Values, measure_disk_use

GAUGES = ("serving", "leader", "supernodes", "candidates", "rosters", "witness_coverage",
          "shedding", "log_bytes", "free_disk_bytes")


class ReplicaMachine(Machine):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options)
        self.directory = Path(self.enter_context(
            tempfile.TemporaryDirectory(dir=options.work_directory)))
        shutil.copytree(options.prepared_directory / f"replica-{options.index}", self.directory,
                        dirs_exist_ok=True)
        self.config_file = self.directory / "replica.toml"
        text = self.config_file.read_text()
        for key, _, value in (setting.partition("=") for setting in options.set):
            text, count = re.subn(rf"(?m)^{re.escape(key)} = .*", f"{key} = {value}", text)
            if count != 1:
                raise ValueError(f"--set names {key}, which replica.toml has {count} times")
        self.config_file.write_text(text)
        self.health_address = tomllib.loads(text)["listen"]["health"]
        self.process: subprocess.Popen[str] | None = None

    def fetch_metrics(self) -> Values:
        """Return nothing if the replica does not answer."""
        with (contextlib.suppress(OSError, http.client.HTTPException),
              contextlib.closing(http.client.HTTPConnection(self.health_address, timeout=5))
              as client):
            client.request("GET", "/metrics")
            return {name: float(value) for name, value in re.findall(
                r"(?m)^cedarline_directory_(\w+) (\S+)", client.getresponse().read().decode())}
        return {}

    def read_gauges(self) -> Values:
        gauges: Values = {"disk_mib": measure_disk_use(self.directory) // MIB}
        if process := self.process:
            gauges |= self.usage.record_processes("replica", [process.pid])
            for name, value in self.fetch_metrics().items():
                if name in GAUGES:
                    gauges[name] = value
                elif name.endswith("_total") and value > 0:
                    self.usage.counters[name.removesuffix("_total")][process.pid] = value
        return gauges

    def import_accounts(self) -> None:
        options = self.options
        self.start_phase("import")
        process = self.start_process(
            ["load-import", f"--config={self.config_file}", f"--accounts={options.accounts}",
             f"--users={options.users}", f"--contacts-mean={options.contacts_mean}"], "import.log")
        if process.wait() != 0:
            raise RuntimeError(f"load-import exited with {process.returncode}; see import.log")
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        self.summary["import"] = {
            "cpu_s": round(usage.ru_utime + usage.ru_stime),
            "peak_rss_mib": usage.ru_maxrss // 1024,
            "bytes_per_account": round(measure_disk_use(self.directory) / options.accounts, 1)}

    def start_replica(self) -> None:
        self.process = self.start_process(["directory", f"--config={self.config_file}"],
                                          "replica.log")
        while not self.fetch_metrics().get("serving"):
            if self.process.poll() is not None:
                raise RuntimeError(f"the replica exited with {self.process.returncode}")
            time.sleep(POLL_INTERVAL)

    def rebuild_replica(self) -> None:
        assert self.process
        self.summary["wipe"] = wipe = {"disk_mib": measure_disk_use(self.directory) // MIB,
                                       "was_leader": self.fetch_metrics().get("leader")}
        start_time = time.time()
        self.process.kill()
        self.process.wait()
        # etcd follows its parent.
        time.sleep(POLL_INTERVAL)
        shutil.rmtree(self.directory / "data")
        self.start_replica()
        wipe["rebuild_s"] = round(time.time() - start_time, 1)

    def run_phases(self) -> None:
        options = self.options
        self.import_accounts()
        self.barrier.publish_completion("import")
        self.start_phase("wait_for_imports")
        self.barrier.wait_for_phase("import", options.replica_hosts)
        self.start_phase("start")
        self.start_replica()
        self.barrier.publish_completion("start")
        self.start_phase("enrolment")
        start_time = self.wait_for_measurement()
        if options.wipe_at is not None:
            sleep_until(start_time + options.wipe_at)
            self.start_phase("measurement_during_rebuild")
            if self.host == options.replica_hosts[-1]:
                self.rebuild_replica()
                self.barrier.publish_completion("rebuild")
            with contextlib.suppress(ConnectionRefusedError):
                self.barrier.wait_for_host("rebuild", options.replica_hosts[-1])
            self.start_phase("measurement_after_rebuild")
        sleep_until(start_time + options.seconds)
        self.start_phase("read_back")
        for host in options.load_hosts:
            with contextlib.suppress(ConnectionRefusedError):
                self.barrier.wait_for_host("exit", host)
        self.summary["final_metrics"] = self.fetch_metrics()
