# The fast path ignored the default IPsec policy

Found at fb0903a8 by an independent model tester of failures that other projects have reported. With `ip xfrm policy setdefault out block` and no policy for a peer, 99 of 100 tenant datagrams left in clear text.

**Cause:** Only the listed policies were read. A policy that named the uplink, or the mark 0, was also taken for one of a route-based VPN and ignored.

**Fix:** `IpsecPolicies` also reads the defaults, and ignores a policy only if it needs a mark or an XFRM interface.

**Test:** `tests/regression/public_reports/ipsec-default-block-bypassed.py`, and `drop-at-every-hook.py` beside it.
