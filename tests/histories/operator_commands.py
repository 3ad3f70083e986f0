"""Operators' commands. Each takes a History, and compares an exit status 0 with the hosts."""

import json
import time

from cloud_operations import has_assigned_addresses
from discovery.scripted_cloud import find_vm
from harness import poll_until, wait_until
from history import RECEIVER_TAG, SENDER_TAG, STAGES, TAGS, VNIS, require

REFUSED, ACCEPTED_WITHOUT_CONFIRMATION = 3, 4


def _expect_owner(history, hosts, owner, exit_status):
    for host in hosts:
        if exit_status == 0:
            history.expected_owners[host] = owner
        elif history.expected_owners.get(host) != owner:
            history.expected_owners.pop(host, None)
    history.check_owners()


def _change_owner(history, command, owner):
    host = history.random.choice(history.hosts)
    result = host.run_adopt(command, f"--timeout={8 if history.has_fault else 60}", check=False)
    exit_status = history.record_result(f"overlay-adopt {command} on {host.name}", result)
    # A refused command must leave the owner unchanged.
    _expect_owner(history, [] if exit_status == REFUSED else [host], owner, exit_status)


def take_over_host(history):
    _change_owner(history, "take-over", "overlayd")


def hand_back_host(history):
    _change_owner(history, "hand-back", "kernel")


def roll_out(history):
    stage = history.random.choice(["switched", "switched", "contracted"])
    exit_status = history.run_overlayctl("rollout", "start", f"--to={stage}", "--bake=0s",
                                         f"--canary={len(history.hosts)}", "--wait")
    _expect_owner(history, history.hosts, "overlayd", exit_status)
    if exit_status != 0:
        history.run_overlayctl("rollout", "abort")
        return
    for host, index in history.read_stages().items():
        require(index >= STAGES.index(stage), f"{host.name} is at {STAGES[index]}, below {stage}")


def hand_back_fleet(history):
    """Without a fault, the command must succeed, at the latest when it is repeated."""
    exit_status = history.run_overlayctl("rollback", "--hand-back")
    if exit_status != 0 and not history.has_fault:
        exit_status = history.run_overlayctl("rollback", "--hand-back")
        require(exit_status == 0, "`rollback --hand-back` has failed twice without a fault")
    _expect_owner(history, history.hosts, "kernel", exit_status)


def interrupt_rollout(history):
    delay_s = history.random.uniform(0, 3)
    history.run_overlayctl("rollout", "start", "--bake=0s")
    history.expected_owners.clear()
    time.sleep(delay_s)
    hand_back_fleet(history)


def _edit_policy(history, update_model, *arguments):
    exit_status = history.run_overlayctl(*arguments, "--wait")
    if exit_status in (0, ACCEPTED_WITHOUT_CONFIRMATION):
        update_model()
        history.has_edit_since_snapshot = True
        history.has_pending_edit |= exit_status != 0
    if exit_status == 0 and not history.has_pending_edit:
        history.find_missing_deliveries()


def _set_vm_tag(history, guest, tag):
    if name := find_vm(history.fleet, guest.mac).get("name"):
        _edit_policy(history, lambda: history.tags_by_mac.update({guest.mac: tag}),
                     "vm", "set-tags", name, tag)


def set_vm_tag(history):
    """A tagged VM with a chosen address may not change its host, so only assigned ones get tags."""
    guests = [guest for guest in history.vms if guest.vni == VNIS[0]]
    if guests and has_assigned_addresses(history):
        _set_vm_tag(history, history.random.choice(guests), history.random.choice(TAGS))


def _set_network_policy(history, tag, has_rule):
    def update_model():
        history.default_tag, history.has_rule = tag, has_rule

    rule = f"deny:{SENDER_TAG}:{RECEIVER_TAG}" if has_rule else "none"
    _edit_policy(history, update_model, "network", "set", f"vni-{VNIS[0]}",
                 f"--default-tags={tag}", f"--rule={rule}")


def set_network_policy(history):
    _set_network_policy(history, history.random.choice(TAGS[:2]), history.random.random() < 0.8)


def deny_frames_to_first_vm(history):
    _set_network_policy(history, SENDER_TAG, has_rule=True)
    if has_assigned_addresses(history):
        _set_vm_tag(history, history.vms[0], RECEIVER_TAG)


def save_snapshot(history):
    history.record_event("save a snapshot of etcd")
    history.fleet.save_backup()
    history.has_edit_since_snapshot = False


def _read_status(history):
    result = history.fleet.run_overlayctl("--json", "status", check=False)
    return json.loads(result.stdout) if result.returncode == 0 else {}


def wait_for_hosts(history):
    def are_hosts_connected():
        states = _read_status(history).get("hosts", [])
        return {host.name for host in history.hosts} <= {
            state["name"] for state in states
            if state["is_connected"] and state["is_agent_connected"]}

    wait_until(are_hosts_connected, "all hosts and agents are connected")


def restore_snapshot(history):
    """Follows docs/maintenance.md. The file is a current export or, if that loses no operator's
    edit, possibly the output of `export --stale`."""
    fleet = history.fleet
    uses_stale_export = history.random.random() < 0.5 and not (
        history.has_edit_since_snapshot or history.lost_hosts)
    history.check_quiet_state()
    text = fleet.run_overlayctl("export").stdout
    stages, target = history.read_stages(), fleet.get_status()["highest_target"]
    history.record_event(f"restore the snapshot, with uses_stale_export={uses_stale_export}")
    fleet.destroy_etcd()
    fleet.restore_backup()
    fleet.wait_for_controller()
    # The inventory does not become stale if no host has data that is newer than the snapshot.
    poll_until(lambda: _read_status(history).get("is_inventory_stale"), 8)
    wait_for_hosts(history)
    if uses_stale_export:
        text = fleet.run_overlayctl("export", "--stale").stdout
    fleet.inventory_path.write_text(text)
    for host in history.lost_hosts:
        history.run_overlayctl("evict", host.name)
    exit_status = history.run_overlayctl("apply", fleet.inventory_path, "--wait", "--skip-absent")
    require(exit_status == 0, "the `apply` that completes the restore has failed")
    history.check_quiet_state()
    new_target = fleet.get_status()["highest_target"]
    require(STAGES.index(new_target) <= STAGES.index(target),
            f"the restore has raised the target from {target} to {new_target}")
    for host, index in history.read_stages().items():
        require(index <= max(stages[host], STAGES.index(target)),
                f"the restore has raised {host.name} to {STAGES[index]}")
