"""A few real hosts inside a large inventory, and checked traffic between their guests."""

import json
import os
import socket
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from harness import (Fleet, Layout, RoutedUnderlay, SetupError, TapGuest,
                     format_entry, open_socket, run_command)

BROADCAST, UNKNOWN_ADDRESS = -1, -2
IP_PKTINFO = 8
CPUS = sorted(os.sched_getaffinity(0))


class StallingUnderlay(RoutedUnderlay):
    """Each host's link has a FIFO queue for each direction, which stall_link() stops.

    The router has every address of 10.99.0.0/16, for simulated kernel VXLAN hosts, and discards
    the packets for 10.98.0.0/16.
    """

    def __init__(self, fleet, mtu):
        super().__init__(fleet, mtu)
        self.run_shell(
            "ip route add local 10.99.0.0/16 dev lo; ip route add blackhole 10.98.0.0/16; "
            "sysctl -qw net.ipv4.icmp_ratemask=0 net.ipv6.conf.default.disable_ipv6=1"
        )

    def create_link(self, host, uplink="eth0", uplink_options=""):
        name, mtu = host.name, self.mtu
        self.run_shell(
            f"ip link add {name}-br up type bridge mcast_snooping 0; "
            f"ip link add {name}-in mtu {mtu} master {name}-br up type veth "
            f"peer eth0 mtu {mtu} netns {name}; "
            f"ip link add {name}-out mtu {mtu} master {name}-br up type veth "
            f"peer {name}-eth0 mtu {mtu}; ip link set {name}-eth0 up; "
            f"sysctl -qw net.ipv4.conf.{name}-br.arp_ignore=8"
        )
        host.run_shell("ip link set eth0 up; ethtool -K eth0 tx-udp-segmentation off")
        # Receive packet steering makes each direction of the link FIFO.
        host.set_receive_cpu("eth0", CPUS[host.index % len(CPUS)])
        self.set_receive_cpu(f"{name}-*", CPUS[(host.index + 3) % len(CPUS)])
        return f"{name}-eth0"

    def set_link_rate(self, host, directions, rate, burst):
        self.run_shell("; ".join(
            f"tc qdisc replace dev {host.name}-{direction} root handle 1: tbf rate {rate} "
            f"burst {burst} limit 1000000000" for direction in directions
        ))

    def stall_link(self, host, directions=("in", "out")):
        self.set_link_rate(host, directions, "8bit", 1700)

    def resume_link(self, host, directions=("in", "out"), rate="60mbit"):
        self.set_link_rate(host, directions, rate, 20000)


@dataclass
class RemoteGuest:
    """A VM that exists only in the inventory, or on a simulated host."""

    name: str
    mac: str
    vni: int
    host_name: str
    host_address: str
    extra_keys: str = ""


class LargeFleet(Fleet):
    script_timeout_s = 195

    def __init__(self, directory):
        super().__init__(directory)
        self.remote_hosts, self.remote_guests = [], []

    def create_hosts(self, host_count, layout=Layout(), **options):
        return super().create_hosts(host_count, layout, StallingUnderlay, **options)

    def add_remote_hosts(self, count, is_reachable=True, is_managed=False):
        """Returns (name, address) of each."""
        first = len(self.remote_hosts)
        hosts = [
            (f"r{index}", f"10.{99 if is_reachable else 98}.{index // 250}.{index % 250 + 1}")
            for index in range(first, first + count)
        ]
        self.remote_hosts += [(*host, is_managed) for host in hosts]
        return hosts

    def add_remote_guest(self, host, vni, extra_keys=""):
        index = len(self.remote_guests)
        mac = (0x525401000000 + index).to_bytes(6, "big").hex(":")
        self.remote_guests.append(RemoteGuest(f"rvm{index}", mac, vni, *host, extra_keys))
        return self.remote_guests[-1]

    def format_large_inventory(self, network_keys=None, keys_by_vm=None, host_keys="", managed=()):
        entries = [
            format_entry("host", host_keys, name=host.name, address=host.address,
                         managed=host in managed)
            for host in self.hosts
        ]
        entries += [format_entry("host", name=name, address=address, managed=is_managed)
                    for name, address, is_managed in self.remote_hosts]
        vnis = {guest.vni for guest in self.guests + self.remote_guests}
        entries += [format_entry("network", (network_keys or {}).get(vni, ""), name=f"vni-{vni}",
                                 vni=vni) for vni in sorted(vnis)]
        entries += [
            format_entry("vm", (keys_by_vm or {}).get(guest, ""), name=guest.name, mac=guest.mac,
                         network=f"vni-{guest.vni}", host=guest.host.name, port="adopted", mtu=1400)
            for guest in self.guests
        ]
        entries += [
            f'[[vm]]\nname="{guest.name}"\nmac="{guest.mac}"\nnetwork="vni-{guest.vni}"\n'
            f'host="{guest.host_name}"\nport="adopted"\nmtu=1400\n{guest.extra_keys}\n'
            for guest in self.remote_guests
        ]
        return "\n".join(entries)

    def apply_large_inventory(self, *arguments, **options):
        return self.apply_text(self.format_large_inventory(**options), *arguments)


