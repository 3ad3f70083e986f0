# Fe port address blocks container

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use: a container's host-side veth has a set address that begins with `fe`. LXC sets that on every veth. The default `MACAddressPolicy=persistent` of systemd-udevd gives it to 1 in 64 veths, such as those of Incus and of Neutron's DHCP and router ports. The guest is never reported, and has no network on an adopted host.

**Likely cause:** Confirmed: src/adopt/port_discovery.cc:56 and 65 take the address for libvirt's, even though the veth peer's address is known. journal/bugs/fixed-port-address-refused.md has only the refusal of `import`.

**Test:** `tests/regression/cloud/fe-port-address-blocks-container.py`.
