"""Two spines and four leaves, with three cables between each pair and four hosts on each leaf."""

from lab.fabric import DEFAULT_PREFIX, Device, Fabric, Link

SPINE_COUNT = 2
LEAF_COUNT = 4
HOSTS_PER_LEAF = 4

# A link is safe to drain only if each of its ECMP groups keeps two others.
PARALLEL_CABLE_COUNT = 3


class LeafSpineFabric(Fabric):
    def __init__(self) -> None:
        self.hosts, self.switches, self.links = [], [], []
        spines = [self._add_switch(f"s{index + 1}", "spine") for index in range(SPINE_COUNT)]
        self.leaves = [self._add_switch(f"l{index + 1}", "tor") for index in range(LEAF_COUNT)]
        for rack, leaf in enumerate(self.leaves, 1):
            for spine in spines:
                for _ in range(PARALLEL_CABLE_COUNT):
                    self._add_link(leaf, spine, DEFAULT_PREFIX)
            for slot in range(1, HOSTS_PER_LEAF + 1):
                self.hosts.append(Device(f"h{rack}{slot}", "host", f"198.18.{rack}.{slot}"))
                self._add_link(self.hosts[-1], leaf, DEFAULT_PREFIX)
        self.switch_by_name = {switch.name: switch for switch in self.switches}
        self.link_by_id = {format_link_id(link): link for link in self.links}


def format_link_id(link: Link) -> str:
    """Returns the id that `waveline connect inventory` gives the link."""
    return "-".join(f"{port.device.name}:{port.name}" for port in link.ports)


def get_switch_number(switch: Device) -> int:
    return int(switch.address.rpartition(".")[2])


def get_hash_seed(switch: Device) -> int:
    return 1000 + get_switch_number(switch)
