"""A scripted cloud that creates, migrates and deletes VMs, and never calls Overlay."""

import itertools

from discovery.scripted_cloud import add_reporting_hosts, remove_domain, run_hook, write_domain
from harness import LinuxGuest, RoutedUnderlay, TcpStream

VNI = 100
SERVICE_PORT = 5201


class Cloud:
    """A subclass has a platform's `layout`, and does what that platform's agents do."""

    layout = None
    underlay = RoutedUnderlay
    has_libvirt = True
    mac_prefix = "52:54:00"

    def __init__(self, fleet, host_count=3):
        self.fleet = fleet
        self.hosts = fleet.create_hosts(host_count, self.layout, self.underlay)
        self._vm_numbers = itertools.count(1)
        self._domains = []
        self._has_agents = False
        self.start_services()

    def start_services(self):
        pass

    def prepare_port(self, guest, host):
        """`host` has a port for `guest`."""

    def publish_location(self, guest, old_host):
        """`guest` runs on its host, and `old_host` is None unless it has migrated."""

    def withdraw_location(self, guest):
        """`guest` has been deleted."""

    def check_services(self, guest):
        """Fails unless the platform's own services work for `guest`."""

    def start_agents(self):
        """From here on, the hosts report their ports, and libvirt has Overlay's hook."""
        add_reporting_hosts(self.fleet)
        self._has_agents = True
        for guest in self._domains:
            self._write_domain(guest.host, guest)

    def _write_domain(self, host, guest, job="none"):
        if self.has_libvirt and self._has_agents:
            write_domain(host, guest, job)

    def _remove_domain(self, host, guest):
        if self.has_libvirt and self._has_agents:
            remove_domain(host, guest)

    def create_vm(self, host, vni=VNI):
        guest = LinuxGuest(host, vni, mac=f"{self.mac_prefix}:00:00:{next(self._vm_numbers):02x}")
        self._domains.append(guest)
        self._write_domain(host, guest)
        self.prepare_port(guest, host)
        self.publish_location(guest, None)
        guest.announce_address()
        return guest

    def migrate_vm(self, guest, host):
        old_host = guest.host

        def prepare_destination():
            self._write_domain(host, guest, "migration in")
            self.prepare_port(guest, host)
            if self.has_libvirt:
                run_hook(host, guest)

        self._write_domain(old_host, guest, "migration out")
        guest.migrate_guest(host, prepare_destination)
        self._remove_domain(old_host, guest)
        self._write_domain(host, guest)
        self.publish_location(guest, old_host)

    def delete_vm(self, guest):
        guest.delete_guest()
        self._domains.remove(guest)
        self._remove_domain(guest.host, guest)
        self.withdraw_location(guest)

    def connect_guests(self, client, server):
        client.wait_for_ping(server.ipv4)
        return TcpStream(client, server, port=SERVICE_PORT)
