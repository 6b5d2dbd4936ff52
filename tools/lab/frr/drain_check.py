"""Lets the example automation drain links, and checks the grants and what is reported of them."""

import json
import secrets
import shlex
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from lab.frr import cables, daemons
from lab.frr.check import LOSS_PERCENT, Check
from lab.frr.daemons import Daemon, FabricError, wait_until
from lab.frr.deployment import WAVELINE, Deployment, fetch_json_lines, report_progress

FAULTY_LINK = "l1:p100-s1:p100"
WRONG_LINK = "l3:p102-s1:p108"
STATE_TIMEOUT_S = 200
ROOT_DIRECTORY = Path(WAVELINE).parents[1]


class DrainDeployment(Deployment):
    """Has the example automation as a receiver, and analyzers that the check can kill."""

    def start_cluster(self) -> None:
        super().start_cluster()
        self.run_waveline("cluster stop --directory cluster")
        authorization_path = self.directory / "authorization"
        authorization_path.write_text(f"Bearer {secrets.token_hex()}\n")
        self.urls = (self.directory / "cluster" / "endpoints").read_text().split()
        self.analyzers = []
        for index in range(len(self.urls)):
            path = self.directory / "cluster" / f"node-{index}" / "node.yaml"
            with path.open("a") as configuration:
                configuration.write(
                    "receivers: [{name: automation, type: webhook, url: 'http://127.0.0.1:7430', "
                    f"drains: true, authorization_file: {json.dumps(str(authorization_path))}}}]\n"
                )
            arguments = [WAVELINE, "node", "--config", str(path)]
            self.analyzers.append(Daemon(arguments, None, self.log_directory / f"node-{index}.log"))
        fabric = shlex.join([sys.executable, "-m", "lab.frr", "--directory", str(self.directory)])
        arguments = [
            str(ROOT_DIRECTORY / "deploy" / "automation" / "drain_webhook.py"),
            f"--cluster={','.join(self.urls)}",
            f"--authorization-file={authorization_path}",
            f"--drain-command={fabric} drain",
            f"--undrain-command={fabric} undrain",
        ]
        self.automation = Daemon(arguments, None, self.log_directory / "automation.log")


class DrainCheck:
    def __init__(self, deployment: DrainDeployment) -> None:
        self.deployment = deployment
        self.links = deployment.fabric.link_by_id

    def run_steps(self) -> None:
        link = self.links[FAULTY_LINK]
        cables.inject_loss(link, LOSS_PERCENT)
        wait_for_state(FAULTY_LINK, 0, "drained")
        wait_for_result(FAULTY_LINK, "recovered")
        daemons.set_drained(link, False)
        wait_for_state(FAULTY_LINK, 0, "still_faulty")
        wait_for_state(FAULTY_LINK, 1, "drained")
        cables.repair_link(link)
        daemons.set_drained(link, False)
        self.check_wrong_drain()
        wait_for_state(FAULTY_LINK, 1, "verified")
        Check(self.deployment).compare_digests()
        self.check_concurrent_requests()

    def check_wrong_drain(self) -> None:
        """The fault is on a host's link, so its slow flows move to the rack's other uplinks."""
        host_link = next(link for link in self.links.values() if link.lower.device.name == "h31")
        cables.inject_loss(host_link, LOSS_PERCENT)
        time.sleep(15)
        self.deployment.run_waveline(f"drain request {WRONG_LINK} --reason guess --cluster cluster")
        wait_for_result(WRONG_LINK, "not_helped")
        wait_for_state(WRONG_LINK, 0, "returned")
        cables.repair_link(host_link)

    def check_concurrent_requests(self) -> None:
        """Asks for all uplinks of two racks. Safety limits one, and the budget the other."""
        self.deployment.automation.kill_process()
        used_count = sum("granted_ms" in drain for drain in fetch_json_lines("drains"))
        self.deployment.run_waveline(f"drain budget --per-hour {used_count + 6} --cluster cluster")
        granted_links = self.request_uplinks("l2") + self.request_uplinks("l4")
        counts = Counter(link_id.partition(":")[0] for link_id in granted_links)
        if counts != {"l2": 4, "l4": 2}:
            raise FabricError(f"expected 4 grants for l2 and 2 for l4, got {granted_links}")
        drains = fetch_json_lines("drains")
        logged_links = [drain["link"] for drain in drains if drain["state"] == "granted"]
        if sorted(logged_links) != sorted(granted_links):
            raise FabricError(f"clients got {granted_links}, but the log has {logged_links}")
        report_progress("12 requests across two changes of leader got only the 6 allowed grants.")

    def request_uplinks(self, rack: str) -> list[str]:
        """Kills the leader during the requests, and returns the granted links."""
        link_ids = [link_id for link_id in self.links if link_id.startswith(f"{rack}:")]
        link_ids = [link_id for link_id in link_ids if not self.links[link_id].is_host_link]
        leader = self.deployment.analyzers[fetch_json_lines("cluster")[0]["leader_id"]]
        with ThreadPoolExecutor(len(link_ids)) as executor:
            results = executor.map(self.request_drain, link_ids, range(len(link_ids)))
            time.sleep(0.25)
            leader.kill_process()
            granted_links = [link_id for link_id, result in zip(link_ids, results) if result]
        leader.restart_process()
        wait_until(
            "the former leader",
            60,
            lambda: all(node["alive"] for node in fetch_json_lines("cluster")[0]["nodes"]),
        )
        return granted_links

    def request_drain(self, link_id: str, index: int) -> bool:
        urls = self.deployment.urls
        body = json.dumps({"id": link_id.replace(":", "."), "link": link_id, "reason": "check"})
        time.sleep(0.1 * index)
        for attempt in range(index, index + 120):
            command = "curl --silent --noproxy * --output /dev/null --write-out %{http_code} --data"
            url = f"{urls[attempt % len(urls)]}/api/v1/drains"
            status = subprocess.run([*command.split(), body, url], capture_output=True).stdout
            if status in (b"200", b"409"):
                return status == b"200"
            time.sleep(0.5)
        raise FabricError(f"the request to drain {link_id} got no decision")


def find_grant(link_id: str, index: int) -> dict[str, Any]:
    """Returns the link's granted drain with this index in time, or an empty dictionary."""
    drains = [
        drain for drain in fetch_json_lines(f"drains?link={link_id}") if "granted_ms" in drain
    ]
    drains.sort(key=lambda drain: int(drain["granted_ms"]))
    return dict(drains[index]) if index < len(drains) else {}


def wait_for_state(link_id: str, index: int, expected_state: str) -> None:
    earlier_states = {None, "granted", "drained", "returned"} - {expected_state}
    wait_until(
        f"{link_id} to be {expected_state}",
        STATE_TIMEOUT_S,
        lambda: find_grant(link_id, index).get("state") not in earlier_states,
    )
    drain = find_grant(link_id, index)
    if drain["state"] != expected_state:
        raise FabricError(f"expected the state {expected_state}, got {json.dumps(drain)}")
    report_progress(f"{link_id} is {expected_state}. {drain['detail']}")


def wait_for_result(link_id: str, expected_result: str) -> None:
    outcome: dict[str, Any] = wait_until(
        f"the outcome for {link_id}", STATE_TIMEOUT_S, lambda: find_grant(link_id, 0).get("outcome")
    )
    if outcome["result"] != expected_result:
        raise FabricError(f"expected the result {expected_result}, got {json.dumps(outcome)}")
    report_progress(f"{link_id}: {outcome['summary']}")
