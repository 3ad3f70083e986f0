#!/usr/bin/env python3
"""An Incus VM's cloud-init user data is a block of text in its backup.yaml. Here it configures a
nested instance, and so has a line `volatile.eth0.hwaddr: ...`. The agent must report the VM's own
address, and not that one.

--control has the same text without that line.
"""

from harness import Fleet, Layout, LinuxGuest, poll_until, run_scenario
from report_setup import add_reporting_hosts, find_vm, get_host_error

OWN_MAC, NESTED_MAC, PORT = "10:66:6a:00:00:01", "10:66:6a:00:00:99", "tap1c7e90a2"
TIMEOUT_S = 20


def write_backup_file(host, nested_setting):
    """Incus sorts the keys, and writes a value with line breaks as a literal block."""
    directory = host.directory / "incus/virtual-machines/builder"
    directory.mkdir(parents=True)
    (directory / "backup.yaml").write_text(f"""container:
  config:
    cloud-init.user-data: |
      #cloud-config
      write_files:
      - path: /root/nested.yaml
        content: |
          config:
            {nested_setting}
    volatile.eth0.host_name: {PORT}
    volatile.eth0.hwaddr: {OWN_MAC}
  name: builder
""")


def run_trial(fleet, is_control):
    host, peer_host = fleet.create_hosts(2, Layout(has_libvirt_addresses=False))
    write_backup_file(host, "limits.cpu: 2"
                      if is_control else f"volatile.eth0.hwaddr: {NESTED_MAC}")
    add_reporting_hosts(fleet, adopted_count=2)
    peer, guest = LinuxGuest(peer_host), LinuxGuest(host, mac=OWN_MAC, port=PORT)
    peer.announce_address()
    can_ping = poll_until(lambda: guest.can_ping(peer.ipv4), TIMEOUT_S)
    reported_macs = [mac for mac in (OWN_MAC, NESTED_MAC) if find_vm(fleet, mac)]
    return not can_ping, (
        f"the VM with address {OWN_MAC} reaches its peer within {TIMEOUT_S} s: {can_ping}; the "
        f"inventory has {reported_macs}; host error: '{get_host_error(host)}'")


run_scenario(run_trial, Fleet, timeout_s=110)
