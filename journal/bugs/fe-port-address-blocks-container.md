# Fe port address blocks container

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** Plain use: a container's host-side veth has a set address that begins with `fe`. LXC sets that on every veth. The default `MACAddressPolicy=persistent` of systemd-udevd gives it to 1 in 64 veths, such as those of Incus and of Neutron's DHCP and router ports. The guest is never reported, and has no network on an adopted host.

**Cause:** The agent took every set address that begins with `fe` for libvirt's, and refused a guest whose address differed.

**Fix:** Such an address counts only if it matches the guest's. Otherwise the guest's address is a chosen one.

**Test:** `tests/regression/cloud/fe-port-address-blocks-container.py`.
