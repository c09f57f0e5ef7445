"""Collects times, and formats them as a Markdown table."""

import contextlib
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator


def format_milliseconds(seconds: float) -> str:
    return f"{1000 * seconds:,.{1 if seconds < 0.01 else 0}f}"


class TimeTable:
    def __init__(self) -> None:
        self._rows: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))

    def add_sample(self, row: str, column: str, seconds: float) -> None:
        self._rows[row][column].append(seconds)

    @contextlib.contextmanager
    def time_block(self, row: str, column: str) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        self.add_sample(row, column, time.perf_counter() - start_time)

    def format_markdown(self) -> str:
        columns = list(next(iter(self._rows.values())))
        lines = [["Milliseconds: median (worst)", *columns], ["---"] * (len(columns) + 1)]
        for name, row in self._rows.items():
            lines.append([name, *(f"{format_milliseconds(statistics.median(row[column]))} "
                                  f"({format_milliseconds(max(row[column]))})"
                                  for column in columns)])
        return "".join(f"| {' | '.join(cells)} |\n" for cells in lines)
