"""Markdown tables of reports."""

import collections
import math

from batch.runner import Report, Results


def list_values(reports: list[Report], column: str) -> list[float]:
    """Return the metric or counter `column` of each report that has a sample of it."""
    values = []
    for report in reports:
        if column in report["counters"]:
            values.append(report["counters"][column])
        elif column in report["metrics"]:
            value = report["metrics"][column]
            if value is not None or report["samples"][column] > 0:
                values.append(math.inf if value is None else value)
    return values


def get_unit(reports: list[Report], column: str) -> str:
    return next((report["units"][column] for report in reports if column in report["metrics"]),
                "number")


def format_range(values: list[float], unit: str) -> str:
    """Return the lowest and the highest of `values`, or one number if they round alike."""
    if not values:
        return "no sample"
    scale, suffix = {"share": (100, "%"), "seconds": (1, " s")}.get(unit, (1, ""))
    low, high = (f"{value:,.0f}" if value >= 100 else f"{value:.{3 if value >= 1 else 2}g}"
                 for value in (scale * min(values), scale * max(values)))
    return ((low if low == high else f"{low}-{high}") + suffix).replace("inf", "∞")


def format_verdicts(reports: list[Report]) -> str:
    """Return how many runs passed, and each cause of a failure with its count of runs."""
    causes: collections.Counter[str] = collections.Counter()
    for report in reports:
        causes.update(f"PROMISE {name}" for name, promise in report["promises"].items()
                      if promise["judged"] and promise["violations"])
        causes.update(f"INVALID {reason}" for reason in report["invalid_reasons"])
        causes.update(name for name, entry in report["expectations"].items() if not entry["met"])
    pass_count = sum(report["verdict"] == "pass" for report in reports)
    return "; ".join([f"{pass_count}/{len(reports)}",
                      *(f"{cause} ({count})" for cause, count in causes.items())])


def format_table(results: Results, columns: list[str]) -> str:
    rows = [["Run", "Calls", *(f"`{column}`" for column in columns), "Passed"]]
    rows.append(["---"] * len(rows[0]))
    for variant, reports in results.items():
        call_count = sum(report.get("samples", {}).get("call_failure_rate", 0)
                         for report in reports)
        cells = [format_range(list_values(reports, column), get_unit(reports, column))
                 for column in columns]
        rows.append([variant, f"{call_count:,}", *cells, format_verdicts(reports)])
    return "\n".join("| " + " | ".join(cell.replace("|", r"\|") for cell in row) + " |"
                     for row in rows)
