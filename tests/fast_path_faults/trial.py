"""A fleet under traffic, with a log of the steps to which a violation can be attributed."""

import bisect
import itertools
import time
from collections import Counter

from flows import CPUS, Flows
from harness import LinuxGuest, RoutedUnderlay, TcpStream, poll_until

# It drops nothing that a test sends, but needs the bridge.
BRIDGE_FILTER = ("nft 'add table bridge keep; add chain bridge keep c { type filter hook forward "
                 "priority 0; }; add rule bridge keep c ip protocol sctp drop'")


def create_twin(guest, host, vni):
    """Returns a guest of another network with the MAC and IP addresses of `guest`."""
    twin = LinuxGuest(host, vni, has_addresses=False, mac=guest.mac)
    twin.ipv4, twin.ipv6 = guest.ipv4, guest.ipv6
    twin.run_shell(f"ip address add {twin.ipv4}/24 broadcast + dev eth0; "
                   f"ip address add {twin.ipv6}/64 dev eth0 nodad")
    return twin


def set_static_neighbors(*guests):
    for guest, other in itertools.permutations(guests, 2):
        for address in (other.ipv4, other.ipv6):
            guest.run_shell(f"ip neighbor replace {address} lladdr {other.mac} dev eth0")


def set_receive_cpu(namespace, device_pattern):
    namespace.set_receive_cpu(device_pattern, next(CPUS))


class WireUnderlay(RoutedUnderlay):
    """Carries wire-sized packets with finished checksums, as between physical NICs."""

    def connect_host(self, host):
        super().connect_host(host)
        host.run_shell("ethtool -K eth0 tx off gro on")
        # A veth pair passes packets to its peer's GRO only without TSO.
        self.run_shell(f"ethtool -K {host.name}-eth0 tx off")
        set_receive_cpu(self, f"{host.name}-eth0")


class Trial:
    def __init__(self, fleet, path="bypass", underlay=RoutedUnderlay):
        self.fleet, self.path, self.underlay = fleet, path, underlay
        self.flows, self.connections = [], []
        self.steps = [(time.monotonic(), "start")]

    def log_step(self, description):
        """Returns the time."""
        self.steps.append((time.monotonic(), description))
        return self.steps[-1][0]

    def select_path(self):
        for host in self.fleet.hosts if self.path == "bridged" else ():
            host.run_shell(BRIDGE_FILTER)

    def create_hosts(self, host_count, **options):
        return self.fleet.create_hosts(host_count, underlay=self.underlay, **options)

    def create_pair(self, stage, host_count=2, **options):
        """Returns guests with tags on the first two hosts. All hosts are adopted."""
        hosts = self.create_hosts(host_count, **options)
        guests = [LinuxGuest(host) for host in hosts]
        self.fleet.apply_inventory(keys_by_vm={guest: "tags = [7, 9]" for guest in guests})
        self.adopt_fleet(stage)
        return guests[:2]

    def adopt_fleet(self, stage, *hosts):
        self.select_path()
        self.fleet.adopt_hosts(*hosts)
        if stage != "legacy":
            self.set_stage(stage)

    def set_stage(self, stage):
        self.log_step(f"stage {stage}")
        names = ",".join(host.name for host in self.fleet.hosts if host.daemon is not None)
        self.fleet.run_overlayctl("--timeout", 100, "stage", stage, "--hosts", names, "--wait",
                                  "--accept-mtu-reduction")

    def start_flows(self, sender, receiver, **options):
        set_receive_cpu(receiver, "nic*")
        for address in (receiver.ipv4, receiver.ipv6):
            sender.wait_for_ping(address)
        self.flows.append(Flows(sender, receiver, **options))
        return self.flows[-1]

    def start_traffic(self, first, second, has_tcp=True, **options):
        """Starts flows in both directions."""
        self.start_flows(first, second, **options)
        self.start_flows(second, first, **options)
        if has_tcp:
            self.connections += [TcpStream(first, second),
                                 TcpStream(second, first, address=first.ipv6)]

    def wait_for_progress(self):
        for stream in self.flows + self.connections:
            stream.wait_for_progress()

    def wait_for_fast_path(self, *hosts, directions=("sent", "received"), min_share=0.99):
        """Waits for 1,000 frames in each direction, of which `min_share` stayed in the kernel."""
        for host in hosts or [host for host in self.fleet.hosts if host.daemon is not None]:
            start, counts = Counter(host.get_status()["counters"]), Counter()

            def is_fast():
                nonlocal start, counts
                current = Counter(host.get_status()["counters"])
                counts = current - start
                totals = {name: counts[f"{name}_vxlan"] + counts[f"{name}_geneve"]
                          for name in directions}
                if min(totals.values()) < 1000:
                    return False
                start = current
                kernel_counts = {"sent": counts[f"sent_{self.path}"],
                                 "received": counts["kernel_delivered"]}
                return all(kernel_counts[name] >= min_share * totals[name] for name in directions)

            assert poll_until(is_fast, 20), (
                f"{host.name} is not on the {self.path} path after '{self.steps[-1][1]}': "
                f"{dict(counts)}, {host.get_status()['fast_path']}, "
                f"{[port.get('path_reason') for port in host.get_status()['ports']]}")

    def describe_numbers(self, record, numbers):
        """Groups the datagrams by the step during which they were sent."""
        groups = {}
        for number in sorted(numbers):
            sent_time, size = record.sent[number]
            index = bisect.bisect(self.steps, (sent_time, "")) - 1
            groups.setdefault(index, []).append((sent_time - self.steps[index][0], number, size))
        return "; ".join(
            f"{len(group)} at {group[0][0]:.3f}-{group[-1][0]:.3f} s of step {index} "
            f"'{self.steps[index][1]}' (number, size: {[entry[1:] for entry in group[:5]]})"
            for index, group in groups.items())

    def finish_traffic(self):
        """Returns the records of the flows."""
        self.log_step("finish")
        for flows in self.flows:
            flows.stop_sending()
        reports = [connection.finish_stream() for connection in self.connections]
        records = [flows.finish_flows(4 if index == 0 else 1)
                   for index, flows in enumerate(self.flows)]
        self.flows, self.connections = [], []
        for record in records:
            delay_s, number = record.get_max_delay()
            print(f"{record.name}: sent {len(record.sent)}, delivered {len(record.arrivals)}, "
                  f"signals {len(record.signals)}, longest delay {delay_s:.3f} s: "
                  f"{self.describe_numbers(record, [number])}")
        assert all(report.is_clean for report in reports), reports
        return records

    def check_records(self, records, **allowances):
        """The `allowances` are those of Record.find_violations()."""
        lines = [
            f"{record.name} {name}: "
            f"{self.describe_numbers(record, value) if isinstance(value, list) else value}"
            for record in records for name, value in record.find_violations(**allowances).items()
        ]
        for host in self.fleet.hosts if lines else ():
            counters = host.get_status().get("counters", {})
            print(host.name, {name: count for name, count in counters.items() if count})
        for guest in self.fleet.guests if lines else ():
            print(guest.name, guest.run_shell("ip -s link show master eth0"))
        assert not lines, "\n".join(lines)

    def check_traffic(self, **allowances):
        records = self.finish_traffic()
        self.check_records(records, **allowances)
        return records
