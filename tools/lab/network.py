"""Builds a fabric from network namespaces, and runs commands in them."""

import random
import subprocess
from pathlib import Path

from lab.fabric import Device, Fabric, Port

COLLECTOR_ADDRESS = "192.0.2.254"
MANAGEMENT_BRIDGE = "management"

# Every link is point to point, so all share one gateway address and one MAC address.
GATEWAY_ADDRESS = "198.19.255.254"
MAC_ADDRESS = "02:00:00:00:00:01"
QUEUE_BYTES = 100_000
FILTERED_PORTS = range(1, 1024)

# Every link passes through this namespace, where faults drop packets. A filter in the receiving
# switch would run after its packet capture, and one in the sending host would notify TCP.
CABLES = Device("cables", "cables", "")


def run_command(command: str, device: Device | None = None) -> None:
    prefix = ["ip", "netns", "exec", device.name] if device else []
    subprocess.run(prefix + command.split(), check=True, stdout=subprocess.DEVNULL)


def start_process(
    arguments: list[str], device: Device | None, log_path: Path
) -> subprocess.Popen[bytes]:
    prefix = ["ip", "netns", "exec", device.name] if device else []
    with open(log_path, "ab") as log:
        return subprocess.Popen(prefix + arguments, stdout=log, stderr=subprocess.STDOUT)


def set_rate(port: Port, rate_mbps: float) -> None:
    run_command(
        f"tc qdisc replace dev {port.name} root handle 1: "
        f"tbf rate {rate_mbps}mbit burst 6000 limit {QUEUE_BYTES}",
        port.device,
    )


def create_management_network() -> None:
    # The mount is private to this run, so concurrent runs can use the same namespace names.
    run_command("mount -t tmpfs tmpfs /run")
    run_command(f"ip link add {MANAGEMENT_BRIDGE} up type bridge")
    run_command(f"ip address add {COLLECTOR_ADDRESS}/24 dev {MANAGEMENT_BRIDGE}")


def build_network(fabric: Fabric, generator: random.Random, has_offloads: bool) -> None:
    create_management_network()
    for device in [CABLES] + fabric.hosts + fabric.switches:
        run_command(f"ip netns add {device.name}")
        run_command("sysctl net.ipv6.conf.default.disable_ipv6=1", device)
        run_command("nft add table ip lab", device)
    run_command("nft add table netdev lab", CABLES)
    for link in fabric.links:
        for port in link.ports:
            _create_port(port, has_offloads)
            set_rate(port, link.speed_mbps)
        forward_packets(link.lower, link.upper)
        forward_packets(link.upper, link.lower)
    for host in fabric.hosts:
        _configure_host(host)
    for switch in fabric.switches:
        configure_switch(switch, generator.randrange(1, 2**31))
    for device in fabric.hosts + fabric.switches:
        for prefix, ports in device.routes.items():
            hops = (f"nexthop via {GATEWAY_ADDRESS} dev {port.name} onlink" for port in ports)
            run_command(f"ip route add {prefix} {' '.join(hops)}", device)


def forward_packets(sender: Port, receiver: Port) -> None:
    """Creates one direction of a cable, with a chain and an error counter for its faults."""
    name = receiver.cable_end
    run_command(
        f"nft add counter netdev lab {name} ; add chain netdev lab {name} ; "
        f"add chain netdev lab to_{name} {{ "
        f"type filter hook ingress device {sender.cable_end} priority 0 ; "
        f"jump {name} ; fwd to {name} ; }}",
        CABLES,
    )


def _create_port(port: Port, has_offloads: bool) -> None:
    run_command(
        f"ip link add name {port.name} index {port.ifindex} address {MAC_ADDRESS} "
        f"type veth peer name {port.cable_end} netns {CABLES.name}",
        port.device,
    )
    run_command(f"ip link set {port.cable_end} up", CABLES)
    segment_limit = "" if has_offloads else "gso_max_segs 1"
    run_command(f"ip link set {port.name} up {segment_limit}", port.device)
    run_command(f"ip neigh add {GATEWAY_ADDRESS} lladdr {MAC_ADDRESS} dev {port.name}", port.device)


def _configure_host(host: Device) -> None:
    run_command(f"ip address add {host.address}/32 dev {host.ports[0].name}", host)
    for chain in "firewall", "services":
        run_command(f"nft add chain lab {chain} {{ type filter hook input priority 0 ; }}", host)
    run_command(f"nft add rule lab firewall tcp dport < {FILTERED_PORTS.stop} drop", host)


def configure_switch(switch: Device, hash_seed: int) -> None:
    run_command(
        "sysctl net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 "
        # Policy 1 would reuse the sending socket's hash, which changes at each timeout.
        "net.ipv4.fib_multipath_hash_policy=3 net.ipv4.fib_multipath_hash_fields=0x37 "
        f"net.ipv4.fib_multipath_hash_seed={hash_seed}",
        switch,
    )
    run_command(
        f"ip link add name {switch.name} up master {MANAGEMENT_BRIDGE} "
        f"type veth peer name export netns {switch.name}"
    )
    run_command(f"ip address add {switch.address}/24 dev export", switch)
    run_command("ip link set export up", switch)
