"""The cases that need VLAN filtering or Open vSwitch. test_debian_kernel.py runs them."""

import dataclasses

from harness import FrameStream, LinuxGuest, TapGuest
from harness.guest import BROADCAST_MAC
from test_layouts import Incus, Rollout


class FilteringIncus(Incus):
    """Incus also turns on vlan_filtering, and sets the MTU with a dummy port."""

    layout = dataclasses.replace(Incus.layout, bridge_options="vlan_filtering 1", mtu=1400)

    def start_services(self):
        for host in self.hosts:
            host.create_network(100)
            host.run_shell("ip link add incusbr100-mtu mtu 1400 master incusbr100 up type dummy")


def test_incus_with_vlan_filtering(fleet):
    rollout = Rollout(fleet, FilteringIncus)
    first, second, _ = fleet.hosts
    rollout.cloud.start_agents()
    for host in (first, second):
        rollout.take_over(host)
    rollout.wait_for_inventory()
    first.hand_back()
    rollout.change_vms()
    rollout.finish_streams()


def test_other_vlans_are_refused_and_stay_apart(fleet):
    first, second = fleet.create_hosts(2, FilteringIncus.layout, FilteringIncus.underlay)
    sender, receiver, other = LinuxGuest(first), TapGuest(second), TapGuest(second)
    fleet.apply_inventory()
    second.run_shell(f"bridge vlan add dev {other.port} vid 5")
    refusal = second.take_over(check=False)
    assert refusal.returncode == 3 and f"its port {other.port} has other VLANs" in refusal.stderr
    second.run_shell(f"bridge vlan delete dev {other.port} vid 5")
    second.take_over()

    second.run_shell(
        f"bridge vlan add dev {other.port} vid 5 pvid untagged;"
        f"bridge vlan delete dev {other.port} vid 1"
    )
    blocked = [
        FrameStream(sender, other, 50),
        FrameStream(other, sender, 50, destination_mac=BROADCAST_MAC),
        FrameStream(other, sender, 50),
    ]
    stream = FrameStream(sender, receiver, 50)
    for _ in range(20):
        stream.wait_for_progress()
    assert stream.finish_stream().is_clean
    for stream in blocked:
        stream.finish_stream(timeout_s=0)
        assert stream.sent_count > 0 and stream.received_count == 0


def test_open_vswitch_and_an_external_device_are_refused_by_name(fleet):
    first, second = fleet.create_hosts(2)
    first.run_shell(
        "ovs-dpctl add-dp ovs-system; ovs-dpctl add-if ovs-system vxlan,type=vxlan,remote_ip=flow"
    )
    second.run_shell(
        "ip link add bridge0 type bridge vlan_filtering 1;"
        "ip link add vxlan0 master bridge0 type vxlan dstport 4789 external vnifilter"
    )
    fleet.apply_inventory()
    for host, cause in ((first, "belongs to Open vSwitch"), (second, "uses external mode")):
        refusal = host.take_over("--force", check=False)
        assert refusal.returncode == 3 and cause in refusal.stderr
