"""Records a dataset of real TCP with link faults and everyday events, and scores `analyze` on it.

The exit status is 1 if there is a false alarm.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

from lab.counter_agent import COUNTER_SOURCE_PORT, SFLOW_PORT
from lab.events import DURATION_S, FAULTS, OPERATIONS, SWITCH_FAILURES, Event
from lab.exporters import EXPORTERS, IPFIX_PORT, configure_sflow
from lab.fabric import Device, Fabric
from lab.host import WORKLOADS, Behavior
from lab.network import MANAGEMENT_BRIDGE, build_network, start_process
from lab.score import JsonObject, score_dataset
from lab.transfers import SlowTransfers

WARM_UP_S = 90
RECOVERY_S = 25
FAULT_NAMES = [f"{tier}:{kind}" for tier in ("host", "core") for kind in FAULTS]
EVENT_NAMES = [*FAULT_NAMES, *SWITCH_FAILURES, *OPERATIONS]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bin/run-lab", description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="a new dataset directory")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--exporter", choices=EXPORTERS, default="uacctd")
    parser.add_argument("--export", choices=["racks", "every-hop"], default="racks")
    parser.add_argument(
        "--sflow", type=int, metavar="N", help="export 1 in N packets by sFlow, and no flow records"
    )
    parser.add_argument("--workload", choices=WORKLOADS, default="mixed")
    parser.add_argument("--offloads", action="store_true", help="keep TCP segmentation offload")
    parser.add_argument(
        "--events",
        nargs="+",
        choices=EVENT_NAMES,
        default=EVENT_NAMES,
        metavar="EVENT",
        help="run in a random order; by default all of: " + ", ".join(EVENT_NAMES),
    )
    options = parser.parse_args()
    if os.getpid() != 1:
        parser.error("start the lab with bin/run-lab, which isolates it in namespaces")
    if options.exporter == "softflowd" and options.export != "racks":
        parser.error("softflowd meters host ports, so it needs --export racks")
    if options.sflow is not None and (options.sflow < 2 or options.exporter != "uacctd"):
        parser.error("--sflow needs an interval of at least 2, and --exporter uacctd")
    if options.output.exists():
        parser.error(f"--output {options.output} already exists")
    for program in "ip", "tc", "nft", "tcpdump", options.exporter:
        if not shutil.which(program):
            parser.error(f"{program} is not installed; see docs/internals/lab.md")
    return options


class Recording:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.dataset: Path = options.output.resolve()
        self.directory = self.dataset / "work"
        self.fabric = Fabric()
        self.generator = random.Random(options.seed)
        self.duration_s = WARM_UP_S + len(options.events) * (DURATION_S + RECOVERY_S)
        self.processes: list[subprocess.Popen[bytes]] = []
        self.host_processes: dict[Device, subprocess.Popen[bytes]] = {}
        self.events: list[JsonObject] = []

    def start_program(self, arguments: list[str], device: Device | None) -> None:
        log_path = self.directory / f"{device.name if device else 'collector'}.log"
        self.processes.append(start_process(arguments, device, log_path))

    def start_fabric(self) -> None:
        options = self.options
        self.directory.mkdir(parents=True)
        (self.dataset / "flows").mkdir()
        switches = self.fabric.switches
        racks = [switch for switch in switches if switch.role == "tor"]
        exporters = racks if options.export == "racks" else switches
        self.fabric.write_inventory(self.dataset, exporters)
        self.fabric.write_routes(self.dataset)
        build_network(self.fabric, self.generator, options.offloads)
        Behavior().publish(self.directory)
        counters = f"src port {COUNTER_SOURCE_PORT}"
        for name, condition in ("export", f"not {counters}"), ("counters", counters):
            path = self.dataset / "flows" / f"{name}.pcap"
            capture = ["tcpdump", "-Z", "root", "-U", "-i", MANAGEMENT_BRIDGE, "-w", str(path)]
            ports = f"udp dst port ({IPFIX_PORT} or {SFLOW_PORT})"
            self.start_program(capture + [f"{ports} and {condition}"], None)
        for switch in exporters:
            commands = (
                configure_sflow(switch, self.directory, options.sflow)
                if options.sflow
                else EXPORTERS[options.exporter](switch, self.directory)
            )
            for command in commands:
                self.start_program(command, switch)
        timeout_s = str(2 * self.duration_s)
        for switch in switches:
            self.start_program(
                [sys.executable, "-m", "lab.counter_agent", switch.name, timeout_s], switch
            )
        for host in self.fabric.hosts:
            arguments = [host.address, str(self.directory), options.workload, str(options.seed)]
            self.start_program([sys.executable, "-m", "lab.host", *arguments, timeout_s], host)
            self.host_processes[host] = self.processes[-1]

    def check_processes(self) -> None:
        for process in self.processes:
            if process.poll() is not None:
                sys.exit(
                    f"{process.args!r} exited early with status {process.returncode}; "
                    f"see the logs in {self.directory}"
                )

    def run_event(self, name: str) -> None:
        tier, _, kind = name.rpartition(":")
        # An alarm could not be assigned to one of two close events on the same link.
        recent_links = [event["link"] for event in self.events[-4:]]
        role = SWITCH_FAILURES.get(kind)
        links = [
            link
            for link in self.fabric.links
            if (link.upper.device.role == role if role else link.is_host_link == (tier != "core"))
        ]
        link = self.generator.choice([link for link in links if link.name not in recent_links])
        print(f"event {len(self.events) + 1}: {kind} on {link.name}", flush=True)
        event = Event(link, self.generator, self.directory, self.host_processes)
        start_ms = time.time_ns() // 1_000_000
        run_event = Event.drop_packets_in_switch if role else (FAULTS | OPERATIONS)[kind]
        run_event(event)
        self.events.append(
            {
                "link": link.name,
                "kind": kind,
                "start_ms": start_ms,
                "end_ms": time.time_ns() // 1_000_000,
                "parameters": event.parameters,
            }
            | ({"device": link.upper.device.name} if role else {})
        )

    def write_truth(self) -> None:
        transfers = SlowTransfers(self.directory)
        faults = [event for event in self.events if event["kind"] in FAULTS]
        for fault in faults:
            fault["hurt_flows"] = transfers.count_hurt_flows(
                fault["start_ms"], self.events[0]["start_ms"]
            )
        truth = {key: value for key, value in vars(self.options).items() if key != "output"}
        truth["faults"] = faults
        truth["switch_failures"] = [event for event in self.events if "device" in event]
        truth["non_faults"] = [event for event in self.events if event["kind"] in OPERATIONS]
        (self.dataset / "truth.json").write_text(json.dumps(truth, indent=1))

    def record_dataset(self) -> None:
        print(f"recording for {self.duration_s / 60:.0f} minutes", flush=True)
        self.start_fabric()
        time.sleep(WARM_UP_S)
        for name in self.generator.sample(self.options.events, len(self.options.events)):
            self.check_processes()
            self.run_event(name)
            time.sleep(RECOVERY_S)
        self.check_processes()
        # The captures are first, so they do not contain the exporters' final flush.
        for process in self.processes:
            process.terminate()
        self.write_truth()


if __name__ == "__main__":
    recording = Recording(parse_options())
    recording.record_dataset()
    sys.exit(score_dataset(recording.dataset) > 0)
