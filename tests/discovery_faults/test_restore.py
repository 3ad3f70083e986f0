"""etcd is restored from a snapshot while hosts report their ports."""

import shutil

from harness import TapGuest, wait_until
from scripted_cloud import (create_reporting_hosts, read_inventory, start_agent, wait_for_vm,
                            write_domain)


def save_snapshot(fleet):
    fleet.underlay.run_command("etcdctl", "snapshot", "save", fleet.directory / "snapshot.db")


def restore_snapshot(fleet):
    fleet.etcd.kill()
    fleet.etcd.wait()
    data_directory = fleet.directory / "etcd"
    shutil.rmtree(data_directory)
    fleet.underlay.run_command("etcdctl", "snapshot", "restore", fleet.directory / "snapshot.db",
                               "--data-dir", data_directory)
    fleet.etcd = fleet.underlay.start_process("etcd", "etcd", "--data-dir", data_directory)


def apply_stale_export(fleet):
    """Steps 3 and 4 of the runbook, for an operator whose cloud writes no inventory file."""
    wait_until(lambda: "detect-restore" in fleet.run_overlayctl("audit", check=False).stdout,
               "the controller detects the restore")
    wait_until(lambda: "needs_readback" not in fleet.run_overlayctl("status").stdout,
               "the hosts have rejoined")
    fleet.inventory_path.write_text(fleet.run_overlayctl("export", "--stale").stdout)
    fleet.run_overlayctl("apply", fleet.inventory_path, "--wait", "--skip-absent")


def wait_for_inventory(fleet, network_name=None):
    expected = sorted((guest.mac, network_name or f"vni-{guest.vni}", guest.host.name)
                      for guest in fleet.guests)
    wait_until(lambda: expected == sorted((vm["mac"], vm["network"], vm["host"])
                                          for vm in read_inventory(fleet).get("vm", [])),
               f"the inventory has the VMs {expected}")


def test_reports_repair_a_restored_inventory(fleet, recorder):
    h1, h2, h3 = hosts = create_reporting_hosts(fleet, 3, adopted_count=2)
    old_guests = [recorder.add_guest(TapGuest(host, vni)) for host in hosts for vni in (100, 200)]
    deleted, moved = (recorder.add_guest(TapGuest(h1)) for _ in range(2))
    recorder.wait_for_connectivity()
    wait_for_inventory(fleet)
    save_snapshot(fleet)
    for guest in (deleted, moved):
        recorder.delete_guest(guest)
    recorder.add_guest(TapGuest(h1, 200, mac=deleted.mac))
    recorder.add_guest(TapGuest(h2, mac=moved.mac))
    for host in (h1, h2, h3):
        recorder.add_guest(TapGuest(host, 300))
    recorder.wait_for_connectivity()
    first_round = recorder.round_number
    restore_snapshot(fleet)
    recorder.add_guest(TapGuest(h2, 200))
    apply_stale_export(fleet)
    recorder.wait_for_connectivity()
    wait_for_inventory(fleet)
    recorder.assert_isolation()
    assert not recorder.list_lost_rounds(old_guests, first_round)


def test_restore_does_not_interrupt_a_vm_that_the_snapshot_lacks(fleet, recorder):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2)
    save_snapshot(fleet)
    guests = [recorder.add_guest(TapGuest(host)) for host in (h1, h2)]
    recorder.wait_for_connectivity()
    first_round = recorder.round_number
    restore_snapshot(fleet)
    apply_stale_export(fleet)
    wait_for_inventory(fleet)
    assert not recorder.list_lost_rounds(guests, first_round)


def test_restore_does_not_interrupt_vms_that_have_changed_their_host_or_port(fleet, recorder):
    """The agent of h2 is down, so only its overlayd can name its VMs."""
    h1, h2, h3 = hosts = create_reporting_hosts(fleet, 3, adopted_count=2)
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--rule=allow:1:1", "--default-tags=1")
    guests = [recorder.add_guest(TapGuest(host)) for host in hosts]
    moved, deleted = (recorder.add_guest(TapGuest(h1)) for _ in range(2))
    recorder.wait_for_connectivity()
    save_snapshot(fleet)
    for guest in (moved, deleted):
        recorder.delete_guest(guest)
    guests += [recorder.add_guest(guest)
               for guest in (TapGuest(h2, mac=moved.mac), TapGuest(h2), TapGuest(h3))]
    recorder.wait_for_connectivity()
    wait_for_inventory(fleet, network_name="shop")
    fleet.run_overlayctl("wait")
    first_round = recorder.round_number
    h2.agent.kill()
    restore_snapshot(fleet)
    wait_until(lambda: fleet.get_status()["is_inventory_stale"], "the restore is detected")
    wait_until(lambda: fleet.get_status()["hosts"][2]["is_agent_connected"], "h3 has rejoined")
    apply_stale_export(fleet)
    wait_for_inventory(fleet, network_name="shop")
    recorder.wait_for_rounds(25)
    assert not recorder.list_lost_rounds(guests, first_round)


def test_host_does_not_resume_from_a_revision_that_the_store_has_repeated(fleet, recorder):
    h1, h2 = hosts = create_reporting_hosts(fleet, 2, adopted_count=2)
    for host in hosts:
        recorder.add_guest(TapGuest(host))
    recorder.wait_for_connectivity()
    save_snapshot(fleet)
    h1.stop_daemon()
    deleted = TapGuest(h1)
    write_domain(h1, deleted)
    wait_for_vm(fleet, deleted.mac)
    lost_revision = fleet.get_status()["revision"]
    wait_until(lambda: h2.get_status()["saved_revision"] == int(lost_revision),
               "h2 has saved the revision")
    # Afterwards, only the state file of h2 has lost_revision.
    for process in (h1.agent, h2.agent, h2.daemon, fleet.controller):
        process.kill()
        process.wait()
    deleted.delete_guest()
    restore_snapshot(fleet)
    fleet.start_controller()
    start_agent(h1)
    h1.start_daemon()
    for _ in range(2):
        wait_for_vm(fleet, recorder.add_guest(TapGuest(h1)).mac)
    assert int(fleet.get_status()["revision"]) > int(lost_revision)
    start_agent(h2)
    h2.start_daemon()
    apply_stale_export(fleet)
    recorder.wait_for_connectivity()
    wait_for_inventory(fleet)
