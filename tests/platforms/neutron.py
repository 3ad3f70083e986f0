"""Neutron's linuxbridge agent: ensure_vxlan(), ensure_bridge() and add_fdb_entries() of
linuxbridge_neutron_agent.py, with the iptables firewall driver and a network host."""

import dataclasses

from cloud import SERVICE_PORT, VNI, Cloud
from harness import Layout, LinuxGuest, SwitchedUnderlay, wait_until

EXTERNAL_VNI = VNI + 1
CLOSED_PORT = 5202


class NeutronMulticast(Cloud):
    # OpenStack-Ansible sets the TTL. All networks share the default vxlan_group.
    layout = Layout(
        bridge_name="brq{vni}",
        bridge_options="forward_delay 0 stp_state 0",
        vxlan_name="vxlan-{vni}",
        vxlan_options="group 224.0.0.1 dev eth0 ttl 32",
        has_static_peers=False,
    )
    underlay = SwitchedUnderlay
    mac_prefix = "fa:16:3e"

    def start_services(self):
        self._secured_ports = set()
        for host in self.hosts:
            host.run_shell("sysctl -qw net.bridge.bridge-nf-call-iptables=1")
        self.dhcp_server = self._create_agent_port(VNI)
        self.dhcp_server.start_process(
            "dnsmasq", "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--port=0", "--no-ping",
            "--leasefile-ro", f"--dhcp-range=10.{VNI}.0.200,10.{VNI}.0.250",
        )
        # The router's second port is a further veth pair into the same namespace.
        self.router = self._create_agent_port(VNI)
        self.outer_port = self._create_agent_port(EXTERNAL_VNI)
        self.outer_port.run_shell(
            f"ip link set nic1 netns {self.router.name} name eth1; ip link delete eth0"
        )
        self.router.run_shell(
            f"ip address add {self.outer_port.ipv4}/24 dev eth1; ip link set eth1 up; "
            "sysctl -qw net.ipv4.ip_forward=1"
        )
        self.outer_vm = self.create_vm(self.hosts[0], EXTERNAL_VNI)

    def _create_agent_port(self, vni):
        """No hypervisor gives the port of a DHCP or router namespace an address."""
        layout = dataclasses.replace(self.layout, has_libvirt_addresses=False)
        guest = LinuxGuest(self.hosts[-1], vni, layout=layout)
        self.publish_location(guest, None)
        guest.announce_address()
        return guest

    def create_vm(self, host, vni=VNI):
        guest = super().create_vm(host, vni)
        router = self.router if vni == VNI else self.outer_port
        guest.run_shell(f"ip route add default via {router.ipv4}")
        return guest

    def migrate_vm(self, guest, host):
        old_host = guest.host
        super().migrate_vm(guest, host)
        # The firewall driver does this for a removed port. It fails if there is no entry.
        for option in ("--src", "--dst"):
            old_host.run_command("conntrack", "--delete", option, guest.ipv4, check=False)

    def prepare_port(self, guest, host):
        if (guest, host) in self._secured_ports:
            return
        self._secured_ports.add((guest, host))
        port, zone = guest.port, 4096 + guest.vni
        host.run_command(
            "iptables-restore",
            "--noflush",
            input_text=f"""*raw
-A PREROUTING -m physdev --physdev-in {port} -j CT --zone {zone}
-A PREROUTING -i {host.get_bridge_name(guest.vni)} -j CT --zone {zone}
COMMIT
*filter
:i{port} - [0:0]
:o{port} - [0:0]
-A FORWARD -m physdev --physdev-in {port} --physdev-is-bridged -j o{port}
-A FORWARD -m physdev --physdev-out {port} --physdev-is-bridged -j i{port}
-A o{port} -p udp --sport 68 --dport 67 -j RETURN
-A o{port} ! -s {guest.ipv4} -j DROP
-A o{port} -m mac ! --mac-source {guest.mac} -j DROP
-A o{port} -p udp --sport 67 --dport 68 -j DROP
-A o{port} -m state --state INVALID -j DROP
-A i{port} -m state --state RELATED,ESTABLISHED -j RETURN
-A i{port} -p udp --sport 67 --dport 68 -j RETURN
-A i{port} -p icmp -j RETURN
-A i{port} -p tcp --dport {SERVICE_PORT} -j RETURN
-A i{port} -j DROP
COMMIT
""",
        )

    def check_services(self, guest):
        guest.run_shell("ip neighbor flush all")
        guest.wait_for_ping(self.outer_vm.ipv4)
        command = ("busybox", "udhcpc", "-i", "eth0", "-fnqB", "-t1", "-T1", "-s", "/bin/true")
        wait_until(
            lambda: guest.run_command(*command, check=False).returncode == 0,
            f"{guest.name} gets a DHCP lease",
        )
        # Without the security group, the guest would refuse the connection.
        probe = f"timeout 0.2 bash -c ': </dev/tcp/{guest.ipv4}/{CLOSED_PORT}' || echo $?"
        assert self.outer_vm.run_shell(probe).strip() == "124"


class NeutronL2Population(NeutronMulticast):
    """With arp_responder. No frame is flooded to a host that l2population has not listed."""

    layout = dataclasses.replace(NeutronMulticast.layout, vxlan_options="dev eth0 ttl 32 proxy")
    underlay = Cloud.underlay

    def publish_location(self, guest, old_host):
        members = [other for other in self.fleet.guests if other.vni == guest.vni]
        if old_host is not None:
            self._remove_entries(guest)
        for host in {member.host for member in members}:
            device = host.get_vxlan_name(guest.vni)
            host.run_shell(
                "\n".join(
                    f"bridge fdb append 00:00:00:00:00:00 dev {device} dst {other.host.address}\n"
                    f"bridge fdb replace {other.mac} dev {device} dst {other.host.address}\n"
                    f"ip neighbor replace {other.ipv4} lladdr {other.mac} dev {device}"
                    for other in members
                    if other.host is not host and (other is guest or host is guest.host)
                )
            )

    def withdraw_location(self, guest):
        self._remove_entries(guest)

    def _remove_entries(self, guest):
        # The agent ignores the failure of these commands.
        for host in self.hosts:
            device = host.get_vxlan_name(guest.vni)
            host.run_shell(
                f"bridge fdb delete {guest.mac} dev {device} || true\n"
                f"ip neighbor delete {guest.ipv4} dev {device} || true"
            )
