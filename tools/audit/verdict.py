"""Counts the cases checked, and collects the violations, of each rule."""

import collections


class Verdict:
    def __init__(self) -> None:
        self.checked_counts: collections.Counter[str] = collections.Counter()
        self.violations: dict[str, list[str]] = {}
        self.max_delays: dict[str, float] = {}

    def check_rule(self, rule: str, is_satisfied: bool, *evidence: object) -> None:
        self.checked_counts[rule] += 1
        if not is_satisfied:
            self.violations.setdefault(rule, []).append(" ".join(map(str, evidence)))

    def check_delay(self, rule: str, delay: float, deadline: float, *evidence: object) -> None:
        self.max_delays[rule] = max(delay, self.max_delays.get(rule, 0.0))
        self.check_rule(rule, delay <= deadline, f"{delay:.2f} s", *evidence)

    def format_table(self, example_count: int = 3) -> str:
        delays = {rule: f"{delay:.2f} s" for rule, delay in self.max_delays.items()}
        rows = [f"| `{rule}` | {count} | {len(self.violations.get(rule, []))} "
                f"| {delays.get(rule, '')} |"
                for rule, count in sorted(self.checked_counts.items())]
        examples = [f"{rule}: {evidence}" for rule, violations in self.violations.items()
                    for evidence in violations[:example_count]]
        return "\n".join(["| Rule | Checked | Violations | Longest delay |", "|---|---|---|---|",
                          *rows, *examples])
