"""The appended end of a host's state file is truncated or damaged."""

import signal

from harness import TapGuest, wait_until
from scripted_cloud import create_reporting_hosts, find_vm

HEADER_SIZE = 28
DAMAGES = {
    "truncated": lambda old, new: new[:-5],
    "without its last delta": lambda old, new: new[:len(old)],
    "flipped bit": lambda old, new: new[:-3] + bytes([new[-3] ^ 1]) + new[-2:],
    "trailing bytes": lambda old, new: new + b"\xff" * 300,
    "header before the append": lambda old, new: old + new[len(old):],
}


def test_host_recovers_from_a_damaged_state_file(fleet, recorder):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2)
    # overlayd appends only to a snapshot of at least 4 KiB.
    rules = [f"--rule=deny:{tag}:{tag}" for tag in range(1000, 1250)]
    for vni in (100, 200, 300):
        fleet.run_overlayctl("network", "add", f"vni-{vni}", f"--vni={vni}", *rules)
        for host in (h1, h2):
            recorder.add_guest(TapGuest(host, vni))
    state_path = h1.state_directory / "state"
    for name, damage in DAMAGES.items():
        recorder.wait_for_connectivity()
        fleet.run_overlayctl("wait")
        old_content = state_path.read_bytes()
        guest = recorder.add_guest(TapGuest(h2))
        recorder.wait_for_connectivity()
        fleet.run_overlayctl("wait")
        h1.stop_daemon(signal.SIGKILL)
        content = state_path.read_bytes()
        assert content[HEADER_SIZE:].startswith(old_content[HEADER_SIZE:]), name
        state_path.write_bytes(damage(old_content, content))
        (h1.runtime_directory / "state-copy").unlink()
        recorder.delete_guest(guest)
        wait_until(lambda: not find_vm(fleet, guest.mac), "the VM is removed")
        recorder.add_guest(TapGuest(h2, 200, mac=guest.mac))
        h1.start_daemon()
    recorder.wait_for_connectivity()
    recorder.assert_isolation()
    assert "detect-restore" not in fleet.run_overlayctl("audit", "--limit=1000").stdout
