"""What an adopted host keeps doing, with Linux guests on its bridges."""

import json
import subprocess

import pytest

from running_lab import BIN_DIRECTORY, start_lab, wait_until

PROGRAM = BIN_DIRECTORY / "overlay-adopt"
FLEET = """
fleet = { hosts = 2, controllers = 1, build = "stock" }
networks = [{ name = "shop", vni = 100, rules = [{ source_tag = 9, allow = false }] },
            { name = "bank", vni = 200 }]
"""
# The network, the host and the last byte of the addresses.
VMS = {"web": ("shop", "h0", 1), "cache": ("shop", "h0", 2), "remote": ("shop", "h1", 3),
       "teller": ("bank", "h0", 1), "vault": ("bank", "h1", 3)}
SCENARIO = FLEET + "".join(
    f'[[vms]]\nname = "{name}"\nnetwork = "{network}"\nhost = "{host}"\nguest = "namespace"\n'
    f'ip = "10.0.0.{suffix}"\nmac = "02:00:00:00:00:0{suffix}"\n'
    for name, (network, host, suffix) in VMS.items())
SEND_ADVERTISEMENTS = """
import socket, struct, sys
source, group = (socket.inet_pton(socket.AF_INET6, text) for text in ("fe80::1", "ff02::1"))
body = struct.pack("!BBHBBHII", 134, 0, 0, 64, 0, 1800, 0, 0)
total = sum(struct.unpack("!24H", source + group + body)) + len(body) + 58
body = body[:2] + struct.pack("!H", 0xffff - total % 0xffff) + body[4:]
packet = struct.pack("!IHBB", 6 << 28, len(body), 58, 255) + source + group + body
sender = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
for destination in ("333300000001", "0180c200000e", "0180c2000000"):
    sender.sendto(packet, ("eth0", 0x86dd, 0, 0, bytes.fromhex(destination)))
"""


@pytest.fixture
def lab(tmp_path):
    with start_lab(tmp_path, SCENARIO) as running_lab:
        yield running_lab


def take_over(lab, host, *options):
    lab.run_command(host, PROGRAM, "take-over", "--host", host, "--runtime-directory",
                    lab.info["hosts"][host]["runtime_directory"], *options)


def read_status(lab, host):
    return json.loads(lab.run_command(host, BIN_DIRECTORY / "overlayd", "--config",
                                      lab.info["hosts"][host]["config"], "status", "--json").stdout)


def get_port(lab, vm):
    return lab.info["vms"][vm]["interface"]


def count_requests(lab, source, receivers, address):
    """Sends one echo request, and returns how many arrive at each receiver."""
    before = [lab.read_kernel_counter(vm, "IcmpInEchos") for vm in receivers]
    lab.run_command(source, "ping", "-b", "-c1", "-W0.3", address, check=False)
    return [lab.read_kernel_counter(vm, "IcmpInEchos") - count
            for vm, count in zip(receivers, before)]


def can_reach(lab, source, destination, *options):
    return lab.run_command(source, "ping", "-c1", "-W0.5", *options,
                           lab.info["vms"][destination]["ip"], check=False).returncode == 0


def wait_for_connectivity(lab, source, destination):
    wait_until(lambda: can_reach(lab, source, destination), f"{source} reaches {destination}")


def measure_tcp(lab, client, server, *options):
    """Returns iperf3's summary."""
    process = lab.start_command(server, "iperf3", "--server", "--one-off", "--forceflush",
                                stdout=subprocess.PIPE)
    process.stdout.readline()
    result = lab.run_command(client, "iperf3", "--json", "--client", lab.info["vms"][server]["ip"],
                             *options)
    process.communicate()
    return json.loads(result.stdout)["end"]


def start_guest(lab, name, interface, has_port_address=True):
    """Creates the devices of a guest on h0, as a hypervisor does."""
    vm = lab.info["vms"][name]
    address = f"fe{vm['mac'][2:]}" if has_port_address else f"3a:00:00:00:00:{vm['vni']:02x}"
    lab.run_shell("h0", f"ip link add {interface} address {address} master br{vm['vni']} up "
                        f"type veth peer eth0 netns guest-{name} address {vm['mac']}")
    lab.run_shell(name, f"ip address add {vm['ip']}/8 dev eth0; ip link set eth0 up")


