"""Counts the cases checked, and collects the violations, of each rule."""

import collections


class Verdict:
    def __init__(self) -> None:
        self.checked_counts: collections.Counter[str] = collections.Counter()
        self.violations: dict[str, list[str]] = {}

    def check_rule(self, rule: str, is_satisfied: bool, *evidence: object) -> None:
        self.checked_counts[rule] += 1
        if not is_satisfied:
            self.violations.setdefault(rule, []).append(" ".join(map(str, evidence)))

    def format_table(self, example_count: int = 3) -> str:
        rows = [f"| `{rule}` | {count} | {len(self.violations.get(rule, []))} |"
                for rule, count in sorted(self.checked_counts.items())]
        examples = [f"{rule}: {evidence}" for rule, violations in self.violations.items()
                    for evidence in violations[:example_count]]
        return "\n".join(["| Rule | Checked | Violations |", "|---|---|---|", *rows, *examples])
