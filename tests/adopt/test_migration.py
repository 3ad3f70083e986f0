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


def check_migrations(tmp_path: Path, further_macs: dict[str, str] | None = None,
                     is_gateway: bool = False, has_shaper: bool = False,
                     is_shared: bool = False) -> None:
    """With `is_gateway`, the inventory does not list the mover's entry of `further_macs`."""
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

        def set_shaper(host: str, rate: str) -> None:
            *_, port = (link["ifname"] for link in json.loads(lab.run_shell(host, "ip -json link"))
                        if link.get("address") == "fe" + MACS["mover"][2:])
            lab.run_shell(host,
                          f"tc qdisc replace dev {port} root tbf rate {rate} burst 2k limit 1m")

        for name, host in HOSTS.items():
            send_command(f"start {name} {host} {MACS[name]}")
            lab.run_overlayctl("vm", "add", name, "--network", "tenant", "--host", host,
                               "--mac", MACS[name], "--port", "adopted", "--wait")
            wait_until(lambda: MACS[name] in list_entries(host) and is_forwarding(host),
                       f"the port of {name} is identified")
        if is_shared:
            shared_macs = ",".join((further_macs or {}).values())
            lab.run_overlayctl("vm", "set", "idle0", "--extra-macs", shared_macs, "--wait")
        for name, mac in (further_macs or {}).items():
            options = ["--gateway", "true"] if is_gateway else ["--extra-macs", mac]
            lab.run_overlayctl("vm", "set", name, *options, "--wait")
            send_command(f"add_address {name} {mac}" + (" once" if is_gateway else ""))
        assert not send_command("finish")
        if has_shaper:
            set_shaper("h1", "1gbit")
        send_command("send")
        for old_host, host in (("h1", "h2"), ("h2", "h1")):
            send_command(f"prepare {host}")
            # Linux drops frames while it replaces a qdisc, but not when it changes an empty one.
            if has_shaper:
                set_shaper(host, "1gbit")
            wait_until(lambda: is_forwarding(host), f"the new port on {host} forwards")
            lab.run_overlayctl("vm", "move", "mover", host, "--wait")
            if has_shaper:
                set_shaper(old_host, "700kbit")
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


def test_migration_delivers_every_frame_once_and_in_order(tmp_path: Path) -> None:
    check_migrations(tmp_path)


def test_migration_delivers_the_frames_of_further_addresses(tmp_path: Path) -> None:
    check_migrations(tmp_path, {name: "02" + mac[2:] for name, mac in MACS.items()})


def test_migration_delivers_the_frames_of_shared_addresses(tmp_path: Path) -> None:
    check_migrations(tmp_path, {name: "02" + mac[2:] for name, mac in MACS.items()},
                     is_shared=True)


def test_migration_delivers_the_frames_for_a_silent_address_of_a_gateway(tmp_path: Path) -> None:
    check_migrations(tmp_path, {"mover": "02:00:00:00:00:01"}, is_gateway=True)


def test_migration_delivers_the_frames_in_a_shaper(tmp_path: Path) -> None:
    check_migrations(tmp_path, has_shaper=True)
