"""What a host's report, and a guest's source address, can and cannot obtain."""

import signal

from harness import Layout, LinuxGuest, TapGuest, TcpStream, wait_until
from harness.namespace import BIN_DIRECTORY
from scripted_cloud import (create_reporting_hosts, find_vm, get_error, run_hook, wait_for_refusal,
                            wait_for_vm, write_domain)


def test_second_port_does_not_take_a_running_vm(fleet):
    hosts = create_reporting_hosts(fleet, 3, adopted_count=3)
    server, client = map(LinuxGuest, hosts[:2])
    client.wait_for_ping(server.ipv4)
    stream = TcpStream(client, server)
    duplicate = TapGuest(hosts[2], mac=server.mac)
    write_domain(hosts[2], duplicate, "migration in")
    duplicate.announce_address()
    refusal = run_hook(hosts[2], duplicate, timeout_s=2, check=False)
    assert refusal.returncode == 3 and "still runs on host 'h1'" in refusal.stderr
    stream.wait_for_progress()
    assert stream.finish_stream().is_clean
    assert find_vm(fleet, server.mac)["host"] == "h1"

    # The credentials of h3 speak for no other host.
    other = hosts[2].start_process(
        "other", BIN_DIRECTORY / "overlay-adopt", "agent", "--host=h1",
        f"--controller={fleet.endpoint}", f"--credentials={hosts[2].credentials}",
        f"--agent-directory={fleet.directory}/other")
    wait_until(lambda: "only as host 'h3'" in hosts[2].get_log_path("other").read_text(),
               "the controller refuses the agent")
    other.kill()
    assert find_vm(fleet, server.mac)["host"] == "h1"


def test_tags_come_only_from_the_operator_or_with_permission(fleet):
    hosts = create_reporting_hosts(fleet, 2, adopted_count=2)
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--rule=allow:7:7", "--default-tags=1")
    first, second = map(LinuxGuest, hosts)
    for guest in (first, second):
        write_domain(guest.host, guest, tags="7, 8")
    # Its report follows those of the metadata.
    for guest in (*map(LinuxGuest, hosts), first, second):
        wait_for_vm(fleet, guest.mac, tags=[1])
    assert not first.can_ping(second.ipv4)

    fleet.run_overlayctl("network", "set", "shop", "--libvirt-tags=true")
    first.wait_for_ping(second.ipv4)
    assert find_vm(fleet, first.mac)["tags"] == [7, 8]
    write_domain(hosts[0], first, tags="web")
    wait_until(lambda: "not 32-bit integers" in get_error(hosts[0]), "status names the domain")
    assert find_vm(fleet, first.mac)["tags"] == [7, 8]

    fleet.run_overlayctl("vm", "set-tags", find_vm(fleet, first.mac)["name"], 3)
    write_domain(hosts[0], first, tags="7")
    wait_until(lambda: not get_error(hosts[0]), "the agent has read the domain")
    write_domain(hosts[1], second, tags="9")
    wait_for_vm(fleet, second.mac, tags=[9])
    assert find_vm(fleet, first.mac)["tags"] == [3]


def test_frame_before_the_port_is_attached_identifies_it(fleet):
    [host] = create_reporting_hosts(fleet, 1, adopted_count=1,
                                    layout=Layout(has_libvirt_addresses=False))
    neighbor = TapGuest(host)
    neighbor.announce_address()
    wait_for_vm(fleet, neighbor.mac)
    # The agent could otherwise read the bridge's entry before overlayd removes it.
    for process in (host.agent, host.daemon):
        process.send_signal(signal.SIGSTOP)
    guest = TapGuest(host)
    guest.announce_address()
    host.daemon.send_signal(signal.SIGCONT)
    wait_until(lambda: guest.mac not in host.run_shell("bridge fdb show dynamic"),
               f"overlayd has attached {guest.port}")
    host.agent.send_signal(signal.SIGCONT)
    wait_for_vm(fleet, guest.mac, host=host.name)


def test_source_address_does_not_give_a_guest_another_vm(fleet):
    hosts = create_reporting_hosts(fleet, 3, adopted_count=2,
                                   layout=Layout(has_libvirt_addresses=False))
    mac = "52:54:00:99:00:01"
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--rule=allow:7:7", "--default-tags=1")
    fleet.run_overlayctl("vm", "add", "stopped", "--network=shop", "--host=h1", f"--mac={mac}",
                         "--port=adopted", "--interface=tap-stopped", "--tags=7", "--wait")
    for host in hosts:
        TapGuest(host, mac=mac).announce_address()
        wait_for_refusal(host, "only its guest's source address says that it is vm 'stopped'")
    assert wait_for_vm(fleet, mac, host="h1")["interface"] == "tap-stopped"

    # Nor does a guest get the tags of a VM whose address it has taken in advance.
    early = TapGuest(hosts[1])
    early.announce_address()
    wait_for_vm(fleet, early.mac, tags=[1])
    refusal = fleet.run_overlayctl("vm", "add", "late", "--network=shop", "--host=h2",
                                   f"--mac={early.mac}", "--port=adopted", "--tags=7", check=False)
    assert refusal.returncode == 3 and f"in use on interface '{early.port}'" in refusal.stderr


def test_vm_of_a_lost_host_starts_elsewhere(fleet):
    hosts = create_reporting_hosts(fleet, 3, adopted_count=3)
    server, client = map(LinuxGuest, hosts[:2])
    client.wait_for_ping(server.ipv4)
    hosts[0].agent.kill()
    hosts[0].stop_daemon(signal.SIGKILL)
    server.delete_guest()
    restarted = LinuxGuest(hosts[2], mac=server.mac)
    client.wait_for_ping(restarted.ipv4)
