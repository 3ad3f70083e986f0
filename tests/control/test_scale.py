"""1,000 hosts and 35,000 VMs against etcd's default limits. measure_control.py times the same."""
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from large_fleet import MockFleet, count_table_entries, make_large_inventory
from mock_host import open_channel
from schema import operator_api_pb2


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


def test_large_apply_is_not_starved_by_another_replica(make_cluster):
    cluster = make_cluster()
    path = cluster.write_inventory(make_large_inventory(1000))
    is_done = threading.Event()

    def commit_continuously():
        with open_channel(cluster.controllers[1].endpoint,
                          cluster.credentials / "operator") as channel:
            make_change = channel.unary_unary("/overlay.schema.v1.OperatorApi/MakeChange")
            for request_id in itertools.takewhile(lambda _: not is_done.is_set(),
                                                  itertools.count(1)):
                make_change(operator_api_pb2.ChangeRequest(request_id=request_id,
                                                           roll_back={}).SerializeToString())

    with ThreadPoolExecutor() as executor:
        committer = executor.submit(commit_continuously)
        try:
            cluster.run_ctl("apply", path, controllers=cluster.controllers[:1])
        finally:
            is_done.set()
        committer.result()
    assert cluster.get_status()["vm_count"] == 35000
    assert "overlay_controller_conflicts_total 0" not in cluster.fetch_page("/metrics")
    chunk_keys = cluster.run_etcdctl("get", "--prefix", "--keys-only", "/overlay/chunk/").split()
    assert len({key.rsplit("/", 1)[0] for key in chunk_keys}) <= 3
