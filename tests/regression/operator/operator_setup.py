"""Hosts on one switch, each with its own copy of its credentials, as an operator installs them."""

import shutil
import socket

import harness
from harness import format_entry, format_mac, make_mac, wait_until

harness.set_wait_defaults(timeout_s=15, interval_s=0.05)


def get_address(host_index):
    return f"192.0.2.{host_index}"


def make_guest(end):
    """`end` is (vm_index, namespace, interface), or N for vmN on hN."""
    index, namespace, interface = (end, f"h{end}", f"tap{end}") if isinstance(end, int) else end
    return harness.UdpGuest(namespace, interface, make_mac(index), bytes([10, 0, 0, index]))


class Stream(harness.UdpFrameStream):
    """One flow, which outlasts an outage of its devices. See make_guest() for its ends."""

    ignored_errors = (OSError,)

    def __init__(self, source, destination, frame_rate=200, ip_size=200):
        super().__init__(make_guest(source), make_guest(destination), frame_rate, 1, (ip_size,))

    def get_source_port(self, flow):
        return 1000 + self.index

    def get_send_delay(self, start_time):
        return 1 / self.rate

    def finish_stream(self, drain_timeout=1):
        """A frame with a too-big reply also counts as lost."""
        counts = super().finish_stream(drain_timeout)
        return {**counts, "lost": counts["sent"] - counts["delivered"]}


class OperatorHost(harness.DaemonHost):
    start_conditions = ("is_own", "is_live")
    start_timeout_s = 20

    def __init__(self, fleet, index, **config_options):
        super().__init__(fleet, index)
        self.credentials = shutil.copytree(self.credentials, self.directory / "host")
        self.write_config(**config_options)


class OperatorFleet(harness.BaseFleet):
    host_type = OperatorHost
    command_timeout_s = 70
    listen_address = "0.0.0.0"
    serves_http = True

    def __init__(self, directory):
        super().__init__(directory)
        self.underlay = harness.SwitchedUnderlay(self, 1600)

    def wait_for_controller(self, index=0):
        def is_listening():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", 7400 + index)) == 0

        wait_until(is_listening, f"controller {index} listens", 25)

    def start_fleet(self, host_count, suffix="", **config_options):
        """Starts hosts h1..hN, each with the VM vmN on the TAP device tapN in the network
        `tenant`. `suffix` has further entries."""
        indexes = range(1, host_count + 1)
        text = format_entry("network", name="tenant", vni=7)
        for index in indexes:
            text += format_entry("host", name=f"h{index}", address=get_address(index))
            text += format_entry("vm", name=f"vm{index}", network="tenant", host=f"h{index}",
                                 mac=format_mac(index), port="tap", interface=f"tap{index}")
        self.start_etcd()
        self.inventory_path.write_text(text + suffix)
        self.create_credentials("--inventory", self.inventory_path)
        hosts = [self.add_host(index, **config_options) for index in indexes]
        self.start_controller()
        self.run_overlayctl("apply", self.inventory_path, "--accept-mtu-reduction")
        for host in hosts:
            host.start_daemon()
        self.run_overlayctl("wait", "--connected")
