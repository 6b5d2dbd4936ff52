"""Estimates the flows that a fault hurt from the clients' logs."""

import csv
import math
import statistics
from collections import defaultdict
from pathlib import Path

COUNTED_TIME_MS = 60_000


class SlowTransfers:
    """The transfers that took at least twice the median time of their size class and minute."""

    def __init__(self, directory: Path) -> None:
        size_classes: defaultdict[tuple[int, int], list[tuple[float, int, str]]] = defaultdict(list)
        for path in directory.glob("*.transfers"):
            for start_ms, connection, size, duration_ms in csv.reader(
                path.read_text().splitlines()
            ):
                size_class = round(4 * math.log2(int(size))), int(start_ms) // COUNTED_TIME_MS
                size_classes[size_class].append(
                    (float(duration_ms), int(start_ms), f"{path.stem}:{connection}")
                )
        self.starts: list[tuple[int, str]] = []
        for transfers in size_classes.values():
            limit_ms = 2 * statistics.median(transfer[0] for transfer in transfers)
            self.starts += [transfer[1:] for transfer in transfers if transfer[0] >= limit_ms]

    def count_connections(self, from_ms: int) -> int:
        return len(
            {key for start_ms, key in self.starts if 0 <= start_ms - from_ms < COUNTED_TIME_MS}
        )

    def count_hurt_flows(self, fault_start_ms: int, warm_up_end_ms: int) -> int:
        """Returns the excess of slow connections over those of the warm-up's last minute."""
        healthy_count = self.count_connections(warm_up_end_ms - COUNTED_TIME_MS)
        return max(0, self.count_connections(fault_start_ms) - healthy_count)
