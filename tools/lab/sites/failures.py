"""Injects failures within the guarantees, and logs them for the checker."""

import itertools
import json
import random
import re
import signal
import time
from collections.abc import Callable
from typing import Any

from lab.sites.deployment import SITES, Deployment
from lab.sites.machines import Machine, cut_power, set_packet_filter

MAX_OUTAGE_S = 20
SITE_LOSS_S = 100
INDEX_COPY_COUNT = 3

# The time for a restarted route feed to deliver its tables.
FEED_RECOVERY_S = 10

FAILURES = {
    "kill": ["one", "leader", "localizer", "relay", "minority", "site", "majority", "analyzers"],
    "pause": ["one", "leader", "localizer", "relay", "minority", "site", "majority"],
    "power_loss": ["one", "leader", "localizer", "relay", "site", "majority", "all"],
    "empty_disk": ["one", "leader", "localizer", "minority"],
    "isolate": ["one", "leader", "localizer", "relay", "minority", "site"],
    "cut_outbound": ["leader", "site"],
    "cut_inbound": ["leader", "localizer"],
    "cut_site_link": ["two_sites"],
    "split_sites": ["all"],
    "lose_site": ["site"],
}


def get_time_ms() -> int:
    return round(time.time() * 1000)


class FailureInjector:
    def __init__(self, deployment: Deployment, seed: int) -> None:
        self.deployment = deployment
        self.random = random.Random(seed)
        self.checker_log = deployment.directory / "failures.jsonl"
        self.checker_log.touch()

    def inject_failures(self, kinds: list[str], end_s: float) -> None:
        """Injects each failure of kinds in random order, and repeats that until end_s."""
        pending: list[tuple[str, str]] = []
        while time.time() + MAX_OUTAGE_S < end_s:
            cluster = self.deployment.wait_until_ready()
            time.sleep(self.random.uniform(0, MAX_OUTAGE_S / 2))
            if not pending:
                pending = [(kind, target) for kind in kinds for target in FAILURES[kind]]
                self.random.shuffle(pending)
            kind, target = pending.pop()
            machines = self.select_machines(target, cluster)
            outage_s = SITE_LOSS_S if kind == "lose_site" else self.random.uniform(3, MAX_OUTAGE_S)
            names = ",".join(machine.name for machine in machines)
            print(f"{time.strftime('%T')} {kind} {target} {names} {outage_s:.1f} s", flush=True)
            self.inject_failure(kind, machines, outage_s)
        self.deployment.wait_until_ready()

    def select_machines(self, target: str, cluster: dict[str, Any]) -> list[Machine]:
        deployment = self.deployment
        analyzers = self.random.sample(deployment.analyzers, len(deployment.analyzers))
        sites = self.random.sample(SITES, 2)
        return {
            "one": analyzers[:1],
            "leader": [deployment.analyzers[cluster.get("leader_id", 0)]],
            "localizer": self.find_localizer(),
            "relay": [deployment.relays[sites[0]]],
            "minority": analyzers[: len(analyzers) // 2],
            "majority": analyzers[: len(analyzers) // 2 + 1],
            "analyzers": analyzers,
            "site": [machine for machine in deployment.machines if machine.site == sites[0]],
            "two_sites": [machine for machine in deployment.machines if machine.site in sites],
            "all": deployment.machines,
        }[target]

    def find_localizer(self) -> list[Machine]:
        """Reads it from the latest placement that the checker has logged."""
        events = (self.deployment.directory / "events.log").read_text()
        address = re.findall(r"localizer ([0-9.]+):", events)[-1]
        return [machine for machine in self.deployment.analyzers if machine.address == address]

    def inject_failure(self, kind: str, machines: list[Machine], outage_s: float) -> None:
        if kind in ("kill", "power_loss", "empty_disk", "lose_site"):
            self.restart_machines(kind, machines, outage_s)
        elif kind == "pause":
            for machine in machines:
                machine.signal_processes(signal.SIGSTOP)
            time.sleep(outage_s)
            for machine in machines:
                machine.signal_processes(signal.SIGCONT)
        else:
            self.partition_network(kind, machines, outage_s)

    def restart_machines(self, kind: str, machines: list[Machine], outage_s: float) -> None:
        if kind == "lose_site":
            end_ms = get_time_ms() + round(1000 * (outage_s + FEED_RECOVERY_S))
            self.log_span("route_feed_stall", get_time_ms(), end_ms, region=machines[0].site)
        if kind in ("power_loss", "lose_site"):
            cut_power(machines)
        for machine in machines:
            machine.kill_processes()
        if kind == "empty_disk" and len(machines) >= INDEX_COPY_COUNT:
            self.log_span("index_loss", get_time_ms(), get_time_ms())
        if kind in ("empty_disk", "lose_site"):
            for machine in machines:
                machine.empty_disk()
        time.sleep(outage_s)
        set_packet_filter()
        for machine in machines:
            machine.start_processes()

    def partition_network(self, kind: str, machines: list[Machine], outage_s: float) -> None:
        predicates: dict[str, Callable[[Machine, Machine], bool]] = {
            "isolate": lambda a, b: (a in machines) != (b in machines),
            "cut_outbound": lambda a, b: a in machines and b not in machines,
            "cut_inbound": lambda a, b: a not in machines and b in machines,
            "cut_site_link": lambda a, b: a in machines and b in machines and a.site != b.site,
            "split_sites": lambda a, b: a.site != b.site,
        }
        pairs = itertools.permutations(self.deployment.machines, 2)
        set_packet_filter(cuts=[(a, b) for a, b in pairs if predicates[kind](a, b)])
        start_ms = get_time_ms()
        time.sleep(outage_s)
        if kind == "split_sites":
            self.log_span("no_majority", start_ms, get_time_ms())
        set_packet_filter()

    def log_span(self, kind: str, start_ms: int, end_ms: int, **fields: int) -> None:
        with open(self.checker_log, "a") as log:
            line = {"kind": kind, "start_ms": start_ms, "end_ms": end_ms, **fields}
            log.write(json.dumps(line) + "\n")
