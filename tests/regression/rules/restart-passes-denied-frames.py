#!/usr/bin/env python3
"""When overlayd starts again on an adopted host, frames that the rules deny reach a guest.

The new process withdraws every network's rules from the classifier before it loads its tables. A
packet that the uplink's hook has just admitted then finds no rules at the VXLAN device, and is
delivered. The host's firewall has a block list of 3,000 addresses, which keeps a packet between
those two points for longer; --short-firewall has one rule. --control replaces the process by a
handover.
"""

import multiprocessing
import signal
import sys
import time

from harness import Fleet, LinuxGuest, SetupError, run_scenario, wait_until
from rules_setup import (DB_TAG, WEB_TAG, UdpFlow, add_rule, enforce_rules, pin_neighbors,
                         receive_datagrams)

BLOCKED_ADDRESS_COUNT = 0 if "--short-firewall" in sys.argv else 3000
MAX_RESTART_COUNT = 25
SENDER_COUNT = 3


def send_datagrams(handle, is_sending):
    while is_sending.wait():
        for _ in range(200):
            handle.send(bytes(64))


def run_test(fleet, is_control):
    sender_host, host = fleet.create_hosts(2)
    web, db = LinuxGuest(sender_host, name="web"), LinuxGuest(host, name="db")
    fleet.apply_inventory(keys_by_vm={web: f"tags = [{WEB_TAG}]\n", db: f"tags = [{DB_TAG}]\n"})
    block_list = "".join(f"ip saddr 198.18.{index >> 8}.{index & 255} drop\n"
                         for index in range(BLOCKED_ADDRESS_COUNT))
    host.run_command("nft", "-f-", input_text=(
        f"table ip filter {{ chain input {{ type filter hook input priority 0;\n{block_list}"
        "udp dport { 4789, 6081 } counter accept\n}\n}\n"))
    host.take_over()
    pin_neighbors(web, db)
    flows = [UdpFlow(web, db, 6000 + index).open_flow() for index in range(SENDER_COUNT)]
    add_rule(fleet, "allow", f"--from={WEB_TAG}",
             f"--to={DB_TAG}", "--protocol=udp", "--ports=5000")
    enforce_rules(fleet)
    if any(flow.count_requests(10) for flow in flows):
        raise SetupError("the rules do not deny the ports from 6000")
    context = multiprocessing.get_context("fork")
    is_sending = context.Event()
    for flow in flows:
        context.Process(target=send_datagrams, args=(flow.client, is_sending), daemon=True).start()

    passed_counts = []
    deadline = time.monotonic() + 70
    while len(passed_counts) < MAX_RESTART_COUNT and time.monotonic() < deadline:
        if not is_control:
            host.stop_daemon(signal.SIGKILL)
        is_sending.set()
        host.start_daemon(*(["--handover"] if is_control else []), waits=False)
        time.sleep(0.35)
        is_sending.clear()
        wait_until(lambda: (status := host.get_status()).get("is_live")
                   and status["pid"] == host.daemon.pid, "the new overlayd is live")
        time.sleep(0.7)
        passed_counts.append(sum(len(receive_datagrams(flow.server, 0)) for flow in flows))
    return (
        any(passed_counts),
        f"db received {sum(passed_counts)} denied datagrams, in "
        f"{sum(map(bool, passed_counts))} of {len(passed_counts)} "
        f"{'handovers' if is_control else 'restarts'}",
    )


run_scenario(run_test, Fleet, 115)
