"""Prints the next hops that the running kernel selects for forwarded packets, as CSV.

Run it in a new network namespace: unshare -n python3 tools/lab/multipath_vectors.py
"""

import argparse
import fcntl
import ipaddress
import os
import random
import select
import struct
import subprocess

TUNSETIFF = 0x400454CA
TUN_WITHOUT_PACKET_INFO = 0x1001
WEIGHT_LISTS = [[1, 1], [1, 1, 1], [1, 1, 1, 1], [3, 1, 2], [1] * 7]
PORT_COUNT = max(len(weights) for weights in WEIGHT_LISTS)
NETWORKS = [ipaddress.ip_network("10.0.0.0/8"), ipaddress.ip_network("fd00::/8")]


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def open_tunnel(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITHOUT_PACKET_INFO))
    run_command(f"ip link set {name} up")
    return descriptor


def install_route(prefix: str, version: int, weights: list[int], uses_objects: bool) -> None:
    """Installs a multipath route, as a next-hop group if `uses_objects`, as FRR does."""
    gateway = "via 192.0.2.1 dev port{} onlink" if version == 4 else "via fe80::1 dev port{}"
    if uses_objects:
        for port in range(len(weights)):
            run_command(f"ip -{version} nexthop add id {port + 1} {gateway.format(port)}")
        group = "/".join(f"{port + 1},{weight}" for port, weight in enumerate(weights))
        run_command(f"ip nexthop add id 100 group {group}")
        target = "nhid 100"
    else:
        target = " ".join(
            f"nexthop {gateway.format(port)} weight {weight}" for port, weight in enumerate(weights)
        )
    run_command(f"ip -{version} route add {prefix} {target}")


def create_packet(addresses: bytes, protocol: int, segment: bytes) -> bytes:
    if len(addresses) == 32:
        return struct.pack("!IHBB", 6 << 28, len(segment), protocol, 64) + addresses + segment
    fields = struct.pack("!HHIBB", 0x4500, 20 + len(segment), 0, 64, protocol)
    checksum = -int.from_bytes(fields + addresses, "big") % 0xFFFF
    return fields + struct.pack("!H", checksum) + addresses + segment


def find_egress_port(ports: list[int], segment: bytes) -> int:
    while readable := select.select(ports, [], [], 2)[0]:
        if os.read(readable[0], 2048).endswith(segment):
            return ports.index(readable[0])
    raise TimeoutError("the kernel forwarded no packet within 2 s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--packets-per-route", type=int, default=10)
    packet_count = parser.parse_args().packets_per_route
    generator = random.Random(1)
    ingress = open_tunnel("ingress")
    ports = [open_tunnel(f"port{port}") for port in range(PORT_COUNT)]
    run_command("ip link set lo up")
    print("seed,next_hops,source,destination,source_port,destination_port,protocol,egress,policy")
    for network in NETWORKS:
        family = f"net.ipv{network.version}"
        run_command(f"sysctl {family}.conf.all.forwarding=1 {family}.fib_multipath_hash_fields=55")
        for weights, policy in ((weights, policy) for weights in WEIGHT_LISTS for policy in (1, 3)):
            seed = generator.randrange(1, 1 << 32)
            run_command(f"sysctl net.ipv4.fib_multipath_hash_seed={seed}")
            run_command(f"sysctl {family}.fib_multipath_hash_policy={policy}")
            install_route(str(network), network.version, weights, generator.random() < 0.5)
            next_hops = " ".join(
                str(port) for port, weight in enumerate(weights) for _ in range(weight)
            )
            for _ in range(packet_count):
                ends = [network[generator.randrange(network.num_addresses)] for _ in range(2)]
                numbers = [generator.randrange(1, 1 << 16) for _ in range(2)]
                protocol = generator.choice([6, 17])
                segment = struct.pack("!HH", *numbers) + generator.randbytes(16)
                os.write(ingress, create_packet(ends[0].packed + ends[1].packed, protocol, segment))
                egress = find_egress_port(ports, segment)
                print(seed, next_hops, *ends, *numbers, protocol, egress, policy, sep=",")
            run_command(f"ip -{network.version} route del {network}")
            run_command("ip nexthop flush")


if __name__ == "__main__":
    main()
