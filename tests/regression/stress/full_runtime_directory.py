"""A host whose runtime directory is a small tmpfs that another file can fill, like /run."""
import contextlib
import subprocess
import time

from harness import IS_CONTROL
from stress_setup import make_vm

NETWORKS = [{"name": "tenant", "vni": 1}]
GENEVE_FILTER = (
    "table ip test { chain input { type filter hook input priority 0; udp dport 6081 drop; }; }"
)


def run_nft(commands):
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)


@contextlib.contextmanager
def mount_runtime_directory(host):
    host.runtime_directory.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", host.runtime_directory], check=True
    )
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", host.runtime_directory])


def fill_runtime_directory(fleet, host, host_count, vms):
    """Fills the tmpfs of `host`, which must be h1, unless --control is given.

    The temporary VMs use up the last page of the runtime record, which traffic would do in a
    minute or two.
    """
    temporary_vms = [make_vm(100 + index, 1, "tenant", "vhost-user") for index in range(200)]
    for inventory_vms in (vms + temporary_vms, vms) * 2:
        if not IS_CONTROL:
            with contextlib.suppress(OSError), open(
                host.runtime_directory / "filler", "ab", 0
            ) as filler:
                filler.write(bytes(2 << 20))
        fleet.apply_inventory(host_count, NETWORKS, inventory_vms)
        time.sleep(0.5)
