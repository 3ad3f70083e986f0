#!/usr/bin/env python3
"""The agent's connection to the events of Incus closes on the source of a running migration.

The agent reports the guest as staying until it has reconnected, which cancels the armed move. A
guest that switches over meanwhile loses frames. With --control, the connection stays open.
"""

import socket

from connectors_setup import ConnectorFleet, scripted_cloud
from discovery.incus_cluster import IncusCluster
from harness import DatagramStream, Layout, LinuxGuest, poll_until, run_scenario, wait_until

LAYOUT = Layout(port_name="tap{index:08x}", has_libvirt_addresses=False)
# The agent reconnects after 1 s.
CANCELLATION_TIMEOUT_S = 0.9


class InterruptibleCluster(IncusCluster):
    def __init__(self, fleet):
        self.connections_by_host = {}
        super().__init__(fleet)

    def _serve_events(self, connection):
        self.connections_by_host[connection.getsockname()] = connection
        super()._serve_events(connection)

    def close_events(self, host):
        path = str(host.directory / "incus/unix.socket")
        self.connections_by_host[path].shutdown(socket.SHUT_RDWR)


def run_test(fleet, is_control):
    h1, h2, h3 = fleet.create_hosts(3, LAYOUT)
    cluster = InterruptibleCluster(fleet)
    scripted_cloud.add_reporting_hosts(fleet, 3)
    guest, peer = LinuxGuest(h1), LinuxGuest(h3)
    cluster.add_guest(guest)
    guest.wait_for_ping(peer.ipv4)
    streams, cancellations = [], []

    def has_move():
        return bool(fleet.get_status()["moving_vms"])

    def on_prepared():
        wait_until(has_move, "the move is armed")
        fleet.run_overlayctl("wait")
        if not is_control:
            cluster.close_events(h1)
        cancellations.append(poll_until(lambda: not has_move(), CANCELLATION_TIMEOUT_S))

    def on_resumed():
        streams.extend([DatagramStream(peer, guest, 100), DatagramStream(guest, peer, 100)])
        wait_until(lambda: streams[0].sent_count >= 150, "the peer has sent for 1.5 s")

    cluster.migrate_guest(guest, h2, on_prepared, on_resumed)
    lost_counts = [len(stream.finish_stream().lost) for stream in streams]
    return any(cancellations) or any(lost_counts), (
        f"the move is {'cancelled' if any(cancellations) else 'kept'}; after the switchover, "
        f"{lost_counts[0]} frames to the guest and {lost_counts[1]} from it are lost")


run_scenario(run_test, ConnectorFleet)
