# `take-over` cuts a pair whose source ports NAT translates

Status: fixed. Found by a model that compared Overlay with public reports about other tunnels.

**How it showed:** The signed echo passed from any source port, but a lease request needs its exact one.

**Fix:** An echo and its reply need their lane's source port too, so `take-over` refuses the second host of the pair. Delivery was rejected: markers, fences and the choice of the worker all depend on that port.

**Test:** `tests/regression/adoption/translated-source-port-passes-take-over.py`.
