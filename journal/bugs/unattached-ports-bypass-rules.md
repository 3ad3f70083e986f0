# Guests on two ports without the classifier reach each other without rules

Status: fixed. Severity 1. The rest of [known-k11-new-port-hears-floods](known-k11-new-port-hears-floods.md) and
[recreated-bridge-drops-rules](recreated-bridge-drops-rules.md), found by the models that fixed those.

**Trigger:** Two ports join an adopted bridge while overlayd is down. Or two guests with neither libvirt's port address nor their `interface` name are on a new bridge without a VXLAN device.

**Cause:** The nftables table dropped only frames from an attached port, and neither port is attached.

**Fix:** The table also drops a frame for an unattached port in two cases. Its source is the `mac` of a local adopted VM, and overlayd has not exempted its
port: it does so on a bridge with an IP address, an uplink, a `tap` port or a veth pair to another bridge. Or either of its ports has been seen in a frame from or to an
attached port, which any flood on an adopted bridge shows.

**Rejected:** `meta ibrname` matches the bridge itself, but needs `CONFIG_NFT_BRIDGE_META`, which the test machines' kernel lacks. Blocking every unknown port would
cut off the new containers of unrelated bridges while overlayd is down.

**What remained:** [first-flood-between-new-ports](first-flood-between-new-ports.md) and [untied-bridge-passes-other-sources](untied-bridge-passes-other-sources.md).

**Cost:** Two set lookups for each frame of an adopted bridge instead of one, and six on other bridges; not measured. A guest of another owner is cut off on a host-only bridge if it has an adopted VM's `mac`.

**Test:** `tests/regression/adoption/unattached-ports-bypass-rules.py`.
