"""The servers and clients of one host. Arguments: ADDRESS WORK_DIRECTORY WORKLOAD SEED DURATION_S.

Each transfer of the regular workload is logged as: start_ms, connection, bytes, duration_ms.
"""

import asyncio
import contextlib
import json
import random
import struct
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from dataclasses import asdict, dataclass
from pathlib import Path

from lab.fabric import Fabric
from lab.network import FILTERED_PORTS

SERVICE_PORTS = [5432, 6379, 8080, 9092]
REQUEST = struct.Struct(">I")
TIMEOUT_S = 15
MEAN_IDLE_TIME_S = 2.5

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
Endpoint = tuple[str, int]
Job = Coroutine[None, None, None]


@dataclass(frozen=True)
class Workload:
    short_requests_per_s: float
    pooled_requests_per_s: float
    idle_connection_count: int


WORKLOADS = {
    "short": Workload(12, 0, 0),
    "pooled": Workload(0, 14, 0),
    "idle": Workload(0, 0, 30),
    "mixed": Workload(8, 3, 6),
}


@dataclass(frozen=True)
class Behavior:
    """The event that applications take part in, and the address of its host."""

    kind: str = ""
    address: str = ""

    def publish(self, directory: Path) -> None:
        temporary_path = directory / "behavior.tmp"
        temporary_path.write_text(json.dumps(asdict(self)))
        temporary_path.replace(directory / "behavior.json")


class Host:
    def __init__(self, address: str, directory: Path, seed: str) -> None:
        self.address = address
        self.directory = directory
        self.generator = random.Random(seed + address)
        self.peers = [host.address for host in Fabric().hosts if host.address != address]
        self.peer_weights = [random.Random(seed + peer).uniform(1, 3) for peer in self.peers]
        self.behavior = Behavior()
        self.pool: defaultdict[Endpoint, list[Connection]] = defaultdict(list)
        self.pooled_endpoints = [self.choose_endpoint() for _ in range(16)]
        self.tasks: set[asyncio.Task[None]] = set()
        self.log = open(directory / f"{address}.transfers", "w", buffering=1)

    def start_job(self, job: Job) -> None:
        task = asyncio.create_task(job)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    def has_behavior(self, kind: str) -> bool:
        is_same_rack = self.behavior.address.rpartition(".")[0] == self.address.rpartition(".")[0]
        return self.behavior == Behavior(kind, self.address) or (
            is_same_rack and self.behavior.kind == f"rack_{kind}"
        )

    def choose_endpoint(self) -> Endpoint:
        peer = self.generator.choices(self.peers, self.peer_weights)[0]
        return peer, self.generator.choice(SERVICE_PORTS)

    async def serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        port = writer.get_extra_info("sockname")[1]
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            while True:
                (byte_count,) = REQUEST.unpack(await reader.readexactly(REQUEST.size))
                if port == SERVICE_PORTS[0] and self.has_behavior("slow_service"):
                    await asyncio.sleep(self.generator.uniform(0.1, 0.4))
                writer.write(bytes(byte_count))
                await writer.drain()

    async def fetch_bytes(
        self, endpoint: Endpoint, byte_count: int, pool: list[Connection] | None = None
    ) -> None:
        """Makes one request, on a connection of `pool` if it has one. A failure is not retried."""
        with contextlib.ExitStack() as cleanup, contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(TIMEOUT_S):
                reader, writer = pool.pop() if pool else await asyncio.open_connection(*endpoint)
                cleanup.callback(writer.close)
                writer.write(REQUEST.pack(byte_count))
                await reader.readexactly(byte_count)
            if pool is not None:
                pool.append((reader, writer))
                cleanup.pop_all()

    async def run_transfer(self, endpoint: Endpoint, pool: list[Connection] | None) -> None:
        if self.behavior.kind == "drain" and self.behavior.address in (self.address, endpoint[0]):
            while pool:
                pool.pop()[1].close()
            return
        byte_count = min(2_000_000, 200 + int(self.generator.lognormvariate(9.4, 1)))
        start_s = time.time()
        await self.fetch_bytes(endpoint, byte_count, pool)
        duration_ms = 1000 * (time.time() - start_s)
        connection = pool[-1][1].get_extra_info("sockname")[1] if pool else start_s
        self.log.write(f"{1000 * start_s:.0f},{connection},{byte_count},{duration_ms:.2f}\n")

    async def run_short_transfer(self) -> None:
        await self.run_transfer(self.choose_endpoint(), None)

    async def run_pooled_transfer(self) -> None:
        endpoint = self.generator.choice(self.pooled_endpoints)
        await self.run_transfer(endpoint, self.pool[endpoint])

    async def run_arrivals(self, rate_per_s: float, create_job: Callable[[], Job]) -> None:
        while rate_per_s > 0:
            await asyncio.sleep(self.generator.expovariate(rate_per_s))
            self.start_job(create_job())

    async def run_idle_connection(self) -> None:
        endpoint = self.choose_endpoint()
        pool: list[Connection] = []
        while True:
            await asyncio.sleep(self.generator.expovariate(1 / MEAN_IDLE_TIME_S))
            await self.run_transfer(endpoint, pool)

    async def run_scan(self) -> None:
        while self.has_behavior("scan"):
            endpoint = self.generator.choice(self.peers), self.generator.choice(FILTERED_PORTS)
            self.start_job(self.fetch_bytes(endpoint, 1))
            await asyncio.sleep(0.025)

    async def run_incast(self) -> None:
        while self.has_behavior("incast"):
            for peer in self.peers:
                self.start_job(self.fetch_bytes((peer, SERVICE_PORTS[1]), 60_000))
            await asyncio.sleep(1)

    async def run_bulk_copy(self) -> None:
        endpoint = self.choose_endpoint()
        pool: list[Connection] = []
        while self.has_behavior("bulk_copy"):
            await asyncio.gather(*(self.fetch_bytes(endpoint, 2_000_000, pool) for _ in range(4)))
        for _, writer in pool:
            writer.close()

    async def run_workload(self, workload: Workload, duration_s: float) -> None:
        deadline_s = time.monotonic() + duration_s
        for port in SERVICE_PORTS:
            await asyncio.start_server(self.serve_connection, self.address, port, backlog=1024)
        await asyncio.sleep(2)
        self.start_job(self.run_arrivals(workload.short_requests_per_s, self.run_short_transfer))
        self.start_job(self.run_arrivals(workload.pooled_requests_per_s, self.run_pooled_transfer))
        for _ in range(workload.idle_connection_count):
            self.start_job(self.run_idle_connection())
        jobs = {"scan": self.run_scan, "incast": self.run_incast, "bulk_copy": self.run_bulk_copy}
        while time.monotonic() < deadline_s:
            previous = self.behavior
            self.behavior = Behavior(**json.loads((self.directory / "behavior.json").read_text()))
            kind = self.behavior.kind
            if self.behavior != previous and kind in jobs and self.has_behavior(kind):
                self.start_job(jobs[kind]())
            await asyncio.sleep(0.25)


if __name__ == "__main__":
    address, directory, workload, seed, duration_s = sys.argv[1:]
    host = Host(address, Path(directory), seed)
    asyncio.run(host.run_workload(WORKLOADS[workload], float(duration_s)))
