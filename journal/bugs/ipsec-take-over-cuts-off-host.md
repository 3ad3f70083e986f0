# With IPsec, an adopted host receives nothing, and Geneve leaves in clear text

Status: fixed. Found by a model that compared Overlay with public reports about other tunnels.

**How it showed:** With ESP in transport mode, `take-over` exited 0, and no frame arrived. A policy for port 4789 did not protect Geneve.

**Fix:** [The socket lookup](../socket-redirect.md) now redirects the packets, and `take-over` refuses a host with IPsec. The uplink drops what such a policy would leave in clear text.

**Test:** `tests/regression/adoption/ipsec-take-over-cuts-off-host.py`, `tests/regression/adoption/ipsec-policy-misses-geneve.py`.
