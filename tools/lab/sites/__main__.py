"""Checks nine analyzers in three sites under random failures. Exits with 1 on a violation."""

import argparse
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from lab.sites.deployment import CHECKER, SITES, WAVELINE, WEBHOOK_ADDRESS, Deployment
from lab.sites.failures import FAILURES, FailureInjector

START_DELAY_S = 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="check-sites", description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--seconds", type=int, default=1800, help="duration of the traffic")
    parser.add_argument("--rate", type=int, default=50_000, help="flow records per second")
    parser.add_argument("--seed", type=int, default=1, help="selects the traffic and the failures")
    parser.add_argument("--failures", nargs="+", choices=FAILURES, default=list(FAILURES))
    return parser.parse_args()


def check_sites(arguments: argparse.Namespace, deployment: Deployment) -> int:
    traffic_options = [f"--{name}={vars(arguments)[name]}" for name in ("seconds", "rate", "seed")]
    traffic_options.append(f"--regions={len(SITES)}")
    injector = FailureInjector(deployment, arguments.seed)
    # The exporters stand for switches, so no failure stops them.
    clients: list[subprocess.Popen[bytes]] = []
    try:
        deployment.start_analyzers(traffic_options)
        start_s = round(time.time()) + START_DELAY_S
        traffic_options.append(f"--start-at={start_s}")
        for machine in deployment.relays:
            deployment.start_relay(machine, traffic_options)
            export_options = [f"--region={machine.site}", "--relays=127.0.0.1:4739"]
            clients += machine.start_pipeline(
                [[CHECKER, "export", *traffic_options, *export_options]]
            )
        checker = subprocess.Popen(
            [CHECKER, "run", *traffic_options, "--senders=both", "--operator"]
            + [f"--nodes={deployment.urls}", f"--credentials={deployment.credentials}"]
            + [f"--webhook={WEBHOOK_ADDRESS}", f"--failure-log={injector.checker_log}"]
            + [f"--waveline={WAVELINE}", f"--output={deployment.directory}"],
            env=os.environ
            | {"JDK_JAVA_OPTIONS": "-Xmx1g", "WAVELINE_CREDENTIALS": str(deployment.credentials)},
        )
        clients.append(checker)
        time.sleep(START_DELAY_S + 10)
        injector.inject_failures(arguments.failures, start_s + arguments.seconds)
        return checker.wait()
    finally:
        for process in clients:
            process.kill()
        for machine in deployment.machines:
            machine.kill_processes()


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    arguments.output.mkdir(parents=True)
    sys.exit(check_sites(arguments, Deployment(arguments.output.resolve())))


main()
