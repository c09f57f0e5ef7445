"""tools/run_batch.py, on simulations of 100 clients."""

import json
import math
import subprocess
from pathlib import Path

import pytest

from batch.definition import load_batch_file
from batch.plots import check_plot_keys, compute_failed_call_percentages
from batch.tables import format_range, list_values
from driver import REPOSITORY, Argument

SCENARIO = """
duration = "10s"
population = {accounts = 500, online = 100, eligible_fraction = 0.1}
traffic = {calls_per_user_hour = 30, call_duration_mean = "3s"}
event = [{at = "1s", kind = "restart", fraction = 0.2, window = "1s", downtime = "1s"}]
"""
BATCH = """
scenario = "small.toml"
[[group]]
name = "sweep"
sweep = {"event.0.fraction" = [0.1, 0.3], "event.0.window" = ["2s"]}
sweep_overrides = {"event.0.fraction=0.3" = ["duration=12s"]}
heat_maps = ["call_failure_rate"]
"""


def run_tool(directory: Path, *arguments: Argument,
             batch: str = BATCH) -> subprocess.CompletedProcess[str]:
    (directory / "small.toml").write_text(SCENARIO)
    (directory / "batch.toml").write_text(batch)
    command = [REPOSITORY / "tools/run_batch.py", *arguments, "--out", directory, "--jobs", 2]
    return subprocess.run(list(map(str, command)), text=True, capture_output=True, check=False)


def test_table_has_the_range_over_seeds(tmp_path: Path) -> None:
    result = run_tool(tmp_path, tmp_path / "small.toml", "--seeds", 1, 2, "--columns", "records")
    assert result.returncode == 0, result.stdout + result.stderr
    low, high = sorted(json.loads(path.read_text())["counters"]["records"]
                       for path in tmp_path.glob("small/small/seed-*/report.json"))
    assert f"| {low:,}-{high:,} | 2/2 |" in result.stdout
    assert (tmp_path / "small-timeline.png").exists()


def test_resume_repeats_only_missing_runs(tmp_path: Path) -> None:
    arguments = ("--batch", tmp_path / "batch.toml", "--resume")
    first = run_tool(tmp_path, *arguments)
    assert first.stderr.count("exit status 0") == 2
    assert (tmp_path / "sweep-heat-map.png").exists()
    assert [json.loads(path.read_text())["scenario"]["duration"]
            for path in sorted(tmp_path.glob("sweep/*/*/report.json"))] == [10, 12]
    (tmp_path / "sweep/0.3-2s/seed-default/report.json").unlink()
    second = run_tool(tmp_path, *arguments)
    assert second.stderr.count("exit status") == 1 and second.stdout == first.stdout


def test_curves_and_columns_take_resources(tmp_path: Path) -> None:
    result = run_tool(tmp_path, "--batch", tmp_path / "batch.toml", "--skip", "invalid", batch="""
        [[group]]
        name = "sizes"
        scenario = "small.toml"
        overrides = ["population.eligible_fraction=0.12", "supernode.capacity=20"]
        variants = {large = ["population.online=400"], invalid = ["population.online=1"]}
        columns = ["supernode_memory_mib_max"]
        curves = [["supernode_memory_mib_max"]]
        """)
    assert "| large |" in result.stdout and "| invalid |" not in result.stdout, result.stderr
    assert "no sample" not in result.stdout
    resources = json.loads((tmp_path / "sizes/large/seed-default/resources.json").read_text())
    assert 0.01 < resources["supernode_memory_mib_mean"] < resources["supernode_memory_mib_max"] < 8
    assert (tmp_path / "sizes-curves.png").exists()


def test_groups_share_a_sweep_plot(tmp_path: Path) -> None:
    result = run_tool(tmp_path, "--batch", tmp_path / "batch.toml", batch="""
        scenario = "small.toml"
        sweep_plot = "links"
        group = [{name = "uplink", sweep = {"supernode.uplink_kbps" = [4000, 5000]}},
                 {name = "rtt", sweep = {"link.rtt" = ["50ms"]}}]
        """)
    assert result.returncode == 0, result.stdout + result.stderr
    assert [path.name for path in tmp_path.glob("*.png")] == ["links-sweep.png"]


def test_accented_name_in_an_ascii_locale(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("LC_ALL", "C")
    monkeypatch.setenv("PYTHONUTF8", "0")
    result = run_tool(tmp_path, "--batch", tmp_path / "batch.toml",
                      batch='group = [{name = "temp\\u00eate", scenario = "small.toml"}]')
    assert result.returncode == 0 and "| temp\u00eate |" in result.stdout, result.stderr


def test_failed_and_refused_runs_replace_earlier_reports(tmp_path: Path) -> None:
    arguments = (tmp_path / "small.toml", "--resume", "--set")
    failed = run_tool(tmp_path, *arguments, "expect.ring_latency_p50=1ms")
    assert failed.returncode == 1 and "0/1; ring_latency_p50 (1)" in failed.stdout
    refused = run_tool(tmp_path, *arguments, "population.unknown=1")
    assert refused.returncode == 2 and "INVALID no report" in refused.stdout


@pytest.mark.parametrize("line, message", [("seed = 1", "unknown key seed"),
                                           ("seeds = 1", "seeds must be a list"),
                                           ('timelines = ["x"]', "timelines has x")])
def test_bad_batch_file_is_refused(tmp_path: Path, line: str, message: str) -> None:
    result = run_tool(tmp_path, "--batch", tmp_path / "batch.toml", batch=BATCH + line)
    assert result.returncode == 2 and message in result.stderr


def test_null_is_infinite_only_with_samples() -> None:
    reports = [{"counters": {}, "metrics": {"time": value}, "samples": {"time": count}}
               for value, count in ((None, 0), (1.5, 9), (None, 9))]
    assert list_values(reports, "time") == [1.5, math.inf]
    assert format_range([1.5, math.inf], "seconds") == "1.5-∞ s"


def test_failed_calls_are_windowed_without_dropped_calls() -> None:
    charts = {"calls": {"counted": [4, 4, 4]},
              "call_failures": {"no_ring": [2, 0, 0], "dropped": [1, 1, 1]}}
    assert compute_failed_call_percentages({"step": 5, "charts": charts}) == [50, 25, 0]


@pytest.mark.parametrize("path", sorted(REPOSITORY.glob("scenarios/batches/*.toml")),
                         ids=lambda path: str(path.stem))
def test_committed_batch_file_loads(path: Path) -> None:
    for group in load_batch_file(path):
        check_plot_keys(group)
        assert Path(group.scenario).exists()
