"""Injects faults, most of them during a failure of the routing, and checks what is published."""

import json
import time
from collections.abc import Callable
from typing import Any

from lab.frr import cables, daemons
from lab.frr.daemons import FabricError, wait_until
from lab.frr.deployment import Deployment, fetch_json_lines, report_progress
from lab.network import run_command

LOSS_PERCENT = 5
NAMING_TIMEOUT_S = 120
ROUTES_TIMEOUT_S = 60


def get_time_ms() -> int:
    return round(1000 * time.time())


class Check:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self.fabric = deployment.fabric
        self.fault_starts_ms: dict[str, int] = {}

    def run_steps(self) -> None:
        self.check_fault("l1:p100-s1:p100", "with stable routes", lambda: None)
        self.check_fault("l2:p104-s2:p104", "across a BGP flap", self.flap_session)
        self.check_fault("l3:p102-s1:p108", "across a restart of zebra", self.restart_zebra, "l3")
        self.check_fault(
            "l4:p103-s2:p109",
            "across a restart of the connector",
            self.restart_connector,
            *self.fabric.switch_by_name,
        )
        self.check_silent_switch()
        self.check_alarms()
        self.compare_digests()

    def flap_session(self) -> None:
        """Changes the ECMP groups that contain the faulty link, in both directions."""
        sibling = self.fabric.link_by_id["l2:p103-s2:p103"]
        for is_drained in True, False, True, False:
            time.sleep(3)
            daemons.set_drained(sibling, is_drained)

    def restart_zebra(self) -> None:
        """Restarts bgpd with it, as watchfrr does. The rack is cut off until BGP has converged."""
        for daemon in self.deployment.frr_daemons["l3"]:
            daemon.kill_process()
        time.sleep(2)
        daemons.start_frr(self.fabric.switch_by_name["l3"], self.deployment.log_directory)

    def restart_connector(self) -> None:
        """Changes routes while no connector runs."""
        self.deployment.connector.kill_process()
        daemons.set_drained(self.fabric.link_by_id["l4:p105-s2:p111"], True)
        time.sleep(2)
        self.deployment.connector.restart_process()

    def check_fault(
        self, link_id: str, condition: str, disturb_routes: Callable[[], None], *lost_switches: str
    ) -> None:
        link = self.fabric.link_by_id[link_id]
        start_ms = self.fault_starts_ms[link_id] = get_time_ms()
        cables.inject_loss(link, LOSS_PERCENT)
        disturbance_ms = get_time_ms()
        disturb_routes()
        event: dict[str, Any] = wait_until(
            f"the fault on {link_id} to be named {condition}",
            NAMING_TIMEOUT_S - (get_time_ms() - start_ms) / 1000,
            lambda: next((event for name, event in list_namings() if name == link_id), None),
        )
        cables.repair_link(link)
        report_progress(
            f"{'An advisory' if 'cause' in event else 'An alarm'} named {link_id} "
            f"after {(event['published_ms'] - start_ms) / 1000:.0f} s, {condition}."
        )
        self.check_routes(disturbance_ms + 1_500, lost_switches)

    def check_silent_switch(self) -> None:
        """Cuts a switch off without closing its FPM connection, and changes its routes."""
        run_command("bridge link set dev s1 state 0")
        cut_ms = get_time_ms()
        daemons.set_drained(self.fabric.link_by_id["l2:p100-s1:p103"], True)
        time.sleep(6)
        run_command("bridge link set dev s1 state 3")
        self.check_routes(cut_ms, ("s1",))
        report_progress("A silent switch's routes were unknown from the moment of the cut.")

    def check_routes(self, loss_ms: int, lost_switches: tuple[str, ...]) -> None:
        """Waits until the cluster has the kernels' routes, and checks what it had at `loss_ms`."""

        def export_if_current() -> list[Any] | None:
            output = self.deployment.run_waveline("routes export --cluster cluster")
            lines = [json.loads(line) for line in output.splitlines()]
            for switch in self.fabric.switches:
                table = replay_table(lines, switch.name, get_time_ms())
                core_ifindexes = {port.ifindex for port in switch.ports if not port.peer.is_host}
                if table is None or daemons.read_kernel_routes(switch) != {
                    prefix: hops for prefix, hops in table.items() if core_ifindexes & set(hops)
                }:
                    return None
            return lines

        lines = wait_until("the kernels' routes", ROUTES_TIMEOUT_S, export_if_current)
        for name in lost_switches:
            if replay_table(lines, name, loss_ms) is not None:
                raise FabricError(f"the routes of {name} are known at time_ms {loss_ms}")

    def check_alarms(self) -> None:
        for link_id, event in list_namings():
            if event["window"]["end_ms"] <= self.fault_starts_ms.get(link_id, get_time_ms()):
                raise FabricError(f"the healthy link {link_id} was named: {json.dumps(event)}")
        report_progress("No healthy link was named.")

    def compare_digests(self) -> None:
        expected = {line["start_ms"]: line["digest"] for line in fetch_json_lines("windows")}
        directory, capture = self.deployment.directory, self.deployment.capture
        assert capture is not None
        capture.process.terminate()
        capture.process.wait()
        routes = self.deployment.run_waveline("routes export --cluster cluster")
        (directory / "dataset" / "routes.jsonl").write_text(routes)
        self.deployment.run_waveline("analyze dataset --output offline")
        lines = map(json.loads, (directory / "offline" / "windows.jsonl").read_text().splitlines())
        actual = {line["start_ms"]: line["digest"] for line in lines}
        for start_ms, digest in expected.items():
            if actual.get(start_ms) != digest:
                raise FabricError(f"analyze gives another digest for the window at {start_ms} ms")
        report_progress(f"analyze gives the cluster's digests for all {len(expected)} windows.")


def list_namings() -> list[tuple[str, Any]]:
    """Returns the link and the event of each suspected fault and each alarm."""
    advisories, alarms = fetch_json_lines("advisories"), fetch_json_lines("alarms")
    return [
        (event["links"][0], event)
        for event in advisories
        if event["type"] == "raised" and event["cause"] == "suspected_fault"
    ] + [(event["link"], event) for event in alarms if event["type"] == "raised"]


def replay_table(lines: list[Any], device: str, time_ms: int) -> dict[str, list[int]] | None:
    """Returns the next hops of each prefix at `time_ms`, or None if the routes are unknown."""
    table: dict[str, list[int]] = {}
    is_known = False
    for line in lines:
        if line.get("device") == device and line["time_ms"] <= time_ms:
            if line.get("unknown"):
                is_known = False
            elif line.get("snapshot") == "begin":
                table, is_known = {}, True
            elif "prefix" in line:
                table[line["prefix"]] = line.get("next_hops", [])
    return table if is_known else None
