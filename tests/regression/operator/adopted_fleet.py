"""A fleet whose hosts begin on kernel VXLAN. The guest of vmN is the veth device guestN."""
import os

from operator_fleet import CURRENT_RELEASE, get_address, get_mac, run_command


def run_on_host(index, script):
    return run_command("nsenter", f"--net=/run/netns/h{index}", "sh", "-ec", script)


def get_guest(vm_index, host_index=None):
    return vm_index, f"h{host_index or vm_index}", f"guest{vm_index}"


def add_guest(vm_index, host_index):
    run_on_host(
        host_index,
        f"""
        ip link add vnet{vm_index} address fe{get_mac(vm_index)[2:]} master br7 up type veth \
          peer guest{vm_index} address {get_mac(vm_index)}
        ip link set guest{vm_index} up""",
    )


def run_adopt(fleet, index, command, *arguments, release=CURRENT_RELEASE, check=True, umask=0o022):
    if command != "sync":
        arguments += ("--runtime-directory", fleet.directory / f"h{index}/run")
    return run_command(
        "nsenter",
        f"--net=/run/netns/h{index}",
        release / "overlay-adopt",
        command,
        "--host",
        f"h{index}",
        *arguments,
        check=check,
        env=fleet.get_environment(),
        preexec_fn=lambda: os.umask(umask),
    )


def start_kernel_fleet(
    fleet, host_count, release=CURRENT_RELEASE, host_by_vm=None, network_settings=""
):
    """Starts the control plane and unmanaged hosts, without overlayd. By default vmN is on hN."""
    host_indexes = range(1, host_count + 1)
    host_by_vm = host_by_vm or {index: index for index in host_indexes}
    text = f'[[network]]\nname = "tenant"\nvni = 7\n{network_settings}\n'
    for index in host_indexes:
        text += f'[[host]]\nname = "h{index}"\naddress = "{get_address(index)}"\nmanaged = false\n'
    for vm_index, host_index in host_by_vm.items():
        text += (
            f'[[vm]]\nname = "vm{vm_index}"\nnetwork = "tenant"\n'
            f'host = "h{host_index}"\ntags = [{vm_index}]\n'
            f'mac = "{get_mac(vm_index)}"\nport = "adopted"\ninterface = "vnet{vm_index}"\n'
        )
    fleet.inventory_file.write_text(text)
    fleet.ctl_release = release
    fleet.start_etcd()
    fleet.run_ctl("credentials", fleet.credentials, "--inventory", fleet.inventory_file)
    for index in host_indexes:
        fleet.create_host(index, uplink="vxlan_receive_port = 14789")
        run_on_host(
            index,
            f"""
            sysctl -qw net.ipv6.conf.default.disable_ipv6=1
            ip link add br7 up type bridge
            ip link add vxlan7 mtu 1550 master br7 up type vxlan id 7 dstport 4789 \
                local {get_address(index)}""",
        )
    for vm_index, host_index in host_by_vm.items():
        add_guest(vm_index, host_index)
    fleet.start_controller(0, release)
    fleet.run_ctl("apply", fleet.inventory_file)
    for index in host_indexes:
        run_adopt(fleet, index, "sync", release=release)
