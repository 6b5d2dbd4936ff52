#!/usr/bin/env python3
"""Drains the link of each alarm under a grant, and undoes a drain that did not help.

It is the webhook of a receiver with `drains: true`; see docs/automate-drains.md. A request is
confirmed only after its work is done, so Waveline repeats whatever a crash interrupted.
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
import time
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

REQUEST_TIMEOUT_S = 30
RETRY_TIMEOUT_S = 60
COMMAND_TIMEOUT_S = 60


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

    def handle_notification(self, body: dict[str, Any]) -> None:
        for event in body.get("events", []):
            if event["type"] == "raised":
                self.handle_alarm(event)
        for drain in body.get("drains", []):
            # A delayed repeat of a notification can be obsolete, so the present state decides.
            self.apply_state(json.loads(self.call_api(f"drains/{drain['id']}")))

    def handle_alarm(self, alarm: dict[str, Any]) -> None:
        open_alarms = map(json.loads, self.call_api("alarms/open").splitlines())
        if any(other["offset"] == alarm["offset"] for other in open_alarms):
            # With this id, a repeated event gets no second grant.
            self.request_drain(f"alarm-{alarm['offset']}", alarm["link"], "alarm")

    def request_drain(self, drain_id: str, link: str, reason: str) -> None:
        request = {"id": drain_id, "link": link, "reason": reason}
        response = json.loads(self.call_api("drains", request))
        logging.info("%s: %s", link, response.get("error", "granted"))

    def apply_state(self, drain: dict[str, Any]) -> None:
        outcome = drain.get("outcome", {})
        logging.info("%s is %s. %s", drain["link"], drain["state"], drain["detail"])
        if drain["state"] == "granted":
            if time.time() + COMMAND_TIMEOUT_S < drain["expires_ms"] / 1000:
                run_command(self.options.drain_command, drain)
        elif drain["state"] == "drained" and outcome.get("undo_advised"):
            logging.info("%s: %s", drain["link"], outcome["summary"])
            run_command(self.options.undrain_command, drain)
        elif drain["state"] == "still_faulty" and not outcome.get("undo_advised"):
            # The request for an alarm that was raised while this drain was open has been refused.
            self.request_drain(f"still-faulty-{drain['offset']}", drain["link"], "still faulty")

    def call_api(self, path: str, body: dict[str, str] | None = None) -> str:
        """Tries the analyzers in turn, and returns the body of a success or of a refusal."""
        content = None if body is None else json.dumps(body).encode()
        deadline_s = time.monotonic() + RETRY_TIMEOUT_S
        urls = itertools.cycle(self.options.cluster.split(","))
        while time.monotonic() < deadline_s:
            request = urllib.request.Request(f"{next(urls)}/api/v1/{path}", content, self.headers)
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

    ThreadingHTTPServer((options.host, options.port), WebhookHandler).serve_forever()


if __name__ == "__main__":
    main()
