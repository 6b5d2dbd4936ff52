"""Configures and runs FRR, lldpd and pmacct, as an operator would on each device."""

import functools
import json
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from lab.fabric import Device, Link
from lab.frr.topology import get_switch_number
from lab.network import COLLECTOR_ADDRESS, run_command, start_process

FPM_PORT = 2620
IPFIX_PORT = 4739

# Private to the fabric's mount namespace. Its paths are short enough for Unix sockets.
RUNTIME_DIRECTORY = Path("/run/fabric")

Result = TypeVar("Result")


class FabricError(Exception):
    """A failure that needs no stack trace."""


def wait_until(description: str, timeout_s: float, probe: Callable[[], Result | None]) -> Result:
    """Returns the first true result of `probe`."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := probe()):
        if time.monotonic() > deadline_s:
            raise FabricError(f"timeout after {timeout_s} s while waiting for {description}")
        time.sleep(0.5)
    return result


class Daemon:
    """A process that can be killed and started again."""

    def __init__(self, arguments: list[str], device: Device | None, log_path: Path) -> None:
        self._spawn_process = functools.partial(start_process, arguments, device, log_path)
        self.process = self._spawn_process()

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart_process(self) -> None:
        self.process = self._spawn_process()


def start_frr(switch: Device, log_directory: Path) -> list[Daemon]:
    return [_start_zebra(switch, log_directory), _start_bgpd(switch, log_directory)]


def _start_zebra(switch: Device, log_directory: Path) -> Daemon:
    configuration = f"fpm address {COLLECTOR_ADDRESS} port {FPM_PORT}\n"
    if switch.role == "spine":
        # The spines list next hops in each route, so that both encodings are in use.
        # The kernel must get that encoding too, because a group's members can have another order.
        configuration += "no fpm use-next-hop-groups\nno zebra nexthop kernel enable\n"
    socket_path = RUNTIME_DIRECTORY / switch.name / "zserv.api"
    socket_path.unlink(missing_ok=True)
    zebra = _start_frr_daemon("zebra -M dplane_fpm_nl", configuration, switch, log_directory)
    wait_until("zebra", 30, socket_path.exists)
    return zebra


def _start_bgpd(switch: Device, log_directory: Path) -> Daemon:
    neighbors = "".join(
        f" neighbor {port.name} interface remote-as external\n"
        f" neighbor {port.name} timers connect 1\n"
        for port in switch.ports
        if not port.peer.is_host
    )
    configuration = f"""\
ip prefix-list HOSTS permit 198.18.0.0/16 le 32
route-map HOSTS permit 10
 match ip address prefix-list HOSTS
router bgp {65000 if switch.role == "spine" else 65000 + get_switch_number(switch)}
 bgp router-id {switch.address}
 no bgp ebgp-requires-policy
 timers bgp 3 60
{neighbors} address-family ipv4 unicast
  redistribute kernel route-map HOSTS
"""
    return _start_frr_daemon("bgpd", configuration, switch, log_directory)


def start_lldpd(device: Device, log_directory: Path) -> Daemon:
    path = _write_configuration(
        device, "lldpd", f"configure system hostname {device.name}\nconfigure lldp tx-interval 2\n"
    )
    command = f"lldpd -d -I p* -m {device.address} -u {path.parent}/lldpd.socket -O {path}"
    return Daemon(command.split(), device, log_directory / f"{device.name}-lldpd.log")


def start_exporter(leaf: Device, log_directory: Path) -> Daemon:
    """Exports every flow that the leaf forwards as IPFIX, with both interfaces."""
    run_command(
        "nft add table ip metering ; add chain ip metering flows "
        "{ type filter hook forward priority 0 ; log group 1 ; }",
        leaf,
    )
    configuration = f"""\
uacctd_group: 1
uacctd_nl_size: 8000000
uacctd_threshold: 16
snaplen: 128
plugins: nfprobe
plugin_buffer_size: 8192
plugin_pipe_size: 16384000
aggregate: src_host,dst_host,src_port,dst_port,proto,tos,in_iface,out_iface
nfprobe_version: 10
nfprobe_source_ip: {leaf.address}
nfprobe_receiver: {COLLECTOR_ADDRESS}:{IPFIX_PORT}
nfprobe_timeouts: maxlife=10:expint=1:general=2:udp=2:tcp=2:tcp.rst=1:tcp.fin=1
"""
    path = _write_configuration(leaf, "uacctd", configuration)
    return Daemon(["uacctd", "-f", str(path)], leaf, log_directory / f"{leaf.name}-uacctd.log")


def run_vtysh(switch: Device, *commands: str) -> str:
    arguments = ["vtysh", "--vty_socket", str(RUNTIME_DIRECTORY / switch.name)]
    for command in commands:
        arguments += ["-c", command]
    return subprocess.run(arguments, check=True, capture_output=True, text=True).stdout


def set_drained(link: Link, is_drained: bool) -> None:
    """Shuts the link's BGP session down or enables it. The cable stays up."""
    if link.is_host_link:
        raise FabricError(f"{link.lower.device.name} has no other link, so it cannot be drained")
    command = f"{'' if is_drained else 'no '}neighbor {link.lower.name} shutdown"
    run_vtysh(link.lower.device, "configure terminal", "router bgp", command)


def read_kernel_routes(switch: Device) -> dict[str, list[int]]:
    """Returns the ifindexes of each BGP route's next hops, in the kernel's order."""
    ifindex_by_name = {port.name: port.ifindex for port in switch.ports}
    return {
        f"{route['dst']}/32": [
            ifindex_by_name[hop["dev"]] for hop in route.get("nexthops", [route])
        ]
        for route in _read_json(f"ip -json -netns {switch.name} route show protocol bgp")
    }


def list_lldp_neighbors(switch: Device) -> list[str]:
    socket_path = RUNTIME_DIRECTORY / switch.name / "lldpd.socket"
    report = _read_json(f"lldpcli -u {socket_path} -f json0 show neighbors")
    return sorted(
        entry["chassis"][0]["name"][0]["value"] for entry in report["lldp"][0].get("interface", [])
    )


def _read_json(command: str) -> Any:
    return json.loads(subprocess.check_output(command.split()))


def _write_configuration(device: Device, program: str, content: str) -> Path:
    path = RUNTIME_DIRECTORY / device.name / f"{program}.conf"
    path.parent.mkdir(parents=True, exist_ok=True)
    shutil.chown(path.parent, "frr", "frr")
    path.write_text(content)
    return path


def _start_frr_daemon(
    command: str, configuration: str, switch: Device, log_directory: Path
) -> Daemon:
    program = command.split()[0]
    path = _write_configuration(switch, program, f"hostname {switch.name}\n{configuration}")
    arguments = (
        f"/usr/lib/frr/{command} -F datacenter -P 0 -f {path} -i {path.with_suffix('.pid')} "
        f"-z {path.parent}/zserv.api --vty_socket {path.parent} --log stdout"
    )
    return Daemon(arguments.split(), switch, log_directory / f"{switch.name}-{program}.log")
