"""Nine analyzers, three relays and three route feeds in three sites, with TLS."""

import json
import ssl
import time
import urllib.request
from pathlib import Path
from typing import Any

from lab.sites.machines import ROUTER_ADDRESS, Machine, create_router, run_command

SITES = range(3)
ANALYZERS_PER_SITE = 3
WEBHOOK_ADDRESS = f"{ROUTER_ADDRESS}:7500"
RECOVERY_TIMEOUT_S = 90

BIN = Path(__file__).parents[3] / "bin"
WAVELINE = str(BIN / "waveline")
CHECKER = str(BIN / "check-cluster")


class Deployment:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.credentials = directory / "credentials" / "write"
        self.analyzers = [
            self.define_machine(f"node{ANALYZERS_PER_SITE * site + index}", site, index + 1)
            for site in SITES
            for index in range(ANALYZERS_PER_SITE)
        ]
        self.relays = [self.define_machine(f"relay{site}", site, 100) for site in SITES]
        self.machines = self.analyzers + self.relays
        self.urls = ",".join(f"https://{machine.address}:7400" for machine in self.analyzers)
        self.client_options = ["--cluster", self.urls, "--credentials", str(self.credentials)]

    def define_machine(self, name: str, site: int, host_number: int) -> Machine:
        return Machine(name, site, f"10.200.{site}.{host_number}", self.directory / name)

    def start_analyzers(self, traffic_options: list[str]) -> None:
        create_router()
        for machine in self.machines:
            machine.create_hardware()
        run_command(CHECKER, "topology", *traffic_options, "--output", self.directory)
        hosts = ",".join(machine.address for machine in self.analyzers)
        run_command(WAVELINE, "credentials", "--output", self.credentials.parent, "--host", hosts)
        configuration = {
            "cluster_id": "sites",
            "data_directory": "node{node_id}/disk/data",
            "credentials": "credentials/node",
            "topology": {"devices": "devices.csv", "links": "links.csv"},
            "storage": {"retention_mib": 128, "min_free_mib": 64},
            "members": [
                {"id": node_id, "host": machine.address, "zone": f"region{machine.site}"}
                for node_id, machine in enumerate(self.analyzers)
            ],
            "receivers": [
                {"name": "checker", "type": "webhook", "url": f"http://{WEBHOOK_ADDRESS}/"}
            ],
        }
        path = self.directory / "node.yaml"
        path.write_text(json.dumps(configuration))
        for node_id, machine in enumerate(self.analyzers):
            machine.commands = [[[WAVELINE, "node", f"--config={path}", f"--node-id={node_id}"]]]
            machine.environment = {"WAVELINE_JAVA_OPTIONS": "-Xmx512m"}
            machine.start_processes()
        run_command(WAVELINE, "cluster", "init", *self.client_options)
        self.wait_until_ready()

    def start_relay(self, machine: Machine, traffic_options: list[str]) -> None:
        path = machine.directory / "relay.yaml"
        path.write_text(
            json.dumps(
                {
                    "cluster": self.urls,
                    "credentials": str(self.credentials),
                    "data_directory": "disk/data",
                }
            )
        )
        machine.commands = [
            [[WAVELINE, "relay", f"--config={path}"]],
            [
                [CHECKER, "routes", *traffic_options, f"--region={machine.site}"],
                [WAVELINE, "routes", "send", f"--region=region{machine.site}"]
                + self.client_options,
            ],
        ]
        machine.environment = {"WAVELINE_JAVA_OPTIONS": "-Xmx256m", "JDK_JAVA_OPTIONS": "-Xmx128m"}
        machine.start_processes()

    def fetch_json(self, machine: Machine, path: str) -> Any:
        """Returns None unless the status is 200."""
        token = (self.credentials / "write.token").read_text().strip()
        request = urllib.request.Request(
            f"https://{machine.address}:7400{path}", headers={"Authorization": f"Bearer {token}"}
        )
        context = ssl.create_default_context(cafile=self.credentials / "ca.pem")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        try:
            with opener.open(request, timeout=3) as response:
                return json.load(response)
        except OSError:
            return None

    def wait_until_ready(self) -> dict[str, Any]:
        """Returns the description of the cluster once all analyzers answer queries."""
        deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
        while True:
            for machine in self.machines:
                if any(process.poll() for process in machine.processes):
                    raise RuntimeError(f"a process has failed; see {machine.directory / 'log'}")
            answers = {m.name: self.fetch_json(m, "/api/v1/cluster") for m in self.analyzers}
            unready = [name for name, answer in answers.items() if answer is None]
            if not unready:
                return dict(answers["node0"])
            if time.monotonic() > deadline_s:
                raise RuntimeError(f"{unready} are not ready after {RECOVERY_TIMEOUT_S} s")
            time.sleep(1)
