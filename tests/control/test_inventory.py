"""Inventory changes and the tables that hosts receive."""
import copy
import subprocess
import time

import pytest
from harness import wait_until
from mock_host import MockHost
from schema import host_api_pb2

ADD_VM = ["vm", "add", "new", "--network", "pair", "--host", "h3", "--mac", "0200.0000.00aa"]
FIFTEEN_TAGS = list(range(15))


def get_locations(cluster, host_name, vm_name):
    """Returns the last byte of the VM's current, next and previous address, as a host sees them."""
    vm = cluster.hosts[host_name].find_vm(vm_name)
    return vm and tuple(
        address & 255 for address in [vm.host_address, vm.next_host_address,
                                      vm.previous_host_address])


def test_host_gets_only_its_networks_as_a_snapshot_and_then_deltas(cluster):
    def wait_for_witness():
        """No change waits for h4, and it gets one update for changes that are close together."""
        wait_until(lambda: cluster.hosts["h4"].revision == cluster.hosts["h1"].revision)

    assert cluster.hosts["h3"].get_vm_names() == ["v1", "v2", "v3", "v4"]
    response = cluster.read_json(*ADD_VM, "--wait")
    assert response["affected_hosts"] == ["h1", "h2", "h3"]
    assert [vm.name for vm in cluster.hosts["h1"].updates[-1].vms] == ["new"]
    assert cluster.hosts["h3"].get_vm_names() == ["new", "p1", "p2", "v1", "v2", "v3", "v4"]
    wait_for_witness()
    cluster.run_ctl("vm", "remove", "new", "--wait")
    wait_for_witness()
    assert cluster.hosts["h3"].get_vm_names() == ["v1", "v2", "v3", "v4"]
    assert [update.is_snapshot for update in cluster.hosts["h3"].updates] == [True, False, False]
    # As a witness of the other hosts, h4 learns only the revisions that they need.
    assert [[field.name for field, _ in update.ListFields()]
            for update in cluster.hosts["h4"].updates[1:]] == [["revision", "witness_list"]] * 2
    cluster.run_ctl("wait")


def test_limits_reach_the_host_and_survive_an_export(cluster, tmp_path):
    def get_limits():
        vm = cluster.hosts["h3"].find_vm("new")
        return vm.rate_limit_mbit, vm.broadcast_limit_fps

    cluster.run_ctl(*ADD_VM, "--rate-limit-mbit", 500, "--wait")
    cluster.run_ctl("vm", "set", "new", "--broadcast-limit-fps", 20, "--wait")
    assert get_limits() == (500, 20)
    (tmp_path / "inventory.toml").write_text(cluster.export_entries())
    cluster.run_ctl("vm", "set", "new", "--rate-limit-mbit", 0, "--wait")
    assert get_limits() == (0, 20)
    cluster.run_ctl("apply", tmp_path / "inventory.toml", "--wait")
    assert get_limits() == (500, 20)
    assert "needs an option" in cluster.run_ctl("vm", "set", "new", status=2)
    cluster.run_ctl("vm", "set", "new", "--rate-limit-mbit", -1, status=2)


def test_extra_addresses_are_validated_and_survive_an_export(cluster, tmp_path):
    def get_addresses():
        vm = cluster.hosts["h3"].find_vm("new")
        return list(vm.extra_macs), vm.is_gateway

    def expect_error(text, *arguments):
        assert text in cluster.run_ctl("vm", *arguments, status=2)

    cluster.run_ctl("vm", "set", "p1", "--extra-macs", "00:00:5e:00:01:07")
    cluster.run_ctl(*ADD_VM, "--extra-macs", "00:00:5E:00:01:07,02:00:00:00:00:bb",
                    "--gateway", "true", "--wait")
    assert get_addresses() == ([0x00005E000107, 0x0200000000BB], True)
    expect_error("already has the gateway 'new'", "set", "p2", "--gateway", "true")
    expect_error("is the mac of vm 'new'", "set", "p2", "--extra-macs", "02:00:00:00:00:aa")
    expect_error("is the mac of vm 'other'", "add", "other", "--network", "pair", "--host", "h3",
                 "--mac", "02:00:00:00:00:bb")
    expect_error("not a unicast address", "set", "p2", "--extra-macs", "01:00:5e:00:00:12")
    (tmp_path / "inventory.toml").write_text(cluster.export_entries())
    cluster.run_ctl("vm", "set", "new", "--extra-macs", "none", "--gateway", "false", "--wait")
    assert get_addresses() == ([], False)
    cluster.run_ctl("apply", tmp_path / "inventory.toml", "--wait")
    assert get_addresses() == ([0x00005E000107, 0x0200000000BB], True)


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


