"""A scripted cloud that creates, migrates and deletes VMs, and never calls Overlay."""

import itertools

from harness import LinuxGuest, RoutedUnderlay, TcpStream

VNI = 100
SERVICE_PORT = 5201


class Cloud:
    """A subclass has a platform's `layout`, and does what that platform's agents do."""

    layout = None
    underlay = RoutedUnderlay
    take_over_options = ()
    mac_prefix = "52:54:00"

    def __init__(self, fleet, host_count=3):
        self.fleet = fleet
        self.hosts = fleet.create_hosts(host_count, self.layout, self.underlay)
        self._vm_numbers = itertools.count(1)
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

    def create_vm(self, host, vni=VNI):
        guest = LinuxGuest(host, vni, mac=f"{self.mac_prefix}:00:00:{next(self._vm_numbers):02x}")
        self.prepare_port(guest, host)
        self.publish_location(guest, None)
        guest.announce_address()
        return guest

    def migrate_vm(self, guest, host):
        old_host = guest.host
        guest.migrate_guest(host, lambda: self.prepare_port(guest, host))
        self.publish_location(guest, old_host)

    def delete_vm(self, guest):
        guest.delete_guest()
        self.withdraw_location(guest)

    def connect_guests(self, client, server):
        client.wait_for_ping(server.ipv4)
        return TcpStream(client, server, port=SERVICE_PORT)
