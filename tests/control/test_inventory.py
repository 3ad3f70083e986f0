"""Inventory changes and the tables that hosts receive."""
import copy
import time

import pytest
from control_cluster import wait_until

ADD_VM = ["vm", "add", "new", "--network", "pair", "--host", "h3", "--mac", "0200.0000.00aa"]
FIFTEEN_TAGS = list(range(15))


def get_locations(cluster, host_name, vm_name):
    """Returns the last byte of the VM's current, next and previous address, as a host sees them."""
    vm = cluster.hosts[host_name].find_vm(vm_name)
    return vm and tuple(
        address & 255 for address in [vm.host_address, vm.next_host_address,
                                      vm.previous_host_address])


def test_host_gets_only_its_networks_as_a_snapshot_and_then_deltas(cluster):
    assert cluster.hosts["h3"].get_vm_names() == ["v1", "v2", "v3", "v4"]
    response = cluster.read_json(*ADD_VM, "--wait")
    assert response["affected_hosts"] == ["h1", "h2", "h3"]
    assert [vm.name for vm in cluster.hosts["h1"].updates[-1].vms] == ["new"]
    assert cluster.hosts["h3"].get_vm_names() == ["new", "p1", "p2", "v1", "v2", "v3", "v4"]
    cluster.run_ctl("vm", "remove", "new", "--wait")
    assert cluster.hosts["h3"].get_vm_names() == ["v1", "v2", "v3", "v4"]
    assert [update.is_snapshot for update in cluster.hosts["h3"].updates] == [True, False, False]
    # As a witness of the other hosts, h4 learns only the revisions that they need.
    assert [[field.name for field, _ in update.ListFields()]
            for update in cluster.hosts["h4"].updates[1:]] == [["revision", "witness_list"]] * 2
    cluster.run_ctl("wait")


def test_wait_names_the_host_that_has_not_applied_a_change(cluster):
    cluster.hosts["h2"].update(applies=False)
    output = cluster.run_ctl(*ADD_VM, "--wait", "--timeout", 3, status=4)
    assert "h2 (unconfirmed): has not applied revision 2" in output
    cluster.hosts["h2"].stop()
    cluster.run_ctl("vm", "remove", "new", "--wait", "--skip-absent")


def test_dry_run_and_failed_apply_change_nothing(cluster):
    before = cluster.run_ctl("export")
    inventory = copy.deepcopy(cluster.inventory)
    del inventory["vms"][0]
    path = cluster.write_inventory(inventory)
    assert cluster.run_ctl("apply", path, "--dry-run") == "dry run: removed 1 VM (v1)\n"
    inventory["hosts"][1]["address"] = "192.0.2.99"
    output = cluster.run_ctl("apply", cluster.write_inventory(inventory), status=3)
    assert f"{path}:5: host 'h2': its address 192.0.2.2 cannot change" in output
    inventory["vms"][0]["host"] = "h9"
    output = cluster.run_ctl("apply", cluster.write_inventory(inventory), status=2)
    assert f"{path}:23: vm 'v2': host 'h9' is not in the inventory" in output
    assert "--allow-empty" in cluster.run_ctl("apply", cluster.write_inventory({}), status=2)
    assert cluster.run_ctl("export") == before
    assert cluster.get_status()["revision"] == 1


def test_export_applies_without_a_change(cluster):
    cluster.run_ctl("network", "add", "secure", "--vni", 7, "--default", "DENY", "--rule",
                    "allow:1:any", "--rule", "deny:any:0x10", "--omit-tags-to-fit")
    cluster.run_ctl("vm", "add", "t", "--network", "secure", "--host", "h1", "--mac",
                    "02-00-00-00-00-0A", "--tags", "1,2", "--port", "tap", "--interface", "tap0")
    path = cluster.directory / "export.toml"
    path.write_text(cluster.run_ctl("export"))
    assert not cluster.read_json("apply", path)["is_changed"]
    assert cluster.read_json("export")["network"][1] == {
        "name": "secure", "vni": 7, "default": "deny", "omit_tags_to_fit": True,
        "rules": [{"source_tag": 1, "action": "allow"}, {"destination_tag": 16, "action": "deny"}]}


