# Frames pass between two ports that join an adopted bridge while overlayd is down

Status: fixed. Severity 1. Found by a developer. The rest of [unattached-ports-bypass-rules](unattached-ports-bypass-rules.md).

**How it showed:** The first flood from an unknown address reached the other new port. So did 20 of 20 unicast frames, once the bridge had learned the receiver from an LLDP frame.

**Cause:** The nftables table let two unattached ports exchange frames until one had been seen with an attached port.

**Fix:** It drops their frames until one is known to be on another bridge. overlayd lists the ports that it sees there. The rules add a port that exchanges a frame with a
listed one, and a port whose broadcast or MLD report has reached the bridge's input hook, which follows the flood, without reaching an attached port.

**Rejected:** `meta ibrname` needs `CONFIG_NFT_BRIDGE_META`, which the test machines' kernel lacks.

**Cost:** While overlayd is down, two new ports of an unrelated bridge lose their frames for each other until one has sent a broadcast or an MLD report, or has exchanged a
frame with an older port. That is usually one ARP request. Frames on other bridges take more set lookups; not measured.

**Test:** `tests/regression/adoption/first-flood-between-new-ports.py`.
