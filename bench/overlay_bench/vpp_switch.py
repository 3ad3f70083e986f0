"""FD.io VPP with one polling worker. Its Geneve plugin has no options, so it sends only VXLAN."""

from collections.abc import Iterator
from pathlib import Path

from overlay_lab import linux
from overlay_lab.errors import LabError

from . import addressing
from .trial import Attachments, Trial


def _format_configuration(trial: Trial, build_directory: Path) -> str:
    pages = "default-hugepage" if trial.settings.uses_hugepages else "default"
    plugins = " ".join(f"plugin {name}_plugin.so {{ enable }}" for name in ("vhost", "vxlan"))
    sections = {
        "unix": f"nodaemon nosyslog runtime-dir {trial.directory} "
                f"cli-listen {trial.directory / 'cli.sock'}",
        "api-segment": f"prefix {trial.name}",
        "cpu": f"main-core {trial.generator_cpus[-1]} corelist-workers {trial.switch_cpus[0]}",
        "memory": f"main-heap-size 1G main-heap-page-size {pages}",
        "buffers": f"buffers-per-numa 16384 page-size {pages}",
        "statseg": f"size 128M page-size {pages} update-interval 1000",
        "plugins": f"path {next(build_directory.glob('lib/**/vpp_plugins'))} "
                   f"plugin default {{ disable }} {plugins}"}
    return "".join(f"{name} {{ {content} }}\n" for name, content in sections.items())


def _list_network_commands(trial: Trial, vm: int) -> Iterator[str]:
    """A bridge domain with static entries, the VM's port and a tunnel to each peer."""
    vni, port = addressing.FIRST_VNI + vm, f"VirtualEthernet0/0/{1 + vm}"
    yield f"create vhost-user socket {trial.directory}/vm{vm} server"
    yield f"set interface state {port} up"
    yield f"create bridge-domain {vni} learn 0 flood 0 uu-flood 0"
    interfaces_by_mac = {addressing.get_local_mac(vm): port}
    for peer in range(trial.setup.peer_count):
        number = vm * trial.setup.peer_count + peer
        interfaces_by_mac[addressing.get_remote_mac(peer)] = f"vxlan_tunnel{number}"
        yield (f"create vxlan tunnel instance {number} vni {vni} src {addressing.HOST_ADDRESS} "
               f"dst {addressing.get_peer_address(peer)}")
    for mac, interface in interfaces_by_mac.items():
        yield f"set interface l2 bridge {interface} {vni}"
        yield f"l2fib add {mac} {vni} {interface} static"


def _list_commands(trial: Trial) -> Iterator[str]:
    uplink, gateway = "VirtualEthernet0/0/0", addressing.GATEWAY_ADDRESS
    yield f"create vhost-user socket {trial.directory}/uplink server hwaddr {addressing.HOST_MAC}"
    yield f"set interface ip address {uplink} {addressing.HOST_ADDRESS}/24"
    yield f"set interface ip vxlan-bypass {uplink}"
    yield f"set interface state {uplink} up"
    yield f"set ip neighbor {uplink} {gateway} {addressing.GATEWAY_MAC} static"
    yield f"ip route add {addressing.PEER_PREFIX} via {gateway} {uplink}"
    for vm in range(trial.setup.vm_count):
        yield from _list_network_commands(trial, vm)


async def start_vpp(trial: Trial) -> Attachments:
    build_directory, directory = trial.settings.vpp_directory, trial.directory
    assert build_directory is not None
    # VPP leaves its API segments there. The mount is private to the sandbox.
    linux.mount("tmpfs", Path("/dev/shm"), "tmpfs")
    (directory / "vpp.conf").write_text(_format_configuration(trial, build_directory))
    (directory / "commands").write_text("".join(f"{line}\n" for line in _list_commands(trial)))
    await trial.start_daemon("vpp", [build_directory / "bin/vpp", "-c", directory / "vpp.conf"], {},
                             directory / "cli.sock")
    output = await trial.run_program(build_directory / "bin/vppctl", "-s", directory / "cli.sock",
                                     "exec", directory / "commands")
    # vppctl exits with 0 after an error, and a command that succeeds prints at most one word.
    for line in output.splitlines():
        if len(line.split()) > 1:
            raise LabError(f"VPP refused a command: {line}")
    return Attachments([f"vhost-user:{directory}/vm{vm}" for vm in range(trial.setup.vm_count)],
                       [f"vhost-user:{directory}/uplink"])
