"""Only take-over and hand-back change a host's owner, and commands go by what the host reports."""

import signal

from harness import BIN_DIRECTORY, TapGuest, wait_until
from scripted_cloud import get_port_options, wait_for_agents, wait_for_vm
from test_joining import create_joined_hosts
from test_restore import apply_stale_export, restore_snapshot, save_snapshot
from test_rollout import LAYOUT


def get_host_state(fleet):
    (state,) = fleet.get_status()["hosts"]
    return state


def adopt_fleet(fleet):
    fleet.run_overlayctl("rollout", "start", "--bake=0s", "--skip-preflight", "--wait")
    fleet.run_overlayctl("rollback", "legacy", "--wait")


def kill_agent(fleet, host):
    host.agent.kill()
    wait_until(lambda: not get_host_state(fleet)["is_agent_connected"], "the agent is absent")


def test_no_file_or_flag_changes_an_owner(fleet):
    (host,) = create_joined_hosts(fleet, 1)
    entry = f'[[host]]\nname = "h1"\naddress = "{host.address}"\nreports_ports = true\n'

    def assert_refusal(result, remedy):
        assert result.returncode == 3 and remedy in result.stderr

    assert_refusal(fleet.run_overlayctl("host", "manage", "h1", check=False), "take-over")
    assert_refusal(fleet.apply_text(entry + "managed = true\n", check=False), "take-over")
    assert "only a take-over" in fleet.apply_text(entry).output
    assert not get_host_state(fleet)["is_managed"]
    adopt_fleet(fleet)
    assert_refusal(fleet.run_overlayctl("host", "unmanage", "h1", check=False), "hand-back")
    assert_refusal(fleet.apply_text(entry + "managed = false\n", check=False), "hand-back")
    assert get_host_state(fleet)["is_managed"] and host.get_owner() == "overlayd"


def test_hand_back_names_an_absent_host_that_is_adopted_but_unmanaged(fleet):
    (host,) = create_joined_hosts(fleet, 1)
    adopt_fleet(fleet)
    host.stop_daemon()
    wait_until(lambda: not get_host_state(fleet)["is_connected"], "overlayd is absent")
    kill_agent(fleet, host)
    fleet.run_overlayctl("host", "unmanage", "h1", "--force")
    assert "unmanaged,adopted" in fleet.run_overlayctl("status", "--hosts").stdout
    result = fleet.run_overlayctl("rollback", "--hand-back", check=False)
    assert result.returncode == 4 and "h1: its agent is not connected" in result.stderr

    host.start_process("agent", BIN_DIRECTORY / "overlay-adopt", "agent",
                       f"--config={host.config_path}", *get_port_options(host))
    wait_for_agents(fleet)
    assert "1 of 1" in fleet.run_overlayctl("rollback", "--hand-back").stdout
    assert host.get_owner() == "kernel" and not get_host_state(fleet)["is_adopted"]


def test_take_over_returns_its_host_to_the_kernel_after_an_abort(fleet):
    host, peer = create_joined_hosts(fleet, 2)
    for guest in (TapGuest(host), TapGuest(peer)):
        guest.announce_address()
        wait_for_vm(fleet, guest.mac)
    # A take-over needs this lock after its checks, directly before the owner changes.
    lock = host.start_process("lock", "flock", "--no-fork", "/proc/self/ns/net", "sleep", "60")
    fleet.run_overlayctl("rollout", "start", "--bake=0s", "--skip-preflight", "--canary-hosts=h1")

    def list_devices():
        return host.run_command(BIN_DIRECTORY / "overlay-adopt", "status").stdout

    wait_until(lambda: "eth0" in list_devices(), "the take-over has attached the uplink")
    fleet.run_overlayctl("rollout", "abort")
    lock.send_signal(signal.SIGTERM)
    wait_until(lambda: "cannot become managed" in host.get_log_path("agent").read_text(),
               "the take-over is refused")
    assert host.get_owner() == "kernel" and "eth0" not in list_devices()


def test_recovery_takes_the_adoption_record_from_the_host(fleet):
    (host,) = create_joined_hosts(fleet, 1)
    save_snapshot(fleet)
    adopt_fleet(fleet)
    kill_agent(fleet, host)
    restore_snapshot(fleet)
    wait_until(lambda: '"is_connected":true' in fleet.run_overlayctl(
        "--json", "status", check=False).stdout, "overlayd has rejoined")
    apply_stale_export(fleet)
    state = get_host_state(fleet)
    assert state["is_managed"] and state["is_adopted"]


def test_repeated_recovery_does_not_undo_its_eviction(fleet):
    _, dead_host = create_joined_hosts(fleet, 2)
    adopt_fleet(fleet)
    save_snapshot(fleet)
    fleet.run_overlayctl("network", "add", "shop", "--vni=7", "--wait")
    text = fleet.run_overlayctl("export").stdout
    dead_host.agent.kill()
    dead_host.stop_daemon()
    restore_snapshot(fleet)
    wait_until(lambda: '"is_inventory_stale":true' in fleet.run_overlayctl(
        "--json", "status", check=False).stdout, "the controller asks for an inventory")
    fleet.run_overlayctl("evict", dead_host.name)
    fleet.apply_text(text)
    assert fleet.apply_text(text, check=False).returncode == 3
    assert get_host_state(fleet)["name"] == "h1"


def test_finalize_passes_between_hosts_that_share_no_network(fleet):
    """Of 7 hosts without VMs, each has only its 4 witnesses in its tables."""
    create_joined_hosts(fleet, 7)
    fleet.run_overlayctl("--timeout=100", "rollout", "start", "--to=contracted", "--bake=0s",
                         "--canary=7", "--skip-preflight", "--wait")
    fleet.run_overlayctl("finalize", "--wait")
    assert fleet.get_status()["is_finalized"]


def test_recovery_keeps_the_vxlan_port_of_the_hosts(fleet):
    (host,) = fleet.create_hosts(1, LAYOUT)
    host.create_network(100)
    fleet.apply_inventory()
    save_snapshot(fleet)
    fleet.adopt_hosts()
    restore_snapshot(fleet)
    wait_until(lambda: '"is_connected":true' in fleet.run_overlayctl(
        "--json", "status", check=False).stdout, "overlayd has rejoined")
    apply_stale_export(fleet)
    assert "vxlan_port = 8472" in fleet.run_overlayctl("export").stdout
    assert host.get_owner() == "overlayd"
