"""The runs of a batch, and the batch file format."""

import dataclasses
import itertools
import re
import tomllib
from pathlib import Path
from typing import Any

DEFAULT_COLUMNS = ["call_failure_rate", "time_to_callable_p99", "dropped_calls", "presence_lag_max",
                   "directory_amplification", "overload_exits", "recovery_time"]


class BatchError(Exception):
    """Bad input, with a message for the user."""


@dataclasses.dataclass(frozen=True)
class Run:
    variant: str
    directory: Path
    arguments: list[str]


@dataclasses.dataclass
class Group:
    """One table: variants of one scenario, each run on every seed. Each field is a file key."""

    name: str
    scenario: str
    # Empty: the scenario's own seed.
    seeds: list[int] = dataclasses.field(default_factory=list)
    # KEY=VALUE, as for `--set`.
    overrides: list[str] = dataclasses.field(default_factory=list)
    # Further arguments of the runner.
    options: list[str] = dataclasses.field(default_factory=list)
    # The further overrides of each named variant.
    variants: dict[str, list[str]] = dataclasses.field(default_factory=dict)
    # The values of each scenario key. Every combination is a variant.
    sweep: dict[str, list[Any]] = dataclasses.field(default_factory=dict)
    # For a KEY=VALUE of the sweep, the further overrides that go with it.
    sweep_overrides: dict[str, list[str]] = dataclasses.field(default_factory=dict)
    # Metrics or counters of report.json, or keys of resources.json.
    columns: list[str] = dataclasses.field(default_factory=DEFAULT_COLUMNS.copy)
    # Panels of plots.TIMELINE_PANELS to draw for each variant's first seed.
    timelines: list[str] = dataclasses.field(default_factory=list)
    # Metrics to draw over a sweep of two keys.
    heat_maps: list[str] = dataclasses.field(default_factory=list)
    # Panels, each a list of columns to draw against the number of online clients.
    curves: list[list[str]] = dataclasses.field(default_factory=list)
    # A figure that groups may share. Each draws its first column over its sweep of one key.
    sweep_plot: str = ""

    def list_variants(self) -> dict[str, list[str]]:
        variants = dict(self.variants)
        if self.sweep:
            for values in itertools.product(*self.sweep.values()):
                settings = [f"{key}={value}" for key, value in zip(self.sweep, values)]
                variants[", ".join(map(str, values))] = settings + [
                    override for setting in settings
                    for override in self.sweep_overrides.get(setting, [])]
        return variants or {self.name: []}

    def list_runs(self, output_directory: Path) -> list[Run]:
        seed_arguments = {f"seed-{seed}": ["--seed", str(seed)] for seed in self.seeds}
        runs = []
        for variant, overrides in self.list_variants().items():
            directory = output_directory / make_file_name(self.name) / make_file_name(variant)
            arguments = [self.scenario, *self.options]
            for override in self.overrides + overrides:
                arguments += ["--set", override]
            runs += [Run(variant, directory / name, arguments + seed)
                     for name, seed in (seed_arguments or {"seed-default": []}).items()]
        return runs


def make_file_name(name: str) -> str:
    return re.sub(r"[^\w.+-]+", "-", name).strip(".") or "unnamed"


def check_keys(table: dict[str, Any], path: Path) -> None:
    defaults = vars(Group("", ""))
    for key, value in table.items():
        if key not in defaults:
            raise BatchError(f"{path}: unknown key {key}; the keys are {', '.join(defaults)}")
        if not isinstance(value, type(defaults[key])):
            raise BatchError(f"{path}: {key} must be a {type(defaults[key]).__name__}: {value!r}")


def parse_group(common: dict[str, Any], table: dict[str, Any], path: Path) -> Group:
    check_keys(common, path)
    check_keys(table, path)
    table = common | table | {key: common.get(key, []) + table.get(key, [])
                              for key in ("overrides", "options")}
    if not {"name", "scenario"} <= table.keys():
        raise BatchError(f"{path}: each [[group]] needs name and scenario")
    return dataclasses.replace(Group(**table), scenario=str(path.parent / table["scenario"]))


def load_batch_file(path: Path) -> list[Group]:
    """Return each [[group]]. It inherits the top-level keys, and extends overrides and options."""
    try:
        common = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise BatchError(f"{path}: {error}") from error
    tables = common.pop("group", None)
    if not isinstance(tables, list):
        raise BatchError(f"{path}: a batch file needs at least one [[group]]")
    return [parse_group(common, table, path) for table in tables]
