"""A whole fleet in which a host reboots while every controller is down."""
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from running_lab import format_fleet, format_vm, start_lab, wait_until


def count_replies(lab):
    with lab.start_command("client", "ping", "-c", "10", "-i", "0.2", "-W", "1", "10.0.0.2",
                           stdout=subprocess.PIPE) as process:
        return process.stdout.read().count("bytes from")


def remove_owner_marks(lab, vm_name, host):
    """overlayd gives a TAP device to no other VM or network while it has these names."""
    interface = lab.info["vms"][vm_name]["interface"]
    (link,) = json.loads(lab.run_command(host, "ip", "-json", "link", "show", interface).stdout)
    address_mark, network_mark = sorted(link["altnames"], reverse=True)
    assert address_mark.startswith("overlay-vni") and network_mark.startswith("overlay-net")
    for mark in (address_mark, network_mark):
        lab.run_command(host, "ip", "link", "property", "del", "dev", interface, "altname", mark)


def reuse_vni_and_interface(lab):
    """The client keeps VNI 7 under another network, and the server's TAP device leaves it."""
    client, server = lab.info["vms"]["client"], lab.info["vms"]["server"]
    lab.run_overlayctl("network", "remove", "tenant", "--with-vms", "--wait")
    remove_owner_marks(lab, "client", "h0")
    remove_owner_marks(lab, "server", "h1")
    for command in [
        "network add second --vni 7",
        "network add third --vni 300",
        f"vm add a --network second --host h0 --mac {client['mac']} --port tap "
        f"--interface {client['interface']}",
        f"vm add b --network second --host h1 --mac {server['mac']}",
        f"vm add c --network third --host h1 --mac {server['mac']} --port tap "
        f"--interface {server['interface']}",
    ]:
        lab.run_overlayctl(*command.split(), "--wait")


@pytest.mark.parametrize("uplink", ["udp", "af-xdp", "vhost-user"])
def test_only_a_current_disk_forwards_after_a_reboot(tmp_path, uplink):
    scenario = (format_fleet(8) + format_vm("client", "h0", "10.0.0.1") +
                format_vm("server", "h1", "10.0.0.2"))
    scenario = scenario.replace("[fleet]\n", f'[fleet]\nuplink = "{uplink}"\nworkers = 2\n')
    with ThreadPoolExecutor() as executor, start_lab(tmp_path, scenario) as lab:
        lab.run_step(action="settle")
        lab.run_step(action="snapshot_disk", hosts="h1")
        lab.run_step(action="kill", hosts="controllers", name="first")
        lab.run_step(action="power_loss", hosts="h0-h7", duration_s=0.1)
        assert count_replies(lab) > 0
        lab.run_step(action="end", fault="first")

        reuse_vni_and_interface(lab)
        assert count_replies(lab) == 0
        lab.run_step(action="kill", hosts="controllers", name="second")
        # A real reboot removes the mark, so only the witnesses can stop the stale disk.
        remove_owner_marks(lab, "server", "h1")
        reboot = executor.submit(lab.run_step, action="power_loss", hosts="h1", disk="stale",
                                 duration_s=0.1)
        wait_until(lambda: reboot.done() or any("requires" in path.read_text() for path in
                                                (tmp_path / "output").rglob("*h1*.log")),
                   "h1 is live or has been refused")
        assert count_replies(lab) == 0
        lab.run_step(action="end", fault="second")
        reboot.result()
        assert count_replies(lab) == 0
        lab.stop()
