# `take-over` cuts a pair whose source ports NAT translates

Status: fixed. Found by a model that compared Overlay with public reports about other tunnels.

**How it showed:** The signed echo passed from any source port, but a lease request needs its exact one.

**Fix:** An echo and its reply need their lane's source port too, so `take-over` refuses the second host of the pair. Delivery was rejected: markers, fences and the choice of the worker all depend on that port.

**It still passed in 1 of 33 runs.** 48 further runs did not repeat that, so the cause of that run is not proved. Reading found two:

- One valid reply was enough, and a random port is valid for 1 of 8,064 flows, of which a check has 16. Each reply from an invalid port now cancels a valid one. The test forces that port, and fails on release 0.5.0.
- A silent peer was excused for good if it lacked its controller or an ICMP reply in any one round. It must now seem down for 3 s. A take-over beside a host that has just died takes that much longer. No test shows this case.

**Test:** `tests/regression/adoption/translated-source-port-passes-take-over.py`.
