#!/usr/bin/env python3
"""AD5, CT13: after the documented change of its address, an adopted host receives no VXLAN.

--control takes the same steps and keeps the address.
"""
import re
import time

from adopted_fleet import get_guest, run_adopt, run_on_host, start_kernel_fleet
from harness import IS_CONTROL, run_scenario
from operator_setup import OperatorFleet, Stream, get_address


def test_address_change(fleet):
    start_kernel_fleet(fleet, 3)
    for index in (1, 2):
        fleet.get_host(index).start_daemon()
        run_adopt(fleet, index, "take-over")
    old_address, new_address = get_address(1), get_address(1 if IS_CONTROL else 11)
    # The file is meant to undo the eviction.
    fleet.inventory_path.write_text(
        re.sub("# exported at .*", "", fleet.run_overlayctl("export").output)
    )
    fleet.run_overlayctl("evict", "h1", "--wait")
    fleet.get_host(1).stop_daemon()
    run_on_host(1, f"""ip address delete {old_address}/24 dev eth0
                       ip address add {new_address}/24 dev eth0
                       ip link set vxlan7 type vxlan local {new_address}""")
    for path in (fleet.inventory_path, fleet.get_host(1).config_path):
        path.write_text(path.read_text().replace(f'"{old_address}"', f'"{new_address}"'))
    fleet.run_overlayctl("apply", fleet.inventory_path)
    fleet.get_host(1).start_daemon()
    run_adopt(fleet, 3, "sync", "--force")
    fleet.run_overlayctl("wait")
    result = run_adopt(fleet, 1, "take-over", check=False)
    time.sleep(3)
    streams = [Stream(get_guest(index), get_guest(1)) for index in (2, 3)]
    time.sleep(1)
    for stream in streams:
        stream.is_sending = False
    counts = [stream.finish_stream(4) for stream in streams]
    return (any(count["lost"] for count in counts),
            f"a repeated take-over printed {result.output.strip()!r}, and the host's error is "
            f"{fleet.get_host(1).get_status()['error']!r}; from a managed and an unmanaged host: "
            f"{counts}")


run_scenario(test_address_change, OperatorFleet)