def test_isolation_bridge_rules_and_rate_caps_keep_applying(lab):
    web, cache = get_port(lab, "web"), get_port(lab, "cache")
    lab.run_shell("h0", f"""
        bridge link set dev {web} isolated on; bridge link set dev {cache} isolated on
        nft add table bridge guests
        nft add chain bridge guests filter '{{ type filter hook forward priority 0; }}'
        nft add rule bridge guests filter iifname {web} oifname vxlan100 ip length 128 drop
        nft add rule bridge guests filter iifname vxlan100 oifname {cache} ip length 228 drop
        nft add rule bridge guests filter meta mark set 5
        ip link add shaper up type ifb
        tc qdisc add dev shaper root tbf rate 8mbit burst 20k latency 50ms
        tc qdisc add dev {web} root tbf rate 8mbit burst 20k latency 50ms
        tc qdisc add dev {web} ingress
        tc filter add dev {web} ingress u32 match u8 0 0 flowid :1 \
            action mirred egress redirect dev shaper""")

    def observe_behavior():
        return [can_reach(lab, *arguments) for arguments in (
            ("web", "remote"), ("web", "cache"), ("web", "remote", "-s100"),
            ("cache", "remote", "-s100"), ("remote", "cache", "-s200"), ("remote", "web", "-s200"))]

    expected = [True, False, False, True, False, True]
    assert observe_behavior() == expected
    lab.run_step(action="adopt", hosts="all")
    lab.run_step(action="stage", stage="switched")
    assert observe_behavior() == expected
    assert count_requests(lab, "web", ["cache", "remote"], "10.255.255.255") == [0, 1]
    for direction in ([], ["--reverse"]):
        summary = measure_tcp(lab, "web", "remote", "--time=1", *direction)
        assert 0 < summary["sum_received"]["bits_per_second"] < 10e6
    assert read_status(lab, "h0")["counters"]["sent_geneve"] > 100


def test_tag_rules_hold_between_local_guests_and_broadcasts_arrive_once(lab):
    lab.run_step(action="adopt", hosts="all")
    receivers = ["web", "cache", "remote", "teller", "vault"]
    assert count_requests(lab, "web", receivers[1:], "10.255.255.255") == [1, 1, 0, 0]
    assert count_requests(lab, "remote", receivers[:2], "10.255.255.255") == [1, 1]
    assert count_requests(lab, "web", receivers[1:], "10.0.0.2") == [1, 0, 0, 0]
    lab.run_shell("web", "ip neighbour replace 10.0.0.2 lladdr 02:00:00:00:00:02 dev eth0")
    lab.run_shell("cache", "ip neighbour replace 10.0.0.1 lladdr 02:00:00:00:00:01 dev eth0")
    lab.run_overlayctl("vm", "set-tags", "web", "9", "--wait")
    for address in ("10.0.0.2", "10.255.255.255"):
        assert count_requests(lab, "web", receivers[1:], address) == [0, 0, 0, 0]
    assert count_requests(lab, "cache", ["web"], "10.0.0.1") == [1]
    assert read_status(lab, "h0")["counters"]["drop_policy"] >= 3

    lab.run_shell("web", "ip link set eth0 address 02:00:00:00:00:03; "
                         "ip neighbour replace 10.0.0.2 lladdr 02:00:00:00:00:02 dev eth0")
    assert count_requests(lab, "web", ["cache"], "10.0.0.2") == [0]
    assert read_status(lab, "h0")["counters"]["drop_spoofed_source"] >= 1
    assert can_reach(lab, "cache", "remote")


@pytest.mark.parametrize("has_port_address", [True, False])
def test_restarted_guests_with_swapped_names_work_and_keep_their_networks(lab, has_port_address):
    lab.run_step(action="adopt", hosts="all")
    web, teller = get_port(lab, "web"), get_port(lab, "teller")
    lab.run_shell("h0", f"ip link delete {web}; ip link delete {teller}")
    start_guest(lab, "web", teller, has_port_address)
    start_guest(lab, "teller", web, has_port_address)
    wait_for_connectivity(lab, "teller", "vault")
    assert count_requests(lab, "vault", ["web", "teller"], "10.0.0.1") == [0, 1]
    if not has_port_address:
        # In a network with tag rules, a source address alone is no identity.
        assert not can_reach(lab, "web", "cache") and not can_reach(lab, "web", "remote")
        assert f"port {teller} of bridge br100 is blocked" in read_status(lab, "h0")["error"]
        lab.run_shell("h0", f"ip link set {teller} address fe:00:00:00:00:01")
    wait_for_connectivity(lab, "web", "remote")
    assert count_requests(lab, "remote", ["web", "teller"], "10.0.0.1") == [1, 0]
    assert read_status(lab, "h0")["error"] == ""


def test_router_advertisements_reach_no_host(lab):
    for host in lab.info["hosts"]:
        lab.run_shell(host, "sysctl -w net.ipv6.conf.default.accept_dad=0")
    lab.run_step(action="adopt", hosts="all")
    for host in lab.info["hosts"]:
        lab.run_shell(host, "sysctl -w net.ipv6.conf.all.disable_ipv6=0")
    lab.run_command("web", "/usr/bin/python3", "-c", SEND_ADVERTISEMENTS)
    assert can_reach(lab, "web", "remote")
    for vm in ("cache", "remote"):
        assert lab.read_kernel_counter(vm, "Icmp6InRouterAdvertisements") == 2
    for host in lab.info["hosts"]:
        assert lab.read_kernel_counter(host, "Icmp6InRouterAdvertisements") == 0


def test_oversize_frame_gets_its_signal_and_hand_back_restores_the_mtu(lab):
    def read_mtus():
        return [json.loads(lab.run_shell("h0", f"ip -json link show {name}"))[0]["mtu"]
                for name in ("br100", "vxlan100")]

    lab.run_step(action="adopt", hosts="all")
    lab.run_shell("web", "ip link set eth0 mtu 9000")
    result = lab.run_command("web", "ping", "-c1", "-W5", "-s8000", "-Mdo", "10.0.0.3", check=False)
    assert "mtu = 1550" in result.stdout
    assert read_mtus()[0] == 1550
    lab.run_step(action="hand_back", hosts="h0")
    assert read_mtus() == [1550, 1550]


