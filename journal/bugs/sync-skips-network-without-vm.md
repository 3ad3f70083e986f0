# `sync --force` keeps the multicast group of a network in which the host has no VM

Status: open. A regression from 0.4.0. It loses no frame, because the host has no guest in that network.

**Trigger:** A fleet leaves its multicast group with `sync --force`. One host has the network's devices, but none of its VMs. `sync` exits 0
and changes nothing there, and `take-over` then refuses the host, because the group is not in the inventory.

**Cause:** `sync` of 0.4.0 read the whole inventory. It now gets only its host's tables, which lack that network.

**Considered, and not built:** Removing the group from every device that the tables lack would also change devices that are not in the inventory.
The controller would have to tell the agent which of its VNIs the inventory has.

**Meanwhile:** `take-over --force` proceeds. With the group kept on every host, two moves beside an unmanaged sender lost and repeated no frame.
