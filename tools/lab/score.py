"""Runs `waveline analyze` on datasets and compares the results with each truth.json."""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

DEADLINE_MS = 120_000
EXPORT_DELAY_MS = 25_000
LAUNCHER = Path(__file__).parents[2] / "bin" / "waveline"

JsonObject = dict[str, Any]


def read_raised_events(path: Path) -> list[JsonObject]:
    events = map(json.loads, path.read_text().splitlines() if path.exists() else [])
    return [event for event in events if event["type"] == "raised"]


def is_match(raised: JsonObject, event: JsonObject) -> bool:
    """Tells whether `raised` names the link of `event`, which overlaps the 120 s before it."""
    is_in_time = event["start_ms"] < raised["window"]["end_ms"] < event["end_ms"] + DEADLINE_MS
    return bool(is_in_time) and event["link"] in raised.get("links", [raised.get("link")])


def find_first_match(raised_events: list[JsonObject], event: JsonObject) -> JsonObject | None:
    for raised in raised_events:
        if is_match(raised, event) and get_delay_ms(raised, event) <= DEADLINE_MS:
            return raised
    return None


def get_delay_ms(raised: JsonObject, event: JsonObject) -> int:
    return int(raised["window"]["end_ms"] - event["start_ms"])


def describe_result(raised: JsonObject | None, event: JsonObject) -> str:
    if raised is None:
        return "-"
    kind = f"advisory {raised['cause']} of {len(raised['links'])}" if "links" in raised else "alarm"
    prefix = "confirmed " if raised.get("confirmed") else ""
    return f"{prefix}{kind} after {get_delay_ms(raised, event) / 1000:.0f} s"


def score_switch_failure(failure: JsonObject, paging_events: list[JsonObject]) -> bool:
    """Prints the events that page during `failure`, and tells whether that is its one advisory."""
    matches = [
        raised
        for raised in paging_events
        if failure["start_ms"] < raised["window"]["end_ms"] <= failure["end_ms"] + EXPORT_DELAY_MS
    ]
    results = ", ".join(describe_result(raised, failure) for raised in matches) or "-"
    print(f"{failure['kind']:18} {failure['device']:9} {format_parameters(failure):46} {results}")
    return [raised.get("device") for raised in matches] == [failure["device"]]


def format_parameters(event: JsonObject) -> str:
    return " ".join(f"{key}={value}" for key, value in event.get("parameters", {}).items())


def score_dataset(dataset: Path, launcher: Path = LAUNCHER) -> int:
    """Prints the result of each event and the totals, and returns the number of false alarms."""
    with tempfile.TemporaryDirectory() as output_directory:
        command = [str(launcher), "analyze", str(dataset), "--output", output_directory]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        alarms = read_raised_events(Path(output_directory, "alarms.jsonl"))
        advisories = read_raised_events(Path(output_directory, "advisories.jsonl"))
    confirmed = [advisory for advisory in advisories if advisory.get("confirmed")]
    truth = json.loads((dataset / "truth.json").read_text())
    faults = truth["faults"]
    events = sorted(faults + truth["non_faults"], key=lambda event: int(event["start_ms"]))
    for event in events:
        parameters = format_parameters(event)
        label = f"fault, {event['hurt_flows']} hurt" if event in faults else "no fault"
        result = describe_result(find_first_match(alarms + confirmed + advisories, event), event)
        print(f"{event['kind']:18} {event['link']:9} {parameters:28} {label:17} {result}")
    failures = truth.get("switch_failures", [])
    advised_count = sum(score_switch_failure(failure, alarms + confirmed) for failure in failures)
    false_alarms = [
        alarm for alarm in alarms if not any(is_match(alarm, fault) for fault in faults)
    ]
    for alarm in false_alarms:
        earlier = [event for event in events if get_delay_ms(alarm, event) > 0]
        context = f"{earlier[-1]['kind']} on {earlier[-1]['link']}" if earlier else "the start"
        print(f"false alarm on {alarm['link']} at {alarm['window']['end_ms']}, after {context}")
    missed = [fault for fault in faults if not find_first_match(alarms, fault)]
    advised = [fault for fault in missed if find_first_match(advisories, fault)]
    print(
        f"{dataset}: {len(faults) - len(missed)} of {len(faults)} faults with an alarm, "
        f"{len(advised)} with only an advisory, {len(false_alarms)} false alarms, "
        f"{advised_count} of {len(failures)} failing switches with one confirmed advisory"
    )
    return len(false_alarms)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python3 -m lab.score", description=__doc__)
    parser.add_argument("datasets", type=Path, nargs="+")
    parser.add_argument("--launcher", type=Path, default=LAUNCHER, help="another bin/waveline")
    options = parser.parse_args()
    sys.exit(sum(score_dataset(dataset, options.launcher) for dataset in options.datasets) > 0)
