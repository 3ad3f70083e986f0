"""Linux bridges and VXLAN devices with static forwarding entries."""

from collections.abc import Mapping
from pathlib import Path

from overlay_lab import sandbox
from overlay_lab.errors import LabError
from overlay_lab.processes import check_command, run_ip_commands

from . import addressing
from .trial import UPLINK_INTERFACE, Attachments, Trial, list_tap_commands

FIREWALL_RULES = """*filter
:INPUT DROP
:FORWARD DROP
-A INPUT -i lo -j ACCEPT
-A INPUT -m conntrack --ctstate ESTABLISHED,RELATED -j ACCEPT
-A INPUT -s 10.0.0.0/8 -p udp -m multiport --dports 4789,6081 -j ACCEPT
-A INPUT -s 10.0.0.0/8 -p tcp -j ACCEPT
-A INPUT -p icmp -j ACCEPT
-A FORWARD -m conntrack --ctstate ESTABLISHED,RELATED -j ACCEPT
-A FORWARD -m physdev --physdev-is-bridged --physdev-in vm+ -j ACCEPT
-A FORWARD -m physdev --physdev-is-bridged --physdev-out vm+ -s 172.16.0.0/12 -j ACCEPT
COMMIT
"""


def _format_security_groups(vm_count: int) -> str:
    """Like those of OpenStack Neutron, they track each network in its own zone, and accept a known
    connection before they look at any rule."""
    vms = range(vm_count)
    return "\n".join([
        "*raw", *(f"-A PREROUTING -i bridge{vm} -j CT --zone {vm + 1}" for vm in vms), "COMMIT",
        "*filter", ":FORWARD DROP", ":services -",
        "-A FORWARD -m conntrack --ctstate ESTABLISHED,RELATED -j ACCEPT",
        "-A FORWARD -m physdev --physdev-is-bridged -s 172.16.0.0/12 -j services",
        *(f"-A services -p udp --dport {port} -j ACCEPT" for port in addressing.SERVICE_PORTS),
        "COMMIT", ""])


async def _load_bridge_rules(namespace: str, rules: str) -> None:
    with sandbox.enter_namespace(namespace):
        switches = list(Path("/proc/sys/net/bridge").glob("bridge-nf-call-*"))
        for switch in switches:
            switch.write_text("1" if rules else "0")
    if rules:
        if not switches:
            raise LabError("a firewall on the bridges needs the module br_netfilter")
        await check_command(["iptables-restore"], namespace, rules)


async def configure_firewall(namespace: str, has_firewall: bool) -> None:
    await _load_bridge_rules(namespace, FIREWALL_RULES if has_firewall else "")


async def add_kernel_network(namespace: str, vm_index: int, local_address: str, local_mac: str,
                             hosts_by_mac: Mapping[str, str]) -> str:
    """Creates one VM's network, and returns the name of its TAP device."""
    tap, bridge, tunnel = (f"{prefix}{vm_index}" for prefix in ("vm", "bridge", "vxlan"))
    await run_ip_commands(namespace, [
        f"link add {bridge} up type bridge mcast_snooping 0", *list_tap_commands(tap),
        # As libvirt does. It identifies an adopted port's VM.
        f"link set {tap} address fe{local_mac[2:]}",
        f"link add {tunnel} type vxlan id {addressing.FIRST_VNI + vm_index} dstport 4789 "
        f"local {local_address} nolearning noudpcsum",
        *(f"link set {name} master {bridge} up" for name in (tap, tunnel))])
    await run_ip_commands(namespace, [
        *(f"link set dev {name} learning off" for name in (tap, tunnel)),
        f"fdb add {local_mac} dev {tap} master static",
        *(f"fdb add {mac} dev {tunnel} {entry} static" for mac, address in hosts_by_mac.items()
          for entry in ("master", f"self dst {address}"))], "bridge")
    return tap


async def add_kernel_networks(trial: Trial) -> list[str]:
    """Creates the networks of the mirrored host, and returns the generator's attachments."""
    await configure_firewall(trial.namespace, trial.setup.has_firewall)
    hosts_by_mac = {addressing.get_remote_mac(peer): addressing.get_peer_address(peer)
                    for peer in range(trial.setup.peer_count)}
    taps = [await add_kernel_network(trial.namespace, vm, addressing.HOST_ADDRESS,
                                     addressing.get_local_mac(vm), hosts_by_mac)
            for vm in range(trial.setup.vm_count)]
    return [f"tap:{tap}" for tap in taps]


async def start_kernel_vxlan(trial: Trial) -> Attachments:
    uplink = await trial.create_tap_uplink()
    await trial.add_underlay_routes(UPLINK_INTERFACE)
    guests = await add_kernel_networks(trial)
    if trial.setup.has_rules:
        await _load_bridge_rules(trial.namespace, _format_security_groups(trial.setup.vm_count))
    return Attachments(guests, [uplink])
