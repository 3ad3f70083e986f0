#!/usr/bin/env python3
"""An agent with its host's credentials follows a move, and a dead one blocks none.

The VM moves from h1 to h2 while the agent of the `nolearning` h3 runs, and on to h4 after that
agent was killed. With --control, the agent is not killed.
"""

import threading

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, count_delivered, poll_until, run_scenario, wait_for_delivery
from agents import list_awaited_hosts, list_destinations, start_agent

FLOOD_MAC = "00:00:00:00:00:00"


def move_under_traffic(fleet, client, guest, host, problems):
    """Returns the guest on `host`, once the move has finished."""
    arrived = TapGuest(host, 100, guest.mac, "vnet9")
    arrived.wait_for_arrival_port()
    guest.read_frames()
    stop_event, sent_count, numbers = threading.Event(), 0, []

    def exchange_frames():
        nonlocal sent_count
        while not stop_event.wait(0.001):
            client.send_frame(BROADCAST_MAC if sent_count % 2 else guest.mac, sent_count)
            sent_count += 1
            numbers.extend(arrived.read_sequence_numbers())

    thread = threading.Thread(target=exchange_frames)
    thread.start()
    poll_until(lambda: sent_count > 200, 10)
    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    stop_event.set()
    thread.join()

    def has_all_frames():
        numbers.extend(arrived.read_sequence_numbers())
        return len(numbers) >= sent_count

    poll_until(has_all_frames, 2)
    guest.stop_guest()
    if any([number for number in numbers if number % 2 == parity]
           != list(range(parity, sent_count, 2)) for parity in (0, 1)):
        problems.append(f"{len(set(numbers))} of {sent_count} frames reached {host.name} as "
                        f"{len(numbers)} copies, or out of order")
    return arrived


def check_moves(fleet, is_control):
    mover, client, neighbor = fleet.create_guests(1, 3, 4)
    first, second, kernel_host, third = fleet.hosts
    kernel_host.run_shell("ip link set vxlan100 type vxlan nolearning")
    fleet.apply_guests(mover, client, neighbor)
    fleet.adopt_hosts(first, second, third)
    agent = start_agent(fleet, kernel_host)
    wait_for_delivery(client, mover)
    problems = []

    other_credentials = fleet.directory / "credentials" / "hosts" / first.name
    result = kernel_host.run_adopt("sync", "--credentials", other_credentials, check=False)
    if result.returncode != 3 or "only as host 'h1'" not in result.stderr:
        problems.append(f"with another host's credentials, sync exited {result.returncode}")

    fleet.run_overlayctl("vm", "move", mover.port, second.name, "--wait")
    if second.address not in list_destinations(kernel_host, FLOOD_MAC):
        problems.append("the flood list lacks the new host of an armed move")
    mover = move_under_traffic(fleet, client, mover, second, problems)
    if list_awaited_hosts(fleet) or list_destinations(kernel_host, mover.mac) != [second.address]:
        problems.append("the first move has finished without the agent's acknowledgement")

    if not is_control:
        agent.kill()
    fleet.run_overlayctl("vm", "move", "vnet1", third.name, "--wait")
    mover = move_under_traffic(fleet, client, mover, third, problems)
    if list_awaited_hosts(fleet) != ([] if is_control else [kernel_host.name]):
        problems.append(f"status awaits {list_awaited_hosts(fleet)} after the second move")
    counts = [count_delivered(client, mover, 20, mac) for mac in (mover.mac, BROADCAST_MAC)]

    if not is_control:
        start_agent(fleet, kernel_host)
    if not poll_until(lambda: not list_awaited_hosts(fleet), 10):
        problems.append("status still awaits the restarted agent")
    counts += [count_delivered(client, mover, 20, mac) for mac in (mover.mac, BROADCAST_MAC)]
    if counts != [20] * 4:
        problems.append(f"of 20 unicast frames and broadcasts, {counts} arrived")
    return bool(problems), "; ".join(problems) or "both moves kept every frame"


run_scenario(check_moves, AdoptionFleet)
