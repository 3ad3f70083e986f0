"""What an operator changes on a host while its frames bypass the bridge."""

import signal

import pytest

from flows import Sniffer
from harness import LinuxGuest
from trial import set_static_neighbors


def make_chain(family, hook, rule):
    return (f"nft 'add table {family} t; add chain {family} t c {{{{ type filter hook {hook} "
            f"priority 0; }}}}; add rule {family} t c {rule}'", f"nft delete table {family} t")


def make_tc_filter(device, direction):
    return (f"tc qdisc add dev {device} clsact; tc filter add dev {device} {direction} u32 "
            "match u32 0 0 action mirred egress redirect dev discard",
            f"tc qdisc delete dev {device} clsact")


# The commands that block and unblock the frames.
BLOCKS_BOTH = {
    "nft_bridge": make_chain("bridge", "forward", "meta l4proto udp drop"),
    "ebtables": ("ebtables -A FORWARD -j DROP", "ebtables -F"),
    "isolated": ("bridge link set dev {port} isolated on; bridge link set dev vxlan100 isolated on",
                 "bridge link set dev {port} isolated off; "
                 "bridge link set dev vxlan100 isolated off"),
    "disabled_port": ("bridge link set dev {port} state 0", "bridge link set dev {port} state 3"),
    "detached_port": ("ip link set {port} nomaster", "ip link set {port} master br100"),
    "bridge_down": ("ip link set br100 down", "ip link set br100 up"),
    "tunnel_down": ("ip link set vxlan100 down", "ip link set vxlan100 up"),
}
BLOCKS_SENT = {
    "nft_output": make_chain("inet", "output", "udp dport {{ 4789, 6081 }} drop"),
    "nft_port_ingress": make_chain("netdev", "ingress device {port}", "drop"),
    "tc_port_ingress": make_tc_filter("{port}", "ingress"),
    "tc_tunnel_egress": make_tc_filter("vxlan100", "egress"),
    "blackhole_route": ("ip route add blackhole 192.0.2.2", "ip route delete 192.0.2.2"),
    "ipsec_block": ("ip xfrm policy add dst 192.0.2.2 dir out action block",
                    "ip xfrm policy flush"),
}
BLOCKS_RECEIVED = {
    "nft_input": make_chain("inet", "input", "udp dport {{ 4789, 6081 }} drop"),
    "tc_port_egress": make_tc_filter("{port}", "egress"),
    "tc_tunnel_ingress": make_tc_filter("vxlan100", "ingress"),
    "nft_tunnel_ingress": make_chain("netdev", "ingress device vxlan100", "drop"),
    # Last, because a loaded table of ip6tables-legacy ends the bypass for good.
    "iptables_legacy": (
        "sysctl -q net.bridge.bridge-nf-call-iptables=1 net.bridge.bridge-nf-call-ip6tables=1;"
        "iptables-legacy -A FORWARD -j DROP; ip6tables-legacy -A FORWARD -j DROP",
        "iptables-legacy -F; ip6tables-legacy -F"),
}


def start_adopted_traffic(trial, first, second):
    """The peer is unmanaged, so no frame is held or sent again."""
    trial.fleet.apply_inventory()
    trial.adopt_fleet("legacy", first.host)
    set_static_neighbors(first, second)
    trial.start_traffic(first, second, has_tcp=False)


def test_late_filter_applies(trial):
    first, second = (LinuxGuest(host) for host in trial.create_hosts(2))
    host = first.host
    start_adopted_traffic(trial, first, second)
    host.run_shell("ip link add discard up type ifb; tc qdisc add dev discard root pfifo limit 0")
    for blocks, indexes in ((BLOCKS_BOTH, (0, 1)), (BLOCKS_SENT, (0,)), (BLOCKS_RECEIVED, (1,))):
        for name, (addition, removal) in blocks.items():
            trial.wait_for_fast_path()
            trial.log_step(name)
            host.run_shell(addition.format(port=first.port))
            for index in indexes:
                trial.flows[index].wait_for_blockage(name)
            trial.log_step(f"removal of {name}")
            host.run_shell(removal.format(port=first.port))
            trial.wait_for_progress()
    trial.check_traffic(lossy_intervals=[(0, float("inf"))])


@pytest.mark.parametrize("state", ["running", "paused", "killed"])
def test_port_that_changes_its_bridge_leaves_its_network(trial, state):
    hosts = trial.create_hosts(2)
    first, second = (LinuxGuest(host) for host in hosts)
    sniffers = [Sniffer(LinuxGuest(host, 200), "nic1") for host in hosts]
    start_adopted_traffic(trial, first, second)
    trial.wait_for_fast_path()
    identifiers = [flows.identifier for flows in trial.flows]
    if state != "running":
        hosts[0].daemon.send_signal(signal.SIGSTOP if state == "paused" else signal.SIGKILL)
        # The bypass outlasts a pause of overlayd by 0.5 s.
        trial.flows[0].wait_for_sent(2000)
    hosts[0].run_shell(f"ip link set {first.port} master br200")
    # A running overlayd ends the bypass in the next pass of its control thread.
    for flows in trial.flows if state == "running" else ():
        flows.wait_for_blockage("the change of the bridge")
    start_time = trial.log_step("change of the bridge")
    trial.flows[0].wait_for_sent(2000)
    records = trial.finish_traffic()
    assert not any(sniffer.count_frames(value) for sniffer in sniffers for value in identifiers)
    assert [len(record.list_delivered(start_time)) for record in records] == [0, 0]