def test_adoption_survives_a_reboot_without_a_command(lab):
    lab.run_step(action="adopt", hosts="all")
    lab.run_step(action="stage", stage="contracted")
    lab.run_step(action="power_loss", hosts="h0", name="reboot")
    lab.run_shell("h0", f"""
        for name in $(ip -json link | jq -r '.[].ifname' | grep -Evx 'lo|eth0|ovsegment1'); do
            ip link delete $name
        done
        ip link add br100 up type bridge
        ip link add vxlan100 master br100 up type vxlan id 100 dstport 4789 \
            local {lab.info["hosts"]["h0"]["address"]}""")
    lab.run_step(action="end", fault="reboot")
    start_guest(lab, "web", "vnet7")
    wait_for_connectivity(lab, "web", "remote")
    assert "owner: overlayd" in lab.run_command("h0", PROGRAM, "status").stdout


@pytest.mark.parametrize("is_peer_adopted", [False, True])
def test_tcp_is_intact_with_default_offloads_and_gro_below_a_bridge(lab, is_peer_adopted):
    """The hosts get a veth pair, whose receiver merges packets or takes them unsegmented."""
    addresses = {name: host["address"] for name, host in lab.info["hosts"].items()}
    lab.run_shell("h0", "ip link add wire mtu 1600 type veth peer wire netns h1 mtu 1600")
    for host, peer in (("h0", "h1"), ("h1", "h0")):
        lab.run_shell(host, f"""
            ip link add external up type bridge
            ip link set wire master external up
            ip route add {addresses[peer]} dev external""")
    for host in ("h0", "h1") if is_peer_adopted else ("h0",):
        take_over(lab, host, "--uplink=external")
    for namespace, device in (("h1", get_port(lab, "remote")), ("h0", "wire"),
                              ("guest-web", "eth0")):
        lab.pin_receive_queues(namespace, device)

    def check_transfers(window):
        for offloads in ("gro off", "gro on tso off tx-udp-segmentation off"):
            for host in addresses:
                lab.run_shell(host, f"ethtool -K wire {offloads}")
            wait_for_connectivity(lab, "remote", "web")
            result = measure_tcp(lab, "remote", "web", "--bytes=20M", f"--window={window}")
            assert result["sum_sent"]["retransmits"] < 500
            assert lab.read_kernel_counter("web", "TcpInCsumErrors") == 0
            assert lab.read_kernel_counter("web", "TcpExtTCPOFOQueue") == 0

    # At the kernel's speed, a larger window can overflow the veth pair's ring of 256 packets.
    check_transfers("128K")
    assert read_status(lab, "h0")["counters"]["kernel_delivered"] > 1000
    # A capture puts the port on the slow path, where the segmenter splits the merged packets.
    config = lab.info["hosts"]["h0"]["config"]
    lab.start_command("h0", BIN_DIRECTORY / "overlayd", "--config", config, "capture", "web",
                      "--count=4000000000", "--seconds=600", "--snapshot-length=64",
                      stdout=subprocess.DEVNULL)
    wait_until(lambda: any(port.get("path") == "slow" for port in read_status(lab, "h0")["ports"]),
               "the captured port is on the slow path")
    check_transfers("256K")
    assert json.loads(lab.run_shell("h0", "ip -json -stats link show ovsegment1"))[0][
        "stats64"]["rx"]["packets"] > 1000


def test_merge_refuses_the_output_of_a_failed_import(lab):
    result = lab.run_command("h0", PROGRAM, "import", "--host", "h0", "--merge", "/dev/stdin",
                             input_text="", check=False)
    assert (result.returncode, result.stdout) == (2, "") and "no host" in result.stderr


def test_virtual_address_fails_over_between_a_local_and_a_remote_guest(lab):
    virtual_mac = "00:00:5e:00:01:07"

    def start_serving(vm):
        lab.run_shell(vm, f"""
            sysctl -w net.ipv4.conf.all.arp_ignore=1
            ip link add link eth0 name vrrp address {virtual_mac} up type macvlan mode private
            ip address add 192.168.7.1/24 dev vrrp""")

    def check_service():
        lab.run_command("cache", "ping", "-c2", "-i0.1", "-w10", "192.168.7.1")

    for vm in ("web", "remote"):
        lab.run_overlayctl("vm", "set", vm, "--extra-macs", virtual_mac, "--wait")
    lab.run_shell("cache", "ip address add 192.168.7.2/24 dev eth0")
    start_serving("remote")
    check_service()
    lab.run_step(action="adopt", hosts="all")
    check_service()
    for old_master, new_master in (("remote", "web"), ("web", "remote")):
        lab.run_shell(old_master, "ip link delete vrrp")
        start_serving(new_master)
        # This broadcast stands for the master's advertisement.
        assert count_requests(lab, new_master, ["cache"], "192.168.7.255") == [1]
        check_service()
