# A gateway's held frames are overtaken when its 0.3.0 host switches to Geneve or is upgraded

Status: fixed. Severity 2. A regression of 46fd3be, found by an independent model tester of that change.

**Observed:** a lagging receiver held frames 0 to 19 of an unlisted address, and delivered 20 to 39 before them, in 3 of 3 runs.

**Cause:** only a frame that needed the check of its source joined the address's queue. One with an alias, in Geneve, or in a network whose last rule was removed bypassed it.

**Fix:** every frame from another host joins its address's queue while that is not empty. If it needs no check itself, it leaves as soon as those before it
have been released or dropped.

**Cost:** such a frame waits with the held ones, and must pass the rules again at its release.

**Tests:** `tests/regression/devices/held-gateway-frames-overtaken.py`, and `GatewayWithoutAliases.AFrameWithAnAlias*` in `tests/datapath/aliases_test.cc`.
