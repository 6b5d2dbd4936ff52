"""Builds the fabric's namespaces and cables, and injects faults into the cables."""

from lab.fabric import Link, Port
from lab.frr.topology import LeafSpineFabric, get_hash_seed
from lab.network import (
    CABLES,
    GATEWAY_ADDRESS,
    configure_switch,
    create_management_network,
    forward_packets,
    run_command,
    set_rate,
)

SPEED_MBPS = 100


def build_network(fabric: LeafSpineFabric) -> None:
    create_management_network()
    for device in [CABLES] + fabric.hosts + fabric.switches:
        run_command(f"ip netns add {device.name}")
        run_command("ip link set lo up", device)
    run_command("ip link set lo up")
    run_command("sysctl net.ipv6.conf.default.disable_ipv6=1", CABLES)
    run_command("nft add table netdev lab", CABLES)
    for switch in fabric.switches:
        configure_switch(switch, get_hash_seed(switch))
        run_command(
            "sysctl net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0", switch
        )
    for link in fabric.links:
        for port in link.ports:
            _create_port(port)
        forward_packets(link.lower, link.upper)
        forward_packets(link.upper, link.lower)
        if link.is_host_link:
            _attach_host(link.lower, link.upper)


def inject_loss(link: Link, loss_percent: float) -> None:
    """Drops packets at random in both directions."""
    repair_link(link)
    for port in link.ports:
        run_command(
            f"nft add rule netdev lab {port.cable_end} "
            f"numgen random mod 10000 <= {round(100 * loss_percent) - 1} drop",
            CABLES,
        )


def repair_link(link: Link) -> None:
    for port in link.ports:
        run_command(f"nft flush chain netdev lab {port.cable_end}", CABLES)


def _create_port(port: Port) -> None:
    run_command(
        f"ip link add name {port.name} index {port.ifindex} up gso_max_segs 1 "
        f"type veth peer name {port.cable_end} netns {CABLES.name}",
        port.device,
    )
    run_command(f"ip link set {port.cable_end} up", CABLES)
    set_rate(port, SPEED_MBPS)


def _attach_host(host_port: Port, leaf_port: Port) -> None:
    host, leaf = host_port.device, leaf_port.device
    run_command(f"ip address add {GATEWAY_ADDRESS}/32 dev {leaf_port.name}", leaf)
    run_command(f"ip route add {host.address} dev {leaf_port.name}", leaf)
    run_command(f"ip address add {host.address}/32 dev {host_port.name}", host)
    run_command(f"ip route add default via {GATEWAY_ADDRESS} dev {host_port.name} onlink", host)
