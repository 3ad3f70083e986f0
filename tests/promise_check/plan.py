"""The hosts and VMs of a run, and the format of its record."""

import array
import json
import random
from dataclasses import dataclass
from pathlib import Path

UNDERLAY_MTU = 1600
VXLAN_OVERHEAD = 50
PATH_DELAYS_US = (50, 300, 1000, 2000)
STAGES = ("legacy", "expanded", "switched", "committed", "contracted")
TENANT_VNIS = {"red": 100, "blue": 200, "green": 400}
# The other tenants have the default, so that both kinds of frames share the paths.
LOSS_REPAIR_NETWORK = "blue"
FLOOD_VNI = 300
FLOOD_SINK_COUNT = 32
# The stateless tenants deny frames from a VM with the first tag to a VM with the second.
DENIED_SOURCE_TAG, DENIED_DESTINATION_TAG = 7001, 7002
# It lets clients open connections to SERVICE_PORT of servers, and by default denies the rest.
STATEFUL_NETWORK = "green"
CLIENT_TAG, SERVER_TAG = 7003, 7004
SERVICE_PORT, CLOSED_PORT, EDITED_PORT = 9, 22, 7
FIRST_SOURCE_PORT = 20000
# Flow -N is the reply to flow N. No VM opens UNOPENED_FLOW, and the operator adds and removes a
# rule for EDITED_PORT_FLOW. Each flow from FIRST_SHORT_FLOW on is opened once.
CLOSED_PORT_FLOW, EDITED_PORT_FLOW, UNOPENED_FLOW, FIRST_SHORT_FLOW = 90, 91, 92, 100
# The operator edits this network and its VM, which has no guest.
EDITED_NETWORK, EDITED_VM = "edited", "edited0"
EDITED_VNI = 500
CONTROLLER_NAMES = ("controller0", "controller1")
ETCD_NAMES = ("etcd0", "etcd1", "etcd2")

# A CPU ran nothing of this machine's; a forwarding thread waited for a CPU; a datagram between two
# namespaces without the product was late; the RTNL lock, which all namespaces share, was held.
ENVIRONMENT_CAUSES = ("cpu-stop", "cpu-wait", "underlay", "rtnl")

BROADCAST = -1
# A row of `sent` is (time_ns, source, number, destination, flow, ip_size, checksum).
SENT_ROW_LENGTH = 7
# A row of `received` is (time_ns, receiver, kind, source, number, checksum or signalled MTU).
RECEIVED_ROW_LENGTH = 6
# With KIND_HOST_STACK, the receiver is a host whose own UDP socket got the frame.
KIND_FRAME, KIND_TOO_BIG, KIND_SUSPECTED, KIND_UNKNOWN, KIND_HOST_STACK = range(5)


def get_ports(flow):
    """Returns the UDP source and destination port."""
    if flow < 0:
        return get_ports(-flow)[::-1]
    return FIRST_SOURCE_PORT + flow, {CLOSED_PORT_FLOW: CLOSED_PORT,
                                      EDITED_PORT_FLOW: EDITED_PORT}.get(flow, SERVICE_PORT)


@dataclass
class Vm:
    index: int
    network: str
    address_index: int
    host: int
    tags: list

    @property
    def name(self):
        return f"{self.network}{self.address_index}"

    @property
    def mac(self):
        return bytes([2, 0, 0, 0, 0, self.address_index + 1])

    @property
    def ip(self):
        return bytes([10, 0, 0, self.address_index + 1])