def test_move_follows_the_reports_of_its_new_host(cluster):
    cluster.run_ctl("vm", "move", "p1", "h3", "--wait")
    wait_until(lambda: {get_locations(cluster, name, "p1") for name in ["h1", "h2", "h3"]}
               == {(1, 3, 0)})
    assert "has not finished" in cluster.run_ctl("vm", "move", "p1", "h4", status=3)
    cluster.hosts["h2"].update(saves=False, settles=False)
    cluster.hosts["h3"].report_move("p1", "arrived")
    wait_until(lambda: get_locations(cluster, "h2", "p1") == (3, 0, 1))
    output = cluster.run_ctl("wait", "--moves", "--timeout", 1, status=4)
    assert "h3 (moving): vm 'p1' still needs its old host" in output

    cluster.hosts["h3"].report_move("p1", "granted")
    cluster.run_ctl("wait", "--moves")
    cluster.run_ctl("wait")
    assert {get_locations(cluster, name, "p1") for name in ["h1", "h2", "h3"]} == {(3, 0, 0)}
    cluster.hosts["h2"].update(saves=True)
    wait_until(lambda: cluster.hosts["h1"].find_vm("p1") is None)
    # h3 can receive that revision after h1.
    cluster.run_ctl("wait")
    assert not cluster.hosts["h3"].find_vm("p1").former_host_addresses


def test_absent_bystander_neither_delays_a_move_nor_the_removal_of_its_old_host(cluster):
    cluster.hosts["h2"].stop()
    wait_until(lambda: cluster.get_status()["connected_host_count"] == 3)
    for host in ["h3", "h4"]:
        cluster.run_ctl("vm", "move", "p1", host, "--wait")
        cluster.hosts[host].report_move("p1", "granted")
        cluster.run_ctl("wait", "--moves", "--connected")
    # Until the bystander is back, the former hosts can tell it where the VM is.
    wait_until(lambda: get_locations(cluster, "h1", "p1") == (4, 0, 0))
    cluster.run_ctl("vm", "remove", "v1")
    cluster.run_ctl("host", "remove", "h1")
    wait_until(lambda: len(cluster.hosts["h4"].find_vm("p1").former_host_addresses) == 1)
    cluster.hosts["h2"].start()
    wait_until(lambda: cluster.hosts["h3"].find_vm("p1") is None)


def test_absent_old_host_blocks_a_move_unless_it_is_forced(cluster):
    cluster.hosts["h1"].stop()
    wait_until(lambda: cluster.get_status()["connected_host_count"] == 3)
    assert "1 host (h1), now absent" in cluster.run_ctl("vm", "move", "v1", "h3", status=3)
    cluster.run_ctl("vm", "move", "v1", "h3", "--force", "--wait")
    cluster.hosts["h3"].report_move("v1", "retired")
    cluster.run_ctl("wait", "--moves", "--connected")


def test_move_without_a_version_ends_once_every_host_has_drained(cluster):
    """A move from an unmanaged host has none."""
    cluster.run_ctl("host", "unmanage", "h1", "--wait")
    cluster.run_ctl("vm", "move", "p1", "h3", "--wait")
    assert cluster.hosts["h2"].find_vm("p1").next_version == 0
    cluster.hosts["h2"].update(settles=False)
    cluster.hosts["h3"].report_move("p1", "arrived")
    assert "h2 (" in cluster.run_ctl("wait", "--moves", "--timeout", 1, status=4)
    assert get_locations(cluster, "h3", "p1") == (3, 0, 1)
    cluster.hosts["h2"].update(settles=True)
    cluster.run_ctl("wait", "--moves")


class SilentAgent(MockHost):
    """Is connected, and reports no arrival."""

    def make_hello(self, incarnation):
        message = super().make_hello(incarnation)
        message.hello.agent_mode = host_api_pb2.AGENT_MODE_CONTINUOUS
        return message

    def _handle_message(self, message):
        pass


