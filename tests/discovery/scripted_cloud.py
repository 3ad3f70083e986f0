"""A cloud that never calls Overlay, on hosts that report their ports."""

import shutil
import tomllib
import uuid
from pathlib import Path

from harness import Layout, wait_until
from harness.namespace import BIN_DIRECTORY


def get_domain_directory(host):
    """The same as for tests/adopt/run-libvirtd."""
    return Path(f"/run/libvirt-{host.name}/qemu")


def get_port_options(host):
    return [f"--libvirt-directory={get_domain_directory(host)}",
            f"--proxmox-directory={host.fleet.directory}/pve-{host.name}",
            f"--incus-directory={host.directory}/incus",
            f"--agent-directory=/run/libvirt-{host.name}/agent"]


def start_agent(host):
    host.start_agent(["agent", *get_port_options(host)])


def create_reporting_hosts(fleet, host_count, adopted_count, layout=Layout()):
    """The first `adopted_count` hosts are adopted before they have a network."""
    fleet.create_hosts(host_count, layout)
    return add_reporting_hosts(fleet, adopted_count)


def add_reporting_hosts(fleet, adopted_count=0):
    hosts = fleet.hosts
    for host in hosts:
        fleet.run_overlayctl("host", "add", host.name, f"--address={host.address}", "--unmanaged",
                             "--reports-ports")
        shutil.rmtree(get_domain_directory(host).parent, ignore_errors=True)
        get_domain_directory(host).mkdir(parents=True)
        start_agent(host)
    for host in hosts[:adopted_count]:
        host.take_over()
    wait_for_agents(fleet)
    return hosts


def wait_for_agents(fleet):
    wait_until(lambda: all(host["is_agent_connected"] for host in fleet.get_status()["hosts"]),
               "every agent is connected")


def read_inventory(fleet):
    return tomllib.loads(fleet.run_overlayctl("export", "--stale").stdout)


def find_vm(fleet, mac):
    """Returns the inventory's entry, or an empty one."""
    return next((vm for vm in read_inventory(fleet).get("vm", []) if vm["mac"] == mac), {})


def wait_for_vm(fleet, mac, **expected):
    def has_expected_keys():
        vm = find_vm(fleet, mac)
        return vm and all(vm.get(key) == value for key, value in expected.items())

    wait_until(has_expected_keys, f"the VM with address {mac} has {expected}")
    return find_vm(fleet, mac)


def get_error(host):
    return next(entry["error"] for entry in host.fleet.get_status()["hosts"]
                if entry["name"] == host.name)


def wait_for_refusal(host, text):
    wait_until(lambda: text in host.get_log_path("agent").read_text(),
               f"the agent of {host.name} logs '{text}'")


def format_domain(guest, tags=""):
    return f"""<domain type='kvm'><name>{guest.name}</name>
      <uuid>{uuid.UUID(int=guest.index)}</uuid>
      <metadata><o:tags xmlns:o='urn:overlay'>{tags}</o:tags></metadata>
      <devices><interface type='bridge'><mac address='{guest.mac}'/><target dev='{guest.port}'/>
      </interface></devices></domain>"""


def write_domain(host, guest, job="none", tags=""):
    """Writes the status file of a running domain, as libvirt does."""
    path = get_domain_directory(host) / f"{guest.name}.new"
    domain = format_domain(guest, tags)
    path.write_text(f"<domstatus><job type='none' async='{job}'/>{domain}</domstatus>")
    path.rename(path.with_suffix(".xml"))


def remove_domain(host, guest):
    (get_domain_directory(host) / f"{guest.name}.xml").unlink()


def run_hook(host, guest, timeout_s=10, **options):
    return host.run_command(
        BIN_DIRECTORY / "overlay-adopt", "wait-for-ports", "--operation=started",
        f"--timeout={timeout_s}", *get_port_options(host), input_text=format_domain(guest),
        **options)
