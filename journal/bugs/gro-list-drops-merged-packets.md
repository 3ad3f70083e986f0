# With `rx-gro-list`, the segmenter drops merged packets

Status: fixed. Found by a model that compared Overlay with public reports about other tunnels.

**How it showed:** 0 of 200 datagrams of a managed peer arrived, and no counter showed it.

**Fix:** `overlayd` [turns the feature off](../socket-redirect.md#rx-gro-list) on the uplinks and the devices below them, and counts `drop_segmenter`.

**Test:** `tests/regression/adoption/gro-list-drops-merged-packets.py`, `tests/regression/adoption/uplink-offloads-lose-packets.py`.
