"""Timelines of variants side by side, plots of sweeps, and curves over the population."""

import math
from collections.abc import Callable
from pathlib import Path

from matplotlib.colors import PowerNorm
from matplotlib.figure import Figure

from batch.definition import BatchError, Group, make_file_name
from batch.runner import Report, Results
from batch.tables import format_range, get_unit, list_values

# The window of call_failure_rate_worst_window.
CALL_WINDOW_SECONDS = 10
DOTS_PER_INCH = 80


def sum_series(timeline: Report, chart: str, excluded: tuple[str, ...] = ()) -> list[float]:
    series = [values for name, values in timeline["charts"][chart].items() if name not in excluded]
    return [sum(point) for point in zip(*series)]


def compute_failed_call_percentages(timeline: Report) -> list[float]:
    calls = sum_series(timeline, "calls")
    failures = sum_series(timeline, "call_failures", excluded=("dropped",))
    point_count = math.ceil(CALL_WINDOW_SECONDS / timeline["step"])
    windows = (slice(max(0, end - point_count), end) for end in range(1, len(calls) + 1))
    return [100 * sum(failures[window]) / (sum(calls[window]) or math.nan) for window in windows]


def compute_unattached_percentages(timeline: Report) -> list[float]:
    clients = timeline["charts"]["clients"]
    return [100 * (1 - attached / (running or math.nan))
            for running, attached in zip(clients["running"], clients["attached_to_live_primary"])]


TIMELINE_PANELS: dict[str, tuple[str, Callable[[Report], list[float]]]] = {
    "failed_calls": (f"Failed calls, last {CALL_WINDOW_SECONDS} s (%)",
                     compute_failed_call_percentages),
    "unattached_clients": ("Clients with no live\nprimary (%)", compute_unattached_percentages),
    "supernodes": ("Supernodes", lambda timeline: sum_series(timeline, "pool_size")),
    "directory_attempts": ("Directory attempts/s", lambda timeline: sum_series(
        timeline, "directory_attempts", excluded=("refused", "process_starts"))),
}


def check_plot_keys(group: Group) -> None:
    for panel in group.timelines:
        if panel not in TIMELINE_PANELS:
            raise BatchError(f"{group.name}: timelines has {panel}, which is not one of "
                             + ", ".join(TIMELINE_PANELS))
    if group.heat_maps and (len(group.sweep) != 2 or group.variants):
        raise BatchError(f"{group.name}: heat_maps needs a sweep of two keys and no variants")
    if group.sweep_plot and (len(group.sweep) != 1 or group.variants):
        raise BatchError(f"{group.name}: sweep_plot needs a sweep of one key and no variants")
    if not all(isinstance(columns, list) for columns in group.curves):
        raise BatchError(f"{group.name}: curves must be a list of lists: {group.curves!r}")


def draw_timelines(group: Group, results: Results) -> Figure:
    figure = Figure(figsize=(9, 0.5 + 1.9 * len(group.timelines)), layout="constrained")
    all_axes = figure.subplots(len(group.timelines), sharex=True, squeeze=False)[:, 0]
    reports = {variant: runs[0] for variant, runs in results.items() if "timeline" in runs[0]}
    events = {(event["at"], event["duration"])
              for report in reports.values() for event in report["timeline"]["events"]}
    for axes, panel in zip(all_axes, group.timelines):
        label, compute_series = TIMELINE_PANELS[panel]
        for variant, report in reports.items():
            times = range(0, int(report["scenario"]["duration"]), report["timeline"]["step"])
            axes.plot(*zip(*zip(times, compute_series(report["timeline"]))), label=variant,
                      linewidth=1.2)
        for start, duration in sorted(events):
            axes.axvspan(start, start + duration, color="gray", alpha=0.15 if duration else 0.8)
        axes.set_ylabel(label, fontsize=9)
        axes.update_datalim([(0, 0)])
        axes.margins(x=0)
        axes.grid(alpha=0.3)
    all_axes[0].set_title(group.name)
    all_axes[0].legend()
    all_axes[-1].set_xlabel("Seconds (events are shaded)")
    return figure


