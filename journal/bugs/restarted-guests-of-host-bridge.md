# While overlayd is down, a host-only bridge whose ports are all new is blocked

Status: fixed. It occurred on kernels without `CONFIG_NFT_BRIDGE_META`. Found by an independent test of the rule for other bridges.

**Trigger:** A local VM has rules, overlayd is down, and two guests start on a bridge that has an IP address or the alias `overlay-host-bridge`, and no older port. They exchange 0 of 20 frames
until overlayd runs. The script passes on release 0.4.0.

**Cause:** Without that option, a rule infers a port's bridge from the older ports that its frames reach. With none, the bridge cannot be told from a new one on which two VMs with rules have started,
and that one must stay closed.

**Fix:** While overlayd is down, the device keeper adds each new port of an open bridge to the set `open_ports`, from the link notification. It does nothing if the rules match the bridge's name,
because a transaction can make a concurrent `ebtables` command fail.

**Rejected:** A classic BPF match (`xt_bpf`) can read the bridge's ifindex in the input hook, but `nft` could not load a saved ruleset with it.

**Test:** `tests/regression/adoption/restarted-guests-of-host-bridge.py`.
