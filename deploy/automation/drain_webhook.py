#!/usr/bin/env python3
"""Drains the link of each alarm under a grant, and undoes a drain that did not help.

It is the webhook of a receiver with `drains: true`; see docs/automate-drains.md. A notification
only starts work, which reads the present state and is repeated until it succeeds. Each link has
its own thread. After a restart, the cluster's open alarms and its drains show what is left to do.
"""

import argparse
import hmac
import http.client
import itertools
import json
import logging
import shlex
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

REQUEST_TIMEOUT_S = 30
RETRY_TIMEOUT_S = 60
COMMAND_TIMEOUT_S = 60
RETRY_DELAY_S = 5
MAX_STATE_AGE_S = 30


class Automation:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.headers = {"Content-Type": "application/json"}
        if options.token_file:
            self.headers["Authorization"] = f"Bearer {options.token_file.read_text().strip()}"
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=options.ca_file)),
        )
        self.lock = threading.Lock()
        self.tasks_by_link: dict[str, dict[str, Callable[[], None]]] = {}

    def resume_work(self) -> None:
        drains = [
            drain
            for drain in self.fetch_lines("drains")
            if drain["state"] in ("granted", "drained", "still_faulty")
        ]
        self.handle_notification({"events": self.fetch_lines("alarms/open"), "drains": drains})

    def handle_notification(self, body: dict[str, Any]) -> None:
        for event in body.get("events", []):
            if event["type"] == "raised":
                self.add_task(event["link"], "alarm", partial(self.handle_alarm, event))
        for drain in body.get("drains", []):
            task = partial(self.handle_drain, drain["id"])
            self.add_task(drain["link"], f"drain {drain['id']}", task)

    def add_task(self, link: str, name: str, task: Callable[[], None]) -> None:
        """Replaces a waiting task of the link with the same name."""
        with self.lock:
            if link not in self.tasks_by_link:
                self.tasks_by_link[link] = {}
                threading.Thread(target=self.run_tasks, args=[link], daemon=True).start()
            self.tasks_by_link[link][name] = task

    def run_tasks(self, link: str) -> None:
        while True:
            with self.lock:
                tasks = self.tasks_by_link[link]
                if not tasks:
                    del self.tasks_by_link[link]
                    return
                name = next(iter(tasks))
                task = tasks.pop(name)
            try:
                task()
            except Exception as failure:
                logging.error("%s: %s failed, and will be repeated: %s", link, name, failure)
                time.sleep(RETRY_DELAY_S)
                with self.lock:
                    tasks.setdefault(name, task)

    def handle_alarm(self, alarm: dict[str, Any]) -> None:
        if any(other["offset"] == alarm["offset"] for other in self.fetch_lines("alarms/open")):
            # With this id, a repeated event gets no second grant.
            self.request_drain(f"alarm-{alarm['offset']}", alarm["link"], "alarm")

    def request_drain(self, drain_id: str, link: str, reason: str) -> None:
        request = {"id": drain_id, "link": link, "reason": reason}
        response = json.loads(self.call_api("drains", request))
        logging.info("%s: %s", link, response.get("error", "granted"))

    def handle_drain(self, drain_id: str) -> None:
        # A delayed repeat of a notification can be obsolete, so the present state decides.
        drain = json.loads(self.call_api(f"drains/{drain_id}"))
        outcome = drain.get("outcome", {})
        logging.info("%s is %s. %s", drain["link"], drain["state"], drain["detail"])
        if drain["state"] == "granted":
            if time.time() + COMMAND_TIMEOUT_S < drain["expires_ms"] / 1000:
                run_command(self.options.drain_command, drain)
                self.report_state(drain, "drained")
        elif drain["state"] == "drained" and outcome.get("undo_advised"):
            logging.info("%s: %s", drain["link"], outcome["summary"])
            run_command(self.options.undrain_command, drain)
            self.report_state(drain, "returned")
        elif not outcome.get("undo_advised") and self.is_still_faulty(drain):
            # The request for an alarm that was raised while this drain was open has been refused.
            self.request_drain(f"still-faulty-{drain['offset']}", drain["link"], "still faulty")

    def report_state(self, drain: dict[str, Any], state: str) -> None:
        """No route shows the state of a bundle's member or of a host's cable."""
        response = json.loads(self.call_api(f"drains/{drain['id']}/state", {"state": state}, "PUT"))
        logging.info("%s: %s", drain["link"], response.get("error", f"reported as {state}"))

    def is_still_faulty(self, drain: dict[str, Any]) -> bool:
        """The state is final, so the link may have been repaired since."""
        return drain["state"] == "still_faulty" and (
            time.time() < drain["updated_ms"] / 1000 + MAX_STATE_AGE_S
            or any(alarm["link"] == drain["link"] for alarm in self.fetch_lines("alarms/open"))
        )

    def fetch_lines(self, path: str) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.call_api(path).splitlines()]

    def call_api(
        self, path: str, body: dict[str, str] | None = None, method: str | None = None
    ) -> str:
        """Tries the analyzers in turn, and returns the body of a success or of a refusal."""
        content = None if body is None else json.dumps(body).encode()
        deadline_s = time.monotonic() + RETRY_TIMEOUT_S
        urls = itertools.cycle(self.options.cluster.split(","))
        while time.monotonic() < deadline_s:
            url = f"{next(urls)}/api/v1/{path}"
            request = urllib.request.Request(url, content, self.headers, method=method)
            try:
                with self.opener.open(request, timeout=REQUEST_TIMEOUT_S) as response:
                    return str(response.read().decode())
            except urllib.error.HTTPError as failure:
                if failure.code == http.HTTPStatus.CONFLICT:
                    return failure.read().decode()
                if failure.code != http.HTTPStatus.SERVICE_UNAVAILABLE:
                    raise
            except (OSError, http.client.HTTPException) as failure:
                logging.warning("%s: %s", request.full_url, failure)
            time.sleep(0.5)
        raise TimeoutError(f"no analyzer answered {path} within {RETRY_TIMEOUT_S} s")


