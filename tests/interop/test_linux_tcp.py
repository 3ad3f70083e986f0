"""Linux TCP and ping between TAP guests, and a kernel VXLAN host, during a cutover."""

import json
import re
import subprocess

from running_lab import STAGES, format_fleet, format_vm, start_lab, wait_until

# Every lane has a slower path in one format than in the other, unless both select the same one.
UNEQUAL_PATHS = "[underlay]\npaths = [%s]\n" % ", ".join(
    f"{{ delay_us = {50 + 300 * index} }}" for index in range(16))


class IperfTransfer:
    """A gapless bidirectional transfer. Its window fits every queue, so nothing is dropped."""

    def __init__(self, lab, client, server, segment_size=1460):
        self._lab = lab
        self._vms = (client, server)
        # --bidir pairs its two connections by the order of their handshakes, which take different
        # paths. If that order differs at the two ends, both send on one connection and none reads.
        self._clients = [self._start_direction(5201, segment_size),
                         self._start_direction(5202, segment_size, "--reverse")]

    def _start_direction(self, port, segment_size, *options):
        client, server = self._vms
        self._lab.start_command(server, "iperf3", "--server", f"--port={port}",
                                stdout=subprocess.DEVNULL)
        wait_until(lambda: str(port) in self._lab.run_shell(server, "ss -Hltn"), "iperf3 listens")
        return self._lab.start_command(
            client, "iperf3", "--client", self._lab.info["vms"][server]["ip"], f"--port={port}",
            "--time=0", "--no-delay", "--window=128K", "--bitrate=20M", "--pacing-timer=200",
            f"--length={segment_size}", f"--set-mss={segment_size}", *options,
            stdout=subprocess.DEVNULL)

    def _read_received_bytes(self, vm):
        assert all(client.poll() is None for client in self._clients), "iperf3 has exited"
        sockets = self._lab.run_shell(vm, "ss -Htni")
        return max(map(int, re.findall(r"bytes_received:(\d+)", sockets)), default=0)

    def wait_for_progress(self):
        for vm in self._vms:
            goal = self._read_received_bytes(vm) + 500_000
            wait_until(lambda: self._read_received_bytes(vm) > goal, f"{vm} receives 500 kB more")

    def sum_counter(self, name):
        return sum(self._lab.read_kernel_counter(vm, name) for vm in self._vms)

    def check_order(self):
        for vm in self._vms:
            assert self._lab.read_kernel_counter(vm, "TcpExtTCPOFOQueue") == 0, (
                f"{vm} received segments out of order; "
                f"{self.sum_counter('TcpRetransSegs')} were retransmitted")

    def count_resets(self):
        return self.sum_counter("TcpOutRsts") + self.sum_counter("TcpEstabResets")


def send_ping(lab, source, destination, packet_size):
    return lab.run_command(source, "ping", "-c1", "-W10", "-Mdo", f"-s{packet_size - 28}",
                           lab.info["vms"][destination]["ip"], check=False)


def test_tcp_has_no_reset_and_no_out_of_order_segment_through_the_cutover(tmp_path):
    scenario = format_fleet(2) + UNEQUAL_PATHS + "".join(
        format_vm(name, f"h{index % 2}", f"192.168.7.{index + 1}", tags=range(index + 1))
        for index, name in enumerate("abcd"))
    with start_lab(tmp_path, scenario) as lab:
        # Large frames also hold their lane for an MTU probe, which would hide a missing drain.
        transfers = [IperfTransfer(lab, "a", "b"), IperfTransfer(lab, "c", "d", segment_size=1000)]
        # With the rollback, each lane moves once from its slower path to its faster one.
        for stage in ["legacy", "expanded", "switched", *STAGES]:
            lab.run_step(action="stage", stage=stage)
            for transfer in transfers:
                transfer.wait_for_progress()
        for transfer in transfers:
            assert transfer.count_resets() == 0
            transfer.check_order()
            assert transfer.sum_counter("TcpInCsumErrors") == 0
        report = lab.stop()
    assert report["final_stage"] == "contracted"
    assert min(report["frames_by_format"].values()) > 1000


def test_64_tag_bytes_signal_mtu_1486_and_tcp_carries_on(tmp_path):
    scenario = format_fleet(2) + UNEQUAL_PATHS + "".join(
        format_vm(name, host, f"192.168.7.{number}", tags=range(15))
        for number, (name, host) in enumerate([("a", "h0"), ("b", "h1"), ("pinger", "h0")], 1))
    with start_lab(tmp_path, scenario) as lab:
        transfer = IperfTransfer(lab, "a", "b")
        transfer.wait_for_progress()
        assert send_ping(lab, "pinger", "b", 1500).returncode == 0
        lab.run_step(action="stage", stage="contracted")
        assert "Frag needed and DF set (mtu = 1486)" in send_ping(lab, "pinger", "b", 1500).stdout
        assert send_ping(lab, "pinger", "b", 1486).returncode == 0
        transfer.wait_for_progress()
        assert "pmtu:1486" in lab.run_shell("a", "ss -Htni")
        assert transfer.count_resets() == 0
        lab.stop()


def test_unmanaged_host_exchanges_tcp_with_a_switched_host_and_blocks_committed(tmp_path):
    scenario = (format_fleet(3) + '[[hosts]]\nselect = "h2"\nbuild = "stock"\n'
                + UNEQUAL_PATHS + format_vm("a", "h0", "192.168.7.1", tags=range(15))
                + format_vm("b", "h1", "192.168.7.2") + format_vm("stock", "h2", "192.168.7.3"))
    with start_lab(tmp_path, scenario) as lab:
        # Host h2 must keep order itself: its guest's link is FIFO, and its kernel does not
        # move a connection to another outer source port after a retransmission.
        lab.pin_receive_queues("h2", lab.info["vms"]["stock"]["interface"])
        lab.pin_receive_queues("guest-stock", "eth0")
        lab.run_shell("stock", "sysctl -w net.core.txrehash=0")
        transfer = IperfTransfer(lab, "a", "stock")
        transfer.wait_for_progress()
        lab.run_step(action="stage", stage="switched", hosts="h0-h1")
        transfer.wait_for_progress()
        wait_until(lambda: "mtu = 1486" in send_ping(lab, "a", "b", 1500).stdout,
                   "h0 sends Geneve to h1")
        assert send_ping(lab, "a", "stock", 1500).returncode == 0
        assert transfer.count_resets() == 0
        transfer.check_order()
        assert lab.read_kernel_counter("h2", "UdpInCsumErrors") == 0

        lab.run_step(action="stage", stage="committed", wait=False)
        blockers = json.loads(lab.run_overlayctl("status", "--json"))["blockers"]
        assert ("h2", "unmanaged") in [(entry["host"], entry["reason"]) for entry in blockers]
        lab.stop()
