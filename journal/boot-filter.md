# An adopted host boots with its networks with rules blocked

**Problem:** The classifier and the nftables tables do not survive a reboot. Only the order of two systemd units kept guests from running on kernel VXLAN without rules.
That order missed every hypervisor but libvirt, did not hold when `overlayd` failed, and kept libvirt from starting when `overlayd` waited.

**Chosen:** `overlayd gate`, which already ran before the network, writes a form of the table `bridge overlayd`. It matches VXLAN devices by their kind, and bridges by the names in the adoption record.
Under that name, the first transaction of any release's `overlayd` replaces it, and any release's hand-back removes it. That matters because a downgrade is a likely answer to an `overlayd` that does not start.

| Rejected | Why |
|---|---|
| Ordering more units after `overlayd` | The list of hypervisors has no end, and an order does not hold after a failure |
| `Requires=`, or a refusal in the libvirt hook | Guests on other bridges, such as a controller's VM, would not start, and a refused domain is not started later |
| Blocking every bridge with a VXLAN device | A host that boots without `overlayd` is promised kernel VXLAN, which is safe for a network without rules |
| Filtering by VNI in the `inet` family | It is exact on every kernel, but misses local guests, and release 0.4.0 would not remove that table |
| Blocking only the recorded bridges | A network that is new to the host would forward without its rules |

The saved rules decide. A rule that was added while the host was down is not confirmed, and `--wait` has not returned for it.

A first version let a waiting `overlayd` open what the filter had closed: a network's bridge without its VXLAN device, and after a crash any new bridge with one.
Its own table now keeps the rules on VXLAN devices until it knows its VMs, and it blocks the recorded bridges.

**Costs, all only until `overlayd` starts:**

- A port of one of the host's own bridges loses its first broadcast, which is what shows that the bridge has no VXLAN device.
- A network without rules is blocked if it is new to the host, or shares its bridge with one that has rules or no local VM.
- A bridge with a VXLAN device of another overlay is blocked, because the `bridge` family cannot match a device's UDP port.

**Remains:** No process restores the table after `nft flush ruleset`. A bridge that the record does not name forwards between its guests while it has no VXLAN device that is up.
