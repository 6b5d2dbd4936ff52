"""Runs one host's servers and clients until it is killed. Arguments: ADDRESS WORK_DIRECTORY."""

import asyncio
import math
import os
import sys
from pathlib import Path

from lab.frr.topology import LeafSpineFabric
from lab.host import WORKLOADS, Host

if __name__ == "__main__":
    address, directory = sys.argv[1:]
    host = Host(address, Path(directory), seed="frr")
    host.peers = [peer.address for peer in LeafSpineFabric().hosts if peer.address != address]
    host.peer_weights = host.peer_weights[: len(host.peers)]
    host.log = open(os.devnull, "w")
    asyncio.run(host.run_workload(WORKLOADS["short"], math.inf))
