"""Debian's libvirtd and QEMU guests on adopted hosts. No step runs overlay-adopt by hand."""

import re
import subprocess
import uuid
from pathlib import Path

from qemu_guest import IMAGE_DIRECTORY, SOURCE_DIRECTORY, EchoTransfer
from running_lab import BIN_DIRECTORY, format_fleet, format_vm, start_lab, wait_until

# The VMs "first" and "second" make the lab create the bridges.
SCENARIO = (format_fleet(3).replace("[fleet]", '[fleet]\nbuild = "stock"')
            + "rules = [{ source_tag = 9, allow = false }]\n"
            + format_vm("client", "h0", "192.168.7.1") + format_vm("first", "h1", "192.168.7.11")
            + format_vm("second", "h2", "192.168.7.12"))
GUEST_MAC = "52:54:00:77:00:02"
GUEST_IP = "192.168.7.2"
BLOCKED_IP = "192.168.7.66"
FILTER = f"""
<filter name='block-one-address' chain='ipv4'>
  <rule action='drop' direction='in'><ip srcipaddr='{BLOCKED_IP}'/></rule>
  <rule action='accept' direction='inout' priority='900'/>
</filter>"""
DOMAIN = f"""
<domain type='qemu'>
  <name>guest</name><uuid>{uuid.uuid4()}</uuid><memory unit='MiB'>193</memory>
  <os>
    <type arch='x86_64' machine='pc'>hvm</type>
    <kernel>{IMAGE_DIRECTORY}/vmlinuz</kernel><initrd>{IMAGE_DIRECTORY}/initramfs.cpio</initrd>
    <cmdline>console=ttyS0 quiet no_timer_check guest_address={GUEST_IP}/24</cmdline>
  </os>
  <devices>
    <emulator>{Path(__file__).parent}/run-qemu</emulator>
    <interface type='bridge'>
      <mac address='{GUEST_MAC}'/><source bridge='br7'/>
      <model type='virtio'/><driver name='qemu'/><rom enabled='no'/>
      <filterref filter='block-one-address'/><port isolated='yes'/>
    </interface>
    <serial type='null'/><controller type='usb' model='none'/><memballoon model='none'/>
  </devices>
</domain>"""


def get_uri(host):
    return f"qemu+unix:///system?socket=/run/libvirt-{host}/libvirt-sock"


def run_virsh(lab, host, *arguments, **options):
    return lab.run_command(host, "virsh", "--connect", get_uri(host), *arguments, **options)


def start_libvirtd(lab, host, directory):
    lab.start_command(host, "unshare", "--uts", "--pid", "--fork", "--mount-proc",
                      Path(__file__).parent / "run-libvirtd",
                      host, lab.info["hosts"][host]["runtime_directory"], BIN_DIRECTORY)
    wait_until(lambda: run_virsh(lab, host, "uri", check=False).returncode == 0, "libvirtd runs")
    run_virsh(lab, host, "nwfilter-define", directory / "filter.xml")


def can_reach_guest(lab, source, *options):
    return lab.run_command(source, "ping", "-c1", "-W1", *options, GUEST_IP,
                           check=False).returncode == 0


def check_filters(lab, neighbor):
    """`neighbor` is on the guest's host."""
    wait_until(lambda: can_reach_guest(lab, "client"), "the guest answers")
    assert not can_reach_guest(lab, "client", "-I", BLOCKED_IP)
    assert not can_reach_guest(lab, neighbor)


class EchoStream:
    """ICMP echoes from the client to the guest, 200 a second."""

    def __init__(self, lab, path):
        self._path = path
        with path.open("w") as output:
            lab.start_command("client", "ping", "-n", "-i0.005", "-w600", GUEST_IP, stdout=output)

    def read_replies(self):
        """Waits for further replies, and returns all as (sequence number, round trip in ms)."""
        def parse_replies():
            return [(int(number), float(time_ms)) for number, time_ms in
                    re.findall(r"icmp_seq=(\d+) ttl=\d+ time=([\d.]+) ms", self._path.read_text())]

        goal = len(parse_replies()) + 100
        wait_until(lambda: len(parse_replies()) > goal, "the guest answers 100 more echoes")
        return parse_replies()


def test_domain_is_created_restarted_and_migrated_with_its_filters(tmp_path):
    subprocess.run(["flock", BIN_DIRECTORY, SOURCE_DIRECTORY / "guest" / "build-image",
                    IMAGE_DIRECTORY], check=True)
    (tmp_path / "filter.xml").write_text(FILTER)
    (tmp_path / "domain.xml").write_text(DOMAIN)
    with start_lab(tmp_path, SCENARIO) as lab:
        lab.run_step(action="adopt", hosts="all")
        lab.run_step(action="stage", stage="switched")
        lab.run_shell("client", f"ip address add {BLOCKED_IP}/32 dev eth0")
        for host, neighbor in (("h1", "first"), ("h2", "second")):
            start_libvirtd(lab, host, tmp_path)
            port = lab.info["vms"][neighbor]["interface"]
            lab.run_shell(host, f"bridge link set dev {port} isolated on")

        refusal = run_virsh(lab, "h1", "create", tmp_path / "domain.xml", check=False)
        assert refusal.returncode != 0 and "overlayctl vm add" in refusal.stderr
        lab.run_overlayctl("vm", "add", "guest", "--network", "tenant", "--host", "h1",
                           "--mac", GUEST_MAC, "--port", "adopted")
        run_virsh(lab, "h1", "create", tmp_path / "domain.xml")
        check_filters(lab, "first")
        run_virsh(lab, "h1", "destroy", "guest")
        run_virsh(lab, "h1", "create", tmp_path / "domain.xml")
        check_filters(lab, "first")

        lab.info["vms"]["guest"] = {"ip": GUEST_IP}
        transfer = EchoTransfer(lab, "client", "guest")
        transfer.wait_for_progress()
        migration = ["migrate", "--live", "guest", get_uri("h2"), "unix:///run/migration"]
        refusal = run_virsh(lab, "h1", *migration, check=False)
        assert refusal.returncode != 0 and "overlayctl vm move" in refusal.stderr
        lab.run_overlayctl("vm", "move", "guest", "h2", "--wait")
        stream = EchoStream(lab, tmp_path / "ping.log")
        stream.read_replies()
        run_virsh(lab, "h1", *migration)
        lab.run_overlayctl("wait", "--moves")
        numbers, round_trips_ms = zip(*stream.read_replies())
        print(f"{len(numbers)} of {numbers[-1]} echoes, within {max(round_trips_ms)} ms")
        assert list(numbers) == sorted(set(numbers))
        # Without vhost-net, QEMU takes one frame from the device after it has stopped the guest.
        assert numbers[-1] - len(numbers) <= 1
        transfer.wait_for_progress()
        check_filters(lab, "second")
        assert can_reach_guest(lab, "first")
        assert lab.read_kernel_counter("client", "TcpInCsumErrors") == 0
        lab.stop()
