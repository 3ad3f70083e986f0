"""Programs of releases 0.2.0 and 0.3.0 are refused by name. Mocks send what those send."""
import subprocess
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from harness import wait_until
from mock_cluster import allocate_endpoint
from mock_host import open_channel
from schema import operator_api_pb2 as api

PORT_OFFLOADS = 1 << 16


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0"])
def test_host_is_refused_and_named_until_it_is_upgraded(cluster, version):
    host = cluster.hosts["h2"]
    host.stop()
    host.software_version = version
    update_count = len(host.updates)
    host.start()
    refusal = f"overlayd {version} is refused by controllers of release"
    code, message = wait_until(lambda: host.error)
    # FAILED_PRECONDITION would end that overlayd, and cut off its VMs.
    assert code == grpc.StatusCode.UNIMPLEMENTED
    assert refusal in message and "upgrade it to 0.4.0" in message
    wait_until(lambda: f"h2: {refusal}" in cluster.run_ctl("status"))
    assert len(host.updates) == update_count
    host.stop()
    host.software_version = "0.4.0"
    host.start()
    wait_until(lambda: len(host.updates) > update_count)
    assert "refused" not in cluster.run_ctl("status")


def test_ports_offer_offloads_once_no_managed_host_lacks_them(cluster):
    def upgrade_host(host):
        host.stop()
        host.capabilities = PORT_OFFLOADS
        update_count = len(host.updates)
        host.start()
        wait_until(lambda: len(host.updates) > update_count)

    *hosts, last_host = cluster.hosts.values()
    for host in hosts:
        upgrade_host(host)
    assert not any(host.allows_port_offloads for host in cluster.hosts.values())
    upgrade_host(last_host)
    wait_until(lambda: all(host.allows_port_offloads for host in cluster.hosts.values()))


def test_controller_waits_while_a_replica_without_a_sequence_key_runs(cluster):
    controller = cluster.controllers[0]
    controller.kill()
    cluster.run_etcdctl("put", "/overlay/replica/00000000000000aa/progress", "")
    controller.start()
    wait_until(lambda: "replica 00000000000000aa runs release 0.2.0 or 0.3.0; upgrade it to 0.4.0"
               in controller.log_path.read_text())
    cluster.run_ctl("audit", "--timeout", 1, controllers=[controller], status=1)
    cluster.run_etcdctl("del", "/overlay/replica/00000000000000aa/progress")
    cluster.run_ctl("audit", controllers=[controller])


def test_only_a_cpp_client_must_announce_that_it_knows_all_settings(cluster):
    def replace_inventory(options=()):
        with open_channel(cluster.controllers[0].endpoint, cluster.credentials / "operator",
                          options) as channel:
            request = api.ChangeRequest(is_dry_run=True, edit={"replace": {}})
            channel.unary_unary("/overlay.schema.v1.OperatorApi/MakeChange")(
                request.SerializeToString(), wait_for_ready=True, timeout=60)

    replace_inventory()
    with pytest.raises(grpc.RpcError, match="overlayctl 0.2.0 and 0.3.0 are refused"):
        replace_inventory([("grpc.primary_user_agent", "grpc-c++/1.51.1")])


def test_overlayctl_sends_no_change_to_a_controller_that_lacks_report_inventory(make_cluster):
    cluster = make_cluster(controller_count=0)
    kinds = []

    def make_change(request, context):
        kinds.append(request.WhichOneof("kind"))
        if request.HasField("report_inventory"):
            context.abort(grpc.StatusCode.INVALID_ARGUMENT,
                          "this controller does not support the request")
        return b""

    server = grpc.server(ThreadPoolExecutor(1))
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler(
        "overlay.schema.v1.OperatorApi", {"MakeChange": grpc.unary_unary_rpc_method_handler(
            make_change, api.ChangeRequest.FromString)})])
    key, certificate = [(cluster.credentials / "controller" / name).read_bytes()
                        for name in ("key.pem", "certificate.pem")]
    endpoint = allocate_endpoint()
    server.add_secure_port(endpoint, grpc.ssl_server_credentials([(key, certificate)]))
    server.start()
    result = subprocess.run(
        **cluster.make_ctl_command("--controller", endpoint, "vm", "remove", "v1"),
        capture_output=True)
    server.stop(None).wait()
    assert result.returncode == 3
    assert f"{endpoint} runs release 0.2.0 or 0.3.0; upgrade it to 0.4.0" in result.stderr
    assert kinds == ["report_inventory"]