class Plan:
    """Every machine derives the same plan from the same arguments.

    The `kernel_hosts` start on kernel VXLAN, and their guests have TAP devices on Linux bridges.
    """

    def __init__(self, seed, machine_count, kernel_host_count=0):
        generator = random.Random(f"{seed}/plan")
        self.seed = seed
        self.machine_count = machine_count
        self.hosts = range(max(8, 3 * machine_count))
        self.kernel_hosts = self.hosts[:kernel_host_count]
        self.vhost_hosts = self.hosts[kernel_host_count:]
        self.vms = []
        for network in TENANT_VNIS:
            for address_index, host in enumerate(
                    generator.sample(self.hosts, max(6, machine_count))):
                tag_count = (15, 1, 0)[address_index] if address_index < 3 else generator.randint(
                    0, 15)
                tags = list(range(1, tag_count + 1))
                if network == STATEFUL_NETWORK:
                    tags[:1] = [(CLIENT_TAG, SERVER_TAG)[address_index % 2]]
                elif address_index < 2:
                    tags[0] = (DENIED_DESTINATION_TAG, DENIED_SOURCE_TAG)[address_index]
                self.vms.append(Vm(len(self.vms), network, address_index, host, tags))
        # The first flooder shares its host with the TAP ports that receive both floods.
        flood_hosts = self.vhost_hosts if self.kernel_hosts else [vm.host for vm in self.vms[2:]]
        self.flooders = [Vm(len(self.vms) + index, "flood", index, host, [])
                         for index, host in enumerate(flood_hosts[:2])]

    def get_machine_index(self, host):
        return host % self.machine_count

    def list_peers(self, vm):
        return [peer for peer in self.vms if peer.network == vm.network and peer is not vm]

    def format_inventory(self):
        tables = [f'[[host]]\nname = "h{host}"\naddress = "{get_host_address(host)}"'
                  + ("\nmanaged = false\nreports_ports = true" if host in self.kernel_hosts else "")
                  for host in self.hosts]
        tables += [f'[[network]]\nname = "{name}"\nvni = {vni}\n{format_policy(name)}\n'
                   f"loss_repair = {json.dumps(name == LOSS_REPAIR_NETWORK)}"
                   for name, vni in TENANT_VNIS.items()]
        tables += [f'[[network]]\nname = "{name}"\nvni = {vni}'
                   for name, vni in (("flood", FLOOD_VNI), (EDITED_NETWORK, EDITED_VNI))]
        sinks = [Vm(0, "flood", 2 + index, self.flooders[0].host, [])
                 for index in range(FLOOD_SINK_COUNT)]
        edited_vm = Vm(0, EDITED_NETWORK, 0, self.vhost_hosts[-1], [])
        for vm in [*self.vms, *self.flooders, *sinks, edited_vm]:
            port = f'\nport = "tap"\ninterface = "{vm.name}"' if vm in sinks else ""
            if vm.host in self.kernel_hosts:
                port = '\nport = "adopted"'
            tables.append(f'[[vm]]\nname = "{vm.name}"\nnetwork = "{vm.network}"\n'
                          f'host = "h{vm.host}"\nmac = "{vm.mac.hex(":")}"\ntags = {vm.tags}{port}')
        return "\n".join(tables) + "\n"


def format_policy(network):
    if network == STATEFUL_NETWORK:
        return (f'stateful = true\ndefault = "deny"\nrules = [{{ action = "allow", '
                f"source_tag = {CLIENT_TAG}, destination_tag = {SERVER_TAG}, "
                f'protocol = "udp", ports = [{SERVICE_PORT}] }}]')
    return (f'rules = [{{ action = "deny", source_tag = {DENIED_SOURCE_TAG}, '
            f"destination_tag = {DENIED_DESTINATION_TAG} }}]")


def get_port_name(vm, port_number):
    return f"vnet{vm.index}-{port_number}"


def get_host_address(host):
    return f"10.64.{host // 250}.{host % 250 + 1}"


def iterate_rows(values, row_length):
    return zip(*[iter(values)] * row_length)


@dataclass
class Record:
    """What a run recorded. Times are nanoseconds of the first machine's monotonic clock."""

    plan: Plan
    events: list
    sent: array.array
    received: array.array

    def save(self, directory: Path):
        lines = [{"seed": self.plan.seed, "machine_count": self.plan.machine_count,
                  "kernel_host_count": len(self.plan.kernel_hosts)}, *self.events]
        (directory / "events.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
        (directory / "sent.bin").write_bytes(self.sent)
        (directory / "received.bin").write_bytes(self.received)

    @classmethod
    def load(cls, directory: Path):
        header, *events = map(json.loads, (directory / "events.jsonl").read_text().splitlines())
        return cls(Plan(**header), events,
                   *(array.array("q", (directory / name).read_bytes())
                     for name in ("sent.bin", "received.bin")))
