"""A live migration between adopted hosts, with neighbors on both hosts and on a third."""

import base64
import json
import subprocess
from pathlib import Path

from running_lab import format_fleet, format_vm, start_lab, wait_until

HOSTS = {"mover": "h1", "old-neighbor": "h1", "new-neighbor": "h2", "remote": "h0"}
MACS = {name: f"52:54:00:77:00:0{index}" for index, name in enumerate(HOSTS, 1)}
MOVER_RELAY = "ovr" + base64.urlsafe_b64encode(
    bytes.fromhex("000007" + MACS["mover"].replace(":", ""))).decode()
# These VMs make the lab create the bridges.
SCENARIO = format_fleet(3).replace("[fleet]", '[fleet]\nbuild = "stock"') + "".join(
    format_vm(f"idle{index}", f"h{index}", f"192.168.7.1{index}") for index in range(3))


def test_migration_delivers_every_frame_once_and_in_order(tmp_path: Path) -> None:
    with start_lab(tmp_path, SCENARIO) as lab:
        lab.run_step(action="adopt", hosts="all")
        hypervisor = lab.start_command(
            "h0", "/usr/bin/python3", Path(__file__).parent / "migrating_guests.py",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)

        def send_command(command: str) -> object:
            print(command, file=hypervisor.stdin, flush=True)
            return json.loads(hypervisor.stdout.readline())

        def list_entries(host: str) -> str:
            return str(lab.run_shell(host, "bridge fdb show br br7"))

        def is_forwarding(host: str) -> bool:
            return "disabled" not in lab.run_shell(host, "bridge link show | grep vnet")

        for name, host in HOSTS.items():
            send_command(f"start {name} {host} {MACS[name]}")
            lab.run_overlayctl("vm", "add", name, "--network", "tenant", "--host", host,
                               "--mac", MACS[name], "--port", "adopted", "--wait")
            wait_until(lambda: MACS[name] in list_entries(host) and is_forwarding(host),
                       f"the port of {name} is identified")
        send_command("send")
        for host in ("h2", "h1"):
            send_command(f"prepare {host}")
            wait_until(lambda: is_forwarding(host), f"the new port on {host} forwards")
            lab.run_overlayctl("vm", "move", "mover", host, "--wait")
            send_command("migrate")
            lab.run_overlayctl("wait", "--moves")
        errors = send_command("finish")
        assert not errors, json.dumps(errors, indent=0)

        def count_relayed_frames() -> int:
            (relay,) = json.loads(lab.run_shell("h1", f"ip -json -stats link show {MOVER_RELAY}"))
            return sum(relay["stats64"][direction]["packets"] for direction in ("rx", "tx"))

        def is_pair_bridged() -> bool:
            frame_count = count_relayed_frames()
            send_command("exchange")
            assert not send_command("finish")
            return count_relayed_frames() == frame_count

        wait_until(is_pair_bridged, "the bridge carries the local frames again")
        hypervisor.communicate()
        lab.stop()
