"""Credentials, and the checks on what a host sends."""
import itertools
import shutil
import ssl
import subprocess
import urllib.error
import urllib.request

import grpc
import pytest
from control_environment import BIN_DIRECTORY
from harness import wait_until
from mock_cluster import allocate_endpoint
from mock_host import open_channel, start_join
from schema import host_api_pb2, operator_api_pb2


def get_join_error(cluster, credentials_directory, message):
    with open_channel(cluster.controllers[0].endpoint, credentials_directory) as channel:
        with pytest.raises(grpc.RpcError) as failure:
            list(start_join(channel, iter([message])))
    return failure.value.code()


def test_each_certificate_permits_only_its_own_role_and_name(cluster):
    output = cluster.run_ctl("stage", "switched", "--all", "--credentials",
                             cluster.credentials / "hosts/h1", status=3)
    assert "needs an operator's certificate" in output
    hello = cluster.hosts["h2"].make_hello(99)
    for directory in ["hosts/h1", "operator"]:
        assert (get_join_error(cluster, cluster.credentials / directory, hello)
                == grpc.StatusCode.PERMISSION_DENIED)
    assert cluster.get_status()["target"] == "legacy"
    assert cluster.hosts["h2"].error is None


def test_membership_status_needs_a_credential_and_has_only_the_hosts(cluster):
    request = operator_api_pb2.StatusRequest(is_membership_only=True).SerializeToString()

    def get_membership(directory):
        endpoint = cluster.controllers[0].endpoint
        with open_channel(endpoint, cluster.credentials / directory) as channel:
            return operator_api_pb2.FleetStatus.FromString(
                channel.unary_unary("/overlay.schema.v1.OperatorApi/GetStatus")(request, timeout=5))

    status = get_membership("operator")
    assert {host.name for host in status.hosts if host.is_managed} == set(cluster.hosts)
    assert status.revision == 0 and status.stage == ""
    with pytest.raises(grpc.RpcError) as failure:
        get_membership("hosts/h1")
    assert failure.value.code() == grpc.StatusCode.PERMISSION_DENIED


def test_certificate_of_another_fleet_is_refused(cluster):
    other = cluster.directory / "other"
    cluster.run_ctl("credentials", other)
    (other / "operator/ca.pem").write_bytes((cluster.credentials / "ca.pem").read_bytes())
    cluster.run_ctl("status", "--credentials", other / "operator", "--timeout", 1, status=1)
    with grpc.insecure_channel(cluster.controllers[0].endpoint) as channel:
        with pytest.raises(grpc.RpcError):
            channel.unary_unary("/overlay.schema.v1.OperatorApi/GetStatus")(b"", timeout=5)


def test_invalid_first_message_is_refused(cluster):
    host = cluster.hosts["h1"]
    directory = cluster.credentials / "hosts/h1"
    for field, value, expected in [("api_version", 2, grpc.StatusCode.UNIMPLEMENTED),
                                   ("build_formats", 0, grpc.StatusCode.INVALID_ARGUMENT),
                                   ("table_revision", 2**64 - 1, grpc.StatusCode.INVALID_ARGUMENT)]:
        message = host.make_hello(99)
        setattr(message.hello, field, value)
        assert get_join_error(cluster, directory, message) == expected
    assert (get_join_error(cluster, directory, host_api_pb2.HostMessage(status={}))
            == grpc.StatusCode.INVALID_ARGUMENT)
    host.stop()
    host.address += 100
    host.start()
    wait_until(lambda: host.error and "has address 192.0.2.1 in the inventory" in host.error[1])


def test_http_needs_the_token_and_uses_tls_off_loopback(make_cluster):
    cluster = make_cluster(controller_count=1)
    for headers in [{}, {"Authorization": "Bearer " + "0" * 64}, {"Authorization": "Basic Og=="}]:
        with pytest.raises(urllib.error.HTTPError, match="401"):
            urllib.request.urlopen(urllib.request.Request(
                f"http://{cluster.controllers[0].http_endpoint}/metrics", headers=headers))

    controller = cluster.controllers[0]
    controller.kill()
    controller.command[controller.command.index(controller.http_endpoint)] = (
        controller.http_endpoint.replace("127.0.0.1", "0.0.0.0"))
    controller.start()
    cluster.run_ctl("export")
    request = urllib.request.Request(
        f"https://{controller.http_endpoint}/metrics",
        headers={"Authorization": f"Bearer {cluster.get_dashboard_token()}"})
    context = ssl.create_default_context(cafile=cluster.credentials / "ca.pem")
    assert b"overlay_store_available 1" in urllib.request.urlopen(request, context=context).read()


