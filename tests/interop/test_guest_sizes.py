"""Linux guests with sizes that the new format, or any path, does not carry."""

import subprocess

from running_lab import format_fleet, format_vm, start_lab, wait_until

SCENARIO = (format_fleet(2) + format_vm("a", "h0", "192.168.7.1", tags=range(15))
            + format_vm("b", "h1", "192.168.7.2"))
DROP_ICMP_ERRORS = """add table inet guest
add chain inet guest input { type filter hook input priority 0; }
add rule inet guest input icmp type destination-unreachable drop
add rule inet guest input icmpv6 type packet-too-big drop
"""


def test_large_packets_get_signals_and_tcp_needs_none(tmp_path):
    with start_lab(tmp_path, SCENARIO) as lab:
        for number, vm in enumerate("ab", 1):
            lab.run_shell(vm, f"ip address add fd00::{number}/64 dev eth0 nodad")
        lab.start_command("b", "iperf3", "--server", stdout=subprocess.DEVNULL)
        lab.run_step(action="stage", stage="switched")

        def ping_group():
            return lab.run_command("a", "ping", "-6", "-L", "-Mwant", "-s4000", "-c1", "-W1",
                                   "-Ifd00::1", "ff02::1%eth0", check=False).stdout

        wait_until(lambda: "bytes from" in ping_group(), "large IPv6 multicast is answered")
        assert lab.read_kernel_counter("a", "Icmp6InPktTooBigs") > 0

        lab.run_shell("h0", f"ip link set {lab.info['vms']['a']['interface']} mtu 65000")
        lab.run_shell("a", "ip link set eth0 mtu 65000")
        ping = lab.run_command("a", "ping", "-c1", "-W10", "-Mdo", "-s60000", "192.168.7.2",
                               check=False)
        assert "Frag needed and DF set (mtu = 9202)" in ping.stdout

        lab.run_shell("a", "ip link set eth0 mtu 1500; ip route flush cache")
        lab.run_command("a", "nft", "-f", "-", input_text=DROP_ICMP_ERRORS)
        for address in ("192.168.7.2", "fd00::2"):
            wait_until(lambda: "5201" in lab.run_shell("b", "ss -Hltn"), "iperf3 listens")
            lab.run_command("a", "timeout", "30", "iperf3", "--client", address, "--bytes=2M",
                            "--window=64K")
        lab.stop()
