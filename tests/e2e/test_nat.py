"""The kernel's NATs and the link emulator's give each pair of NAT classes the same media path."""

import collections
import json
import sys
from pathlib import Path

from driver import load_records, run_successfully
from namespaces import run_in_namespaces

NAT_CLASSES = ("public", "cone", "symmetric", "udp_blocked")
# A row for each class of caller, and a column for each class of callee.
PATH_TABLE = (
    ("direct", "direct", "direct", "relayed"),
    ("direct", "direct", "relayed", "relayed"),
    ("direct", "relayed", "relayed", "relayed"),
    ("relayed", "relayed", "relayed", "relayed"),
)
EXPECTED_PATHS = {(caller, callee): {path} for caller, row in zip(NAT_CLASSES, PATH_TABLE)
                  for callee, path in zip(NAT_CLASSES, row)}

# Like the veth links, these lose nothing.
SCENARIO = """
duration = "60s"
population = {accounts = 2000, online = 400, eligible_fraction = 0.1, mean_session = "0s", \
flaky_eligible_fraction = 0, popularity_zipf = 0}
nat = {public = 0.25, cone = 0.25, symmetric = 0.25, udp_blocked = 0.25}
link = {loss = 0}
supernode = {uplink_kbps = 100000}
traffic = {calls_per_user_hour = 80, call_duration_mean = "3s"}
"""


def test_paths_through_nftables(tmp_path: Path) -> None:
    output = run_in_namespaces(sys.executable, Path(__file__).with_name("nat_network.py"), tmp_path)
    assert {(caller, callee): set(paths)
            for caller, callee, *paths in json.loads(output)} == EXPECTED_PATHS


def test_paths_through_the_emulator(tmp_path: Path) -> None:
    (tmp_path / "nat.toml").write_text(SCENARIO)
    run_successfully("simulate", tmp_path / "nat.toml", "--out", tmp_path,
                     "--set", "expect.call_failure_rate=0")

    nat_by_device: dict[int, str] = {}
    caller_by_call: dict[int, int] = {}
    last_paths_by_call: dict[int, dict[int, str]] = collections.defaultdict(dict)
    for record in load_records(tmp_path):
        if record["type"] == "started":
            nat_by_device[record["device"]] = record["nat"]
        elif record["type"] == "call_dialed" and record["purpose"] == "traffic":
            caller_by_call[record["call"]] = record["device"]
        elif record["type"] == "media_path_changed":
            path = "relayed" if record.get("relay") in nat_by_device else "direct"
            last_paths_by_call[record["call"]][record["device"]] = path

    paths: dict[tuple[str, str], set[str]] = collections.defaultdict(set)
    for call, caller in caller_by_call.items():
        for callee in last_paths_by_call[call].keys() - {caller}:
            paths[nat_by_device[caller], nat_by_device[callee]].update(
                last_paths_by_call[call].values())
    assert paths == EXPECTED_PATHS
