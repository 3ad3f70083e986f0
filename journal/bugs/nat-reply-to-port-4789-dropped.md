# A masqueraded flow with source port 4789 loses its replies

Status: fixed. Found by a model that compared Overlay with public reports about other tunnels.

**How it showed:** The classifier rewrote the port of the replies before NAT could translate them.

**Fix:** [The socket lookup](../socket-redirect.md) replaces the rewrite of the port. A packet from a source that never reached `overlayd` gets no arrival epoch, so its payload is unchanged too.

**Test:** `tests/regression/adoption/nat-reply-to-port-4789-dropped.py`.
