#!/usr/bin/env python3
"""In a network with rules, an Incus container gets a tag, and is restarted on the same host.

Incus gives its veth pair a new random name at each start. The tag has declared the entry, which
keeps the former name, so the port is blocked for good. With --control, the container has no tag.
"""

from connectors_setup import ConnectorFleet, scripted_cloud
from harness import Layout, LinuxGuest, poll_until, run_scenario, wait_until

LAYOUT = Layout(port_name="veth{index:08x}", has_libvirt_addresses=False)
CONTAINER_MAC = "10:66:6a:00:00:01"
TIMEOUT_S = 15


def start_container(host):
    container = LinuxGuest(host, mac=CONTAINER_MAC)
    directory = host.directory / "incus/containers/web"
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "backup.yaml").write_text(
        f"container:\n  config:\n    volatile.eth0.host_name: {container.port}\n"
        f"    volatile.eth0.hwaddr: {CONTAINER_MAC}\n")
    return container


def run_test(fleet, is_control):
    h1, h2 = scripted_cloud.create_reporting_hosts(fleet, 2, 2, LAYOUT)
    container, peer = start_container(h1), LinuxGuest(h2)
    container.wait_for_ping(peer.ipv4)
    fleet.run_overlayctl("rule", "add", "vni-100", "deny", "--protocol=tcp", "--port=23", "--wait")
    if not is_control:
        name = scripted_cloud.wait_for_vm(fleet, CONTAINER_MAC)["name"]
        fleet.run_overlayctl("vm", "set-tags", name, 10, "--wait")
    container.wait_for_ping(peer.ipv4)

    container.delete_guest()
    wait_until(lambda: not is_control or not scripted_cloud.find_vm(fleet, CONTAINER_MAC),
               "the reported VM is removed")
    container = start_container(h1)
    if poll_until(lambda: container.can_ping(peer.ipv4), TIMEOUT_S):
        return False, "the restarted container reaches its peer"
    return True, (f"the restarted container has no network for {TIMEOUT_S} s: "
                  f"{scripted_cloud.get_error(h1)}")


run_scenario(run_test, ConnectorFleet)