def test_overlayd_reports_an_arrival_while_its_host_is_listed_as_unmanaged(cluster):
    cluster.run_ctl("host", "unmanage", "h3", "--wait")
    host = cluster.hosts["h3"]
    agent = SilentAgent(cluster, "h3", "192.0.2.3", host.endpoints).start()
    try:
        # The move is refused until the controller knows of the agent.
        command = cluster.make_ctl_command("vm", "move", "p1", "h3")
        wait_until(lambda: subprocess.run(**command, capture_output=True).returncode == 0)
        wait_until(lambda: host.find_vm("p1"))
        host.report_move("p1", "arrived")
        wait_until(lambda: get_locations(cluster, "h2", "p1")[0] == 3)
    finally:
        agent.stop()


def test_each_host_of_a_move_gets_its_own_interface_name(cluster):
    for name, host, mac in [("a", "h1", "060000000001"), ("b", "h3", "060000000002")]:
        cluster.run_ctl("vm", "add", name, "--network", "pair", "--host", host, "--mac", mac,
                        "--port", "tap", "--interface", "tap0")
    assert "vm060000000001 for a" in cluster.run_ctl("vm", "move", "a", "h3", "--wait")
    assert [cluster.hosts[host].find_vm("a").interface for host in ["h1", "h3"]] == [
        "tap0", "vm060000000001"]


@pytest.mark.parametrize("arguments, expected", [(["h1", "--force"], (1, 0, 0)),
                                                 (["h4", "--cold"], (4, 0, 0))])
def test_pending_move_can_be_cancelled_or_overridden(cluster, arguments, expected):
    cluster.run_ctl("vm", "move", "p1", "h3", "--wait")
    assert "has not finished" in cluster.run_ctl("vm", "move", "p1", "h1", status=3)
    cluster.run_ctl("vm", "move", "p1", *arguments, "--wait")
    assert get_locations(cluster, "h2", "p1") == expected
    assert cluster.get_status()["moving_vms"] == []


def test_move_is_cancelled_after_the_arrival_only_if_the_new_host_is_absent(cluster):
    cluster.run_ctl("vm", "move", "p1", "h3", "--wait")
    cluster.hosts["h3"].report_move("p1", "arrived")
    wait_until(lambda: get_locations(cluster, "h2", "p1") == (3, 0, 1))
    cancellation = ["vm", "move", "p1", "h1", "--force"]
    assert "1 host (h3), which is connected" in cluster.run_ctl(*cancellation, status=3)
    cluster.hosts["h3"].stop()
    cluster.run_ctl(*cancellation, "--wait", "--skip-absent")
    assert get_locations(cluster, "h2", "p1") == (1, 0, 0)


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


def test_absent_host_that_has_left_a_network_does_not_block_its_vni(cluster):
    cluster.run_ctl("vm", "remove", "p2", "--wait")
    wait_until(lambda: "release-former-members" in cluster.get_audit_actions())
    cluster.hosts["h2"].stop()
    cluster.run_ctl("network", "remove", "pair", "--with-vms", "--wait", "--skip-absent")
    cluster.run_ctl("network", "add", "other", "--vni", 2, "--wait", "--skip-absent")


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


def test_loss_repair_is_stored_exported_and_counted_in_the_mtu(cluster):
    cluster.run_ctl("network", "add", "repaired", "--vni", 7, "--loss-repair")
    cluster.run_ctl("vm", "set-tags", "p1", *FIFTEEN_TAGS[:9])
    output = cluster.run_ctl("network", "set", "pair", "--loss-repair", "true", "--wait")
    assert "network 'pair': loss_repair has no effect on 2 hosts (h1, h2): it needs" in output
    path = cluster.directory / "export.toml"
    path.write_text(cluster.run_ctl("export"))
    assert not cluster.read_json("apply", path)["is_changed"]
    assert [network["name"] for network in cluster.read_json("export")["network"]
            if network.get("loss_repair")] == ["pair", "repaired"]

    assert "vm 'p1': 1500 to 1498" in cluster.run_ctl("stage", "switched", "--all", status=3)
    assert "loss_repair" not in cluster.run_ctl("network", "set", "pair", "--loss-repair", "false")
    cluster.run_ctl("stage", "switched", "--all")
    assert "vm 'p1': 1500 to 1498" in cluster.run_ctl(
        "network", "set", "pair", "--loss-repair", "true", status=3)
