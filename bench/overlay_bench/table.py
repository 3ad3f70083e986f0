"""Formats a report's rows as a Markdown table."""

import statistics
from collections.abc import Mapping, Sequence
from typing import Any

Runs = Sequence[Mapping[str, float]]


def _format_runs(runs: Runs) -> str:
    if "delay_p99_9_us" in runs[0]:
        values, unit = [run["delay_p99_9_us"] / 1000 for run in runs], " ms"
    else:
        values, unit = [run["fps_per_core"] / 1e6 for run in runs], ""
    return f"{statistics.median(values):.2f} ({min(values):.2f}-{max(values):.2f}){unit}"


def format_table(rows: Sequence[Mapping[str, Any]]) -> str:
    """A cell has the median and the range of million frames/s per core, or of the p99.9 delay."""
    names = list(dict.fromkeys(name for row in rows for name in row.get("other_runs", {})))
    lines = [["Case", "overlayd", "Peer", "Its result", "Ratio", "In total", *names]]
    lines.append(["---"] * len(lines[0]))
    for row in rows:
        if "error" in row:
            lines.append([f"`{row['case']}`", row["error"]])
            continue
        other_runs = row["other_runs"]
        lines.append([f"`{row['case']}`", _format_runs(row["ours_runs"]), row["peer"],
                      _format_runs(row["peer_runs"]), f"{row['ratio']:.2f}",
                      f"{row['throughput_ratio']:.2f}",
                      *(_format_runs(other_runs[name]) if name in other_runs else ""
                        for name in names)])
    return "".join(f"| {' | '.join(cells)} |\n" for cells in lines)
