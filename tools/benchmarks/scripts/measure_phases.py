#!/usr/bin/env python3
"""Shows where the time of a window goes on a local cluster that `waveline bench` loads.

usage: measure_phases.py CLUSTER_DIRECTORY SKIPPED_SECONDS SAMPLED_SECONDS

It samples the states of the analyzers' threads, and then divides the samples by the phases in their
logs. Start the cluster with this in WAVELINE_JAVA_OPTIONS:
-Dorg.slf4j.simpleLogger.log.io.waveline.cluster.pipeline=debug
"""
import collections
import datetime
import math
import pathlib
import re
import statistics
import sys
import time
from typing import NamedTuple

SAMPLE_PERIOD_S = 0.02
LOG_LINE = re.compile(r"(\S+) DEBUG \w+ - window (\d+): (?:\d+ workers )?([a-z]+) \(.*?(\d+) ms")
ACTIVITIES = ["computing", "collecting garbage", "sending", "on disk", "waiting"]


class Sample(NamedTuple):
    time_s: float
    activity: str


class Phase(NamedTuple):
    name: str
    start_s: float
    end_s_by_node: dict[int, float]


def read_activity(pid: int) -> str:
    """Returns the first of ACTIVITIES that a runnable or blocked thread of the process has."""
    activities = {"waiting"}
    for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
        try:
            name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(") ")
        except (FileNotFoundError, ProcessLookupError):
            continue
        if fields[0] not in "RD":
            continue
        if name.startswith(("node-compute", "ForkJoinPool")):
            activities.add("computing")
        elif name.startswith(("GC Thread", "VM Thread")):
            activities.add("collecting garbage")
        elif name.startswith("node-loop"):
            activities.add("sending")
        elif name.startswith("node-io"):
            activities.add("on disk")
    return min(activities, key=ACTIVITIES.index)


def read_windows(nodes: list[pathlib.Path]) -> dict[float, list[Phase]]:
    """Returns the phases of each window whose two rounds ran once, by the time of its freezing."""
    events: dict[str, dict[tuple[str, int], list[float]]] = {}
    frozen_s: dict[str, tuple[float, int]] = {}
    for node, directory in enumerate(nodes):
        for match in LOG_LINE.finditer((directory / "log").read_text()):
            text, window, stage, age_ms = match.groups()
            time_s = datetime.datetime.fromisoformat(text).timestamp()
            events.setdefault(window, collections.defaultdict(list))[stage, node].append(time_s)
            if stage == "proposal":
                frozen_s[window] = (time_s - int(age_ms) / 1000, node)
    windows = {}
    for window, (start_s, localizer) in frozen_s.items():
        times = events[window]
        answers = {node: value for (stage, node), value in times.items() if stage == "answered"}
        if any(len(value) != 2 for value in [times["query", localizer], *answers.values()]):
            continue
        ends = [
            ("counts", {node: value[0] for node, value in answers.items()}),
            ("candidates", {localizer: times["query", localizer][1]}),
            ("evidence", {node: value[1] for node, value in answers.items()}),
            ("conclusion", {localizer: times["result", localizer][0]}),
            ("storage", {localizer: times["proposal", localizer][0]}),
        ]
        starts = [start_s] + [max(end.values()) for _, end in ends]
        windows[start_s] = [Phase(name, start, end) for (name, end), start in zip(ends, starts)]
    return windows


def find_end_s(phase: Phase, share: float) -> float:
    """Returns the time by which that share of the phase's nodes had finished."""
    ends = sorted(phase.end_s_by_node.values())
    return ends[math.ceil(share * len(ends)) - 1]


def print_phase(phases: list[Phase], samples: list[list[Sample]]) -> None:
    durations_ms = [
        round(1000 * statistics.median(find_end_s(run, share) - run.start_s for run in phases))
        for share in (0.5, 0.9, 1)
    ]
    print(f"{phases[0].name}: median ms to 50%, 90% and all of its nodes: {durations_ms}")
    for role, is_member in ("its nodes", True), ("the others", False):
        counts = collections.Counter(
            sample.activity
            for phase in phases
            for node, node_samples in enumerate(samples)
            if (node in phase.end_s_by_node) == is_member
            for end_s in [find_end_s(phase, 0.9)]
            for sample in node_samples
            if phase.start_s <= sample.time_s < end_s
        )
        shares = [f"{name} {count / counts.total():.0%}" for name, count in counts.most_common()]
        print(f"  {role}, {counts.total()} samples: {', '.join(shares)}")
    last_nodes = collections.Counter(
        max(phase.end_s_by_node, key=phase.end_s_by_node.__getitem__) for phase in phases
    )
    print(f"  times that a node was last: {dict(last_nodes)}")


def main() -> None:
    nodes = sorted(pathlib.Path(sys.argv[1]).glob("node-*"))
    pids = [int((node / "pid").read_text()) for node in nodes]
    time.sleep(float(sys.argv[2]))
    start_s = time.time()
    end_s = start_s + float(sys.argv[3])
    samples: list[list[Sample]] = [[] for _ in pids]
    while time.time() < end_s:
        for pid, node_samples in zip(pids, samples):
            node_samples.append(Sample(time.time(), read_activity(pid)))
        time.sleep(SAMPLE_PERIOD_S)
    windows = [
        phases
        for frozen_s, phases in read_windows(nodes).items()
        if frozen_s >= start_s and find_end_s(phases[-1], 1) <= end_s
    ]
    print(f"{len(windows)} windows")
    for phases in zip(*windows):
        print_phase(list(phases), samples)


if __name__ == "__main__":
    main()