def run_command(command: list[str], drain: dict[str, Any]) -> None:
    content = json.dumps(drain).encode()
    subprocess.run([*command, drain["link"]], input=content, check=True, timeout=COMMAND_TIMEOUT_S)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True, help="the analyzers' URLs, with commas")
    parser.add_argument("--token-file", type=Path, help="holds the write token")
    parser.add_argument("--ca-file", help="the cluster's certificate authority")
    parser.add_argument("--host", default="127.0.0.1", help="the address to listen on")
    parser.add_argument("--port", type=int, default=7430)
    parser.add_argument(
        "--authorization-file", type=Path, required=True, help="the receiver's authorization_file"
    )
    for action in "drain", "undrain":
        parser.add_argument(
            f"--{action}-command",
            type=shlex.split,
            required=True,
            help="gets the link's id as an argument and the drain as input; must be idempotent",
        )
    return parser.parse_args()


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    options = parse_arguments()
    automation = Automation(options)
    authorization = options.authorization_file.read_bytes().strip()
    if not authorization:
        raise SystemExit(f"--authorization-file {options.authorization_file} is empty")

    class WebhookHandler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            if not hmac.compare_digest(
                self.headers.get("Authorization", "").encode(), authorization
            ):
                self.send_error(http.HTTPStatus.UNAUTHORIZED)
                return
            body = self.rfile.read(int(self.headers["Content-Length"]))
            automation.handle_notification(json.loads(body))
            self.send_response(http.HTTPStatus.NO_CONTENT)
            self.end_headers()

    automation.add_task("all links", "start", automation.resume_work)
    ThreadingHTTPServer((options.host, options.port), WebhookHandler).serve_forever()


if __name__ == "__main__":
    main()
