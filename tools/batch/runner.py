"""Runs `cedarline` in parallel and loads the reports."""

import concurrent.futures
import json
import shlex
import subprocess
import sys
import time
from typing import Any

from batch.definition import Run

Report = dict[str, Any]
# The reports of each variant, in the order of the seeds.
Results = dict[str, list[Report]]


def load_report(run: Run) -> Report:
    """Return report.json with resources.json among its counters, or an invalid report."""
    try:
        report: Report = json.loads((run.directory / "report.json").read_bytes())
        if (path := run.directory / "resources.json").exists():
            report["counters"] |= json.loads(path.read_bytes())
        return report
    except (OSError, ValueError):
        return {"verdict": "invalid", "invalid_reasons": [f"no report in {run.directory}"],
                **{key: {} for key in ("promises", "expectations", "metrics", "counters")}}


def execute_run(run: Run, program: list[str], is_resumed: bool) -> None:
    command = [*program, *run.arguments, "--out", str(run.directory)]
    command_line = shlex.join(command) + "\n"
    log_path, report_path = run.directory / "output.log", run.directory / "report.json"
    if (is_resumed and report_path.exists() and log_path.exists()
            and log_path.read_text(encoding="utf-8").startswith(command_line)):
        return
    run.directory.mkdir(parents=True, exist_ok=True)
    report_path.unlink(missing_ok=True)
    log_path.write_text(command_line, encoding="utf-8")
    start_time = time.monotonic()
    with log_path.open("a") as log:
        status = subprocess.call(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    print(f"{run.directory}: exit status {status} after {time.monotonic() - start_time:.0f} s",
          file=sys.stderr)


def execute_runs(runs: list[Run], program: list[str], job_count: int, is_resumed: bool) -> None:
    executor = concurrent.futures.ThreadPoolExecutor(job_count)
    try:
        list(executor.map(lambda run: execute_run(run, program, is_resumed), runs))
    finally:
        executor.shutdown(cancel_futures=True)


def load_results(runs: list[Run]) -> Results:
    results: Results = {}
    for run in runs:
        results.setdefault(run.variant, []).append(load_report(run))
    return results