def test_invalid_or_conflicting_edits_name_their_cause(cluster):
    for arguments, status, expected in [
        ("vm add v1 --network wide --host h1 --mac 020000000077", 3, "already in the inventory"),
        ("vm add x --network wide --host h1 --mac 020000000002", 2, "belongs to vm 'v2'"),
        ("vm add x --network wide --host h1 --mac 0200", 2, "not a MAC address"),
        ("vm add ../x --network wide --host h1 --mac 020000000077", 2, "a name has 1 to 63"),
        ("vm set-tags v1 4294967296", 2, "not an integer"),
        ("host add x --address 192.0.2.1", 2, "belongs to host 'h1'"),
        ("host remove h1", 3, "it has VMs"),
        ("network add x --vni 16777215", 2, "not from 1 to 16777214"),
        ("network add x --vni 1", 3, "belongs to network 'wide'"),
        ("network remove pair", 3, "it has VMs"),
    ]:
        assert expected in cluster.run_ctl(*arguments.split(), status=status)
    assert cluster.get_status()["revision"] == 1


def test_move_withdraws_the_old_host_last(cluster):
    cluster.run_ctl("vm", "move", "p1", "h3", "--wait")
    assert {get_locations(cluster, name, "p1") for name in ["h1", "h2", "h3"]} == {(1, 3, 0)}
    assert "has not finished" in cluster.run_ctl("vm", "move", "p1", "h4", status=3)
    cluster.hosts["h2"].update(saves=False, settles=False)
    cluster.hosts["h3"].report_arrival("p1")
    wait_until(lambda: get_locations(cluster, "h2", "p1") == (3, 0, 1))
    output = cluster.run_ctl("wait", "--moves", "--timeout", 2, status=4)
    assert "h2 (unconfirmed): has not drained its lanes for the move of vm 'p1'" in output
    assert get_locations(cluster, "h3", "p1") == (3, 0, 1)

    cluster.hosts["h3"].update(applies=False)
    cluster.hosts["h2"].update(saves=True, settles=True)
    wait_until(lambda: get_locations(cluster, "h3", "p1") == (3, 0, 0))
    cluster.run_ctl("wait", "--moves", "--timeout", 1, status=4)
    assert get_locations(cluster, "h2", "p1") == (3, 0, 1)
    cluster.hosts["h3"].update(applies=True)
    cluster.run_ctl("wait", "--moves")
    cluster.run_ctl("wait")
    assert get_locations(cluster, "h2", "p1") == (3, 0, 0)
    assert cluster.hosts["h1"].find_vm("p1") is None


def test_absent_member_blocks_a_move_unless_it_is_forced(cluster):
    cluster.run_ctl("vm", "move", "v1", "h3", "--wait")
    cluster.hosts["h4"].stop()
    wait_until(lambda: cluster.get_status()["connected_host_count"] == 3)
    assert "1 absent host (h4)" in cluster.run_ctl("vm", "move", "v2", "h3", status=3)
    cluster.hosts["h3"].report_arrival("v1")
    cluster.run_ctl("wait", "--moves", "--connected", "--timeout", 7, status=4)
    assert get_locations(cluster, "h3", "v1") == (3, 0, 1)
    assert "h4 (absent): is not connected and has not drained" in cluster.run_ctl("status")
    cluster.run_ctl("vm", "move", "v1", "h3", "--force")
    cluster.run_ctl("wait", "--moves", "--connected")
    cluster.run_ctl("vm", "move", "v2", "h3", "--force", "--wait", "--skip-absent")


@pytest.mark.parametrize("is_hung", [False, True])
def test_unsaved_move_ends_only_once_the_old_host_is_silent(cluster, is_hung):
    cluster.run_ctl("vm", "move", "v1", "h3", "--wait")
    cluster.hosts["h2"].update(saves=False, settles=False)
    cluster.hosts["h3"].report_arrival("v1")
    cluster.run_ctl("wait", "--moves", "--timeout", 6, status=4)
    assert get_locations(cluster, "h3", "v1") == (3, 0, 1)
    if is_hung:
        cluster.hosts["h1"].is_hung = True
    else:
        cluster.hosts["h1"].stop()
    wait_until(lambda: get_locations(cluster, "h2", "v1") == (3, 0, 0))


