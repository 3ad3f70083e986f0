"""One TCP connection to a QEMU guest survives everything that happens to its host."""

import json

from qemu_guest import EchoTransfer, QemuGuest
from running_lab import STAGES, format_fleet, format_vm, start_lab, wait_until


def format_scenario(host_builds):
    return (format_fleet(3) +
            "[underlay]\npaths = [{ delay_us = 50 }, { delay_us = 400 }, { delay_us = 900 }]\n"
            + "".join(f'[[hosts]]\nselect = "{host}"\nbuild = "{build}"\n'
                      for host, build in host_builds.items())
            + format_vm("client", "h0", "192.168.7.1", tags=[1])
            + format_vm("guest", "h1", "192.168.7.2", guest="external", tags=[2]))


def run_steps(lab, transfer, steps):
    transfer.wait_for_progress()
    for step in steps:
        lab.run_step(**step)
        transfer.wait_for_progress()
        print(step, transfer.read_verified_count(), "bytes verified")


def test_vhost_user_guest_through_upgrades_a_crash_and_the_cutover(tmp_path):
    with start_lab(tmp_path, format_scenario({"h1": "overlayd-vxlan"})) as lab:
        QemuGuest(lab, tmp_path, "guest", "h1")
        transfer = EchoTransfer(lab, "client", "guest")
        run_steps(lab, transfer, [dict(action="upgrade", hosts="h1", build="overlayd")])
        assert lab.read_kernel_counter("client", "TcpExtTCPOFOQueue") == 0
        run_steps(lab, transfer, [
            dict(action="kill", hosts="h1", duration_s=0),
            *(dict(action="stage", stage=stage) for stage in STAGES[1:]),
            dict(action="finalize"),
            dict(action="upgrade", hosts="all", build="overlayd-geneve")])
        assert lab.read_kernel_counter("client", "TcpInCsumErrors") == 0
        assert min(lab.stop()["frames_by_format"].values()) > 1000


def test_vhost_user_guest_migrates_between_a_converted_and_an_unconverted_host(tmp_path):
    with start_lab(tmp_path, format_scenario({"h2": "overlayd-vxlan"})) as lab:
        lab.run_step(action="stage", stage="switched", hosts="h0-h1")
        guest = QemuGuest(lab, tmp_path, "guest", "h1")
        transfer = EchoTransfer(lab, "client", "guest")
        transfer.wait_for_progress()
        for host, expected_format in (("h2", "vxlan"), ("h1", "geneve")):
            lab.run_overlayctl("vm", "move", "guest", host, "--wait")
            destination = QemuGuest(lab, tmp_path, "guest", host, is_incoming=True)
            guest.start_migration(destination)
            statistics = guest.finish_migration()
            guest = destination
            lab.run_overlayctl("wait", "--moves")
            transfer.wait_for_progress()
            trace = json.loads(lab.run_overlayctl("trace", "client", "guest", "--json"))
            assert (trace["destination_host"], trace["format"]) == (host, expected_format)
            print(f"to {host}: {statistics['total-time']} ms, stopped {statistics['downtime']} ms,",
                  lab.read_kernel_counter("client", "TcpRetransSegs"), "retransmissions so far")
        assert lab.read_kernel_counter("client", "TcpInCsumErrors") == 0
        lab.stop()


def test_frames_that_only_overlayd_has_written_survive_a_migration(tmp_path):
    """A guest that receives dirties the same pages itself, so its link stays down meanwhile."""
    with start_lab(tmp_path, format_scenario({})) as lab:
        guest = QemuGuest(lab, tmp_path, "guest", "h1")
        vm = lab.info["vms"]["guest"]
        lab.run_shell("client", f"ip neighbour replace {vm['ip']} lladdr {vm['mac']} dev eth0")
        guest.run_shell("ip link set eth0 down")
        lab.run_overlayctl("vm", "move", "guest", "h2", "--wait")
        destination = QemuGuest(lab, tmp_path, "guest", "h2", is_incoming=True)
        guest.set_migration_bandwidth(128)
        guest.start_migration(destination)
        wait_until(guest.get_memory_pass_number, "the first pass has begun")
        # The second pass has to copy these 48 MB, and nearly stops while the frames arrive.
        guest.run_shell("for i in $(seq 24); do cat /bin/sh; done >/file")
        guest.set_migration_bandwidth(32 << 10)
        wait_until(lambda: guest.get_memory_pass_number() > 1, "every page has been copied")
        guest.set_migration_bandwidth(128)
        lab.run_command("client", "ping", "-c20", "-i0.01", "-s1400", "-W1", vm["ip"], check=False)
        assert guest.get_memory_pass_number() > 1
        guest.set_migration_bandwidth(128 << 10)
        guest.finish_migration()
        assert destination.count_echo_requests() == 0
        destination.run_shell("ip link set eth0 up")
        assert destination.count_echo_requests() == 20
        lab.stop()


def test_tap_guest_with_offloads_through_adoption_hand_back_and_the_cutover(tmp_path):
    with start_lab(tmp_path, format_scenario({"h1": "stock"})) as lab:
        QemuGuest(lab, tmp_path, "guest", "h1")
        interface = lab.info["vms"]["guest"]["interface"]
        assert "tcp-segmentation-offload: on" in lab.run_shell("h1", f"ethtool -k {interface}")
        run_steps(lab, EchoTransfer(lab, "client", "guest"), [
            *(dict(action=action, hosts="h1") for action in ("adopt", "hand_back", "adopt")),
            dict(action="upgrade", hosts="h1", build="overlayd"),
            dict(action="stage", stage="contracted")])
        assert lab.read_kernel_counter("client", "TcpExtTCPOFOQueue") == 0
        assert lab.read_kernel_counter("client", "TcpInCsumErrors") == 0
        lab.stop()
