"""Linux guests that use MAC addresses other than their ports'."""

from running_lab import format_fleet, format_vm, start_lab

VIRTUAL_MAC = "00:00:5e:00:01:07"
SCENARIO = format_fleet(3) + "".join(
    format_vm(name, f"h{index}", f"192.168.7.{index + 1}")
    for index, name in enumerate(["client", "first", "second"]))


def test_a_virtual_mac_fails_over_and_a_gateway_serves_unlisted_ones(tmp_path):
    with start_lab(tmp_path, SCENARIO) as lab:
        def add_device(vm, name, mac, address):
            lab.run_shell(vm, "sysctl -qw net.ipv4.conf.all.arp_ignore=1; "
                          f"ip link add {name} link eth0 address {mac} up type macvlan; "
                          f"ip address add {address}/24 dev {name}")

        def can_reach(vm, address):
            return lab.run_command(vm, "ping", "-c2", "-i0.2", "-w2", address,
                                   check=False).returncode == 0

        lab.run_shell("client", "ip address add 10.7.0.9/24 dev eth0; "
                      "ip address add 10.8.0.9/24 dev eth0")
        add_device("first", "vrrp", VIRTUAL_MAC, "10.7.0.1")
        assert not can_reach("client", "10.7.0.1")
        for vm in ("first", "second"):
            lab.run_overlayctl("vm", "set", vm, "--extra-macs", VIRTUAL_MAC, "--wait")
        lab.run_shell("client", "ip neighbor flush all")
        assert can_reach("client", "10.7.0.1")

        lab.run_step(action="stage", stage="switched")
        lab.run_shell("first", "ip link delete vrrp")
        add_device("second", "vrrp", VIRTUAL_MAC, "10.7.0.1")
        # Its ARP request is the first frame from the address, as an advertisement would be.
        assert can_reach("second", "10.7.0.9")
        assert can_reach("client", "10.7.0.1")

        lab.run_overlayctl("vm", "set", "first", "--gateway", "true", "--wait")
        add_device("first", "nested", "02:77:00:00:00:01", "10.8.0.1")
        assert can_reach("client", "10.8.0.1")
        lab.stop()