def test_absent_old_host_is_not_withdrawn_while_a_sender_lacks_the_move(cluster):
    cluster.run_ctl("vm", "move", "v1", "h3", "--wait")
    cluster.hosts["h1"].stop()
    cluster.hosts["h4"].stop()
    cluster.hosts["h2"].update(settles=False)
    cluster.hosts["h3"].report_arrival("v1")
    cluster.run_ctl("wait", "--moves", "--timeout", 6, status=4)
    assert get_locations(cluster, "h3", "v1") == (3, 0, 1)


@pytest.mark.parametrize("is_old_host_absent", [False, True])
def test_stalled_drain_is_abandoned_after_its_timeout(cluster, is_old_host_absent):
    cluster.run_ctl("vm", "move", "v1", "h3", "--wait")
    if is_old_host_absent:
        cluster.hosts["h1"].stop()
    cluster.hosts["h2"].update(settles=False)
    start_time = time.monotonic()
    cluster.hosts["h3"].report_arrival("v1")
    wait_until(lambda: get_locations(cluster, "h2", "v1") == (3, 0, 0))
    assert time.monotonic() - start_time >= 3.5


@pytest.mark.parametrize("arguments, expected", [(["h1", "--force"], (1, 0, 0)),
                                                 (["h4", "--cold"], (4, 0, 0))])
def test_pending_move_can_be_cancelled_or_overridden(cluster, arguments, expected):
    cluster.run_ctl("vm", "move", "p1", "h3", "--wait")
    assert "has not finished" in cluster.run_ctl("vm", "move", "p1", "h1", status=3)
    cluster.run_ctl("vm", "move", "p1", *arguments, "--wait")
    assert get_locations(cluster, "h2", "p1") == expected
    assert cluster.get_status()["moving_vms"] == []


def test_vni_is_quarantined_until_a_former_member_has_saved_the_removal(cluster):
    cluster.hosts["h2"].update(saves=False)
    cluster.run_ctl("vm", "remove", "p2", "--wait")
    cluster.run_ctl("network", "remove", "pair", "--with-vms", "--wait")
    reuse = ["network", "add", "other", "--vni", 2, "--wait"]
    assert "VNI 2 is quarantined" in cluster.run_ctl(*reuse, "--timeout", 4, status=3)
    cluster.hosts["h4"].stop()
    start_time = time.monotonic()
    cluster.hosts["h2"].update(saves=True)
    cluster.run_ctl(*reuse)
    assert time.monotonic() - start_time >= 2


def test_shrinking_mtu_needs_acceptance_or_the_network_setting(cluster):
    cluster.run_ctl("vm", "set-tags", "p1", *FIFTEEN_TAGS)
    output = cluster.run_ctl("stage", "switched", "--all", status=3)
    assert "vm 'p1': 1500 to 1486" in output and "from 1600 to 1614, or set omit_tags" in output
    assert cluster.get_status()["target"] == "legacy"
    cluster.run_ctl("network", "set", "pair", "--omit-tags-to-fit", "true")
    cluster.run_ctl("stage", "switched", "--all")

    cluster.inventory["networks"][1]["omit_tags_to_fit"] = True
    cluster.inventory["vms"][0]["tags"] = FIFTEEN_TAGS[:11]
    cluster.run_ctl("apply", cluster.write_inventory(cluster.inventory))
    cluster.inventory["vms"][0]["tags"] = FIFTEEN_TAGS[:12]
    path = cluster.write_inventory(cluster.inventory)
    assert "vm 'v1': 1500 to 1498" in cluster.run_ctl("apply", path, status=3)
    assert cluster.read_json("apply", path, "--dry-run")["mtu_reductions"][0]["network"] == "wide"
    cluster.run_ctl("apply", path, "--accept-mtu-reduction")
    assert cluster.get_audit_actions()[-1] == "accept-mtu-reduction"
