"""A fleet whose hosts begin on kernel VXLAN. The guest of vmN is the veth device guestN."""

from harness import format_entry, format_mac, run_shell
from operator_setup import get_address


def run_on_host(index, script):
    return run_shell(script, f"h{index}")


def get_guest(vm_index, host_index=None):
    return vm_index, f"h{host_index or vm_index}", f"guest{vm_index}"


def add_guest(vm_index, host_index):
    run_on_host(
        host_index,
        f"""
        ip link add vnet{vm_index} address fe{format_mac(vm_index)[2:]} master br7 up type veth \
          peer guest{vm_index} address {format_mac(vm_index)}
        ip link set guest{vm_index} up""",
    )


def run_adopt(fleet, index, command, *arguments, check=True, umask=0o022):
    host = fleet.get_host(index)
    if command != "sync":
        arguments += ("--runtime-directory", host.runtime_directory)
    return host.run_command(fleet.bin_directory / "overlay-adopt", command, "--host", host.name,
                            *arguments, check=check, env=fleet.environment, umask=umask)


def start_kernel_fleet(fleet, host_count, host_by_vm=None, network_settings=""):
    """Starts the control plane and unmanaged hosts, without overlayd. By default vmN is on hN."""
    host_indexes = range(1, host_count + 1)
    host_by_vm = host_by_vm or {index: index for index in host_indexes}
    text = format_entry("network", network_settings, name="tenant", vni=7)
    for index in host_indexes:
        text += format_entry("host", name=f"h{index}", address=get_address(index), managed=False)
    for vm_index, host_index in host_by_vm.items():
        text += format_entry("vm", name=f"vm{vm_index}", network="tenant", host=f"h{host_index}",
                             tags=[vm_index], mac=format_mac(vm_index), port="adopted",
                             interface=f"vnet{vm_index}")
    fleet.inventory_path.write_text(text)
    fleet.start_etcd()
    fleet.create_credentials("--inventory", fleet.inventory_path)
    for index in host_indexes:
        fleet.add_host(index, uplink_keys="vxlan_receive_port = 14789").run_shell(
            f"""
            sysctl -qw net.ipv6.conf.default.disable_ipv6=1
            ip link add br7 up type bridge
            ip link add vxlan7 mtu 1550 master br7 up type vxlan id 7 dstport 4789 \
                local {get_address(index)}""",
        )
    for vm_index, host_index in host_by_vm.items():
        add_guest(vm_index, host_index)
    fleet.start_controller()
    fleet.run_overlayctl("apply", fleet.inventory_path)
    for index in host_indexes:
        run_adopt(fleet, index, "sync")
