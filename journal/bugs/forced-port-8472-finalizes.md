# A VXLAN device on UDP port 8472 carries adopted VMs' frames past the rules

Status: fixed. Severity 1. Found by a model tester in the role of an operator.

**Cause:** `overlayd` took a bridge whose VXLAN device has another port for an unrelated one with a NIC. `--force` waived the only check, and a later device met none.

**Fix:** `overlayd` blocks that bridge's ports if the device has the VNI of a local VM without a running port, and its error names the device. A Geneve or GRE device counts if a port has a VM's address or name.
`take-over` refuses such a host even with `--force`, because it would cut off the guests.

**Remains:** If the bridge is created with the device while `overlayd` runs, `overlayd` blocks its guests when it sees them. A bridge that was open before its VM entered the inventory forwards until the tables arrive.
Until then the host cannot tell it from the bridge of another overlay, and `vm add --wait` has not returned.

**Failed attempt:** `overlayd` blocked every bridge with a tunnel device and without the alias `overlay-host-bridge`. No denied frame then passed. But the guests of another overlay, with an unrelated VNI,
lost their network, as they would at an upgrade. `open-port-8472-precedes-tables.sh` is an expected failure for this.

**Tests:** `tests/regression/platforms/forced-port-8472-finalizes.sh` and `late-port-8472-bypasses-rules.sh`.
