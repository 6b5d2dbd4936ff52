"""Starts the fabric, and connects a cluster to it with nothing but configuration files."""

import json
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

from lab.frr import cables, daemons
from lab.frr.daemons import RUNTIME_DIRECTORY, Daemon, FabricError, wait_until
from lab.frr.topology import (
    PARALLEL_CABLE_COUNT,
    SPINE_COUNT,
    LeafSpineFabric,
    get_hash_seed,
)
from lab.host import Behavior
from lab.network import COLLECTOR_ADDRESS, MANAGEMENT_BRIDGE

WAVELINE = str(Path(__file__).parents[3] / "bin" / "waveline")
HTTP_PORT = 7400
CLUSTER_URL = f"http://127.0.0.1:{HTTP_PORT}"
CONNECTOR_ADDRESS = "127.0.0.1:7420"
RELAY_ADDRESS = "127.0.0.1:7421"
START_TIME_S = time.monotonic()


def report_progress(message: str) -> None:
    print(f"{time.monotonic() - START_TIME_S:4.0f} s  {message}", flush=True)


def fetch_text(url: str) -> str | None:
    """Returns None unless the status is 200."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, timeout=10) as response:
            return str(response.read().decode())
    except OSError:
        return None


def fetch_json_lines(path: str) -> list[Any]:
    def fetch_body() -> tuple[str] | None:
        body = fetch_text(f"{CLUSTER_URL}/api/v1/{path}")
        return None if body is None else (body,)

    return [json.loads(line) for line in wait_until(path, 60, fetch_body)[0].splitlines()]


class RunningFabric:
    """The switches and hosts, without a cluster."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.log_directory = directory / "logs"
        self.log_directory.mkdir()
        self.fabric = LeafSpineFabric()
        self._start_switches()

    def _start_switches(self) -> None:
        cables.build_network(self.fabric)
        for device in self.fabric.switches + self.fabric.hosts:
            daemons.start_lldpd(device, self.log_directory)
        self.frr_daemons = {
            switch.name: daemons.start_frr(switch, self.log_directory)
            for switch in self.fabric.switches
        }
        switches = self.fabric.switches
        wait_until(
            "LLDP neighbors",
            60,
            lambda: all(
                daemons.list_lldp_neighbors(switch) == sorted(p.peer.name for p in switch.ports)
                for switch in switches
            ),
        )

    def start_traffic(self) -> None:
        for leaf in self.fabric.leaves:
            daemons.start_exporter(leaf, self.log_directory)
        Behavior().publish(RUNTIME_DIRECTORY)
        for host in self.fabric.hosts:
            command = f"-m lab.frr.traffic {host.address} {RUNTIME_DIRECTORY}"
            Daemon([sys.executable, *command.split()], host, self.log_directory / "traffic.log")


class Deployment(RunningFabric):
    def __init__(self, directory: Path, captures_export: bool) -> None:
        super().__init__(directory)
        self._import_inventory()
        self.start_cluster()
        self._connect_cluster()
        self.capture = self._start_capture() if captures_export else None
        self.start_traffic()
        self._wait_for_baselines()

    def run_waveline(self, arguments: str) -> str:
        result = subprocess.run(
            [WAVELINE, *arguments.split()], cwd=self.directory, capture_output=True, text=True
        )
        if result.returncode != 0:
            raise FabricError(f"waveline {arguments} failed: {result.stderr.strip()}")
        return result.stdout

    def start_cluster(self) -> None:
        self.run_waveline("cluster start --nodes 3 --dataset dataset --directory cluster")

    def has_converged(self) -> bool:
        """Returns whether every switch uses all its cables toward every remote host."""
        for switch in self.fabric.switches:
            member_count = PARALLEL_CABLE_COUNT * (1 if switch.role == "spine" else SPINE_COUNT)
            route_count = len(self.fabric.hosts) - sum(port.peer.is_host for port in switch.ports)
            routes = daemons.read_kernel_routes(switch).values()
            if [len(next_hops) for next_hops in routes] != [member_count] * route_count:
                return False
        return True

    def _import_inventory(self) -> None:
        switches = self.fabric.switches
        hash_rules = "".join(
            f"  - match: {{name: {switch.name}}}\n"
            f"    set: {{role: {switch.role}, ecmp_hash: linux_policy3, "
            f"ecmp_seed: {get_hash_seed(switch)}}}\n"
            for switch in switches
        )
        sockets = f"{RUNTIME_DIRECTORY}/{{switch}}"
        configuration = f"""\
lldp:
  switches: [{", ".join(switch.name for switch in switches)}]
  neighbors_command: [lldpcli, -u, "{sockets}/lldpd.socket", -f, json0, show, neighbors]
  interfaces_command: [vtysh, --vty_socket, "{sockets}", -c, show interface json]
switches:
  - match: {{name: "l.*"}}
    set: {{sampling_mode: flow, sampling_interval: 1}}
{hash_rules}links:
  - set: {{speed_gbps: {cables.SPEED_MBPS / 1000}}}
"""
        (self.directory / "inventory.yaml").write_text(configuration)
        output = self.run_waveline("connect inventory --config inventory.yaml --output dataset")
        report_progress(f"Inventory from LLDP. {output.splitlines()[-1]}")

    def _connect_cluster(self) -> None:
        self.connector = self._start_service(
            "connect routes",
            f"http_listen: {CONNECTOR_ADDRESS}\norder_verified: true\n"
            f"fpm:\n  listen: {COLLECTOR_ADDRESS}:{daemons.FPM_PORT}\n",
        )
        self._start_service(
            "relay",
            f"http_listen: {RELAY_ADDRESS}\nlisten: ['{COLLECTOR_ADDRESS}:{daemons.IPFIX_PORT}']\n",
        )
        wait_until("BGP to converge", 60, self.has_converged)
        wait_until("the relay", 60, lambda: fetch_text(f"http://{RELAY_ADDRESS}/healthz"))
        sample = f'switches{{state="known"}} {len(self.fabric.switches)}'
        wait_until(
            "the routes of all switches",
            60,
            lambda: sample in (fetch_text(f"http://{CONNECTOR_ADDRESS}/metrics") or ""),
        )
        report_progress("Three analyzers, a relay and the route connector are running.")

    def _start_service(self, command: str, configuration: str) -> Daemon:
        name = command.split()[-1]
        path = self.directory / f"{name}.yaml"
        path.write_text(f"cluster: cluster\n{configuration}")
        arguments = [WAVELINE, *command.split(), "--config", str(path)]
        return Daemon(arguments, None, self.log_directory / f"{name}.log")

    def _start_capture(self) -> Daemon:
        path = self.directory / "dataset" / "flows" / "export.pcap"
        path.parent.mkdir()
        command = f"tcpdump -Z root -U -B 16384 -i {MANAGEMENT_BRIDGE} udp -w"
        capture = Daemon([*command.split(), str(path)], None, self.log_directory / "tcpdump.log")
        wait_until("tcpdump", 30, path.exists)
        return capture

    def _wait_for_baselines(self) -> None:
        wait_until(
            "the baselines", 120, lambda: str(fetch_json_lines("monitoring")[0]["status"]) == "ok"
        )
        report_progress("The cluster has learned the traffic, and monitors the links.")
