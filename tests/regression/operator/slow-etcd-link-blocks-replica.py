#!/usr/bin/env python3
"""CT8, CT10: a replica never starts if one log entry takes over 2 s to read from etcd.

The inventory has 100,000 VMs and the link 20 Mbit/s. With --control it has 200 Mbit/s.
"""
from harness import IS_CONTROL, SetupError, run_command, run_scenario
from operator_setup import OperatorFleet

VM_COUNT = 100_000


def test_slow_link(fleet):
    fleet.start_fleet(1)
    fleet.inventory_path.write_text(
        fleet.inventory_path.read_text()
        + '[[host]]\nname = "other"\naddress = "192.0.2.9"\nmanaged = false\n'
        + "".join(f'[[network]]\nname = "n{index}"\nvni = {index + 10}\n'
                  for index in range(VM_COUNT // 2))
        + "".join(f'[[vm]]\nname = "vm-{index:032}"\nnetwork = "n{index // 2}"\nhost = "other"\n'
                  f'mac = "0201{index:08x}"\n' for index in range(VM_COUNT)))
    fleet.run_overlayctl("apply", fleet.inventory_path)
    fleet.stop_controller()
    run_command("ip", "link", "set", "lo", "mtu", "1500")
    run_command("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate",
                "200mbit" if IS_CONTROL else "20mbit", "burst", "128k", "latency", "50ms")
    try:
        fleet.start_controller()
    except SetupError as error:
        return True, f"{error}; {fleet.read_log('controller').splitlines()[-1]}"
    return False, "the replica has started"


run_scenario(test_slow_link, OperatorFleet)
