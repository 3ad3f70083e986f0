"""1,000 hosts and 35,000 VMs against etcd's default limits. measure_control.py times the same."""
from control_cluster import wait_until
from large_fleet import MockFleet, count_table_entries, make_large_inventory


def test_target_fleet_through_cutover_checkpoint_and_restart(make_cluster):
    cluster = make_cluster()
    inventory = make_large_inventory(1000)
    path = cluster.write_inventory(inventory)
    cluster.run_ctl("credentials", cluster.credentials, "--inventory", path)
    cluster.run_ctl("apply", path)
    with MockFleet(cluster, path) as fleet:
        cluster.run_ctl("stage", "contracted", "--all", "--wait")
        assert fleet.get_totals()["vm_count"] == count_table_entries(inventory)

        # Each apply rewrites every VM, so the log outgrows the checkpoint threshold.
        for mtu in range(1400, 1405):
            for vm in inventory["vms"]:
                vm["mtu"] = mtu
            inventory["vms"].pop()
            cluster.run_ctl("apply", cluster.write_inventory(inventory), "--wait")
        wait_until(lambda: cluster.run_etcdctl("get", "--keys-only", "/overlay/checkpoint"))
        exported = cluster.run_ctl("export")
        for controller in cluster.controllers:
            controller.kill()
        for controller in cluster.controllers:
            controller.start()
        cluster.run_ctl("rollback", "legacy", "--wait")
        cluster.run_ctl("wait")
        assert cluster.run_ctl("export") == exported
        assert exported.count("mtu = 1404") == len(inventory["vms"])
        assert fleet.get_totals()["vm_count"] == count_table_entries(inventory)
