"""tshark and Open vSwitch agree with our encoding of both formats."""

import re
import subprocess

from running_lab import format_fleet, format_vm, start_lab, wait_until

TAGS = [0x0A0B0C0D, 7]
TAG_DATA = "".join(f"{tag:08x}" for tag in TAGS)
FULL_TAG_DATA = "".join(f"{tag:08x}" for tag in range(15))
RESERVED_BITS_FILTER = ("(vxlan && (vxlan[1:3] != 00:00:00 || vxlan[7] != 00)) || "
                        "(geneve && (geneve[1] & 3f || geneve[7] != 00))")
PING_COUNT = 20
SCENARIO = (format_fleet(3) + 'rules = [{ source_tag = 666, allow = false }]\n'
            '[[hosts]]\nselect = "h2"\npresent = false\n'
            + format_vm("a", "h0", "192.168.7.1", tags=TAGS)
            + format_vm("b", "h1", "192.168.7.2", tags=range(15)))


def send_pings(lab, source, address, *options):
    """Returns the number of replies."""
    output = lab.run_command(source, "ping", "-q", f"-c{PING_COUNT}", "-i0.01", *options, address,
                             check=False).stdout
    return int(re.search(r"(\d+) received", output)[1])


def dissect_capture(path, display_filter, *fields):
    return subprocess.run(
        ["tshark", "-r", path, "-o", "ip.check_checksum:TRUE", "-o", "udp.check_checksum:TRUE",
         "-Y", display_filter, "-T", "fields", *(f"-e{field}" for field in fields)],
        capture_output=True, text=True, check=True).stdout.splitlines()


def test_tshark_dissects_tenant_and_control_packets_of_both_formats(tmp_path):
    with start_lab(tmp_path, SCENARIO, "--capture") as lab:
        for stage in ("legacy", "contracted"):
            lab.run_step(action="stage", stage=stage)
            assert send_pings(lab, "a", "192.168.7.2", "-W10") == PING_COUNT
        lab.stop()
    path = lab.capture_path
    assert dissect_capture(path, "vxlan.vni == 7 && icmp", "vxlan.flags", "vxlan.vni") == [
        "0x0800\t7"] * 2 * PING_COUNT
    assert dissect_capture(
        path, "geneve.vni == 7 && icmp", "geneve.version", "geneve.flags", "geneve.proto_type",
        "geneve.option.class", "geneve.option.type", "geneve.option.unknown.data") == [
        f"0\t0x00\t0x6558\t0xff01\t0x01\t{data}"
        for data in (TAG_DATA, FULL_TAG_DATA)] * PING_COUNT
    assert dissect_capture(path, RESERVED_BITS_FILTER, "frame.number") == []
    assert dissect_capture(path, "vxlan.vni == 16777215", "frame.number")
    assert dissect_capture(path, "geneve.vni == 16777215", "frame.number")
    assert dissect_capture(path, "geneve.flags.oam == 1", "frame.number") == []
    # The background's random UDP ports would select unrelated dissectors for its payloads.
    assert dissect_capture(
        path, "(vxlan.vni in {7, 16777215} || geneve.vni in {7, 16777215}) && "
        '(_ws.malformed || _ws.expert.severity >= "Warning")', "_ws.expert.message") == []


def test_tshark_dissects_the_sequence_option(tmp_path):
    scenario = SCENARIO.replace("rules = [", "loss_repair = true\nrules = [")
    with start_lab(tmp_path, scenario, "--capture") as lab:
        lab.run_step(action="stage", stage="contracted")
        assert send_pings(lab, "a", "192.168.7.2", "-W10") == PING_COUNT
        lab.stop()
    path = lab.capture_path
    rows = [row.split("\t") for row in dissect_capture(
        path, "geneve.vni == 7 && icmp.type == 8", "geneve.flags", "geneve.option.class",
        "geneve.option.type", "geneve.option.unknown.data")]
    assert [row[:3] for row in rows] == [["0x00", "0xff01,0xff01", "0x01,0x02"]] * PING_COUNT
    options = [row[3].removeprefix(f"{TAG_DATA},") for row in rows]
    assert len({option[:8] for option in options} - {"00000000"}) == 1
    assert len({option[8:] for option in options}) == PING_COUNT
    assert dissect_capture(path, RESERVED_BITS_FILTER, "frame.number") == []
    assert dissect_capture(
        path, 'geneve.vni in {7, 16777215} && (_ws.malformed || _ws.expert.severity >= "Warning")',
        "_ws.expert.message") == []


