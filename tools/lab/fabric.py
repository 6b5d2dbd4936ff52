"""The topology, and its description in the files of a dataset."""

import csv
import json
from dataclasses import dataclass, field
from pathlib import Path

POD_COUNT = 2
RACKS_PER_POD = 3
HOSTS_PER_RACK = 4
AGGREGATIONS_PER_POD = 3
SPINES_PER_AGGREGATION = 2
HOST_SPEED_MBPS = 25
CORE_SPEED_MBPS = 50
FIRST_IFINDEX = 100
DEFAULT_PREFIX = "0.0.0.0/0"


@dataclass(eq=False)
class Device:
    name: str
    role: str
    address: str
    ports: list["Port"] = field(default_factory=list)
    routes: dict[str, list["Port"]] = field(default_factory=dict)

    @property
    def is_host(self) -> bool:
        return self.role == "host"


@dataclass(frozen=True)
class Port:
    device: Device
    ifindex: int
    peer: Device

    @property
    def name(self) -> str:
        return f"p{self.ifindex}"

    @property
    def cable_end(self) -> str:
        return f"{self.device.name}_{self.name}"


@dataclass(frozen=True)
class Link:
    lower: Port
    upper: Port

    @property
    def name(self) -> str:
        return f"{self.lower.device.name}-{self.upper.device.name}"

    @property
    def ports(self) -> tuple[Port, Port]:
        return self.lower, self.upper

    @property
    def is_host_link(self) -> bool:
        return self.lower.device.is_host

    @property
    def speed_mbps(self) -> int:
        return HOST_SPEED_MBPS if self.is_host_link else CORE_SPEED_MBPS


class Fabric:
    """Three tiers. Hosts have addresses of the benchmarking range, 198.18.0.0/15."""

    def __init__(self) -> None:
        self.hosts: list[Device] = []
        self.switches: list[Device] = []
        self.links: list[Link] = []
        spine_count = AGGREGATIONS_PER_POD * SPINES_PER_AGGREGATION
        spines = [self._add_switch(f"s{index}", "spine") for index in range(spine_count)]
        for pod in range(POD_COUNT):
            aggregations = [
                self._add_switch(f"a{pod}{index}", "agg") for index in range(AGGREGATIONS_PER_POD)
            ]
            for index, spine in enumerate(spines):
                aggregation = aggregations[index % AGGREGATIONS_PER_POD]
                self._add_link(aggregation, spine, f"198.18.{16 * pod}.0/20")
            for rack in range(RACKS_PER_POD):
                self._add_rack(f"{pod}{rack}", f"198.18.{16 * pod + rack}", aggregations)

    def _add_switch(self, name: str, role: str) -> Device:
        self.switches.append(Device(name, role, f"192.0.2.{len(self.switches) + 1}"))
        return self.switches[-1]

    def _add_rack(self, suffix: str, subnet: str, aggregations: list[Device]) -> None:
        switch = self._add_switch(f"t{suffix}", "tor")
        for aggregation in aggregations:
            self._add_link(switch, aggregation, f"{subnet}.0/24")
        for index in range(1, HOSTS_PER_RACK + 1):
            self.hosts.append(Device(f"h{suffix}{index}", "host", f"{subnet}.{index}"))
            self._add_link(self.hosts[-1], switch, f"{subnet}.{index}/32")

    def _add_link(self, lower: Device, upper: Device, lower_prefix: str) -> None:
        for device, peer, prefix in (lower, upper, DEFAULT_PREFIX), (upper, lower, lower_prefix):
            device.ports.append(Port(device, FIRST_IFINDEX + len(device.ports), peer))
            device.routes.setdefault(prefix, []).append(device.ports[-1])
        self.links.append(Link(lower.ports[-1], upper.ports[-1]))

    def write_inventory(self, directory: Path, exporters: list[Device]) -> None:
        with open(directory / "devices.csv", "w", newline="") as output:
            output.write("name,role,region,address,ecmp_hash,ecmp_seed,")
            output.write("sampling_mode,sampling_interval\n")
            csv.writer(output, lineterminator="\n").writerows(
                [device.name, device.role, "lab", device.address]
                + ["" if device.is_host else "opaque", ""]
                + (["flow", "1"] if device in exporters else ["", ""])
                for device in self.hosts + self.switches
            )
        with open(directory / "links.csv", "w", newline="") as output:
            output.write("id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps\n")
            for link in self.links:
                ends = ",".join(f"{port.device.name},{port.ifindex}" for port in link.ports)
                output.write(f"{link.name},{ends},{link.speed_mbps / 1000}\n")

    def write_routes(self, directory: Path) -> None:
        with open(directory / "routes.jsonl", "w") as output:
            for switch in self.switches:
                for prefix, ports in switch.routes.items():
                    if not ports[0].peer.is_host:
                        route = {"time_ms": 0, "device": switch.name, "prefix": prefix}
                        route["next_hops"] = [port.ifindex for port in ports]
                        print(json.dumps(route), file=output)
