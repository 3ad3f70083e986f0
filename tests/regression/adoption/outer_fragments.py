"""Bursts of datagrams through a router that splits their VXLAN packets into three fragments."""

import socket
import threading

from adoption_setup import LinuxGuest
from harness import SetupError, enter_namespace, poll_until, run_command

PATH_MTU = 576
DATAGRAM_SIZE = 1300
SEGMENT_COUNT = 48
SO_RCVBUFFORCE, UDP_SEGMENT = 33, 103


def create_guests(fleet):
    """Returns a sender on h2 and a receiver on h1. Both hosts are unmanaged."""
    host, peer = fleet.create_hosts(2)
    guests = []
    for index, guest_host in enumerate(fleet.hosts, 1):
        guest_host.create_bridge(100)
        mac = f"52:54:00:00:00:0{index}"
        guests.append(LinuxGuest(guest_host, 100, mac, f"vnet{index}", index))
    receiver, sender = guests
    fleet.apply_guests(*guests)
    run_command("sh", "-ec",
                "sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0 "
                "net.ipv4.conf.switch.send_redirects=0; "
                f"ip route add {host.address} dev switch mtu lock {PATH_MTU}")
    peer.run_shell(f"ip route add {host.address} via 192.0.2.250")
    host.config_path.write_text("workers = 2\n" + host.config_path.read_text())
    sender.run_shell(f"ping -c 1 -w 20 {receiver.ipv4}")
    return sender, receiver


def check_delivery(sender, receiver, action):
    """Returns whether a datagram is lost, repeated or reordered during `action`, and a finding."""
    with enter_namespace(receiver.name):
        receive_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    receive_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    receive_socket.bind((receiver.ipv4, 0))
    receive_socket.setblocking(False)
    with enter_namespace(sender.name):
        send_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    send_socket.setsockopt(socket.SOL_UDP, UDP_SEGMENT, DATAGRAM_SIZE)
    send_socket.connect(receive_socket.getsockname())
    numbers, sent_count, stop_event = [], 0, threading.Event()

    def has_all_datagrams():
        try:
            while True:
                numbers.append(int.from_bytes(receive_socket.recv(4), "big"))
        except BlockingIOError:
            return len(numbers) >= sent_count

    def send_bursts():
        nonlocal sent_count
        while not stop_event.wait(0.002):
            burst = b"".join((sent_count + index).to_bytes(4, "big").ljust(DATAGRAM_SIZE)
                             for index in range(SEGMENT_COUNT))
            # The last datagram of a burst needs no fragments.
            send_socket.send(burst[:-DATAGRAM_SIZE + 4])
            sent_count += SEGMENT_COUNT
            has_all_datagrams()

    thread = threading.Thread(target=send_bursts)
    thread.start()
    try:
        action()
    finally:
        stop_event.set()
        thread.join()
    poll_until(has_all_datagrams, 5)
    if "IpReasmReqds" not in receiver.host.run_shell("nstat -as IpReasmReqds"):
        raise SetupError(f"{receiver.host.name} has received no fragment")
    return numbers != list(range(sent_count)), (
        f"{len(numbers)} of {sent_count} datagrams arrived, in order: {numbers == sorted(numbers)}")
