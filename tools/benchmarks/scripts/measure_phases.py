#!/usr/bin/env python3
"""Shows what the analyzers' cores did in each stage of the windows of a `waveline bench` run.

usage: measure_phases.py sample PID >node-ID.cpu
       measure_phases.py summarize MEASUREMENT_FILE CPU_FILE...

`sample` records the CPU time of an analyzer's threads and of its cores until the process ends.
`summarize` divides those samples by the stage times in the output of the run's part 0. The
machines' clocks must agree.
"""

import bisect
import collections
import json
import os
import pathlib
import sys
import time
from typing import Any, NamedTuple

SAMPLE_PERIOD_S = 0.1
ACTIVITY_BY_THREAD_PREFIX = {
    "node-compute": "computing",
    "ForkJoinPool": "computing",
    "GC Thread": "gc",
    "VM Thread": "gc",
    "C1 Compiler": "jit",
    "C2 Compiler": "jit",
    "node-loop": "sending",
    "node-io": "disk",
}
ACTIVITIES = ["computing", "gc", "jit", "sending", "disk", "waiting"]


class Series(NamedTuple):
    times_s: list[float]
    ticks: list[dict[str, int]]


class Span(NamedTuple):
    node_id: int
    start_s: float
    end_s: float


def read_thread_ticks(pid: int) -> dict[str, tuple[str, int]]:
    """Returns the activity and the CPU ticks of each live thread that has one, by thread id."""
    ticks = {}
    for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
        try:
            name, _, text = (task / "stat").read_text().partition("(")[2].rpartition(") ")
        except (FileNotFoundError, ProcessLookupError):
            continue
        for prefix, activity in ACTIVITY_BY_THREAD_PREFIX.items():
            if name.startswith(prefix):
                ticks[task.name] = activity, sum(map(int, text.split()[11:13]))
    return ticks


def read_core_ticks(pid: int) -> collections.Counter[str]:
    """Returns the total and the idle ticks of the cores on which the process may run."""
    core_names = {f"cpu{index}" for index in os.sched_getaffinity(pid)}
    ticks: collections.Counter[str] = collections.Counter()
    for name, *fields in map(str.split, pathlib.Path("/proc/stat").read_text().splitlines()):
        if name in core_names:
            ticks["total"] += sum(map(int, fields[:8]))
            ticks["waiting"] += sum(map(int, fields[3:5]))
    return ticks


def sample_process(pid: int) -> None:
    # A thread that has ended keeps its last reading, so that no sum falls.
    ticks_by_thread: dict[str, tuple[str, int]] = {}
    while True:
        try:
            ticks_by_thread |= read_thread_ticks(pid)
            ticks = read_core_ticks(pid)
        except (FileNotFoundError, ProcessLookupError):
            return
        for activity, tick_count in ticks_by_thread.values():
            ticks[activity] += tick_count
        print(json.dumps([round(time.time(), 3), ticks]), flush=True)
        time.sleep(SAMPLE_PERIOD_S)


def read_series(path: pathlib.Path) -> Series:
    rows = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("]")]
    return Series([row[0] for row in rows], [row[1] for row in rows])


def interpolate_ticks(series: Series, name: str, time_s: float) -> float:
    index = min(max(bisect.bisect(series.times_s, time_s), 1), len(series.times_s) - 1)
    before_s, after_s = series.times_s[index - 1], series.times_s[index]
    before, after = series.ticks[index - 1].get(name, 0), series.ticks[index].get(name, 0)
    return before + (after - before) * min(max((time_s - before_s) / (after_s - before_s), 0), 1)


def format_shares(spans: list[Span], series_by_node: dict[int, Series]) -> str:
    """Returns the share of each activity, and last that of everything else on those cores."""
    total, *ticks = (
        sum(
            interpolate_ticks(series_by_node[span.node_id], name, span.end_s)
            - interpolate_ticks(series_by_node[span.node_id], name, span.start_s)
            for span in spans
        )
        for name in ["total", *ACTIVITIES]
    )
    ticks.append(max(0, total - sum(ticks)))
    return "".join(f"{value / total:10.0%}" for value in ticks) if total > 0 else ""


def print_phase(timings: list[dict[str, Any]], series_by_node: dict[int, Series]) -> None:
    spans: dict[tuple[str, str], list[Span]] = collections.defaultdict(list)
    for timing in timings:
        start_s = timing["watermark_time_ms"] / 1000
        for stage in timing["stages"]:
            end_s = start_s + stage.get("ninety_percent_done_ms", stage["duration_ms"]) / 1000
            for node_id in series_by_node:
                role = "localizer" if node_id == timing["localizer_id"] else "others"
                spans[stage["name"], role].append(Span(node_id, start_s, end_s))
            start_s += stage["duration_ms"] / 1000
    first_s = timings[0]["watermark_time_ms"] / 1000
    spans["whole phase", "all"] = [Span(node_id, first_s, start_s) for node_id in series_by_node]
    print(" " * 26 + "".join(f"{name:>10}" for name in [*ACTIVITIES, "other"]))
    for (name, role), stage_spans in spans.items():
        if shares := format_shares(stage_spans, series_by_node):
            print(f"{name:16}{role:10}{shares}")


def summarize_run(measurement_path: pathlib.Path, cpu_paths: list[pathlib.Path]) -> None:
    measurement = json.loads(measurement_path.read_text())
    series_by_node = {int(path.stem.removeprefix("node-")): read_series(path) for path in cpu_paths}
    for phase in (usage["phase"] for usage in measurement["phases"]):
        timings = [
            timing
            for timing in measurement["timings"]
            if phase["start_ms"] <= timing["start_ms"] < phase["end_ms"] and timing["step_ms"] > 0
        ]
        if timings:
            print(f"\nCores, {phase['name']}, until 90% of a stage's nodes had finished:")
            print_phase(timings, series_by_node)


def main() -> None:
    match sys.argv[1:]:
        case ["sample", pid]:
            sample_process(int(pid))
        case ["summarize", measurement_file, *cpu_files]:
            summarize_run(pathlib.Path(measurement_file), list(map(pathlib.Path, cpu_files)))
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
