"""Processes are killed while a cloud creates, migrates and deletes VMs."""

import signal

import pytest

from harness import LinuxGuest, TapGuest, TcpStream, wait_until
from harness.namespace import BIN_DIRECTORY
from scripted_cloud import (add_reporting_hosts, create_reporting_hosts, find_vm, remove_domain,
                            run_hook, start_agent, wait_for_vm, write_domain)


def restart_agent(host):
    host.agent.kill()
    host.agent.wait()
    start_agent(host)


def restart_daemon(host):
    host.stop_daemon(signal.SIGKILL)
    host.start_daemon()


def migrate_domain(guest, host, before_hook=lambda: None, after_hook=lambda: None):
    old_host = guest.host

    def prepare_destination():
        write_domain(host, guest, "migration in")
        before_hook()
        run_hook(host, guest)
        after_hook()

    write_domain(old_host, guest, "migration out")
    guest.migrate_guest(host, prepare_destination)
    remove_domain(old_host, guest)
    write_domain(host, guest)


def finish_move(guest, stream):
    stream.wait_for_progress()
    wait_for_vm(guest.fleet, guest.mac, host=guest.host.name)
    guest.fleet.run_overlayctl("wait", "--moves")


def test_replica_is_killed_while_vms_change(fleet, recorder):
    hosts = fleet.create_hosts(3)
    endpoints = [fleet.endpoint, fleet.endpoint.replace(":7400", ":7402")]

    def start_replica(index):
        replica = fleet.underlay.start_process(
            f"replica{index}", BIN_DIRECTORY / "overlay-controller", f"--listen={endpoints[index]}",
            f"--credentials={fleet.directory}/credentials/controller")
        wait_until(lambda: fleet.run_overlayctl(f"--controller={endpoints[index]}", "status",
                                                check=False).returncode == 0, "the replica answers")
        return replica

    replicas = [fleet.controller, start_replica(1)]
    for host in hosts:
        host.config_path.write_text(
            host.config_path.read_text().replace(endpoints[0], '", "'.join(endpoints)))
    fleet.endpoint = fleet.environment["OVERLAY_CONTROLLER"] = ",".join(endpoints)
    add_reporting_hosts(fleet, adopted_count=2)
    bystanders = [recorder.add_guest(TapGuest(host, vni)) for host in hosts for vni in (100, 200)]
    mover, peer = LinuxGuest(hosts[0]), LinuxGuest(hosts[1])
    peer.wait_for_ping(mover.ipv4)
    stream = TcpStream(peer, mover)
    recorder.wait_for_connectivity()
    first_round = recorder.round_number
    for step, moment in enumerate(("before_hook", "after_hook", "after_hook", "before_hook")):
        replica = replicas[step % 2]
        created = recorder.add_guest(TapGuest(hosts[step % 3], 200))
        migrate_domain(mover, hosts[(step + 1) % 3], **{moment: replica.kill})
        finish_move(mover, stream)
        recorder.wait_for_connectivity()
        recorder.delete_guest(created)
        wait_until(lambda: not find_vm(fleet, created.mac), "the VM is removed")
        replicas[step % 2] = start_replica(step % 2)
    assert stream.finish_stream().is_clean
    assert not recorder.list_lost_rounds(bystanders, first_round)
    recorder.assert_isolation()


@pytest.mark.parametrize("restart_process", [restart_agent, restart_daemon])
def test_host_process_is_killed_during_a_migration(fleet, restart_process):
    h1, h2, h3 = create_reporting_hosts(fleet, 3, adopted_count=3)
    mover, peer = LinuxGuest(h1), LinuxGuest(h3)
    peer.wait_for_ping(mover.ipv4)
    fleet.run_overlayctl("stage", "expanded", "--all", "--wait")
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    stream = TcpStream(peer, mover)
    for victim in (h1, h2):
        for moment in ("before_hook", "after_hook"):
            for destination in (h2, h1):
                migrate_domain(mover, destination, **{moment: lambda: restart_process(victim)})
                finish_move(mover, stream)
    assert stream.finish_stream().is_clean
    assert "removed 1 VM" not in fleet.run_overlayctl("audit", "--limit=1000").stdout


@pytest.mark.parametrize("restart_process", [restart_agent, restart_daemon])
@pytest.mark.parametrize("victim_index", [0, 1])
def test_guest_leaves_or_arrives_while_a_host_process_is_down(fleet, restart_process, victim_index):
    h1, h2, h3 = hosts = create_reporting_hosts(fleet, 3, adopted_count=3)
    mover, peer = LinuxGuest(h1), LinuxGuest(h3)
    peer.wait_for_ping(mover.ipv4)
    stream = TcpStream(peer, mover)
    victim = hosts[victim_index]
    process = victim.agent if restart_process is restart_agent else victim.daemon
    migrate_domain(mover, h2, after_hook=process.kill)
    restart_process(victim)
    finish_move(mover, stream)
    assert stream.finish_stream().is_clean
