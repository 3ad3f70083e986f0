"""Concurrent edits share transactions, and each still has the effect that it would have alone."""
import signal

import grpc
from harness import wait_until
from mock_host import open_channel
from schema import operator_api_pb2 as api


def make_addition(request_id, name, mac, host="h1"):
    return api.ChangeRequest(request_id=request_id, edit={"add": {"vms": [
        {"vm": {"name": name, "mac": mac, "guest_mtu": 1500}, "network": "pair", "host": host}]}})


def make_changes_at_once(cluster, requests):
    """Returns each response or status code. etcd is paused meanwhile, so the requests queue up."""
    with open_channel(cluster.controllers[0].endpoint, cluster.credentials / "operator") as channel:
        grpc.channel_ready_future(channel).result(60)
        make_change = channel.unary_unary(
            "/overlay.schema.v1.OperatorApi/MakeChange", api.ChangeRequest.SerializeToString,
            api.ChangeResponse.FromString)
        cluster.members[0].send_signal(signal.SIGSTOP)
        calls = [make_change.future(request) for request in requests]
        cluster.members[0].send_signal(signal.SIGCONT)
        return [call.code() if call.exception() else call.result() for call in calls]


def test_independent_edits_share_revisions_and_repeat_without_effect(cluster):
    requests = [make_addition(index + 1, f"x{index}", 0x060000000000 + index, f"h{index % 4 + 1}")
                for index in range(300)]
    responses = make_changes_at_once(cluster, requests)
    assert len({response.revision for response in responses}) < len(requests)
    cluster.run_ctl("vm", "remove", "x0", "--wait")
    assert make_changes_at_once(cluster, requests) == responses
    cluster.run_ctl("wait")
    expected = sorted(["p1", "p2", "v1", "v2", "v3", "v4", *[f"x{n}" for n in range(1, 300)]])
    assert all(host.get_vm_names() == expected for host in cluster.hosts.values())
    assert cluster.get_audit_actions().count("change-inventory") == 302


def test_only_one_of_the_edits_that_claim_a_name_or_an_address_succeeds(cluster):
    requests = [make_addition(100 + index, f"x{index}", 0x060000000000 + index % 5)
                for index in range(40)]
    requests += [make_addition(200 + index, "same", 0x060000001000 + index) for index in range(10)]
    results = make_changes_at_once(cluster, requests)
    added = [request.edit.add.vms[0].vm for request, result in zip(requests, results)
             if isinstance(result, api.ChangeResponse)]
    assert len(added) == len({vm.mac for vm in added}) == len({vm.name for vm in added}) == 6
    wait_until(lambda: cluster.hosts["h2"].get_vm_names()
               == sorted(["p1", "p2", "v1", "v2", "v3", "v4", *[vm.name for vm in added]]))


def test_small_change_reaches_only_its_hosts_and_their_witnesses(make_cluster):
    cluster = make_cluster().start_fleet(16)
    update_counts = {name: len(host.updates) for name, host in cluster.hosts.items()}
    revision = cluster.read_json("vm", "set-tags", "p1", 5, "--wait")["revision"]
    witnesses = {witness.address for name in ["h1", "h2"]
                 for witness in cluster.hosts[name].updates[-1].witness_list.witnesses}
    assert 5 <= len(witnesses) <= 10
    wait_until(lambda: {host.address for name, host in cluster.hosts.items()
                        if len(host.updates) > update_counts[name]} == witnesses)
    cluster.run_ctl("wait", "--revision", revision)


def test_host_that_stops_answering_becomes_absent(cluster):
    cluster.hosts["h3"].is_hung = True
    wait_until(lambda: cluster.hosts["h3"].error)
    assert "silent" in cluster.hosts["h3"].error[1]
    assert all(cluster.hosts[name].error is None for name in ["h1", "h2", "h4"])
