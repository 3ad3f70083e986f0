"""Debian's libvirtd and a QEMU guest, which starts and migrates with no call to Overlay."""

import json
import re
import uuid
from pathlib import Path

from harness import LinuxGuest, wait_until
from harness.namespace import BIN_DIRECTORY
from scripted_cloud import create_reporting_hosts, find_vm, wait_for_vm

TESTS_DIRECTORY = Path(__file__).parent.parent
# The fixture guest_image of CMakeLists.txt builds it.
IMAGE_DIRECTORY = BIN_DIRECTORY.parent / "guest"
GUEST_MAC = "52:54:00:77:00:02"
GUEST_IP = "10.100.0.100"
DOMAIN = f"""
<domain type='qemu'>
  <name>guest</name><uuid>{uuid.uuid4()}</uuid><memory unit='MiB'>193</memory>
  <metadata><overlay:tags xmlns:overlay='urn:overlay'>7</overlay:tags></metadata>
  <os>
    <type arch='x86_64' machine='pc'>hvm</type>
    <kernel>{IMAGE_DIRECTORY}/vmlinuz</kernel><initrd>{IMAGE_DIRECTORY}/initramfs.cpio</initrd>
    <cmdline>console=ttyS0 quiet no_timer_check guest_address={GUEST_IP}/24</cmdline>
  </os>
  <devices>
    <emulator>{TESTS_DIRECTORY}/adopt/run-qemu</emulator>
    <interface type='bridge'>
      <mac address='{GUEST_MAC}'/><source bridge='br100'/>
      <model type='virtio'/><driver name='qemu'/><rom enabled='no'/>
    </interface>
    <serial type='null'/><controller type='usb' model='none'/><memballoon model='none'/>
  </devices>
</domain>"""


def get_uri(host):
    return f"qemu+unix:///system?socket=/run/libvirt-{host.name}/libvirt-sock"


def run_virsh(host, *arguments, **options):
    return host.run_command("virsh", "--connect", get_uri(host), *arguments, **options)


def start_libvirtd(host, has_hook):
    host.create_network(100)
    host.start_process("libvirtd", "unshare", "--uts", "--pid", "--fork", "--mount-proc",
                       TESTS_DIRECTORY / "adopt" / "run-libvirtd", host.name,
                       host.runtime_directory, BIN_DIRECTORY, 10 if has_hook else 0)
    wait_until(lambda: run_virsh(host, "uri", check=False).returncode == 0, "libvirtd runs")


def start_domain(fleet, adopted_count, has_hook):
    """Returns the hosts, of which the first has the domain, and a client on an adopted one."""
    client_host, *hosts = create_reporting_hosts(fleet, 4, adopted_count + 1)
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--libvirt-tags=true")
    client = LinuxGuest(client_host)
    for host in hosts:
        start_libvirtd(host, has_hook)
    run_virsh(hosts[0], "create", "/dev/stdin", input_text=DOMAIN)
    wait_for_vm(fleet, GUEST_MAC, host=hosts[0].name, tags=[7])
    wait_until(lambda: client.can_ping(GUEST_IP), "the guest answers", 120)
    return hosts, client


def list_lost_echoes(client, source, destination):
    """Migrates the domain under 200 ICMP echoes a second."""
    ping = client.start_process("ping", "ping", "-n", "-i0.005", GUEST_IP)

    def read_replies():
        output = client.get_log_path("ping").read_text()
        return list(map(int, re.findall(r"icmp_seq=(\d+) ttl", output)))

    def wait_for_replies():
        goal = len(read_replies()) + 100
        wait_until(lambda: len(read_replies()) > goal, "the guest answers 100 more echoes")

    wait_for_replies()
    run_virsh(source, "migrate", "--live", "guest", get_uri(destination), "unix:///run/migration")
    client.fleet.run_overlayctl("wait", "--moves")
    wait_for_replies()
    ping.kill()
    numbers = read_replies()
    client.get_log_path("ping").unlink()
    lost_numbers = sorted(set(range(1, max(numbers) + 1)) - set(numbers))
    print(f"{source.name} to {destination.name}: lost {lost_numbers} of {max(numbers)} echoes")
    if "overlayd" == source.get_owner() == destination.get_owner():
        assert numbers == sorted(set(numbers))
    return lost_numbers


def start_frame_dump(host):
    """Returns the path of a capture of the frames that the domain's QEMU reads and writes."""
    path = Path(f"/run/{host.name}-qemu.pcap")
    run_virsh(host, "qemu-monitor-command", "guest", json.dumps({
        "execute": "object-add",
        "arguments": {"qom-type": "filter-dump", "id": "dump", "netdev": "hostnet0",
                      "file": str(path)}}))
    return path


def list_discardable_echoes(dump_path):
    """Without vhost-net, QEMU purges a frame that it has read while it paused the vCPUs, and then
    takes the next one from the device. Returns those two, unless the guest has answered them."""
    echoes = re.findall(rb"\x08\x00\x45.{8}\x01.{10}([\x00\x08])\x00.{4}(..)",
                        dump_path.read_bytes(), re.DOTALL)
    requests, replies = ([int.from_bytes(number, "big") for kind, number in echoes if kind == key]
                         for key in (b"\x08", b"\x00"))
    assert len(requests) >= 100 and len(replies) >= 100
    return set(requests[-2:]) - set(replies)


def check_migrations(fleet, has_hook):
    (first, second, unmanaged), client = start_domain(fleet, 2, has_hook)
    dump_path = start_frame_dump(first)
    for source, destination in ((first, second), (second, unmanaged), (unmanaged, first)):
        lost_numbers = list_lost_echoes(client, source, destination)
        wait_for_vm(fleet, GUEST_MAC, host=destination.name, tags=[7])
        if has_hook and source is first:
            assert set(lost_numbers) <= list_discardable_echoes(dump_path)
    audit = fleet.run_overlayctl("audit", "--limit=1000").stdout
    assert audit.count("started moving 1 VM") == 3 and "removed 1 VM" not in audit
    run_virsh(first, "destroy", "guest")
    wait_until(lambda: not find_vm(fleet, GUEST_MAC), "the VM is removed")


def test_libvirt_creates_and_migrates_a_domain(fleet):
    check_migrations(fleet, has_hook=True)


def test_libvirt_migrates_a_domain_without_the_hook(fleet):
    check_migrations(fleet, has_hook=False)
