# Plain TCP to a virtual link without segmentation offload gets too-big events

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** Plain TCP without a fault, from an adopted host to a host with a veth uplink and `segmentation_offload = false`, which is the README's workaround for forged tunnel headers. 97% of the frames get a `suspected` too-big event, although all fit and arrive.

**Cause:** `segmentation_offload = false` made the host accept a classifier's TCP aggregates. It split them at another size than the sender had counted, so no receipt matched.

**Fix:** a host on a virtual link withholds `kOffloadedPackets` with either setting.

**Test:** `tests/regression/ports/split-aggregates-get-false-too-big.py`.
