#!/usr/bin/python3 -Xutf8
"""Runs scenarios in parallel, prints Markdown tables of their metrics, and plots them.

Exits with 0 if every run passes, 1 if one fails, and 2 on bad input or an invalid run.
"""

import argparse
import collections
import os
import sys
from pathlib import Path

from batch.definition import BatchError, Group, load_batch_file
from batch.plots import TIMELINE_PANELS, check_plot_keys, write_plots, write_sweep_plots
from batch.runner import Results, execute_runs, load_report, load_results
from batch.tables import format_table

DEFAULT_PROGRAM = Path(__file__).resolve().parents[1] / "build/release/bin/cedarline"
EXIT_STATUSES = {"pass": 0, "fail": 1, "invalid": 2}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("scenarios", nargs="*", default=[], type=Path, help="scenario files")
    source.add_argument("--batch", type=Path, help="a batch file, as in scenarios/batches/")
    parser.add_argument("--groups", nargs="+", metavar="NAME", help="run only these groups")
    parser.add_argument("--skip", nargs="+", default=[], metavar="NAME",
                        help="omit these named variants")
    parser.add_argument("--out", type=Path, required=True, help="the output directory")
    parser.add_argument("--images", type=Path, help="the directory for plots [--out]")
    parser.add_argument("--runner", choices=["simulate", "storm"], default="simulate")
    parser.add_argument("--program", default=os.environ.get("CEDARLINE", str(DEFAULT_PROGRAM)))
    parser.add_argument("--jobs", type=int, help="runs at a time [the cores; 1 for storm]")
    parser.add_argument("--seeds", nargs="+", type=int, help="replace the seeds")
    parser.add_argument("--columns", nargs="+", metavar="METRIC", help="replace the columns")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="replace a key of every scenario")
    parser.add_argument("--option", action="append", default=[],
                        help="an argument for the runner, as in --option=--pack-eligible")
    parser.add_argument("--resume", action="store_true",
                        help="keep each report that the same command line has already written")
    arguments = parser.parse_args()
    if arguments.jobs is None:
        # Storms run in real time, so one that shares its cores may fall behind.
        arguments.jobs = 1 if arguments.runner == "storm" else len(os.sched_getaffinity(0))
    if arguments.jobs < 1:
        parser.error(f"--jobs must be at least 1: {arguments.jobs}")
    return arguments


def list_groups(arguments: argparse.Namespace) -> list[Group]:
    groups = load_batch_file(arguments.batch) if arguments.batch else [
        Group(path.stem, str(path), timelines=list(TIMELINE_PANELS))
        for path in arguments.scenarios]
    if arguments.groups:
        if unknown_names := set(arguments.groups) - {group.name for group in groups}:
            raise BatchError(f"--groups has unknown names: {', '.join(sorted(unknown_names))}")
        groups = [group for group in groups if group.name in arguments.groups]
    for group in groups:
        group.variants = {name: overrides for name, overrides in group.variants.items()
                          if name not in arguments.skip}
        group.seeds = arguments.seeds or group.seeds
        group.columns = arguments.columns or group.columns
        group.overrides = group.overrides + arguments.set
        group.options = group.options + arguments.option
        check_plot_keys(group)
    return groups


def run_batch(arguments: argparse.Namespace) -> int:
    groups = list_groups(arguments)
    runs = [run for group in groups for run in group.list_runs(arguments.out)]
    for directory, count in collections.Counter(run.directory for run in runs).items():
        if count > 1:
            raise BatchError(f"{count} runs would write to {directory}; give them distinct names")
    execute_runs(runs, [arguments.program, arguments.runner], arguments.jobs, arguments.resume)

    tables = []
    all_results: Results = {}
    group_results = [(group, load_results(group.list_runs(arguments.out))) for group in groups]
    write_sweep_plots(group_results, arguments.images or arguments.out)
    for group, results in group_results:
        write_plots(group, results, arguments.images or arguments.out)
        tables.append(f"## {group.name}\n\n{format_table(results, group.columns)}")
        all_results |= results
    summary = ("\n\n".join(tables) if arguments.batch
               else format_table(all_results, groups[0].columns))
    (arguments.out / "summary.md").write_text(summary + "\n", encoding="utf-8")
    print(summary)
    return max(EXIT_STATUSES[load_report(run)["verdict"]] for run in runs)


def main() -> int:
    try:
        return run_batch(parse_arguments())
    except (BatchError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return EXIT_STATUSES["invalid"]


if __name__ == "__main__":
    sys.exit(main())
