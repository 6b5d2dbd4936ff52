"""Machines that are a network namespace, an ext4 image and a set of processes."""

import fcntl
import os
import signal
import struct
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

ROUTER_ADDRESS = "10.200.255.1"
DISK_BYTES = 2 << 30

# This ioctl stops a filesystem without writing its journal or its dirty pages.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run_command(*arguments: object, stdin: str = "") -> None:
    subprocess.run([str(word) for word in arguments], input=stdin, text=True, check=True)


@dataclass(eq=False)
class Machine:
    name: str
    site: int
    address: str
    directory: Path
    commands: list[list[list[str]]] = field(default_factory=list)
    """The pipelines that start_processes runs."""
    environment: dict[str, str] = field(default_factory=dict)
    processes: list[subprocess.Popen[bytes]] = field(default_factory=list)

    @property
    def disk(self) -> Path:
        return self.directory / "disk"

    @property
    def namespace_prefix(self) -> list[str]:
        # "ip netns exec" would copy the mounts, and so keep the other machines' disks in use.
        return ["nsenter", f"--net=/run/netns/{self.name}"]

    def create_hardware(self) -> None:
        self.disk.mkdir(parents=True)
        self.format_disk()
        run_command("ip", "netns", "add", self.name)
        for command in [
            f"link add name {self.name} type veth peer name eth0 netns {self.name}",
            f"link set {self.name} up",
            f"address add {ROUTER_ADDRESS} peer {self.address} dev {self.name}",
        ]:
            run_command("ip", *command.split())
        for command in [
            "link set lo up",
            "link set eth0 up",
            f"address add {self.address} peer {ROUTER_ADDRESS} dev eth0",
            f"route add default via {ROUTER_ADDRESS}",
        ]:
            run_command(*self.namespace_prefix, "ip", *command.split())

    def format_disk(self) -> None:
        image = self.directory / "disk.img"
        image.write_bytes(b"")
        os.truncate(image, DISK_BYTES)
        run_command("mkfs.ext4", "-q", image)
        self.mount_disk()

    def mount_disk(self) -> None:
        run_command("mount", "-o", "loop,discard", self.directory / "disk.img", self.disk)

    def empty_disk(self) -> None:
        run_command("umount", self.disk)
        self.format_disk()

    def start_pipeline(self, pipeline: list[list[str]]) -> list[subprocess.Popen[bytes]]:
        processes: list[subprocess.Popen[bytes]] = []
        with open(self.directory / "log", "ab") as log:
            for arguments in pipeline:
                source = processes[-1].stdout if processes else None
                processes.append(
                    subprocess.Popen(
                        self.namespace_prefix + arguments,
                        stdin=source or subprocess.DEVNULL,
                        stdout=log if arguments is pipeline[-1] else subprocess.PIPE,
                        stderr=log,
                        env=os.environ | self.environment,
                    )
                )
                if source:
                    source.close()
        return processes

    def start_processes(self) -> None:
        for pipeline in self.commands:
            self.processes += self.start_pipeline(pipeline)

    def signal_processes(self, number: signal.Signals) -> None:
        for process in self.processes:
            process.send_signal(number)

    def kill_processes(self) -> None:
        self.signal_processes(signal.SIGKILL)
        while self.processes:
            self.processes.pop().wait()

    def stop_disk(self) -> None:
        descriptor = os.open(self.disk, os.O_RDONLY)
        try:
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            )
        finally:
            os.close(descriptor)


def create_router() -> None:
    """Requires a private network namespace and a private mount namespace."""
    Path("/run/netns").mkdir(exist_ok=True)
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run/netns")
    run_command("ip", "link", "set", "lo", "up")
    run_command("ip", "address", "add", ROUTER_ADDRESS, "dev", "lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def set_packet_filter(
    cuts: Iterable[tuple[Machine, Machine]] = (), unpowered: Iterable[Machine] = ()
) -> None:
    """Drops packets from the first to the second machine of each cut, and all from unpowered."""
    rules = [f"ip saddr {a.address} ip daddr {b.address} drop" for a, b in cuts]
    rules += [f"ip saddr {machine.address} drop" for machine in unpowered]
    run_command(
        "nft",
        "-f",
        "-",
        stdin="flush ruleset\ntable ip faults {\nchain cuts {\n"
        "type filter hook prerouting priority 0;\n" + "\n".join(rules) + "\n}\n}\n",
    )


def cut_power(machines: list[Machine]) -> None:
    """Loses the unsynced writes, and closes no connection until the packet filter is reset."""
    set_packet_filter(unpowered=machines)
    for machine in machines:
        machine.signal_processes(signal.SIGSTOP)
    for machine in machines:
        machine.stop_disk()
    for machine in machines:
        machine.kill_processes()
        run_command("umount", machine.disk)
        machine.mount_disk()