class OpenVswitch:
    """The userspace datapath, in the otherwise empty namespace of h2."""

    def __init__(self, lab, directory):
        self._lab = lab
        directory.mkdir()
        # The lab counts every IPv6 packet in a host's stack as a leak. The devices that these tests
        # add to h1 and h2 would exchange neighbor discovery with each other and with the guests.
        for target, devices in (("h1", "default"), ("h2", "default"), ("a", "all"), ("b", "all")):
            lab.run_shell(target, f"echo 1 > /proc/sys/net/ipv6/conf/{devices}/disable_ipv6")
        self._exports = "export " + " ".join(
            f"OVS_{name}DIR={directory}" for name in ("RUN", "DB", "LOG", "SYSCONF"))
        self.run_shell("""
            ovsdb-tool create
            ovsdb-server --remote=punix:$OVS_RUNDIR/db.sock --detach --log-file --pidfile
            ovs-vsctl --no-wait init
            ovs-vswitchd --detach --log-file --pidfile
            ovs-vsctl add-br tenant -- set bridge tenant datapath_type=netdev fail_mode=secure
            for type in vxlan geneve; do
              ovs-vsctl add-port tenant $type -- \\
                set interface $type type=$type options:key=flow options:remote_ip=flow
            done
            ovs-ofctl add-tlv-map tenant '{class=0xff01,type=0x01,len=8}->tun_metadata0'""")

    def run_shell(self, script):
        return self._lab.run_shell("h2", f"{self._exports}\n{script}")

    def add_underlay_bridge(self, device, address):
        mac = bytes([2, 0, *map(int, address.split("."))]).hex(":")
        self.run_shell(f"""
            ip address flush dev {device}
            ip link set {device} up
            ovs-vsctl add-br underlay -- add-port underlay {device} -- \\
              set bridge underlay datapath_type=netdev other-config:hwaddr={mac}
            ip address add {address}/8 dev underlay
            ip link set underlay up""")

    def count_packets(self, match):
        flows = self.run_shell(f"ovs-ofctl dump-flows tenant {match}")
        return int(re.search(r"n_packets=(\d+)", flows)[1])


def test_open_vswitch_decapsulates_our_geneve_and_reads_the_tags(tmp_path):
    """Open vSwitch grants no lease, so it gets a mirror of the packets that h1 receives."""
    with start_lab(tmp_path, SCENARIO) as lab:
        lab.run_step(action="stage", stage="contracted")
        switch = OpenVswitch(lab, tmp_path / "ovs")
        # Adding a qdisc for a tc mirror would drop the packets that eth0 is sending.
        lab.run_shell("h1", """
            ip link add mirror mtu 1600 up type veth peer name mirror mtu 1600 netns h2
            nft 'table netdev mirror { chain ingress {
              type filter hook ingress device eth0 priority 0; ip protocol udp dup to mirror; }; }'
            """)
        lab.run_shell("h2", "ip address flush dev eth0")
        switch.add_underlay_bridge("mirror", lab.info["hosts"]["h1"]["address"])
        match = (f"in_port=geneve,tun_id=7,tun_metadata0=0x{TAG_DATA},icmp,icmp_type=8,"
                 f"dl_src={lab.info['vms']['a']['mac']},nw_src=192.168.7.1,nw_dst=192.168.7.2")
        switch.run_shell(f"ovs-ofctl add-flow tenant {match},actions=drop\n"
                         "ovs-appctl revalidator/wait")
        assert send_pings(lab, "a", "192.168.7.2", "-W10") == PING_COUNT
        wait_until(lambda: switch.count_packets(match) == PING_COUNT, "every request has matched")
        lab.stop()


def test_we_decapsulate_geneve_from_open_vswitch_and_enforce_its_tags(tmp_path):
    with start_lab(tmp_path, SCENARIO) as lab:
        address, peer_address = (lab.info["hosts"][name]["address"] for name in ("h2", "h0"))
        lab.run_step(action="stage", stage="expanded")
        lab.run_overlayctl("host", "add", "ovs", "--address", address, "--unmanaged")
        lab.run_overlayctl("vm", "add", "ovs-guest", "--network", "tenant", "--host", "ovs",
                           "--mac", "02:00:00:00:07:03", "--wait")
        switch = OpenVswitch(lab, tmp_path / "ovs")
        switch.add_underlay_bridge("eth0", address)
        switch.run_shell("""
            ovs-vsctl set bridge tenant other-config:hwaddr=02:00:00:00:07:03
            ip address add 192.168.7.3/24 dev tenant
            ip link set tenant up
            ovs-ofctl add-flow tenant in_port=vxlan,tun_id=7,actions=LOCAL""")

        def set_tag(tag):
            switch.run_shell(
                f"ovs-ofctl add-flow tenant 'in_port=LOCAL,actions=set_tunnel:7,"
                f"set_field:{peer_address}->tun_dst,set_field:0x1{tag:08x}->tun_metadata0,"
                "output:geneve'\novs-appctl revalidator/purge")

        set_tag(665)
        wait_until(lambda: send_pings(lab, "h2", "192.168.7.1", "-W1") == PING_COUNT,
                   "a answers Geneve with an allowed tag")
        set_tag(666)
        assert send_pings(lab, "h2", "192.168.7.1", "-W1") == 0
        lab.stop()
