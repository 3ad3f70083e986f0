#!/usr/bin/env python3
"""During a hand-back, a host drops frames from further addresses of a peer that gets the new
tables before it does.

The controller's packets for h1 are delayed by 100 ms. With --control, the sender uses its primary
address.
"""

import socket
import threading
import time

from adoption_setup import CONTROLLER_ENDPOINT, AdoptionFleet, format_network, format_vm
from harness import SetupError, run_scenario, wait_for_delivery

FURTHER_MACS = [f"00:00:5e:00:01:0{index}" for index in range(1, 9)]
SEND_INTERVAL_S = 0.001
# Longer than the 5.1 s for which a receiver infers the VM of a further address.
INFERENCE_DURATION_S = 6
PROXY_ADDRESS = ("192.0.2.250", 7401)
CONTROLLER_DELAY_S = 0.1


def start_delaying_proxy():
    """Forwards connections to the controller, and delays what the controller sends."""

    def copy_bytes(source, destination, delay_s):
        while data := source.recv(1 << 20):
            time.sleep(delay_s)
            destination.sendall(data)

    def accept_connections():
        address, port = CONTROLLER_ENDPOINT.split(":")
        while True:
            host = listener.accept()[0]
            controller = socket.create_connection((address, port))
            for arguments in ((host, controller, 0), (controller, host, CONTROLLER_DELAY_S)):
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    listener = socket.create_server(PROXY_ADDRESS)
    threading.Thread(target=accept_connections, daemon=True).start()


def check_hand_back(fleet, is_control):
    client, router = fleet.create_guests(1, 2)
    fleet.apply_entries(
        format_network(100),
        format_vm("client", client),
        format_vm("router", router, f"extra_macs = {FURTHER_MACS}"),
    )
    start_delaying_proxy()
    config_path = client.host.config_path
    config_path.write_text(
        config_path.read_text().replace(CONTROLLER_ENDPOINT, "{}:{}".format(*PROXY_ADDRESS))
    )
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(router, client)
    results = []

    def run_hand_back():
        # A sender that has just started keeps its leases through the first hand-back.
        for name in ("hand-back", "take-over", "hand-back", "take-over", "hand-back"):
            time.sleep(INFERENCE_DURATION_S if name == "hand-back" else 0)
            results.append(client.host.run_adopt(name, check=False))

    command = threading.Thread(target=run_hand_back)
    command.start()
    numbers, sent_count = set(), 0
    while command.is_alive():
        for mac in FURTHER_MACS:
            router.send_frame(client.mac, sent_count, None if is_control else mac)
            sent_count += 1
        time.sleep(SEND_INTERVAL_S)
        numbers.update(client.read_sequence_numbers())
    time.sleep(1)
    numbers.update(client.read_sequence_numbers())
    for result in results:
        if result.returncode != 0:
            raise SetupError(f"{result.args} exited {result.returncode}: {result.stderr}")
    lost_count = len(set(range(sent_count)) - numbers)
    return lost_count != 0, (
        f"every command exited 0, and {lost_count} of {sent_count} frames were lost; h1 counts "
        f"drop_unknown_source {client.host.get_status()['counters']['drop_unknown_source']}"
    )


run_scenario(check_hand_back, AdoptionFleet)
