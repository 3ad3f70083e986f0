"""A full etcd, and a change that the controllers lack the memory for."""
import json
import re
import resource
import subprocess
from pathlib import Path

import pytest
from harness import wait_until
from large_fleet import make_large_inventory


def limit_memory(controller, headroom_mib):
    pid = controller.process.pid
    used_kib = int(re.search(r"VmData:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
    limit = (used_kib << 10) + (headroom_mib << 20) if headroom_mib else resource.RLIM_INFINITY
    resource.prlimit(pid, resource.RLIMIT_DATA, (limit, resource.RLIM_INFINITY))


def get_etcd_revision(cluster):
    return json.loads(cluster.run_etcdctl("get", "/", "--write-out", "json"))["header"]["revision"]


def test_full_etcd_reads_as_unavailable_until_its_alarm_is_cleared(cluster):
    def restart_member(*options):
        member.kill()
        member.command = [*command, *options]
        member.start()

    member = cluster.members[0]
    command = member.command
    restart_member("--quota-backend-bytes", "1")
    wait_until(lambda: "NOSPACE" in cluster.run_etcdctl("alarm", "list"))
    for index in range(len(cluster.controllers)):
        wait_until(lambda: "overlay_store_available 0" in cluster.fetch_page("/metrics", index))
    wait_until(lambda: "space exceeded" in cluster.run_ctl("status", "--timeout", 2, status=1))
    assert "space exceeded" in cluster.run_ctl("vm", "remove", "p1", "--timeout", 1, status=1)
    restart_member()
    cluster.run_etcdctl("alarm", "disarm")
    cluster.run_ctl("vm", "remove", "p1", "--wait")
    assert cluster.get_status()["is_store_available"]


@pytest.mark.parametrize("limited_index", [0, 1])
def test_apply_is_refused_if_any_controller_lacks_the_memory(make_cluster, limited_index):
    cluster = make_cluster()
    path = cluster.write_inventory(make_large_inventory(1000))
    limited = cluster.controllers[limited_index]
    limit_memory(limited, 50)
    options = {"controllers": cluster.controllers[:1]}
    # Each controller publishes its available memory once a second, and writes nothing else here.
    revision = get_etcd_revision(cluster)
    wait_until(lambda: get_etcd_revision(cluster) >= revision + 6)
    assert "MiB of memory" in cluster.run_ctl("apply", path, status=3, **options)
    cluster.run_ctl("host", "add", "h1", "--address", "192.0.2.1", **options)
    assert cluster.get_status(controllers=[limited])["host_count"] == 1
    limit_memory(limited, None)
    wait_until(lambda: subprocess.run(**cluster.make_ctl_command("apply", path)).returncode == 0)
    assert cluster.get_status(controllers=[limited])["vm_count"] == 35000