def test_etcd_off_loopback_needs_tls_and_tls_works(make_cluster):
    cluster = make_cluster(controller_count=1)
    cluster.controllers[0].kill()
    member = cluster.members[0]
    result = subprocess.run(
        [BIN_DIRECTORY / "overlay-controller", "--credentials", cluster.credentials / "controller",
         "--listen", allocate_endpoint(),
         "--etcd", member.endpoint.replace("127.0.0.1", "0.0.0.0")],
        capture_output=True, text=True, timeout=60)
    assert result.returncode == 2 and "is not on loopback" in result.stderr

    member.kill()
    store = cluster.directory / "store-credentials"
    cluster.run_ctl("credentials", store)
    member.command = [str(word).replace(f"http://{member.endpoint}", f"https://{member.endpoint}")
                      for word in member.command]
    member.command += ["--cert-file", store / "controller/certificate.pem", "--key-file",
                       store / "controller/key.pem", "--client-cert-auth", "--trusted-ca-file",
                       store / "ca.pem"]
    member.start()
    cluster.add_controller(options=[
        "--etcd-ca-file", store / "ca.pem", "--etcd-key-file", store / "operator/key.pem",
        "--etcd-certificate-file", store / "operator/certificate.pem"])
    cluster.start_fleet(2)


def test_credentials_are_private_and_a_second_run_only_adds(make_cluster):
    cluster = make_cluster(controller_count=0)
    root = cluster.credentials
    cluster.run_ctl("credentials", root, "--host", "a")
    before = {path: path.read_bytes() for path in root.rglob("*") if path.is_file()}
    assert all(path.stat().st_mode & 0o077 == 0 for path in before
               if path.name not in ["ca.pem", "certificate.pem"])
    assert cluster.read_json("credentials", root, "--host", "a,b")["created"] == ["hosts/b"]
    assert all(path.read_bytes() == content for path, content in before.items())
    assert (root / "hosts/b/control.key").read_text() == (root / "control.key").read_text()
    assert "a name has" in cluster.run_ctl("credentials", root, "--host", "../x", status=2)


def test_authority_is_replaced_as_the_runbook_says(cluster):
    def distribute_files(source, pattern):
        for path in source.rglob(pattern):
            if path.parent != source:
                shutil.copy(path, cluster.credentials / path.relative_to(source))
        for controller in cluster.controllers:
            controller.kill()
            controller.start()
        cluster.run_ctl("vm", "set-tags", "v1", next(tags), "--wait")

    tags = itertools.count()
    old, new = cluster.directory / "old", cluster.directory / "new"
    shutil.copytree(cluster.credentials, old)
    cluster.run_ctl("credentials", new, "--host", ",".join(cluster.hosts))
    new_authority = (new / "ca.pem").read_text()
    (new / "ca.pem").write_text(new_authority + (old / "ca.pem").read_text())
    cluster.run_ctl("credentials", new)
    distribute_files(new, "ca.pem")
    distribute_files(new, "*.pem")
    cluster.run_ctl("status", "--credentials", old / "operator", "--timeout", 1, status=1)
    shutil.copy(new / "ca.pem", old / "operator")
    cluster.run_ctl("status", "--credentials", old / "operator")
    (new / "ca.pem").write_text(new_authority)
    cluster.run_ctl("credentials", new)
    distribute_files(new, "ca.pem")
    cluster.run_ctl("status", "--credentials", old / "operator", "--timeout", 1, status=1)


def test_configuration_file_is_strict(make_cluster):
    cluster = make_cluster(controller_count=1)
    controller = cluster.controllers[0]
    controller.kill()
    path = cluster.directory / "controller.toml"
    text = (f'\ufeff# Comment\r\nlisten = "{controller.endpoint}"\r\ncredentials = '
            f'"credentials/controller"\r\netcd = ["{cluster.members[0].endpoint}"]\r\n')
    controller.command = [BIN_DIRECTORY / "overlay-controller", "--config", path]
    for line, expected in [("lisen = 1", ":5: unknown key 'lisen'"),
                           ('http-listen = "x"', ":5: 'x' is not HOST:PORT")]:
        path.write_text(text + line)
        result = subprocess.run(controller.command, capture_output=True, text=True, timeout=60)
        assert result.returncode == 2 and f"{path}{expected}" in result.stderr
    path.write_text(text)
    controller.start()
    cluster.run_ctl("export")
