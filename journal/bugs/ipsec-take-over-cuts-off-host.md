# With IPsec, an adopted host receives nothing, and Geneve leaves in clear text

Status: fixed. Found by a model that compared Overlay with public reports about other tunnels.

**How it showed:** With ESP in transport mode, `take-over` exited 0, and no frame arrived. A policy for port 4789 did not protect Geneve.

**Fix:** [The socket lookup](../socket-redirect.md) now redirects the packets, and `take-over` refuses a host with IPsec. The uplink drops what such a policy would leave in clear text.

**A later policy in tunnel mode** still lost every frame of an unmanaged peer, because the segmenter removes the record of the decryption. Decrypted packets now skip it, and `overlayd` turns GRO off on the uplinks, which would
merge them. That costs the host's other traffic CPU time. `late-ipsec-tunnel-drops-frames.py` shows it. ESP offload was not tested.

**Still open:** the classifier does not see ESP in transport mode, so an owner change can reorder frames. In tunnel mode its hold removes the same record, and loses them.

**Test:** `tests/regression/adoption/ipsec-take-over-cuts-off-host.py`, `tests/regression/adoption/ipsec-policy-misses-geneve.py`.
