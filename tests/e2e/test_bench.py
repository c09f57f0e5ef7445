"""A short run of the benchmark's own generators. It checks their results, not their speed."""

from pathlib import Path

import pytest

from bench import peer_paths, product_paths, testbed
from bench.__main__ import make_report


def test_report_compares_medians_and_shows_the_worst_runs() -> None:
    def make_runs(*costs: float) -> list[testbed.Figures]:
        return [{"cpu_us_per_operation": cost, "offered_per_second": 10, "succeeded": cost,
                 "answered_within_5s": cost / 10} for cost in costs]

    report = make_report({"relay": {"peer": make_runs(10, 30, 12), "cedarline": make_runs(4, 8, 6)},
                          "overload": {"peer": make_runs(5, 2, 3)}})
    assert report["ratios"] == {"relay": 2}
    assert report["worst_ratios"] == {"relay": 1.25}
    assert report["overload"]["peer"]["answered_within_5s"] == pytest.approx(0.2)


def test_packet_generator_gets_its_packets_back(tmp_path: Path) -> None:
    with testbed.Testbed(seconds=1, parent_directory=tmp_path) as run:
        figures = peer_paths.measure_udp_echo(run)
    assert figures["succeeded"] > testbed.PACKETS_IN_FLIGHT


def test_call_generator_completes_its_calls(tmp_path: Path) -> None:
    with testbed.Testbed(seconds=2, parent_directory=tmp_path) as run:
        product_paths.start_network(run, supernode_count=2)
        figures = run.measure_bench_load(["calls", product_paths.NETWORK_OPTION],
                                         users=200, in_flight=4)
    assert figures["succeeded"] == figures["offered"]
    assert set(figures["cpu_seconds"]) == {"replicas", "etcd", "supernodes"}
