"""Open vSwitch's userspace datapath with one polling thread."""

from overlay_lab.errors import LabError
from overlay_lab.processes import check_command

from . import addressing
from .trial import UPLINK_INTERFACE, Attachments, Trial

DAEMON = "/usr/lib/openvswitch-switch-dpdk/ovs-vswitchd-dpdk"
VXLAN_PORT, GENEVE_PORT, UPLINK_PORT, FIRST_VM_PORT = 1, 2, 3, 10


def _list_port_arguments(bridge: str, name: str, number: int, *settings: str) -> list[str]:
    return ["--", "add-port", bridge, name,
            "--", "set", "interface", name, f"ofport_request={number}", *settings]


def _list_flows(trial: Trial) -> list[str]:
    """Unlike overlayd, these do not check a received frame's source against the inventory."""
    tags = "".join(f"{tag:08x}" for tag in addressing.TAGS)
    flows = []
    for vm in range(trial.setup.vm_count):
        port, vni, mac = FIRST_VM_PORT + vm, addressing.FIRST_VNI + vm, addressing.get_local_mac(vm)
        flows += [f"in_port={tunnel},tun_id={vni},dl_dst={mac},actions=output:{port}"
                  for tunnel in (VXLAN_PORT, GENEVE_PORT)]
        for peer in range(trial.setup.peer_count):
            is_geneve = trial.setup.is_mixed and addressing.is_geneve_peer(peer)
            output = (f"set_field:0x{tags}->tun_metadata0,output:{GENEVE_PORT}" if is_geneve
                      else f"output:{VXLAN_PORT}")
            flows.append(f"in_port={port},dl_src={mac},dl_dst={addressing.get_remote_mac(peer)},"
                         f"actions=set_field:{vni}->tun_id,"
                         f"set_field:{addressing.get_peer_address(peer)}->tun_dst,{output}")
    return flows


async def start_ovs(trial: Trial) -> Attachments:
    setup, directory = trial.setup, trial.directory
    environment = {f"OVS_{name}DIR": str(directory) for name in ("RUN", "DB", "LOG", "SYSCONF")}

    async def run_tool(*arguments: str, input_text: str = "") -> str:
        variables = [f"{name}={value}" for name, value in environment.items()]
        return await check_command(["env", *variables, *arguments], trial.namespace, input_text)

    await run_tool("ovsdb-tool", "create")
    database_socket = directory / "db.sock"
    await trial.start_daemon("ovsdb-server", ["ovsdb-server", f"--remote=punix:{database_socket}"],
                             environment, database_socket)
    appctl_commands = [setting.split() for setting in setup.ovs_settings if "/" in setting]
    memory_options = ("--in-memory --single-file-segments" if trial.settings.uses_hugepages
                      else "--no-huge --legacy-mem")
    configuration = [
        "dpdk-init=true", f"pmd-cpu-mask={1 << trial.switch_cpus[0]:#x}",
        f'dpdk-extra="--no-pci {memory_options} --no-telemetry -m 1200"',
        # Revalidation costs CPU time and, with constant rules, changes nothing.
        "n-revalidator-threads=1", "max-revalidator=100000", "max-idle=100000",
        *(setting for setting in setup.ovs_settings if "/" not in setting)]
    await run_tool("ovs-vsctl", "--no-wait", "init", "--", "set", "open_vswitch", ".",
                   *(f"other_config:{setting}" for setting in configuration))
    await trial.start_daemon("ovs-vswitchd", [DAEMON, "--pidfile"], environment,
                             directory / "ovs-vswitchd-dpdk.pid")

    uplink_attachment = f"vhost-user:{directory / UPLINK_INTERFACE}"
    uplink_settings = ["type=dpdkvhostuser", f"mtu_request={addressing.UNDERLAY_MTU}"]
    if setup.uplink == "af-xdp":
        uplink_attachment = await trial.create_tap_uplink()
        uplink_settings = ["type=afxdp"]
    arguments = []
    for bridge in ("underlay", "tenants"):
        arguments += ["--", "add-br", bridge,
                      "--", "set", "bridge", bridge, "datapath_type=netdev", "fail_mode=secure"]
    arguments += ["--", "set", "bridge", "underlay", f"other_config:hwaddr={addressing.HOST_MAC}"]
    arguments += _list_port_arguments("underlay", UPLINK_INTERFACE, UPLINK_PORT, *uplink_settings)
    for name, number in (("vxlan", VXLAN_PORT), ("geneve", GENEVE_PORT)):
        arguments += _list_port_arguments("tenants", name, number, f"type={name}",
                                          "options:key=flow", "options:remote_ip=flow")
    for vm in range(setup.vm_count):
        arguments += _list_port_arguments("tenants", f"vm{vm}", FIRST_VM_PORT + vm,
                                          "type=dpdkvhostuser")
    await run_tool("ovs-vsctl", "--timeout=60", *arguments)
    if errors := await run_tool("ovs-vsctl", "--bare", "--columns=error", "find", "interface",
                                "error!=[]"):
        raise LabError(f"Open vSwitch {errors.splitlines()[0]}; "
                       "`scripts/install-dependencies test` installs DPDK's drivers")

    await trial.add_underlay_routes("underlay")
    await run_tool("ovs-ofctl", "add-tlv-map", "tenants",
                   f"{{class=0xff01,type=1,len={4 * len(addressing.TAGS)}}}->tun_metadata0")
    underlay_flows = [f"in_port={UPLINK_PORT},actions=LOCAL",
                      f"in_port=LOCAL,actions=output:{UPLINK_PORT}"]
    for bridge, flows in (("underlay", underlay_flows), ("tenants", _list_flows(trial))):
        await run_tool("ovs-ofctl", "--bundle", "add-flows", bridge, "-",
                       input_text="\n".join(flows))
    neighbor = ["tnl/neigh/set", "underlay", addressing.GATEWAY_ADDRESS, addressing.GATEWAY_MAC]
    for command in (neighbor, *appctl_commands):
        await run_tool("ovs-appctl", "--target", "ovs-vswitchd-dpdk", *command)
    return Attachments([f"vhost-user:{directory}/vm{vm}" for vm in range(setup.vm_count)],
                       [uplink_attachment])
