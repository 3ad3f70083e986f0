# `take-over` cuts off an unmanaged peer that sends from another address

Status: fixed. Found by a model that compared Overlay with public reports about other tunnels.

**How it showed:** The peer's VXLAN device had no `local`, and its route selected a second address. `sync` and `take-over` exited 0, and `overlayd` dropped the frames.

**Fix:** `sync` compares the source address of each device with the inventory, and `take-over` samples the arriving packets. An idle peer that runs no `sync` is still missed.
Delivery was rejected: any machine of the underlay could then claim the tags of an unmanaged host's VM without forging its address.

**Still open:** that idle peer, and one whose firewall drops source ports from 61440. A kernel's VXLAN socket answers nothing, so only a guest's reply could show either, and `take-over` sends no frames in a tenant's name.
Sending to unmanaged hosts from the kernel's port range would solve the second, but a receiver tells the two owners apart by that port. Neither was built.
`tests/regression/public_reports/peer-filter-for-lane-ports-passes-take-over.py` is its expected failure.

**Test:** `tests/regression/adoption/peer-source-address-passes-take-over.py`.
