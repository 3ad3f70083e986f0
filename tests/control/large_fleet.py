"""A fleet of the target shape, whose hosts run in one mock_fleet process."""
import collections
import contextlib
import json
import random
import subprocess

from control_environment import BIN_DIRECTORY


def make_large_inventory(host_count, vm_count=None, network_count=None, spanning_vm_count=None):
    """By default, has 35 VMs and 22.5 networks for each host, up to 240,000 VMs.

    The VMs of network n0 go to the hosts in turn: by default, one to each of the first 1,000.
    """
    generator = random.Random(1)
    vm_count = vm_count or min(35 * host_count, 240_000)
    network_count = network_count or vm_count * 9 // 14
    placements = [(0, index % host_count)
                  for index in range(spanning_vm_count or min(host_count, 1000))]
    placements += [(network, generator.randrange(host_count))
                   for network in range(1, network_count)]
    while len(placements) < vm_count:
        network = 1 + int((network_count - 1) * generator.random() ** 3)
        placements.append((network, generator.randrange(host_count)))
    return {
        "hosts": [{"name": f"h{index:04}", "address": f"198.18.{index // 250}.{index % 250 + 1}",
                   "rack": f"r{index // 40:02}"} for index in range(host_count)],
        "networks": [{"name": f"n{index}", "vni": index + 1} for index in range(network_count)],
        "vms": [{"name": f"vm-{index}", "network": f"n{network}", "host": f"h{host:04}",
                 "mac": f"{0x020000000000 + index:012x}",
                 "ip": f"10.{index >> 16}.{index >> 8 & 255}.{index & 255}",
                 "tags": generator.sample(range(1 << 32), generator.randrange(5))}
                for index, (network, host) in enumerate(placements)],
    }


def count_table_entries(inventory):
    """Returns the number of VM entries in all hosts' tables together."""
    hosts_by_network = collections.defaultdict(list)
    for vm in inventory["vms"]:
        hosts_by_network[vm["network"]].append(vm["host"])
    return sum(len(hosts) * len(set(hosts)) for hosts in hosts_by_network.values())


class MockFleet(contextlib.AbstractContextManager):
    def __init__(self, cluster, inventory_path, *options):
        self._process = subprocess.Popen(
            [BIN_DIRECTORY / "../tests/bin/mock_fleet", "--inventory", inventory_path,
             "--credentials", cluster.credentials, "--controller",
             ",".join(controller.endpoint for controller in cluster.controllers), *options],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    @property
    def pid(self):
        return self._process.pid

    def get_totals(self):
        print(file=self._process.stdin, flush=True)
        return json.loads(self._process.stdout.readline())

    def close_streams(self):
        print("close", file=self._process.stdin, flush=True)
        self._process.stdout.readline()

    def __exit__(self, *exception):
        self._process.kill()
        self._process.communicate()
