"""Runs an FRR fabric with real TCP in network namespaces, and a cluster that monitors it."""

import argparse
import asyncio
import contextlib
import fcntl
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

from lab.frr import cables, daemons
from lab.frr.check import Check
from lab.frr.daemons import FabricError
from lab.frr.deployment import HTTP_PORT, WAVELINE, Deployment, RunningFabric, report_progress
from lab.frr.drain_check import DrainCheck, DrainDeployment
from lab.frr.proxy import forward_connections
from lab.frr.topology import LeafSpineFabric

# Set inside the namespaces. For `up`, it is the descriptor of the socket that listens outside.
INSIDE_VARIABLE = "WAVELINE_FABRIC_LISTENER"
OWN_COMMAND = [sys.executable, "-m", "lab.frr", *sys.argv[1:]]
LOCK_FILE_NAME = "fabric.pid"
PACKAGE_BY_PROGRAM = {
    "ip": "iproute2",
    "nft": "nftables",
    "vtysh": "frr",
    "lldpd": "lldpd",
    "uacctd": "pmacct",
    "tcpdump": "tcpdump",
    "curl": "curl",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bin/frr-fabric", description=__doc__)
    parser.add_argument(
        "--directory",
        type=lambda text: Path(text).resolve(),
        default=Path(WAVELINE).parents[1] / "target" / "frr-fabric",
        help="for the configuration files, data and logs (default: target/frr-fabric)",
    )
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("check", help="inject four faults, check the results and exit")
    commands.add_parser("check-drains", help="check the example automation for drains and exit")
    up_parser = commands.add_parser("up", help="run until interrupted")
    up_parser.add_argument("--port", type=int, default=HTTP_PORT, help="of the API, on 127.0.0.1")
    up_parser.add_argument(
        "--no-cluster", action="store_true", help="start only the network, for your own cluster"
    )
    commands.add_parser("links", help="list the ids of the links")
    for name, description in {
        "inject": "drop packets on a link, in both directions",
        "repair": "end the packet loss on a link",
        "drain": "shut the BGP session of a link down",
        "undrain": "enable the BGP session of a link",
    }.items():
        link_parser = commands.add_parser(name, help=description)
        link_parser.add_argument("link")
        if name == "inject":
            link_parser.add_argument("--loss-percent", type=float, default=5)
    exec_parser = commands.add_parser("exec", help="run a program in the management network")
    exec_parser.add_argument("program")
    exec_parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    if "link" in options and options.link not in LeafSpineFabric().link_by_id:
        parser.error(f"unknown link '{options.link}'; the command 'links' lists them")
    if "loss_percent" in options and not 0.01 <= options.loss_percent <= 100:
        parser.error(f"--loss-percent is {options.loss_percent}; expected 0.01 to 100")
    return options


def find_running_pid(directory: Path) -> int | None:
    """Returns the process that holds the directory's lock."""
    with contextlib.suppress(FileNotFoundError), open(directory / LOCK_FILE_NAME) as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return int(lock.read())
    return None


def create_namespaces(options: argparse.Namespace) -> None:
    """Runs this command again as the first process of new namespaces, which end with it."""
    directory: Path = options.directory
    missing = [package for name, package in PACKAGE_BY_PROGRAM.items() if not shutil.which(name)]
    if missing:
        raise FabricError(f"install the packages {', '.join(missing)}")
    if find_running_pid(directory):
        raise FabricError(f"a fabric is already running in {directory}")
    if (directory / LOCK_FILE_NAME).exists():
        for name in "cluster", "dataset", "logs", "offline", "relay-data":
            shutil.rmtree(directory / name, ignore_errors=True)
    elif directory.exists() and any(directory.iterdir()):
        raise FabricError(f"{directory} is not empty, and belongs to no earlier fabric")
    subprocess.run([WAVELINE, "--version"], check=True, stdout=subprocess.DEVNULL)
    directory.mkdir(parents=True, exist_ok=True)
    lock = os.open(directory / LOCK_FILE_NAME, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.environ[INSIDE_VARIABLE] = ""
    if options.command == "up":
        listener = socket.create_server(("127.0.0.1", options.port))
        listener.set_inheritable(True)
        os.environ[INSIDE_VARIABLE] = str(listener.detach())
    os.environ.setdefault("WAVELINE_JAVA_OPTIONS", "-Xmx512m -XX:TieredStopAtLevel=1")
    # FRR and lldpd read their files as other users.
    os.umask(0o022)
    # unshare ignores SIGTERM, so the kernel ends it when this process exits for any reason.
    prefix = "setpriv --pdeathsig KILL unshare --net --mount --pid --fork --kill-child --mount-proc"
    process = subprocess.Popen(prefix.split() + OWN_COMMAND, close_fds=False)
    os.write(lock, b"%d\n" % process.pid)
    sys.exit(process.wait())


def enter_namespaces(directory: Path) -> None:
    pid = find_running_pid(directory)
    if pid is None:
        raise FabricError(f"no fabric is running in {directory}; start one with the command 'up'")
    os.environ[INSIDE_VARIABLE] = ""
    prefix = f"nsenter --target {pid} --net --mount --pid=/proc/{pid}/ns/pid_for_children"
    os.execvp("nsenter", [*prefix.split(), f"--wd={Path.cwd()}", *OWN_COMMAND])


def run_inside(options: argparse.Namespace) -> None:
    links = LeafSpineFabric().link_by_id
    match options.command:
        case "check":
            Check(Deployment(options.directory, captures_export=True)).run_steps()
        case "check-drains":
            DrainCheck(DrainDeployment(options.directory, captures_export=True)).run_steps()
        case "up":
            listener = socket.socket(fileno=int(os.environ[INSIDE_VARIABLE]))
            if options.no_cluster:
                RunningFabric(options.directory).start_traffic()
                report_progress("Ready for your cluster. Ctrl-C removes the fabric.")
            else:
                Deployment(options.directory, captures_export=False)
                url = f"http://127.0.0.1:{options.port}"
                report_progress(f"Ready at {url}. Ctrl-C removes the fabric.")
            asyncio.run(forward_connections(listener))
        case "inject":
            cables.inject_loss(links[options.link], options.loss_percent)
        case "repair":
            cables.repair_link(links[options.link])
        case "drain" | "undrain":
            daemons.set_drained(links[options.link], options.command == "drain")
        case "exec":
            signal.signal(signal.SIGPIPE, signal.SIG_DFL)
            os.execvp(options.program, [options.program, *options.arguments])


def main() -> None:
    options = parse_arguments()
    if options.command == "links":
        print("\n".join(LeafSpineFabric().link_by_id))
    elif os.geteuid() != 0:
        raise FabricError("network namespaces need root")
    elif options.command in ("up", "check", "check-drains"):
        is_inside = INSIDE_VARIABLE in os.environ and os.getpid() == 1
        (run_inside if is_inside else create_namespaces)(options)
    elif INSIDE_VARIABLE in os.environ:
        run_inside(options)
    else:
        enter_namespaces(options.directory)


if __name__ == "__main__":
    try:
        main()
    except (FabricError, OSError, subprocess.CalledProcessError) as failure:
        sys.exit(f"frr-fabric: {failure}")
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
