"""Link faults and everyday events. Each method applies one for its duration and reverts it."""

import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from lab.fabric import Device, Link, Port
from lab.host import SERVICE_PORTS, Behavior
from lab.network import CABLES, run_command, set_rate

DURATION_S = 60
DRAIN_TIME_S = 15


@contextmanager
def apply_rule(port: Port, rule: str) -> Iterator[None]:
    """Filters the packets that arrive at `port`, before an exporter of its device sees them."""
    run_command(f"nft add rule netdev lab {port.cable_end} {rule}", CABLES)
    yield
    run_command(f"nft flush chain netdev lab {port.cable_end}", CABLES)


def repeat_for_duration() -> Iterator[None]:
    deadline_s = time.monotonic() + DURATION_S
    while time.monotonic() < deadline_s:
        yield


@dataclass
class Event:
    link: Link
    generator: random.Random
    directory: Path
    host_processes: dict[Device, subprocess.Popen[bytes]]
    parameters: dict[str, float | str] = field(default_factory=dict)

    def choose_parameter(self, name: str, values: list[int]) -> int:
        self.parameters[name] = value = self.generator.choice(values)
        return value

    def choose_receiver(self) -> Port:
        port = self.generator.choice(self.link.ports)
        self.parameters["toward"] = port.device.name
        return port

    @contextmanager
    def apply_behavior(self, kind: str) -> Iterator[None]:
        Behavior(kind, self.link.lower.device.address).publish(self.directory)
        yield
        Behavior().publish(self.directory)

    @contextmanager
    def pause_host(self) -> Iterator[None]:
        process = self.host_processes[self.link.lower.device]
        process.send_signal(signal.SIGSTOP)
        yield
        process.send_signal(signal.SIGCONT)

    def run_behavior(self, kind: str) -> None:
        with self.apply_behavior(kind):
            time.sleep(DURATION_S)

    def drop_packets(self, counts_errors: bool) -> None:
        port = self.choose_receiver()
        percent = self.choose_parameter("loss_percent", [1, 5])
        counter = f"counter name {port.cable_end}" if counts_errors else ""
        with apply_rule(port, f"numgen random mod 100 < {percent} {counter} drop"):
            time.sleep(DURATION_S)

    def drop_packets_in_switch(self) -> None:
        """Drops packets on every ingress port of the switch at the upper end of `link`."""
        percent = self.choose_parameter("loss_percent", [2, 5])
        with ExitStack() as rules:
            for port in self.link.upper.device.ports:
                rules.enter_context(apply_rule(port, f"numgen random mod 100 < {percent} drop"))
            time.sleep(DURATION_S)

    def drop_flows(self) -> None:
        percent = self.choose_parameter("flow_percent", [25, 50])
        flow_hash = "jhash ip saddr . ip daddr . tcp sport . tcp dport mod 100 seed 1"
        with apply_rule(self.choose_receiver(), f"{flow_hash} < {percent} drop"):
            time.sleep(DURATION_S)

    def flap_link(self) -> None:
        for _ in repeat_for_duration():
            with apply_rule(self.link.lower, "drop"), apply_rule(self.link.upper, "drop"):
                time.sleep(self.generator.uniform(0.3, 1))
            time.sleep(self.generator.uniform(1, 3))

    def limit_rate(self, ports: tuple[Port, ...]) -> None:
        percent = self.choose_parameter("rate_percent", [10, 25])
        for port in ports:
            set_rate(port, self.link.speed_mbps * percent / 100)
        time.sleep(DURATION_S)
        for port in ports:
            set_rate(port, self.link.speed_mbps)

    def power_off_host(self, duration_s: float = DURATION_S) -> None:
        with self.pause_host():
            self.set_carrier("down")
            time.sleep(duration_s)
            self.set_carrier("up")

    def set_carrier(self, state: str) -> None:
        for port in self.link.ports:
            run_command(f"ip link set {port.cable_end} {state}", CABLES)

    def reboot_host(self) -> None:
        with self.apply_behavior("drain"):
            time.sleep(DRAIN_TIME_S)
            self.power_off_host(DURATION_S - DRAIN_TIME_S)

    def starve_host(self) -> None:
        """Stops the host's process for most of each 100 ms, as an exhausted CPU quota does."""
        for _ in repeat_for_duration():
            with self.pause_host():
                time.sleep(0.095)
            time.sleep(0.005)

    def close_port(self) -> None:
        self.filter_input(f"tcp dport {SERVICE_PORTS[0]} reject with tcp reset")

    def police_input(self) -> None:
        self.filter_input("limit rate over 400 kbytes/second burst 20 kbytes drop")

    def overload_receive_queue(self) -> None:
        flow_hash = "jhash ip saddr . tcp sport . tcp dport mod 4 seed 1"
        self.filter_input(f"{flow_hash} 0 numgen random mod 100 < 10 drop")

    def filter_input(self, rule: str) -> None:
        host = self.link.lower.device
        run_command(f"nft add rule lab services {rule}", host)
        time.sleep(DURATION_S)
        run_command("nft flush chain lab services", host)


FAULTS: dict[str, Callable[[Event], None]] = {
    "corruption": lambda event: event.drop_packets(counts_errors=True),
    "silent_loss": lambda event: event.drop_packets(counts_errors=False),
    "blackhole": Event.drop_flows,
    "flapping": Event.flap_link,
    "reduced_rate": lambda event: event.limit_rate(event.link.ports),
}

# The role of the failing switch, by the name of the event.
SWITCH_FAILURES = {"lossy_spine": "spine", "lossy_aggregation": "agg", "lossy_rack": "tor"}

OPERATIONS: dict[str, Callable[[Event], None]] = {
    "power_off": Event.power_off_host,
    "drain_and_reboot": Event.reboot_host,
    "cpu_starvation": Event.starve_host,
    "slow_service": lambda event: event.run_behavior("slow_service"),
    "closed_port": Event.close_port,
    "scan": lambda event: event.run_behavior("scan"),
    "shaper": lambda event: event.limit_rate((event.link.lower,)),
    "incast": lambda event: event.run_behavior("incast"),
    "bulk_copy": lambda event: event.run_behavior("bulk_copy"),
    "rack_incast": lambda event: event.run_behavior("rack_incast"),
    "rack_bulk_copy": lambda event: event.run_behavior("rack_bulk_copy"),
    "policer": Event.police_input,
    "receive_queue": Event.overload_receive_queue,
}
