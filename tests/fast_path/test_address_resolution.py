"""A flow whose first datagrams wait in the guest for an ARP reply."""

import socket
import time

from harness import LinuxGuest
from harness.guest import SO_RCVBUFFORCE
from path_checks import adopt_host, serialize_links

ETH_P_ALL = 3
PAYLOAD_PREFIX = b"numbered"
START_COUNT = 300
DATAGRAM_COUNT = 50


def read_numbers(handle):
    numbers = []
    while len(numbers) < DATAGRAM_COUNT:
        packet = handle.recv(2000)
        if packet[:-1].endswith(PAYLOAD_PREFIX):
            numbers.append(packet[-1])
    return numbers


def test_datagrams_that_waited_for_arp_arrive_in_the_order_of_their_port(fleet):
    """The guest's Linux reorders them, so the order at its port is the expected one."""
    sender, receiver = guests = [LinuxGuest(host) for host in fleet.create_hosts(2)]
    fleet.apply_inventory()
    serialize_links(*guests)
    for guest in guests:
        adopt_host(guest.host)
    sender.wait_for_ping(receiver.ipv4)
    with sender.host.enter_namespace():
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        capture.bind((sender.port, ETH_P_ALL))
    with receiver.enter_namespace():
        server = socket.socket(type=socket.SOCK_DGRAM)
    with sender.enter_namespace():
        client = socket.socket(type=socket.SOCK_DGRAM)
    with capture, server, client:
        server.bind((receiver.ipv4, 0))
        client.connect(server.getsockname())
        for handle in (capture, server):
            handle.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
            handle.settimeout(30)
        reordered_count = 0
        for _ in range(START_COUNT):
            sender.run_shell("ip neighbor flush dev eth0")
            for number in range(DATAGRAM_COUNT):
                client.send(PAYLOAD_PREFIX + bytes([number]))
                # The reply must arrive while the guest is still sending.
                time.sleep(0)
            expected_numbers = read_numbers(capture)
            assert read_numbers(server) == expected_numbers
            reordered_count += expected_numbers != sorted(expected_numbers)
    print(f"the guest reordered {reordered_count} of {START_COUNT} starts")
