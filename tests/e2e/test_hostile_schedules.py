"""Seeded random scenarios with 20 to 100 supernodes, full tables, heavy loss and long pauses.

CEDARLINE_HOSTILE_SEEDS=FIRST:END selects other seeds.
"""

import json
import os
import random
from pathlib import Path
from typing import Any

import pytest
from driver import run_cedarline

SEEDS = range(*map(int, os.environ.get("CEDARLINE_HOSTILE_SEEDS", "1:25").split(":")))
SAFETY_PROMISES = ("durability", "sign_in_deadline", "single_session", "no_stale_ring")
DURATION_S = 150
Table = dict[str, Any]


class ScenarioGenerator(random.Random):
    def draw_log_uniform(self, low: float, high: float) -> float:
        return float(low * (high / low) ** self.random())

    def draw_duration(self, low_s: float, high_s: float) -> str:
        return f"{round(1000 * self.draw_log_uniform(low_s, high_s))}ms"

    def draw_range(self, low_s: float, middle_s: float, high_s: float) -> list[str]:
        return [self.draw_duration(low_s, middle_s), self.draw_duration(middle_s, high_s)]

    def draw_settings(self) -> dict[str, Table]:
        online_count = self.randint(250, 450)
        supernode_count = self.draw_log_uniform(25, 100)
        return {
            "population": {"online": online_count, "accounts": 3 * online_count,
                           "eligible_fraction": min(0.55, 2 * supernode_count / online_count),
                           "contacts_mean": round(self.draw_log_uniform(5, 120)),
                           "silent_drop_fraction": self.choice([0.0, 0.1])},
            "nat": {"public": 0.6, "cone": 0.25, "symmetric": 0.1, "udp_blocked": 0.05,
                    "mapping_timeout": self.draw_range(10, 30, 120)},
            "link": {"rtt": self.draw_range(0.02, 0.1, 0.7),
                     "loss": [0.0, self.draw_log_uniform(0.01, 0.15)],
                     "loss_burst_mean": self.choice([1, 8]),
                     "duplicate": self.draw_log_uniform(0.001, 0.1),
                     "reorder": self.draw_log_uniform(0.001, 0.1)},
            # So few slots make the pool grow to supernode_count, and keep its members full.
            "supernode": {"capacity": max(4, round(1.2 * online_count / supernode_count))},
            "directory": {"replicas": self.randint(3, 6)},
            "traffic": {"calls_per_user_hour": self.draw_log_uniform(20, 150),
                        "call_duration_mean": self.draw_duration(2, 15),
                        "contact_changes_per_user_hour": self.draw_log_uniform(5, 100),
                        "account_changes_per_user_hour": self.draw_log_uniform(2, 40),
                        "second_device_logins_per_user_hour": self.draw_log_uniform(2, 40)}}

    def draw_event(self, kind: str) -> Table:
        victims = {"fraction": self.choice([0.1, 0.4, 1.0]),
                   "supernode_fraction": self.choice([0.0, 0.4, 1.0])}
        events: dict[str, Table] = {
            "restart": {**victims, "window": self.draw_duration(0.05, 20),
                        "downtime": self.draw_range(0.1, 3, 30), "graceful": self.random() < 0.5,
                        "lose_state_fraction": self.choice([0.0, 0.3])},
            "suspend": {**victims, "duration": self.draw_range(1, 10, 40)},
            "partition": {**victims, "duration": self.draw_range(4, 8, 40),
                          "one_way": self.random() < 0.5,
                          "from": self.choice(["all", "directory"])},
            "degrade": {**victims, "duration": self.draw_range(3, 10, 40),
                        "loss": [0.4, self.uniform(0.5, 0.95)],
                        "extra_delay": self.draw_range(0.01, 0.2, 6)},
            "rebind": victims,
            "directory_fault": {"fault": self.choice(["kill", "pause", "partition"]),
                                "target": self.choice(["leader", "majority", "all"]),
                                "duration": self.draw_duration(2, 60)}}
        return {"kind": kind, "at": f"{self.randrange(DURATION_S - 30)}s", **events[kind]}

    def draw_events(self) -> list[Table]:
        kinds = ["restart", "suspend", "partition", "degrade", "rebind", "directory_fault"]
        # It spans the idle timeouts of links, attachments and sessions.
        long_pause = {"kind": "suspend", "at": f"{self.randrange(25)}s", "fraction": 0.2,
                      "supernode_fraction": 0.3, "duration": ["60s", "120s"]}
        return [long_pause, *map(self.draw_event, self.choices(kinds, k=self.randint(4, 9)))]


def format_scenario(seed: int) -> str:
    generator = ScenarioGenerator(seed)
    tables = [(f"[{name}]", table) for name, table in generator.draw_settings().items()]
    tables += [("[[event]]", event) for event in generator.draw_events()]
    lines = [f'name = "hostile-{seed}"', f"seed = {seed}", f'duration = "{DURATION_S}s"']
    for header, table in tables:
        lines += [header, *(f"{key} = {json.dumps(value)}" for key, value in table.items())]
    return "\n".join(lines) + "\n"


@pytest.mark.parametrize("seed", SEEDS)
def test_hostile_schedule_crashes_nobody_and_keeps_the_safety_promises(tmp_path: Path,
                                                                       seed: int) -> None:
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(format_scenario(seed))
    result = run_cedarline("simulate", scenario, "--out", tmp_path, "--threads", 1,
                           "--media-sample", "0.05")
    assert result.returncode in (0, 1), result.stderr
    assert "too large for their link" not in result.stdout
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["counters"]["supernodes_at_start"] > 16, "the clients' caches must be full"
    for promise in SAFETY_PROMISES:
        assert report["promises"][promise]["checked"] > 0
        assert report["promises"][promise]["violations"] == 0, result.stdout
