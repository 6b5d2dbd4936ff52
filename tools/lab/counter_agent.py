"""Sends the port counters of one switch as sFlow v5. Arguments: SWITCH_NAME DURATION_S.

The speed and the output discards are those of the port's token bucket, and the input errors are
the packets that a `corruption` fault dropped.
"""

import json
import random
import socket
import struct
import subprocess
import sys
import time
from typing import Any

from lab.fabric import Device, Fabric
from lab.network import CABLES, COLLECTOR_ADDRESS

SFLOW_PORT = 6343
COUNTER_SOURCE_PORT = 6344
INTERVAL_S = 20


def read_json(command: str) -> Any:
    return json.loads(subprocess.check_output(command.split()))


def encode_structure(structure_type: int, body: bytes) -> bytes:
    return struct.pack(">II", structure_type, len(body)) + body


def read_samples(switch: Device, sequence: int) -> list[bytes]:
    queues = {queue["dev"]: queue for queue in read_json("tc -s -j qdisc")}
    interfaces = {interface["ifname"]: interface for interface in read_json("ip -s -j link")}
    entries = read_json(f"ip netns exec {CABLES.name} nft -j list counters")["nftables"]
    error_counts = {
        entry["counter"]["name"]: entry["counter"]["packets"]
        for entry in entries
        if "counter" in entry
    }
    samples = []
    for port in switch.ports:
        interface, queue = interfaces[port.name], queues[port.name]
        error_count = error_counts[port.cable_end]
        received, sent = interface["stats64"]["rx"], interface["stats64"]["tx"]
        status = 3 if "LOWER_UP" in interface["flags"] else 1
        counters = (
            struct.pack(">IIQII", interface["ifindex"], 6, 8 * queue["options"]["rate"], 1, status)
            + struct.pack(">Q6I", received["bytes"], received["packets"], 0, 0, 0, error_count, 0)
            + struct.pack(">Q6I", sent["bytes"], sent["packets"], 0, 0, queue["drops"], 0, 0)
        )
        header = struct.pack(">III", sequence, interface["ifindex"], 1)
        samples.append(encode_structure(2, header + encode_structure(1, counters)))
    return samples


def send_counters(switch_name: str, duration_s: float) -> None:
    switch = next(switch for switch in Fabric().switches if switch.name == switch_name)
    address = switch.address
    start_s = time.monotonic()
    time.sleep(random.Random(address).uniform(0, INTERVAL_S))
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.bind((address, COUNTER_SOURCE_PORT))
        for sequence in range(1, int(duration_s / INTERVAL_S) + 2):
            samples = read_samples(switch, sequence)
            uptime_ms = int(1000 * (time.monotonic() - start_s))
            header = struct.pack(
                ">II4s4I", 5, 1, socket.inet_aton(address), 0, sequence, uptime_ms, len(samples)
            )
            sender.sendto(header + b"".join(samples), (COLLECTOR_ADDRESS, SFLOW_PORT))
            time.sleep(INTERVAL_S)


if __name__ == "__main__":
    send_counters(sys.argv[1], float(sys.argv[2]))