def create_guest(host, vni, **options):
    guest = TapGuest(host, vni, **options)
    host.run_shell(f"ip link set {guest.port} txqueuelen 8192")
    return guest


class Traffic:
    """Runs flow_checker.cc. Times are seconds since start_traffic()."""

    def __init__(self, fleet):
        self.fleet, self.indexes, self.lines, self.flows, self.descriptors = fleet, {}, [], [], []
        self.program = os.environ.get("FLOW_CHECKER") or fleet.directory / "flow_checker"
        if not os.path.exists(self.program):
            run_command("c++", "-std=c++20", "-O1", "-pthread", "-o", self.program,
                        Path(__file__).with_name("flow_checker.cc"))
        self.process = self.start_time = None
        self.sockets = []

    def add_guest(self, guest):
        if guest.name not in self.indexes:
            self.indexes[guest.name] = len(self.indexes)
            if isinstance(guest, RemoteGuest):
                self.open_sockets()
                self.lines.append(f"remote {guest.mac} {guest.vni} {guest.host_address}")
            else:
                self.descriptors.append(guest.descriptor)
                self.lines.append(
                    f"tap {guest.descriptor} {guest.mac} {guest.vni} {guest.host.address}")
        return self.indexes[guest.name]

    def open_sockets(self):
        if not self.sockets:
            self.sockets = [open_socket("underlay", socket.AF_INET, socket.SOCK_DGRAM,
                                        buffer_size=512 << 20) for _ in range(2)]
            self.sockets[0].setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
            self.sockets[0].bind(("0.0.0.0", 4789))
            self.sockets[1].bind(("0.0.0.0", 45000))
            self.descriptors += [connection.fileno() for connection in self.sockets]
            self.lines.append(f"sockets {self.sockets[0].fileno()} {self.sockets[1].fileno()}")

    def add_flow(self, source, destination, fps, size=128, burst=1, port_count=1, start_s=0,
                 end_s=1e9, label=""):
        source_index = self.add_guest(source)
        is_guest = not isinstance(destination, int)
        destination_index = self.add_guest(destination) if is_guest else destination
        name = destination.name if is_guest else {BROADCAST: "all"}.get(destination, "unknown")
        self.flows.append({"name": f"{source.name}>{name}", "label": label, "source": source,
                           "destination": destination})
        self.lines.append(f"flow {source_index} {destination_index} {fps} {size} {burst} "
                          f"{port_count} {start_s} {end_s}")

    def start_traffic(self):
        plan = self.fleet.directory / "plan"
        plan.write_text("\n".join(self.lines))
        self.process = subprocess.Popen([self.program, plan], stdin=subprocess.PIPE, text=True,
                                        stdout=subprocess.PIPE, pass_fds=self.descriptors)
        self.start_time = float(self.process.stdout.readline())

    def get_time(self):
        return time.monotonic() - self.start_time

    def log_event(self, text):
        print(f"{self.get_time():7.2f} s: {text}")

    def finish_traffic(self, wait_s=2):
        """Returns a dictionary for each flow."""
        output = self.process.communicate(f"stop {int(wait_s * 1000)}\n")[0]
        for connection in self.sockets:
            connection.close()
        results = [json.loads(line) for line in output.splitlines()]
        if len(results) != len(self.flows):
            raise SetupError(f"flow_checker exited {self.process.returncode}")
        return [{**flow, **result} for flow, result in zip(self.flows, results)]


def sum_results(results):
    keys = ("expected", "lost", "duplicated", "reordered", "misdelivered")
    totals = {key: sum(result[key] for result in results) for key in keys}
    return {**totals, "max_delay_s": max(result["max_delay_s"] for result in results)}


def print_results(results, max_flow_count=6):
    for label in sorted({result["label"] for result in results}):
        selected = [result for result in results if result["label"] == label]
        print(f"{label or 'flows'} ({len(selected)}): {sum_results(selected)}")
        faulty = sorted(
            (result for result in selected
             if result["lost"] or result["duplicated"] or result["reordered"]),
            key=lambda result: (-result["duplicated"] - result["reordered"], -result["lost"]))
        for result in faulty[:max_flow_count]:
            print(f"    {result['name']}: sent {result['sent']}", *(
                f"{key} {result[key]} {result[times][:6]}" for key, times in (
                    ("lost", "loss_intervals"), ("duplicated", "duplicate_times"),
                    ("reordered", "reordered_times")) if result[key]))


def get_device_drops(fleet):
    """Returns the kernel's drop counts that are not 0, by namespace and device."""
    drops = {}
    for namespace in (fleet.underlay, *fleet.hosts):
        for link in json.loads(namespace.run_shell("ip -j -s link")):
            counts = [link["stats64"][direction]["dropped"] for direction in ("rx", "tx")]
            if any(counts):
                drops[f"{namespace.name}/{link['ifname']}"] = counts
    return drops


def format_extra_macs(vm_index):
    """Returns the TOML line for 256 addresses that no other `vm_index` has."""
    first_address = 0x525500000000 + vm_index * 256
    addresses = [(first_address + index).to_bytes(6, "big").hex(":") for index in range(256)]
    return f"extra_macs = {json.dumps(addresses)}"
