"""Command lines of the flow exporters."""

from pathlib import Path

from lab.counter_agent import SFLOW_PORT
from lab.fabric import Device
from lab.network import COLLECTOR_ADDRESS, run_command

IPFIX_PORT = 4739
TIMEOUTS = ["maxlife=10", "expint=1", "general=2", "tcp=2", "tcp.rst=1", "tcp.fin=1"]
MAX_FLOW_COUNT = 200_000


def configure_softflowd(switch: Device, directory: Path) -> list[list[str]]:
    """Meters both directions of each host port, and reports no usable interface."""
    return [
        ["softflowd", "-d", "-i", port.name, "-v", "10", "-A", "milli", "-c", "none"]
        + ["-n", f"{COLLECTOR_ADDRESS}:{IPFIX_PORT}", "-m", str(MAX_FLOW_COUNT), "-B", "8000000"]
        + ["-p", str(directory / f"{switch.name}-{port.name}.pid")]
        + [f"-t{timeout}" for timeout in TIMEOUTS]
        for port in switch.ports
        if port.peer.is_host
    ]


def configure_pmacctd(switch: Device, directory: Path) -> list[list[str]]:
    """Meters the input of each port, and reports the ingress interface."""
    map_path = directory / f"{switch.name}.map"
    map_path.write_text(
        "".join(
            f"ifindex={port.ifindex} ifname={port.name} direction=in\n" for port in switch.ports
        )
    )
    settings = {"pcap_interfaces_map": str(map_path), "pcap_ifindex": "map"}
    return [["pmacctd", "-f", _write_pmacct_settings(switch, directory, settings)]]


def configure_uacctd(switch: Device, directory: Path) -> list[list[str]]:
    """Meters forwarded packets, and reports both interfaces."""
    run_command("nft add chain lab metering { type filter hook forward priority 0 ; }", switch)
    run_command("nft add rule lab metering log group 1", switch)
    settings = {"uacctd_group": "1", "uacctd_nl_size": "8000000", "uacctd_threshold": "16"}
    return [["uacctd", "-f", _write_pmacct_settings(switch, directory, settings)]]


def configure_sflow(switch: Device, directory: Path, sampling_interval: int) -> list[list[str]]:
    """Samples forwarded packets at random, independently of every other switch."""
    run_command("nft add chain lab metering { type filter hook forward priority 0 ; }", switch)
    run_command(
        f"nft add rule lab metering numgen random mod {sampling_interval} 0 log group 1", switch
    )
    settings = {
        "uacctd_group": "1",
        "uacctd_ext_sampling_rate": str(sampling_interval),
        "plugins": "sfprobe",
        "plugin_buffer_size": "1024",
        "plugin_pipe_size": "1024000",
        "snaplen": "128",
        "sfprobe_receiver": f"{COLLECTOR_ADDRESS}:{SFLOW_PORT}",
        "sfprobe_agentip": switch.address,
        "sfprobe_agentsubid": "1",
    }
    return [["uacctd", "-f", _write_settings(switch, directory, settings)]]


def _write_pmacct_settings(switch: Device, directory: Path, capture: dict[str, str]) -> str:
    settings = capture | {
        "plugins": "nfprobe",
        "snaplen": "128",
        "plugin_buffer_size": "8192",
        "plugin_pipe_size": "16384000",
        "aggregate": "src_host,dst_host,src_port,dst_port,proto,tos,in_iface,out_iface",
        "nfprobe_receiver": f"{COLLECTOR_ADDRESS}:{IPFIX_PORT}",
        "nfprobe_source_ip": switch.address,
        "nfprobe_version": "10",
        "nfprobe_maxflows": str(MAX_FLOW_COUNT),
        "nfprobe_timeouts": ":".join(TIMEOUTS),
    }
    return _write_settings(switch, directory, settings)


def _write_settings(switch: Device, directory: Path, settings: dict[str, str]) -> str:
    path = directory / f"{switch.name}.conf"
    path.write_text("".join(f"{key}: {value}\n" for key, value in settings.items()))
    return str(path)


EXPORTERS = {
    "pmacctd": configure_pmacctd,
    "uacctd": configure_uacctd,
    "softflowd": configure_softflowd,
}