def draw_heat_maps(group: Group, results: Results) -> Figure:
    """Draw the highest value over the seeds, with the sweep's first key on the vertical axis."""
    (row_key, row_values), (column_key, column_values) = group.sweep.items()
    panel_row_count = math.ceil(len(group.heat_maps) / 2)
    figure = Figure(figsize=(10, 3.2 * panel_row_count), layout="constrained")
    for panel_index, metric in enumerate(group.heat_maps, 1):
        axes = figure.add_subplot(panel_row_count, min(2, len(group.heat_maps)), panel_index)
        cells = [sorted(list_values(reports, metric))[-1:] for reports in results.values()]
        limit = max((cell[0] for cell in cells if cell and 0 < cell[0] < math.inf), default=1)
        norm = PowerNorm(0.5, min([limit, *(cell[0] for cell in cells if cell)]), limit)
        grid = [[math.nan] * len(column_values) for _ in row_values]
        for index, (cell, reports) in enumerate(zip(cells, results.values())):
            row, column = divmod(index, len(column_values))
            grid[row][column] = min(cell[0], limit) if cell else math.nan
            axes.text(column, row, format_range(cell, get_unit(reports, metric)), ha="center",
                      va="center", color="white" if norm(grid[row][column]) > 0.7 else "black")
        axes.imshow(grid, cmap="OrRd", norm=norm, aspect="auto", origin="lower")
        axes.set_xticks(range(len(column_values)), column_values)
        axes.set_yticks(range(len(row_values)), row_values)
        axes.set(title=metric, xlabel=column_key, ylabel=row_key)
    return figure


def draw_curves(group: Group, results: Results) -> Figure:
    """Draw the highest value over the seeds against each variant's online clients."""
    panel_row_count = math.ceil(len(group.curves) / 2)
    figure = Figure(figsize=(10, 3.2 * panel_row_count), layout="constrained")
    for panel_index, columns in enumerate(group.curves, 1):
        axes = figure.add_subplot(panel_row_count, min(2, len(group.curves)), panel_index)
        for column in columns:
            points = sorted((reports[0]["scenario"]["online"], max(values))
                            for reports in results.values()
                            if "scenario" in reports[0]
                            and (values := list_values(reports, column)))
            axes.plot(*zip(*points), marker="o", label=column)
        axes.set(xscale="log", xlabel="Online clients", ylim=(0, 1.1 * axes.get_ylim()[1]))
        axes.grid(alpha=0.3)
        axes.legend()
    return figure


def draw_sweeps(panels: list[tuple[Group, Results]]) -> Figure:
    """Draw each seed's value, and a line through their means."""
    figure = Figure(figsize=(5 * len(panels), 3.2), layout="constrained")
    for axes, (group, results) in zip(figure.subplots(1, len(panels), squeeze=False)[0], panels):
        column = group.columns[0]
        is_share = get_unit(sum(results.values(), []), column) == "share"
        means = []
        for index, reports in enumerate(results.values()):
            values = [value * (100 if is_share else 1) for value in list_values(reports, column)]
            axes.plot([index] * len(values), values, "o", color="C0", clip_on=False)
            means.append(sum(values) / (len(values) or math.nan))
        axes.plot(means, color="C0")
        axes.set_xticks(range(len(results)), list(results))
        axes.set(xlabel=next(iter(group.sweep)), ylabel=column + (" (%)" if is_share else ""),
                 ylim=(0, max(axes.get_ylim()[1], 1)))
        axes.grid(alpha=0.3)
    return figure


def save_figure(figure: Figure, image_directory: Path, name: str) -> None:
    image_directory.mkdir(parents=True, exist_ok=True)
    figure.savefig(image_directory / f"{make_file_name(name)}.png", dpi=DOTS_PER_INCH)


def write_sweep_plots(panels: list[tuple[Group, Results]], image_directory: Path) -> None:
    for name in {group.sweep_plot for group, _ in panels} - {""}:
        figure = draw_sweeps([panel for panel in panels if panel[0].sweep_plot == name])
        save_figure(figure, image_directory, f"{name}-sweep")


def write_plots(group: Group, results: Results, image_directory: Path) -> None:
    for suffix, panels, draw_figure in (("timeline", group.timelines, draw_timelines),
                                        ("heat-map", group.heat_maps, draw_heat_maps),
                                        ("curves", group.curves, draw_curves)):
        if panels:
            save_figure(draw_figure(group, results), image_directory, f"{group.name}-{suffix}")
