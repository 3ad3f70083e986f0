"""What a reconnect, a stage change and a path check send, which must follow the activity."""
from harness import wait_until
from mock_cluster import make_fleet_inventory
from mock_host import VXLAN, open_channel
from schema import inventory_pb2, operator_api_pb2

NEW_FORMAT_FALLBACK = 1 << 17
# One more than ask all their peers.
SAMPLED_HOST_COUNT = 33


def rejoin_host(host):
    """Returns the first tables of the new stream."""
    update_count = len(host.updates)
    host.start()
    wait_until(lambda: len(host.updates) > update_count)
    return host.updates[update_count]


def test_host_resumes_after_edits_and_a_restart_of_every_controller(cluster):
    host, previous_release_host = cluster.hosts["h1"], cluster.hosts["h3"]
    host.can_resume = True
    host.stop()
    previous_release_host.stop()
    cluster.run_ctl("vm", "set-tags", "v2", 66)
    cluster.run_ctl("vm", "remove", "p1")
    for controller in cluster.controllers:
        controller.kill()
        controller.start()
    update = rejoin_host(host)
    assert not update.is_snapshot
    assert ([vm.name for vm in update.vms], update.removed_networks) == (["v2"], [2])
    assert rejoin_host(previous_release_host).is_snapshot
    cluster.run_ctl("vm", "remove", "v4", "--wait")
    assert host.get_vm_names() == ["v1", "v2", "v3"]


def test_host_with_a_revision_of_a_lost_history_gets_a_snapshot(cluster):
    host = cluster.hosts["h1"]
    host.can_resume = True
    cluster.save_backup()
    cluster.run_ctl("vm", "set-tags", "v2", 66, "--wait")
    host.stop()
    cluster.restore_backup()
    wait_until(lambda: cluster.get_status()["is_inventory_stale"])
    # The recovery differs from the backup in nothing, so a delta would leave the tag.
    cluster.run_ctl("apply", cluster.write_inventory(cluster.inventory))
    assert rejoin_host(host).is_snapshot
    assert host.find_vm("v2").tags == []


def test_inventory_for_one_host_has_only_its_networks(cluster):
    def list_vms(**request):
        with open_channel(cluster.controllers[0].endpoint,
                          cluster.credentials / "operator") as channel:
            spec = inventory_pb2.InventorySpec.FromString(
                channel.unary_unary("/overlay.schema.v1.OperatorApi/GetInventory")(
                    operator_api_pb2.InventoryRequest(
                        held_inventory={"host_name": "h3"}, is_for_one_host=True,
                        allows_stale=True, **request).SerializeToString()))
        assert len(spec.hosts) == 4
        return [entry.vm.name for entry in spec.vms]

    assert list_vms() == ["v1", "v2", "v3", "v4"]
    assert list_vms(further_vnis=[2, 99]) == ["p1", "p2", "v1", "v2", "v3", "v4"]


def test_large_fleet_samples_idle_pairs_until_finalize(make_cluster):
    def record_command(host, command):
        if command.HasField("reachability") and not command.reachability.peer_addresses:
            sample_sizes.add(command.reachability.max_idle_peer_count)
        return host.answer_probe(command)

    def run_step(*arguments):
        """Returns the sample sizes of the checks, and the hosts that keep the new format."""
        sample_sizes.clear()
        cluster.run_ctl(*arguments, "--wait")
        return sample_sizes, {host.name for host in hosts if host.assignment.keeps_new_format}

    cluster = make_cluster()
    path = cluster.write_inventory(make_fleet_inventory(SAMPLED_HOST_COUNT))
    cluster.run_ctl("apply", path)
    cluster.run_ctl("credentials", cluster.credentials, "--inventory", path)
    sample_sizes = set()
    hosts = [cluster.add_host(number + 1) for number in range(SAMPLED_HOST_COUNT)]
    for host in hosts:
        host.capabilities = 0 if host.name == "h1" else NEW_FORMAT_FALLBACK
        host.answer_command = lambda command, host=host: record_command(host, command)
        host.start()

    # A host of release 0.4.0 would be cut off from an untested peer.
    run_step("stage", "switched", "--all")
    assert run_step("rollback", "legacy") == ({0}, set())
    hosts[0].stop()
    hosts[0].capabilities = NEW_FORMAT_FALLBACK
    rejoin_host(hosts[0])

    assert run_step("stage", "contracted", "--all") == ({8}, set())
    assert run_step("rollback", "legacy") == ({8}, set(cluster.hosts))
    hosts[1].send_telemetry(
        peers=[{"address": hosts[2].address, "is_fallback": True, "active_formats": 2}])
    assert wait_until(lambda: cluster.get_status()["path_findings"])[0]["summary"] == (
        "VXLAN (UDP port 4789) is blocked from h2 to h3 (rack r2), on 1 pair that fell back to "
        "Geneve")
    hosts[1].send_telemetry()

    assert "stage legacy" in cluster.run_ctl("host", "unmanage", "h2", status=3)
    hosts[1].blocked_formats = {hosts[2].address: VXLAN}
    cluster.run_ctl("stage", "legacy", "--hosts", "h2")
    wait_until(lambda: "blocked_path" in cluster.get_blockers().values())
    assert hosts[1].assignment.keeps_new_format
    hosts[1].blocked_formats = {}
    cluster.run_ctl("wait")
    assert not hosts[1].assignment.keeps_new_format
    assert run_step("rollback", "legacy", "--force") == (set(), set())

    run_step("stage", "contracted", "--all")
    assert run_step("finalize") == ({0}, set())
