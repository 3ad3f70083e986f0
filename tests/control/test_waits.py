"""--wait succeeds only once the change is in effect, also when a command is repeated."""
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import grpc
import pytest
from harness import wait_until
from mock_cluster import allocate_endpoint
from schema import operator_api_pb2 as api

WAIT = ["--wait", "--timeout", 1.5]


def stop_host(cluster, name):
    cluster.hosts[name].stop()
    wait_until(lambda: name in cluster.get_status()["absent_hosts"])


def test_repeated_edit_waits_for_the_absent_hosts_that_it_affects(cluster):
    stop_host(cluster, "h2")
    for command in ["vm set-tags p1 7", "network set pair --omit-tags-to-fit true"]:
        for _ in range(2):
            assert "h2 (absent)" in cluster.run_ctl(*command.split(), *WAIT, status=4)
        cluster.run_ctl(*command.split(), "--wait", "--skip-absent")
    cluster.hosts["h2"].start()
    stop_host(cluster, "h4")
    cluster.run_ctl("vm", "set-tags", "p1", 7, "--wait")
    assert list(cluster.hosts["h2"].find_vm("p1").tags) == [7]


@pytest.mark.parametrize("host", ["h1", "h3"])
def test_repeated_move_waits_for_its_two_hosts_even_if_absent(cluster, host):
    cluster.hosts[host].update(applies=False, saves=False)
    assert f"{host} (" in cluster.run_ctl("vm", "move", "p1", "h3", *WAIT, status=4)
    stop_host(cluster, host)
    output = cluster.run_ctl("vm", "move", "p1", "h3", *WAIT, "--skip-absent", status=4)
    assert f"{host} (absent)" in output


def test_new_vm_waits_for_its_own_port_only(cluster):
    def add_vm(number, *options, status=0):
        return cluster.run_ctl("vm", "add", f"x{number}", "--network", "pair", "--host", "h1",
                               "--mac", f"06000000000{number}", *options, status=status)

    host = cluster.hosts["h1"]
    host.status.failed_vms.append("x1")
    host.status.error = "cannot create the port of VM 'x1': Device or resource busy"
    assert "has no port for vm 'x1': cannot create" in add_vm(1, *WAIT, status=4)
    add_vm(2, "--wait")
    assert "Hosts that report an error (1):\n  h1: cannot create" in cluster.run_ctl("status")


@pytest.mark.parametrize("command", ["rollback legacy", "stage legacy --all"])
def test_wait_for_a_lower_stage_fails_when_the_target_is_raised(cluster, command):
    cluster.run_ctl("stage", "switched", "--all", "--wait")
    cluster.hosts["h1"].update(confirms=False)
    with subprocess.Popen(**cluster.make_ctl_command(*command.split(), "--wait"),
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as waiter:
        waiter.stdout.readline()
        cluster.run_ctl("stage", "expanded", "--all")
        cluster.hosts["h1"].update(confirms=True)
        assert "was changed to expanded" in waiter.stderr.read()
    assert waiter.returncode == 4


def test_timeout_names_the_blockers_although_every_long_poll_is_late(make_cluster):
    def answer_wait(request, _):
        if request.timeout_ms > 0:
            is_finished.wait()
        return api.WaitResponse(blockers=[{"host": "h2", "reason": "absent"}])

    cluster = make_cluster(controller_count=0)
    is_finished = threading.Event()
    server = grpc.server(ThreadPoolExecutor(8), [grpc.method_handlers_generic_handler(
        "overlay.schema.v1.OperatorApi", {"Wait": grpc.unary_unary_rpc_method_handler(
            answer_wait, api.WaitRequest.FromString, api.WaitResponse.SerializeToString)})])
    controller = SimpleNamespace(endpoint=allocate_endpoint())
    server.add_secure_port(controller.endpoint, grpc.ssl_server_credentials([tuple(
        (cluster.credentials / "controller" / name).read_bytes()
        for name in ["key.pem", "certificate.pem"])]))
    server.start()
    try:
        assert "h2 (absent)" in cluster.run_ctl("wait", "--timeout", 6, status=4,
                                                controllers=[controller])
    finally:
        is_finished.set()
        server.stop(None)
