# After a reboot, guests of other hypervisors than libvirt run without rules until overlayd has started

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** A reboot of an adopted host whose hypervisor's unit is ordered only after `network-online.target`, as Debian's
`lxd.service` and `neutron-linuxbridge-agent.service` are. The test has a stand-in unit with that ordering.

**Observed:** The guest answered 337 and 411 echo requests under `default deny` in two runs, until `overlayd` had attached its ports. That
took about 20 s on an emulated CPU.

**Cause:** `packaging/examples/adoption.conf` orders only libvirt after `overlayd`. Nothing blocks the bridges between the start
of the network and the attachment of the classifier, so kernel VXLAN forwards.

**Fix:** `overlayd gate` writes an nftables table before the network starts, which blocks the networks with rules until `overlayd` replaces it. See [boot-filter](../boot-filter.md).

**Test:** `tests/regression/package/boot-starts-guests-before-rules.py`. It boots Debian 12 under QEMU, and its first run needs
`mmdebstrap` and Debian's mirror.
`tests/regression/adoption/boot-forwards-past-rules.py` checks the filter in namespaces, and its `-on-debian` variant on Linux 6.1.
